package dev.slicerelay.sqlitefile;

import java.io.IOException;

/**
 * Orders the changes of one block. A radix sort orders them by the leading bits in which their abbreviations differ,
 * and is repeated within each group of equal bits. Texts with a long common prefix continue with the bytes after
 * it. Only the changes that remain tied are compared.
 */
final class BlockSorter {
    private static final int KEY_BITS = 24;
    private static final int MIN_SUFFIX_SORT_COUNT = 8;
    private static final int MAX_SUFFIX_DEPTH = 8;

    private final ChangeBlock block;
    private final CellComparator comparator;
    private final RadixSorter radixSorter;
    /** The lower half of each element is an index in the block, and the upper half holds the bits being sorted. */
    private final long[] elements;

    private final RecordReader firstKey = new RecordReader();
    private final RecordReader otherKey = new RecordReader();
    private int keptCount;
    private int suffixDepth;

    BlockSorter(ChangeBlock block, RadixSorter radixSorter) {
        this.block = block;
        comparator = new CellComparator(block.order);
        this.radixSorter = radixSorter;
        elements = radixSorter.reserveInput(block.count);
    }

    /** Sorts a block that is not empty, keeps the last change of each key, and returns the number of keys. */
    int sortBlock() throws IOException {
        for (int index = 0; index < block.count; index++) {
            elements[index] = index;
        }
        sortRange(0, block.count, false);
        return keptCount;
    }

    /** Returns the index in the block of the change with the given rank in key order. */
    int getChangeIndex(int rank) {
        return (int) elements[rank];
    }

    /** Sorts a range, and moves the changes that it keeps to the end of those kept so far. */
    private void sortRange(int fromIndex, int toIndex, boolean usesLowKeys) throws IOException {
        long[] keys = usesLowKeys ? block.lowKeys : block.highKeys;
        if (!loadKeyBits(keys, fromIndex, toIndex)) {
            if (usesLowKeys) {
                keepLastChanges(fromIndex, toIndex);
            } else {
                sortRange(fromIndex, toIndex, true);
            }
            return;
        }
        radixSorter.sortByBits(elements, fromIndex, toIndex, Integer.SIZE, Integer.SIZE + KEY_BITS);
        for (int start = fromIndex; start < toIndex; ) {
            int end = start + 1;
            while (end < toIndex && (elements[start] ^ elements[end]) >>> Integer.SIZE == 0) {
                end++;
            }
            if (end - start == 1) {
                elements[keptCount++] = elements[start];
            } else {
                sortRange(start, end, usesLowKeys);
            }
            start = end;
        }
    }

    /** Returns false if all {@code keys} of the range are equal. */
    private boolean loadKeyBits(long[] keys, int fromIndex, int toIndex) {
        long minKey = Long.MAX_VALUE;
        long maxKey = Long.MIN_VALUE;
        for (int index = fromIndex; index < toIndex; index++) {
            long key = keys[(int) elements[index]];
            minKey = Math.min(minKey, key);
            maxKey = Math.max(maxKey, key);
        }
        if (minKey == maxKey) {
            return false;
        }
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(maxKey - minKey) - KEY_BITS);
        for (int index = fromIndex; index < toIndex; index++) {
            int changeIndex = (int) elements[index];
            elements[index] = ((keys[changeIndex] - minKey) >>> shift) << Integer.SIZE | changeIndex;
        }
        return true;
    }

    private void keepLastChanges(int fromIndex, int toIndex) throws IOException {
        int ascendingEnd = fromIndex + 1;
        while (ascendingEnd < toIndex && compareElements(elements[ascendingEnd - 1], elements[ascendingEnd]) < 0) {
            ascendingEnd++;
        }
        boolean isAscending = ascendingEnd == toIndex;
        if (!isAscending) {
            if (trySortBySuffixes(fromIndex, toIndex)) {
                return;
            }
            sortByComparison(fromIndex, toIndex, radixSorter.reserveScratch(toIndex - fromIndex));
        }
        for (int index = fromIndex; index < toIndex; index++) {
            if (isAscending || index + 1 == toIndex || compareElements(elements[index], elements[index + 1]) != 0) {
                elements[keptCount++] = elements[index];
            }
        }
    }

    /** Sorts a range with equal abbreviations by temporary low keys, which skip the first field's common prefix. */
    private boolean trySortBySuffixes(int fromIndex, int toIndex) throws IOException {
        if (toIndex - fromIndex < MIN_SUFFIX_SORT_COUNT || suffixDepth == MAX_SUFFIX_DEPTH || !block.order.isIndex()) {
            return false;
        }
        block.wrapKey((int) elements[fromIndex], firstKey, 1);
        // After an exact high key, a comparison takes the low key for the second field, even if the bytes of the first
        // differ.
        if (firstKey.getSerialType(0) < SerialTypes.EMPTY_BLOB
                || KeyOrder.isExact(block.highKeys[(int) elements[fromIndex]])) {
            return false;
        }
        int commonLength = Integer.MAX_VALUE;
        for (int index = fromIndex + 1; index < toIndex; index++) {
            block.wrapKey((int) elements[index], otherKey, 1);
            commonLength = Math.min(commonLength, block.order.findCommonLength(firstKey, otherKey));
        }
        if (commonLength == firstKey.getFieldLength(0)) {
            return false;
        }
        long lowKey = block.lowKeys[(int) elements[fromIndex]];
        for (int index = fromIndex; index < toIndex; index++) {
            block.wrapKey((int) elements[index], otherKey, 1);
            block.lowKeys[(int) elements[index]] = block.order.abbreviateSuffix(otherKey, commonLength);
        }
        int firstRank = keptCount;
        suffixDepth++;
        sortRange(fromIndex, toIndex, true);
        suffixDepth--;
        for (int rank = firstRank; rank < keptCount; rank++) {
            block.lowKeys[getChangeIndex(rank)] = lowKey;
        }
        return true;
    }

    /** A stable merge sort. */
    private void sortByComparison(int fromIndex, int toIndex, long[] scratch) throws IOException {
        int leftCount = (toIndex - fromIndex) / 2;
        if (leftCount == 0) {
            return;
        }
        int right = fromIndex + leftCount;
        sortByComparison(fromIndex, right, scratch);
        sortByComparison(right, toIndex, scratch);
        if (compareElements(elements[right - 1], elements[right]) <= 0) {
            return;
        }
        System.arraycopy(elements, fromIndex, scratch, 0, leftCount);
        for (int left = 0, target = fromIndex; left < leftCount; target++) {
            boolean takesLeft = right == toIndex || compareElements(scratch[left], elements[right]) <= 0;
            elements[target] = takesLeft ? scratch[left++] : elements[right++];
        }
    }

    private int compareElements(long left, long right) throws IOException {
        return comparator.compareKeys(block, (int) left, block, (int) right);
    }
}
