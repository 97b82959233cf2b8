package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the changes of one b-tree in any order, and returns the last change of each key in key order. A change
 * that is not a delete inserts or replaces.
 */
public final class ChangeSorter {
    private final KeyOrder order;
    private final CellLog cells;
    private final PackedEntryLog packedEntries;
    private final RecordReader reader = new RecordReader();
    private @Nullable RecordWriter writer;
    /** A cell wins over a packed entry with the same key, so packing ends once a cell has a packable key. */
    private boolean packsEntries;

    private boolean isEmpty = true;

    public ChangeSorter(SortSpace space, KeyOrder order) {
        this.order = order;
        cells = new CellLog(space, order);
        packedEntries = new PackedEntryLog(space, order);
        packsEntries = order.isAscendingPair();
        space.registerSorter(this);
    }

    /** Adds a row of a rowid table, whose record is the given range of {@code record}. */
    public void addRow(long rowid, byte[] record, int offset, int length) throws IOException {
        ChangeBlock block = addRowCell(rowid, length, false);
        System.arraycopy(record, offset, block.bytes, block.bounds[block.count - 1] - length, length);
    }

    public KeyOrder getOrder() {
        return order;
    }

    /** Adds the changes of {@code batch}, which must be encoded for this sorter's order. */
    public void addChanges(RecordBatch batch) throws IOException {
        ChangeBlock block = batch.cells;
        if (!block.order.equals(order)) {
            throw new IllegalArgumentException("batch is encoded for another order than the sorter's");
        }
        isEmpty = false;
        if (!packsEntries || !PackedEntries.hasPackableKey(block)) {
            cells.addChanges(block);
            return;
        }
        for (int index = 0; index < block.count; index++) {
            addEntry(
                    block.bytes,
                    block.getPayloadOffset(index),
                    block.getPayloadSize(index),
                    block.deleteFlags[index] != 0);
        }
    }

    /** Adds the changes of {@code run} without reading them. It may grow until the next call of this sorter. */
    public void addRun(SortedRun run) throws IOException {
        isEmpty = false;
        packsEntries = false;
        cells.spillBuffer();
        cells.sortChanges();
        cells.runs.add(new ExternalRun(run, order));
    }

    private void requireRowidOrder() {
        if (order.isIndex()) {
            throw new IllegalStateException("a sorter with an index order takes entries, not rows");
        }
    }

    public void addRowDelete(long rowid) throws IOException {
        addRowCell(rowid, 0, true);
    }

    private ChangeBlock addRowCell(long rowid, int length, boolean isDelete) throws IOException {
        requireRowidOrder();
        isEmpty = false;
        int lengthSize = Encoding.getVarintSize(length);
        int rowidSize = Encoding.getVarintSize(rowid);
        int cellSize = lengthSize + rowidSize + length;
        ChangeBlock block = cells.reserveCell(cellSize);
        int cellOffset = block.addChange(rowid, rowid, isDelete, cellSize);
        Encoding.writeVarint(block.bytes, cellOffset, length, lengthSize);
        Encoding.writeVarint(block.bytes, cellOffset + lengthSize, rowid, rowidSize);
        return block;
    }

    /** Adds an entry of an index or a row of a table WITHOUT ROWID. A delete needs only the key fields. */
    public void addEntry(byte[] record, int offset, int length, boolean isDelete) throws IOException {
        int fieldCount = order.getFieldCount();
        if (fieldCount == 0) {
            throw new IllegalStateException("a sorter with the order ROWID takes rows, not entries");
        }
        isEmpty = false;
        reader.wrapKey(record, offset, length, fieldCount);
        long highKey = order.computeHighKey(reader);
        long lowKey = order.computeLowKey(reader, fieldCount, highKey);
        if (packsEntries
                && KeyOrder.isExact(highKey | lowKey)
                && (reader.isNull(0) || PackedEntries.isPackable(highKey >> 1))
                && PackedEntries.isPackable(lowKey >> 1)) {
            boolean hasTwoFields = record[offset] == 3;
            if (hasTwoFields && !reader.isReal(0) && !reader.isReal(1)) {
                long value = reader.isNull(0) ? PackedEntries.NULL_VALUE : highKey >> 1;
                packedEntries.addEntry(PackedEntries.packEntry(value, lowKey >> 1, isDelete));
                return;
            }
            packsEntries = false;
        }
        int lengthSize = Encoding.getVarintSize(length);
        int cellSize = Math.max(CellList.MIN_CELL_SIZE, lengthSize + length);
        ChangeBlock block = cells.reserveCell(cellSize);
        int cellOffset = block.addChange(highKey, lowKey, isDelete, cellSize);
        Encoding.writeVarint(block.bytes, cellOffset, length, lengthSize);
        System.arraycopy(record, offset, block.bytes, cellOffset + lengthSize, length);
    }

    /** Equivalent to {@link #addEntry} with a record of two integers, and faster. */
    public void addIntegerEntry(long value, long rowid, boolean isDelete) throws IOException {
        if (packsEntries && PackedEntries.isPackable(value) && PackedEntries.isPackable(rowid)) {
            isEmpty = false;
            packedEntries.addEntry(PackedEntries.packEntry(value, rowid, isDelete));
            return;
        }
        if (writer == null) {
            writer = new RecordWriter();
        }
        writer.startRecord();
        writer.appendInteger(value);
        writer.appendInteger(rowid);
        writer.finishRecord();
        addEntry(writer.getBytes(), writer.getOffset(), writer.getLength(), isDelete);
    }

    /**
     * Adds {@code count} entries of a value and a rowid, or returns false and adds none. At each of {@code nullIndexes}, the
     * element of {@code values} is 0 and stands for NULL.
     */
    public boolean tryAddIntegerEntries(long[] values, int[] nullIndexes, long[] rowids, int count) throws IOException {
        long[] entries = cells.space.reserveEntryBuffer(count);
        if (!packsEntries || !PackedEntries.tryPackEntries(values, rowids, count, entries)) {
            return false;
        }
        for (int index : nullIndexes) {
            entries[index] = PackedEntries.packEntry(PackedEntries.NULL_VALUE, rowids[index], false);
        }
        isEmpty = false;
        packedEntries.addEntries(entries, count);
        return true;
    }

    public boolean isEmpty() {
        return isEmpty;
    }

    /** Sorts and merges the changes added so far, so that each later cursor only has to read them. More may be added afterwards. */
    public void sortChanges() throws IOException {
        sortRuns();
        cells.mergeRuns(1);
    }

    private void sortRuns() throws IOException {
        packedEntries.sortChanges();
        cells.sortChanges();
    }

    /** Returns a new cursor, which is valid until a change is added to this sorter. */
    public ChangeCursor openCursor() throws IOException {
        return createCursor(true);
    }

    /** Like {@link #openCursor}, but only the keys and the delete flags may be accessed. */
    public ChangeCursor openKeyCursor() throws IOException {
        return createCursor(false);
    }

    private ChangeCursor createCursor(boolean readsRecords) throws IOException {
        sortRuns();
        List<RunReader> runs = packedEntries.openRuns(readsRecords);
        runs.addAll(cells.openRuns(readsRecords));
        return new ChangeCursor(cells, runs);
    }

    /** Sorts the changes, and returns whether a key has had more than one. */
    public boolean hasDroppedChanges() throws IOException {
        openKeyCursor().skipToDroppedChange();
        return cells.hasDroppedChanges || packedEntries.hasDroppedChanges;
    }

    /** Removes all changes and releases their memory. Open cursors become invalid. */
    public void discardChanges() {
        packedEntries.discardChanges();
        cells.discardChanges();
        isEmpty = true;
    }

    void spillBuffers() throws IOException {
        packedEntries.spillBuffer();
        cells.spillBuffer();
    }
}
