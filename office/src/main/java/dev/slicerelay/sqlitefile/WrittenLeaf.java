package dev.slicerelay.sqlitefile;

import java.io.IOException;

/** The keys of a merged leaf, and in an index that of the separator after it. The look-ups of one observer must not descend. */
public final class WrittenLeaf {
    /** The result of a look-up in the merged b-tree. */
    public enum Lookup {
        FOUND,
        MISSING,
        /** Only a page before this leaf, which no observer has seen, can tell. */
        UNKNOWN,
        /** The key follows all keys of this leaf. */
        LATER
    }

    private final Cells cells;
    private final KeyOrder order;
    private final CellComparator comparator;
    private final SavedKey probe;
    private int position;

    // The arguments of wrapCells.
    private byte[] sourceBytes = {};
    private int[] sourceBounds = {};
    private int firstIndex;
    private int endIndex;

    /** Whether all cells are loaded. */
    private boolean isComplete;

    /** Whether the previous leaf that the observers have seen directly precedes this one. */
    private boolean isContiguous;

    private static final class Cells extends StoredCells {
        Cells(PayloadStore payloads) {
            super(payloads);
            // A separator has at most a quarter of a page.
            bytes = new byte[2 * payloads.pages.pageSize];
        }
    }

    WrittenLeaf(PayloadStore payloads) {
        cells = new Cells(payloads);
        order = payloads.order;
        comparator = new CellComparator(order);
        probe = new SavedKey(order);
    }

    /** Takes at least one cell, in the layout of a {@link CellList}. It loads only the last, since few look-ups may concern this leaf. */
    void wrapCells(byte[] bytes, int[] bounds, int fromIndex, int toIndex, boolean followsPreviousLeaf) {
        isContiguous = followsPreviousLeaf;
        sourceBytes = bytes;
        sourceBounds = bounds;
        firstIndex = fromIndex;
        endIndex = toIndex;
        loadCells(toIndex - 1);
    }

    private void loadCells(int fromIndex) {
        int count = endIndex - fromIndex;
        int start = sourceBounds[endIndex];
        position = 0;
        isComplete = fromIndex == firstIndex;
        cells.resetCells(count, order.isIndex());
        System.arraycopy(sourceBytes, start, cells.bytes, 0, sourceBounds[fromIndex] - start);
        CellList.shiftBounds(sourceBounds, fromIndex, endIndex + 1, -start, cells.bounds, 0);
        cells.decodeFirstIntegers();
        for (int index = 0; !order.isIndex() && index < count; index++) {
            cells.highKeys[index] =
                    Encoding.readVarint(cells.bytes, Encoding.skipVarint(cells.bytes, cells.getCellOffset(index)));
        }
    }

    /** Precedes the look-ups of each observer. */
    void rewindLookups() {
        position = 0;
    }

    /** Looks up a rowid, or a value of the first field of an index. */
    public Lookup findInteger(long value) throws IOException {
        Lookup result = searchInteger(value);
        return completeCells(result) ? searchInteger(value) : result;
    }

    private Lookup searchInteger(long value) throws IOException {
        if (cells.hasFirstIntegers && (int) value == value) {
            position = cells.skipSmallerIntegers(position, (int) value);
            return classifyPosition(cells.getFirstInteger(position) == value);
        }
        probe.saveInteger(value);
        return findProbe(order.isIndex() ? 1 : 0);
    }

    /** Looks up the first {@code fieldCount} fields of {@code key} in an index. A table has no such key. */
    public Lookup findPrefix(RecordReader key, int fieldCount) throws IOException {
        if (!order.isIndex()) {
            return Lookup.UNKNOWN;
        }
        probe.saveRecord(key, fieldCount);
        Lookup result = findProbe(fieldCount);
        return completeCells(result) ? findProbe(fieldCount) : result;
    }

    /** Loads the remaining cells, and returns true, if {@code result} depends on them. */
    private boolean completeCells(Lookup result) {
        if (isComplete || result == Lookup.LATER) {
            return false;
        }
        loadCells(firstIndex);
        return true;
    }

    private Lookup findProbe(int fieldCount) throws IOException {
        int found = comparator.searchCells(cells, position, cells.count, probe, 0, fieldCount);
        position = found < 0 ? ~found : found;
        return classifyPosition(found >= 0);
    }

    private Lookup classifyPosition(boolean isEqual) {
        if (position == cells.count) {
            return Lookup.LATER;
        }
        return isEqual ? Lookup.FOUND : position > 0 || isContiguous ? Lookup.MISSING : Lookup.UNKNOWN;
    }
}
