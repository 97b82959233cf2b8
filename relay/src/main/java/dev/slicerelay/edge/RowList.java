package dev.slicerelay.edge;

import dev.slicerelay.edge.FeedRecord.RowKind;
import dev.slicerelay.ledger.plan.StoredChunkEncoder;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.store.rows.RowImages;
import dev.slicerelay.store.sets.SlotEdits;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Rows of an update whose edits have one form, and their conversion to {@link FeedRecord.Rows}. One thread uses it at a time. */
final class RowList {
    /** A row's <em>class</em> is its table times this, plus the ordinal of its kind or {@link #LISTED_KEY}. A record has one class. */
    private static final int CLASSES_PER_TABLE = 4;

    /** A key without a stored version. Its address is an index of {@link #keys}. */
    private static final int LISTED_KEY = 3;

    private final ParentStore parent;
    private final SlotEdits edits;
    private final LongArrayList addresses = new LongArrayList();
    private final IntArrayList editNumbers = new IntArrayList();
    private final List<byte[]> keys = new ArrayList<>();

    /** The class of each row in the high half and its index in the low one, in the order of the records. */
    private final LongArrayList order = new LongArrayList();

    private final Deque<byte[]> records = new ArrayDeque<>();
    private int orderedCount;
    private int encodedCount;

    RowList(ParentStore parent, SlotEdits.Form form) {
        this.parent = parent;
        edits = new SlotEdits(form);
    }

    SlotEdits getEdits() {
        return edits;
    }

    int size() {
        return order.size();
    }

    void addRow(int table, RowKind kind, long address, int editNumber) {
        addEntry(table * CLASSES_PER_TABLE + kind.ordinal(), address, editNumber);
    }

    void addKey(int table, byte[] key, int editNumber) {
        addEntry(table * CLASSES_PER_TABLE + LISTED_KEY, keys.size(), editNumber);
        keys.add(key);
    }

    private void addEntry(int rowClass, long address, int editNumber) {
        order.add(((long) rowClass << Integer.SIZE) | addresses.size());
        addresses.add(address);
        editNumbers.add(editNumber);
    }

    /** Ends a group of rows whose order does not matter. */
    void finishGroup() {
        Arrays.sort(order.elements(), orderedCount, order.size());
        orderedCount = order.size();
    }

    boolean hasRecords() {
        return encodedCount < order.size() || !records.isEmpty();
    }

    /** Encodes the next records, until they have {@code maxByteCount}. */
    void encodeRecords(int maxByteCount) {
        for (long byteCount = 0; encodedCount < order.size() && byteCount < maxByteCount; ) {
            records.add(encodeRecord());
            byteCount += records.getLast().length;
        }
    }

    /** There must be a record. */
    byte[] pollRecord() {
        return records.isEmpty() ? encodeRecord() : records.remove();
    }

    private byte[] encodeRecord() {
        int rowClass = (int) (order.getLong(encodedCount) >>> Integer.SIZE);
        int end = encodedCount + 1;
        while (end < Math.min(order.size(), encodedCount + ChunkCodec.MAX_ROW_COUNT)
                && order.getLong(end) >>> Integer.SIZE == rowClass) {
            end++;
        }
        long[] candidates = new long[end - encodedCount];
        Arrays.setAll(candidates, index -> addresses.getLong((int) order.getLong(encodedCount + index)));
        int table = rowClass / CLASSES_PER_TABLE;
        return rowClass % CLASSES_PER_TABLE == LISTED_KEY
                ? encodeKeys(table, candidates)
                : encodeStoredRows(table, RowKind.values()[rowClass % CLASSES_PER_TABLE], candidates);
    }

    private byte[] encodeStoredRows(int table, RowKind kind, long[] candidates) {
        RowImages images = parent.getLedger().getImages();
        Optional<Message.Chunk> chunk = candidates.length == 1
                ? Optional.empty()
                : StoredChunkEncoder.encodeChunk(
                        parent.getSchema(),
                        table,
                        FeedCodec.toOperation(kind),
                        images,
                        candidates,
                        FeedCodec.MAX_CHUNK_BYTES);
        if (chunk.isPresent() && chunk.get().rowCount() > 1) {
            return finishRecord(table, kind, chunk.get().rowCount(), chunk.get().payload());
        }
        return finishRecord(
                table,
                kind,
                1,
                kind == RowKind.KEY ? parent.readKey(table, candidates[0]) : images.readImage(candidates[0]));
    }

    private byte[] encodeKeys(int table, long[] candidates) {
        List<byte[]> values = new ArrayList<>();
        for (long byteCount = 0; byteCount < FeedCodec.MAX_CHUNK_BYTES && values.size() < candidates.length; ) {
            values.add(keys.get((int) candidates[values.size()]));
            byteCount += values.getLast().length;
        }
        return finishRecord(
                table,
                RowKind.KEY,
                values.size(),
                FeedCodec.encodeValues(parent.getSchema(), table, RowKind.KEY, values));
    }

    private byte[] finishRecord(int table, RowKind kind, int rowCount, byte[] values) {
        int[] numbers = new int[rowCount];
        Arrays.setAll(numbers, index -> editNumbers.getInt((int) order.getLong(encodedCount + index)));
        encodedCount += rowCount;
        return FeedCodec.encodeRows(table, kind, values, edits, numbers);
    }
}
