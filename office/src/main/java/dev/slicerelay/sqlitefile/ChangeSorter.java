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

    /** Adds the encoded rows of {@code batch} to a rowid table. */
    public void addRows(RecordBatch batch) throws IOException {
        requireRowidOrder();
        isEmpty = false;
        cells.addChanges(batch.cells);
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

    /** Adds an entry of {@code field} and the rowid for each row of {@code batch}, or returns false and adds none. */
    public boolean tryAddIntegerEntries(RecordBatch batch, int field) throws IOException {
        long[] entries = packsEntries ? batch.packEntries(field) : null;
        if (entries == null) {
            return false;
        }
        isEmpty = false;
        packedEntries.addEntries(entries, batch.getRowCount());
        return true;
    }

    public boolean isEmpty() {
        return isEmpty;
    }

    /** Sorts the changes added so far, which {@link #openCursor} otherwise does. More may be added afterwards. */
    public void sortChanges() throws IOException {
        packedEntries.sortChanges();
        cells.sortChanges();
    }

    /** Returns a new cursor, which is valid until a change is added to this sorter. */
    public ChangeCursor openCursor() throws IOException {
        return createCursor(true);
    }

    /** Like {@link #openCursor}, but the records of a rowid table's rows are not read, and must not be accessed. */
    public ChangeCursor openKeyCursor() throws IOException {
        return createCursor(order.isIndex());
    }

    private ChangeCursor createCursor(boolean readsCells) throws IOException {
        sortChanges();
        List<RunReader> runs = packedEntries.openRuns();
        runs.addAll(cells.openRuns());
        for (RunReader run : runs) {
            run.readsCells = readsCells;
        }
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
