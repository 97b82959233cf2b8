package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.Arrays;

/**
 * Adjacent cells in the format of a leaf page, with their abbreviated keys (see {@link KeyOrder}). Cell {@code i}
 * occupies {@code bounds[i + 1]} to {@code bounds[i]}. The offsets descend as they do in SQLite's pages, so one copy
 * moves any range of cells.
 */
abstract class CellList {
    /** A shorter cell is padded. Only an index entry with one field of zero bytes is shorter. */
    static final int MIN_CELL_SIZE = 4;

    byte[] bytes = new byte[0];
    int[] bounds = new int[1];
    long[] highKeys = new long[0];
    /** In a table, this is the same array as {@link #highKeys}. */
    long[] lowKeys = highKeys;

    int count;
    /** A longer payload continues on overflow pages. */
    int maxLocalSize = Integer.MAX_VALUE;

    /** Whether an abbreviation is valid only after {@link #loadKey}. */
    boolean hasLazyKeys;

    final KeyOrder order;

    CellList(KeyOrder order) {
        this.order = order;
    }

    final int getCellOffset(int index) {
        return bounds[index + 1];
    }

    final int getCellSize(int index) {
        return bounds[index] - bounds[index + 1];
    }

    final int getPayloadSize(int index) {
        return (int) Encoding.readVarint(bytes, bounds[index + 1]);
    }

    final int getPayloadOffset(int index) {
        int offset = Encoding.skipVarint(bytes, bounds[index + 1]);
        return order.isIndex() ? offset : Encoding.skipVarint(bytes, offset);
    }

    /** Points {@code reader} at the first {@code fieldCount} fields of an index entry. */
    void wrapKey(int index, RecordReader reader, int fieldCount) throws IOException {
        reader.wrapKey(bytes, getPayloadOffset(index), getPayloadSize(index), fieldCount);
    }

    /** Makes the abbreviation of a cell valid. */
    void loadKey(int index) throws IOException {}

    /** Returns the index of the first cell whose abbreviation is not less than the given one, and is valid; or {@code toIndex}. */
    int skipSmallerKeys(int fromIndex, int toIndex, long highKey, long lowKey) throws IOException {
        long[] high = highKeys;
        long[] low = lowKeys;
        int index = fromIndex;
        while (index < toIndex && high[index] < highKey) {
            index++;
        }
        while (index < toIndex && high[index] == highKey && low[index] < lowKey) {
            index++;
        }
        return index;
    }

    /** Copies offsets, and adds {@code shift} to each. In a method of its own, C1 keeps the loop's variables in registers. */
    static void shiftBounds(int[] source, int fromIndex, int toIndex, int shift, int[] target, int targetIndex) {
        for (int index = fromIndex, distance = targetIndex - fromIndex; index < toIndex; index++) {
            target[index + distance] = source[index] + shift;
        }
    }

    final void resizeKeys(int capacity) {
        bounds = Arrays.copyOf(bounds, capacity + 1);
        highKeys = Arrays.copyOf(highKeys, capacity);
        lowKeys = order.isIndex() ? Arrays.copyOf(lowKeys, capacity) : highKeys;
    }
}
