package dev.slicerelay.edge;

import dev.slicerelay.closure.AssignedRows;
import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.keys.KeyChange;
import dev.slicerelay.model.Schema;
import dev.slicerelay.store.memory.ParallelTasks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The records of an update that an edge has received and not committed, in memory and then on disk. The writer thread owns it. */
final class StagedUpdate implements AutoCloseable {
    /** Beyond this size of its decoded rows, an update is staged on disk. */
    private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 8;

    /** The objects of a decoded row. */
    private static final int ROW_OVERHEAD_BYTES = 64;

    /** A rebuild decodes and stores this many records at once. */
    private static final int LOADED_RECORD_COUNT = 4 * ParallelTasks.MAX_THREAD_COUNT;

    /** Null for a batch. */
    final FeedRecord.@Nullable Begin begin;

    final Schema schema;
    final long startNanos;

    private final SpillBuffer storage;
    private final List<StagedRecord> rows = new ArrayList<>();
    private final List<StagedRecord> keyChanges = new ArrayList<>();
    private final List<byte[]> loadRecords = new ArrayList<>();
    private long heapBytes;
    private long rowCount;

    /** The records and the rows that {@link #takeRows} has passed on. */
    private int takenRecordCount;

    private long takenRowCount;

    private final class StagedRecord {
        private final Supplier<byte[]> bytes;
        private @Nullable FeedRecord decoded;

        StagedRecord(Supplier<byte[]> bytes, @Nullable FeedRecord decoded) {
            this.bytes = bytes;
            this.decoded = decoded;
        }

        /** Frees the decoded form, which is rarely needed again, and which each garbage collection would copy. */
        FeedRecord takeRecord() {
            FeedRecord record = decoded != null ? decoded : FeedCodec.decodeRecord(bytes.get(), () -> schema);
            decoded = null;
            return record;
        }
    }

    StagedUpdate(FeedRecord.@Nullable Begin begin, Schema schema, Path spillDirectory, long startNanos) {
        this.begin = begin;
        this.schema = schema;
        this.startNanos = startNanos;
        storage = new SpillBuffer(spillDirectory, 0);
    }

    /** Adds an undecoded record of the kind {@link FeedRecord.RowKind#LOAD}, and returns whether {@link #takeLoadedRows} is due. */
    boolean addLoadRecord(byte[] bytes) {
        loadRecords.add(bytes);
        return loadRecords.size() == LOADED_RECORD_COUNT || bytes.length > 2 * FeedCodec.MAX_CHUNK_BYTES;
    }

    List<AssignedRows> takeLoadedRows() {
        AssignedRows[] parts = new AssignedRows[loadRecords.size()];
        ParallelTasks.runTasks(
                parts.length,
                index -> parts[index] =
                        toAssignedRows((FeedRecord.Rows) FeedCodec.decodeRecord(loadRecords.get(index), () -> schema)));
        loadRecords.clear();
        return List.of(parts);
    }

    /** {@code bytes} encode {@code record}. */
    void addRows(FeedRecord.Rows record, byte[] bytes) {
        rows.add(stageRecord(record, bytes, estimateBytes(record)));
        rowCount += record.values().size();
    }

    void addKeyChanges(FeedRecord.KeyChanges record, byte[] bytes) {
        keyChanges.add(stageRecord(
                record,
                bytes,
                bytes.length + 2L * ROW_OVERHEAD_BYTES * record.changes().size()));
    }

    private StagedRecord stageRecord(FeedRecord record, byte[] bytes, long decodedBytes) {
        heapBytes += decodedBytes + bytes.length;
        if (heapBytes <= MAX_HEAP_BYTES) {
            return new StagedRecord(() -> bytes, record);
        }
        SpillBuffer.Handle handle = storage.writeBytes(bytes);
        return new StagedRecord(() -> storage.readBytes(handle), null);
    }

    long getRowCount() {
        return rowCount;
    }

    long getTakenRowCount() {
        return takenRowCount;
    }

    /** Passes the rows that were added since the last call to {@code consumer}, in groups that fit the heap. */
    void takeRows(Consumer<List<AssignedRows>> consumer) {
        while (takenRecordCount < rows.size()) {
            List<AssignedRows> parts = new ArrayList<>();
            for (long byteCount = 0; byteCount < MAX_HEAP_BYTES / 8 && takenRecordCount < rows.size(); ) {
                FeedRecord.Rows record =
                        (FeedRecord.Rows) rows.get(takenRecordCount++).takeRecord();
                parts.add(toAssignedRows(record));
                byteCount += estimateBytes(record);
            }
            consumer.accept(parts);
        }
        takenRowCount = rowCount;
    }

    /** Makes {@link #takeRows} start again at the first row. */
    void rewindRows() {
        takenRecordCount = 0;
        takenRowCount = 0;
    }

    /** Visits the key changes, the earliest first. */
    void scanKeyChanges(Consumer<List<KeyChange>> consumer) {
        keyChanges
                .reversed()
                .forEach(record -> consumer.accept(
                        ((FeedRecord.KeyChanges) record.takeRecord()).changes().reversed()));
    }

    private static AssignedRows toAssignedRows(FeedRecord.Rows record) {
        return new AssignedRows(
                record.table(),
                record.kind() != FeedRecord.RowKind.KEY,
                record.values(),
                record.edits(),
                record.editNumbers());
    }

    private static long estimateBytes(FeedRecord.Rows record) {
        long byteCount = (long) Long.BYTES * record.edits().getWords().length;
        for (byte[] value : record.values()) {
            byteCount += (long) ROW_OVERHEAD_BYTES + value.length;
        }
        return byteCount;
    }

    @Override
    public void close() {
        storage.close();
    }
}
