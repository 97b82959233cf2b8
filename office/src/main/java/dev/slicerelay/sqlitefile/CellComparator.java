package dev.slicerelay.sqlitefile;

import java.io.IOException;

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
        if (left.hasLazyKeys || right.hasLazyKeys) {
            left.loadKey(leftIndex);
            right.loadKey(rightIndex);
        }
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
        int result = compareSimpleFields(left, leftIndex, right, rightIndex, fieldCount);
        if (result != UNDECIDED) {
            return result;
        }
        left.wrapKey(leftIndex, leftReader, fieldCount);
        right.wrapKey(rightIndex, rightReader, fieldCount);
        return order.compareRecords(leftReader, rightReader, fieldCount);
    }

    /**
     * Compares integers and bytewise values while it parses both headers, or returns {@link #UNDECIDED} at another field. The headers
     * were checked when the keys were abbreviated.
     */
    private int compareSimpleFields(CellList left, int leftIndex, CellList right, int rightIndex, int fieldCount) {
        byte[] leftBytes = left.bytes;
        byte[] rightBytes = right.bytes;
        int leftHeader = Encoding.skipVarint(leftBytes, left.bounds[leftIndex + 1]);
        int rightHeader = Encoding.skipVarint(rightBytes, right.bounds[rightIndex + 1]);
        int leftOffset = leftHeader + leftBytes[leftHeader];
        int rightOffset = rightHeader + rightBytes[rightHeader];
        if (leftOffset < leftHeader
                || rightOffset < rightHeader
                || left.getPayloadSize(leftIndex) > left.maxLocalSize
                || right.getPayloadSize(rightIndex) > right.maxLocalSize) {
            return UNDECIDED;
        }
        for (int field = 0; field < fieldCount; field++) {
            int leftType = leftBytes[++leftHeader];
            int rightType = rightBytes[++rightHeader];
            if ((leftType | rightType) < 0) {
                return UNDECIDED;
            }
            int leftSize = SerialTypes.getSize(leftType);
            int rightSize = SerialTypes.getSize(rightType);
            int result = 0;
            if (leftType >= SerialTypes.EMPTY_BLOB && rightType >= SerialTypes.EMPTY_BLOB) {
                if (((leftType ^ rightType) & 1) != 0 || order.getCollation(field) != Collation.BINARY) {
                    return UNDECIDED;
                }
                result = compareBytes(leftBytes, leftOffset, rightBytes, rightOffset, Math.min(leftSize, rightSize));
                result = result != 0 ? result : leftSize - rightSize;
            } else if (SerialTypes.isInteger(leftType) && SerialTypes.isInteger(rightType)) {
                result = Long.compare(
                        SerialTypes.readInteger(leftBytes, leftOffset, leftType),
                        SerialTypes.readInteger(rightBytes, rightOffset, rightType));
            } else if ((leftType | rightType) != SerialTypes.NULL) {
                return UNDECIDED;
            }
            if (result != 0) {
                return order.isDescending(field) ? -result : result;
            }
            leftOffset += leftSize;
            rightOffset += rightSize;
        }
        return 0;
    }

    /** For values as short as keys, the calls and range checks of {@link java.util.Arrays#compareUnsigned} outweigh its loop. */
    private static int compareBytes(byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
        int index = 0;
        while (index <= length - Long.BYTES
                && (long) Encoding.LONG_VIEW.get(left, leftOffset + index)
                        == (long) Encoding.LONG_VIEW.get(right, rightOffset + index)) {
            index += Long.BYTES;
        }
        for (; index < length; index++) {
            int difference = (left[leftOffset + index] & 255) - (right[rightOffset + index] & 255);
            if (difference != 0) {
                return difference;
            }
        }
        return 0;
    }

    /**
     * Searches the sorted {@code cells} from {@code fromIndex} to {@code toIndex} for the first {@code fieldCount}
     * fields of a key. Returns the index of a match, or the complement of the insertion point. The cost grows with the
     * distance from {@code fromIndex}. The abbreviation of the cell at that index is valid, unless it is {@code toIndex}.
     */
    int searchCells(CellList cells, int fromIndex, int toIndex, CellList keys, int keyIndex, int fieldCount)
            throws IOException {
        long highKey = keys.highKeys[keyIndex];
        int low = cells.skipSmallerKeys(fromIndex, toIndex, highKey, keys.lowKeys[keyIndex]);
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
