package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.Arrays;

/** Compares cells by their abbreviations, and reads their records only where those do not decide. */
final class CellComparator {
    private static final int UNDECIDED = Integer.MIN_VALUE;

    private final KeyOrder order;
    private final int keyFieldCount;

    /** 1 in an index, where an odd abbreviation is inexact. */
    private final long indexBit;
    /** 1 if a key has more fields than an abbreviation covers. */
    private final long longKeyBit;

    private final RecordReader leftReader = new RecordReader();
    private final RecordReader rightReader = new RecordReader();

    CellComparator(KeyOrder order) {
        this.order = order;
        keyFieldCount = order.getFieldCount();
        indexBit = order.isIndex() ? 1 : 0;
        longKeyBit = keyFieldCount > 2 ? 1 : 0;
    }

    /** Returns whether only one key has the given abbreviation. */
    boolean identifiesKey(long highKey, long lowKey) {
        return ((highKey | lowKey | longKeyBit) & indexBit) == 0;
    }

    int compareKeys(CellList left, int leftIndex, CellList right, int rightIndex) throws IOException {
        return comparePrefixes(left, leftIndex, right, rightIndex, keyFieldCount);
    }

    int comparePrefixes(CellList left, int leftIndex, CellList right, int rightIndex, int fieldCount)
            throws IOException {
        long highKey = left.highKeys[leftIndex];
        long otherHighKey = right.highKeys[rightIndex];
        if (highKey != otherHighKey) {
            return highKey < otherHighKey ? -1 : 1;
        }
        if (fieldCount == 0 || (fieldCount == 1 && KeyOrder.isExact(highKey))) {
            return 0;
        }
        long lowKey = left.lowKeys[leftIndex];
        long otherLowKey = right.lowKeys[rightIndex];
        if (lowKey != otherLowKey) {
            return lowKey < otherLowKey ? -1 : 1;
        }
        if (fieldCount == 2 && KeyOrder.isExact(highKey | lowKey)) {
            return 0;
        }
        int result = compareFirstDifference(left, leftIndex, right, rightIndex, fieldCount);
        if (result != UNDECIDED) {
            return result;
        }
        left.wrapKey(leftIndex, leftReader, fieldCount);
        right.wrapKey(rightIndex, rightReader, fieldCount);
        return order.compareRecords(leftReader, rightReader, fieldCount);
    }

    /**
     * Compares cells with identical headers by their first different byte, or returns {@link #UNDECIDED}. The headers
     * were checked when the keys were abbreviated.
     */
    private int compareFirstDifference(CellList left, int leftIndex, CellList right, int rightIndex, int fieldCount) {
        byte[] bytes = left.bytes;
        int start = left.getCellOffset(leftIndex);
        int rightStart = right.getCellOffset(rightIndex);
        int length = Math.min(left.getLocalCellSize(leftIndex), right.getLocalCellSize(rightIndex));
        int mismatch = Arrays.mismatch(bytes, start, start + length, right.bytes, rightStart, rightStart + length);
        int equalEnd = start + (mismatch < 0 ? length : mismatch);
        int headerOffset = Encoding.skipVarint(bytes, start);
        int fieldOffset = headerOffset + (int) Encoding.readVarint(bytes, headerOffset);
        if (fieldOffset > equalEnd) {
            return UNDECIDED;
        }
        int typeOffset = headerOffset;
        for (int field = 0; field < fieldCount; field++) {
            typeOffset = Encoding.skipVarint(bytes, typeOffset);
            int type = (int) Encoding.readVarint(bytes, typeOffset);
            int fieldEnd = fieldOffset + SerialTypes.getSize(type);
            if (fieldEnd > equalEnd) {
                boolean isInteger = SerialTypes.isInteger(type);
                boolean isBytewise = type >= SerialTypes.EMPTY_BLOB && order.getCollation(field) == Collation.BINARY;
                if (mismatch < 0 || !(isInteger || isBytewise)) {
                    return UNDECIDED;
                }
                // The first byte of an integer is signed.
                int mask = (isInteger && equalEnd == fieldOffset) ? -1 : 255;
                int difference = (bytes[equalEnd] & mask) - (right.bytes[rightStart + mismatch] & mask);
                return order.isDescending(field) ? -difference : difference;
            }
            fieldOffset = fieldEnd;
        }
        return 0;
    }

    /**
     * Searches the sorted {@code cells} from {@code fromIndex} to {@code toIndex} for the first {@code fieldCount}
     * fields of a key. Returns the index of a match, or the complement of the insertion point. The cost grows with the
     * distance from {@code fromIndex}.
     */
    int searchCells(CellList cells, int fromIndex, int toIndex, CellList keys, int keyIndex, int fieldCount)
            throws IOException {
        long highKey = keys.highKeys[keyIndex];
        int low = skipSmallerKeys(cells, fromIndex, toIndex, highKey, keys.lowKeys[keyIndex]);
        if (low == toIndex || cells.highKeys[low] != highKey) {
            return ~low;
        }
        int high = toIndex;
        for (int step = 0; low < high; ) {
            int probe = low + Math.min(step, (high - low) >>> 1);
            int result = comparePrefixes(cells, probe, keys, keyIndex, fieldCount);
            if (result == 0) {
                return probe;
            } else if (result < 0) {
                step = 2 * (probe - low) + 1;
                low = probe + 1;
            } else {
                high = probe;
            }
        }
        return ~low;
    }

    /** Returns the index of the first cell whose abbreviation is not less than the given one, or {@code toIndex}. */
    static int skipSmallerKeys(CellList cells, int fromIndex, int toIndex, long highKey, long lowKey) {
        long[] highKeys = cells.highKeys;
        long[] lowKeys = cells.lowKeys;
        int index = fromIndex;
        while (index < toIndex && highKeys[index] < highKey) {
            index++;
        }
        while (index < toIndex && highKeys[index] == highKey && lowKeys[index] < lowKey) {
            index++;
        }
        return index;
    }

    boolean isStrictlyAscending(CellList cells) throws IOException {
        long[] highKeys = cells.highKeys;
        long[] lowKeys = cells.lowKeys;
        int count = cells.count;
        for (int index = skipAscendingKeys(highKeys, lowKeys, 1, count);
                index < count;
                index = skipAscendingKeys(highKeys, lowKeys, index + 1, count)) {
            if (compareKeys(cells, index - 1, cells, index) >= 0) {
                return false;
            }
        }
        return true;
    }

    /** Returns the index of the first abbreviation that is not greater than its predecessor, or {@code toIndex}. */
    private static int skipAscendingKeys(long[] highKeys, long[] lowKeys, int fromIndex, int toIndex) {
        if (fromIndex >= toIndex) {
            return toIndex;
        }
        long previous = highKeys[fromIndex - 1];
        for (int index = fromIndex; index < toIndex; index++) {
            long next = highKeys[index];
            if (next <= previous && (next < previous || lowKeys[index] <= lowKeys[index - 1])) {
                return index;
            }
            previous = next;
        }
        return toIndex;
    }
}
