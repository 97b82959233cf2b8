package dev.slicerelay.edge;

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
            Comparator.comparingInt(QueuedRow::table).thenComparing(QueuedRow::kind);

    private final ParentStore parent;
    private final List<QueuedRow> rows = new ArrayList<>();
    private int encodedCount;
    private int orderedCount;
    private @Nullable Runnable imageRelease;

    /** A row without {@code key} is read at {@code address}. */
    @SuppressWarnings("ArrayRecordComponent")
    private record QueuedRow(int table, RowKind kind, long address, byte @Nullable [] key, SlotEdit edit) {}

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

    /** Removes the first rows. The queue must not be empty. */
    FeedRecord.Rows pollRecord() {
        QueuedRow first = rows.get(encodedCount);
        RowImages images = parent.getLedger().getImages();
        Table table = parent.getSchema().getTable(first.table());
        RowReader reader = new RowReader(table.columns());
        List<byte[]> values = new ArrayList<>();
        List<SlotEdit> edits = new ArrayList<>();
        for (long byteCount = 0;
                byteCount < FeedCodec.MAX_CHUNK_BYTES
                        && values.size() < ChunkCodec.MAX_ROW_COUNT
                        && encodedCount < rows.size();
                encodedCount++) {
            if (values.size() % Prefetcher.GROUP_SIZE == 0) {
                prefetchImages(images);
            }
            QueuedRow row = rows.get(encodedCount);
            byte[] value = row.key();
            if (RECORD_ORDER.compare(first, row) != 0
                    || (value == null
                            && !values.isEmpty()
                            && row.kind() != RowKind.KEY
                            && images.getStoredBytes(row.address()) > FeedCodec.MAX_CHUNK_BYTES)) {
                break;
            }
            if (value == null) {
                byte[] image = images.readImage(row.address());
                value = row.kind() == RowKind.KEY ? RowWriter.encodeKey(table, reader.wrap(image)) : image;
            }
            values.add(value);
            edits.add(row.edit());
            byteCount += value.length;
        }
        if (encodedCount == rows.size()) {
            close();
        }
        return new FeedRecord.Rows(first.table(), first.kind(), values, edits);
    }

    private void prefetchImages(RowImages images) {
        long[] addresses = new long[Math.min(Prefetcher.GROUP_SIZE, rows.size() - encodedCount)];
        Arrays.setAll(addresses, index -> rows.get(encodedCount + index).address());
        images.prefetchImages(addresses);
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
