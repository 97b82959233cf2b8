package dev.slicerelay.edge;

import static java.util.Objects.requireNonNull;
import java.util.Optional;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.ledger.plan.StoredChunkEncoder;

import dev.slicerelay.edge.FeedRecord.RowKind;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.rows.RowImages;
import dev.slicerelay.store.sets.SlotEdit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of an update that are chosen and not yet encoded. It keeps their versions readable. One thread uses it at a time. */
final class RowQueue implements AutoCloseable {
    private static final Comparator<QueuedRow> RECORD_ORDER =
            Comparator.comparingLong(row -> 8L * row.table + 2L * row.kind.ordinal() + (row.key == null ? 0 : 1));

    private final ParentStore parent;
    private final List<QueuedRow> rows = new ArrayList<>();
    private int encodedCount;
    private int orderedCount;
    private @Nullable Runnable imageRelease;

    /** A row without {@code key} is read at {@code address}. */
    @SuppressWarnings("ArrayRecordComponent")
    private record QueuedRow(int table, RowKind kind, long address, byte @Nullable [] key, SlotEdit edit) {
        /** Returns whether both rows can be in one record. */
        boolean hasSameForm(QueuedRow other) {
            return table == other.table && kind == other.kind && (key == null) == (other.key == null);
        }
    }

    RowQueue(ParentStore parent) {
        this.parent = parent;
    }

    void addRow(int table, RowKind kind, long address, SlotEdit edit) {
        rows.add(new QueuedRow(table, kind, address, null, edit));
    }

    void addDelete(int table, byte[] key) {
        rows.add(new QueuedRow(table, RowKind.KEY, RowImages.ABSENT, key, SlotEdit.CLEAR));
    }

    /** Ends a group of rows whose order does not matter, and whose versions the active {@code pin} covers. */
    void finishGroup(BatchWindow.Pin pin) {
        rows.subList(orderedCount, rows.size()).sort(RECORD_ORDER);
        orderedCount = rows.size();
        if (imageRelease == null && !rows.isEmpty()) {
            imageRelease = pin.retainImages();
        }
    }

    boolean isEmpty() {
        return rows.isEmpty();
    }

    /** Returns whether the queue should be emptied before more rows are added. */
    boolean isFull() {
        return encodedCount > 0 || rows.size() >= ChunkCodec.MAX_ROW_COUNT / 2;
    }

    /** Removes the first rows, and returns them as an encoded {@link FeedRecord.Rows}. The queue must not be empty. */
    byte[] pollRecord() {
        QueuedRow first = rows.get(encodedCount);
        int end = encodedCount + 1;
        while (end < Math.min(rows.size(), encodedCount + ChunkCodec.MAX_ROW_COUNT)
                && rows.get(end).hasSameForm(first)) {
            end++;
        }
        List<QueuedRow> candidates = rows.subList(encodedCount, end);
        byte[] record = first.key() == null ? encodeStoredRows(candidates) : encodeKeys(candidates);
        if (encodedCount == rows.size()) {
            close();
        }
        return record;
    }

    private byte[] encodeStoredRows(List<QueuedRow> candidates) {
        QueuedRow first = candidates.getFirst();
        RowImages images = parent.getLedger().getImages();
        long[] addresses = new long[candidates.size()];
        Arrays.setAll(addresses, index -> candidates.get(index).address());
        Optional<Message.Chunk> chunk = addresses.length == 1
                ? Optional.empty()
                : StoredChunkEncoder.encodeChunk(
                        parent.getSchema(),
                        first.table(),
                        FeedCodec.toOperation(first.kind()),
                        images,
                        addresses,
                        FeedCodec.MAX_CHUNK_BYTES);
        if (chunk.isPresent() && chunk.get().rowCount() > 1) {
            return FeedCodec.encodeRows(
                    first.table(),
                    first.kind(),
                    chunk.get().payload(),
                    takeEdits(chunk.get().rowCount()));
        }
        byte[] value = first.kind() == RowKind.KEY
                ? parent.readKey(first.table(), first.address())
                : images.readImage(first.address());
        return FeedCodec.encodeRows(first.table(), first.kind(), value, takeEdits(1));
    }

    private byte[] encodeKeys(List<QueuedRow> candidates) {
        List<byte[]> keys = new ArrayList<>();
        for (long byteCount = 0; byteCount < FeedCodec.MAX_CHUNK_BYTES && keys.size() < candidates.size(); ) {
            keys.add(requireNonNull(candidates.get(keys.size()).key()));
            byteCount += keys.getLast().length;
        }
        int table = candidates.getFirst().table();
        return FeedCodec.encodeRecord(
                new FeedRecord.Rows(table, RowKind.KEY, keys, takeEdits(keys.size())), parent.getSchema());
    }

    private List<SlotEdit> takeEdits(int rowCount) {
        List<SlotEdit> edits = new ArrayList<>(rowCount);
        rows.subList(encodedCount, encodedCount + rowCount).forEach(row -> edits.add(row.edit()));
        encodedCount += rowCount;
        return edits;
    }

    /** Empties the queue, which stays usable. */
    @Override
    public void close() {
        rows.clear();
        encodedCount = 0;
        orderedCount = 0;
        if (imageRelease != null) {
            imageRelease.run();
            imageRelease = null;
        }
    }
}
