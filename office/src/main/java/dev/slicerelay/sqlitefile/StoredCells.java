package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.Arrays;

/**
 * Cells in their stored form, whose payloads may continue on overflow pages. Most entries of an index leaf are only copied, so their keys
 * are decoded on demand. If all start with an integer of one size, those integers are decoded at once: scanning them takes half the time of
 * a search that decodes, whose branches are mispredicted (journal/merge-floor.md).
 */
abstract class StoredCells extends CellList {
    /** Lets a cell's header be parsed before its end is compared with the end of the cells. */
    static final int PADDING_SIZE = 32;

    /** The result of {@link #searchEntry} at a cell that it cannot compare. */
    static final int UNDECIDED = Integer.MIN_VALUE;

    /** The first step of an exponential search: about half the distance between the changes of a large delivery. */
    private static final int FIRST_SEARCH_STEP = 7;

    /** The size of the header of a record with two fields. */
    private static final int PAIR_HEADER_SIZE = 3;

    /** The number of cell sizes that {@link #tryParseIntegerPairs} accepts. It is a power of two, and no such cell has overflow pages. */
    private static final int PAIR_SIZE_RANGE = 16;

    final PayloadStore payloads;

    /** Whether {@link #firstIntegers} is valid. */
    boolean hasFirstIntegers;

    /** The first field of each entry, followed by {@link Integer#MAX_VALUE}. */
    private int[] firstIntegers = new int[1];

    private final boolean mayHaveIntegerPairs;
    private final boolean hasOneField;
    private final RecordReader keyReader = new RecordReader();
    /** Equals {@link #loadCount} for each cell whose key has been decoded. */
    private int[] keyStamps = new int[0];

    private int loadCount;
    private int firstType;
    private int firstSize;

    StoredCells(PayloadStore payloads) {
        super(payloads.order);
        this.payloads = payloads;
        maxLocalSize = payloads.maxLocalSize;
        hasOneField = order.getFieldCount() == 1;
        mayHaveIntegerPairs = order.isAscendingPair() || order.isAscendingField();
    }

    /** Forgets the previous cells, and makes room for {@code newCount}. */
    final void resetCells(int newCount, boolean areKeysLazy) {
        count = newCount;
        if (count > highKeys.length) {
            resizeKeys(count + count / 4);
            keyStamps = new int[highKeys.length];
            firstIntegers = new int[highKeys.length + 1];
        }
        loadCount++;
        hasLazyKeys = areKeysLazy;
        hasFirstIntegers = false;
    }

    /** Returns whether the entry at {@code offset} has two fields, of which the first is an integer of up to four bytes. */
    final boolean tryReadFirstType(int offset) {
        firstType = bytes[offset + 2];
        firstSize = firstType <= Integer.BYTES ? firstType : 0;
        return mayHaveIntegerPairs
                && bytes[offset] > 0
                && bytes[offset + 1] == PAIR_HEADER_SIZE
                && (firstSize > 0 || firstType == SerialTypes.ZERO || firstType == SerialTypes.ONE);
    }

    /**
     * Sets {@link #bounds} and the first integers from the cell pointers at {@code pointersOffset}, if each cell is short, ends where the one
     * before it starts, and has the type of {@link #tryReadFirstType}.
     */
    final boolean tryParseIntegerPairs(int pointersOffset) {
        // The first byte of a cell is its size less one.
        return acceptFirstIntegers(
                tryParsePairs(bytes, pointersOffset, bounds, firstIntegers, count, getHeader() - 1, getShift()));
    }

    /** In a static method, C1 keeps the loop's variables in registers. */
    private static boolean tryParsePairs(
            byte[] page, int pointersOffset, int[] bounds, int[] integers, int count, int header, int shift) {
        int offset = bounds[0];
        for (int index = 0; index < count; ) {
            int next = Encoding.readShort(page, pointersOffset + 2 * index);
            int size = offset - next;
            if (((size - MIN_CELL_SIZE) & -PAIR_SIZE_RANGE) != 0) {
                return false;
            }
            long word = (long) Encoding.LONG_VIEW.get(page, next);
            if (((int) word & 0xFF_FFFF) != header + size) {
                return false;
            }
            integers[index] = Encoding.swapBytes((int) (word >>> Integer.SIZE)) >> shift;
            bounds[++index] = next;
            offset = next;
        }
        return true;
    }

    /** Decodes the first integers of index entries whose {@link #bounds} are set, if they have one type. */
    final void decodeFirstIntegers() {
        if (count > 0 && tryReadFirstType(bounds[1])) {
            acceptFirstIntegers(tryDecodePairs(bytes, bounds, firstIntegers, count, getHeader(), getShift()));
        }
    }

    private static boolean tryDecodePairs(
            byte[] cells, int[] bounds, int[] integers, int count, int header, int shift) {
        for (int index = 0; index < count; index++) {
            long word = (long) Encoding.LONG_VIEW.get(cells, bounds[index + 1]);
            if (((int) word & 0xFF_FF80) != header) {
                return false;
            }
            integers[index] = Encoding.swapBytes((int) (word >>> Integer.SIZE)) >> shift;
        }
        return true;
    }

    /** Returns the second and the third byte of each cell, as those of a little-endian number. */
    private int getHeader() {
        return PAIR_HEADER_SIZE << Byte.SIZE | firstType << Short.SIZE;
    }

    private int getShift() {
        return Integer.SIZE - Byte.SIZE * firstSize;
    }

    private boolean acceptFirstIntegers(boolean areValid) {
        hasFirstIntegers = areValid;
        if (areValid && firstSize == 0) {
            Arrays.fill(firstIntegers, 0, count, firstType - SerialTypes.ZERO);
        }
        firstIntegers[count] = Integer.MAX_VALUE;
        return areValid;
    }

    /** Requires {@link #hasFirstIntegers}. */
    final int getFirstInteger(int index) {
        return firstIntegers[index];
    }

    /** Returns the index of the first entry from {@code fromIndex} on whose first integer is not less than {@code value}, or the count. */
    final int skipSmallerIntegers(int fromIndex, int value) {
        int[] integers = firstIntegers;
        int index = fromIndex;
        while (integers[index] < value) {
            index++;
        }
        return index;
    }

    /**
     * Returns the index from {@code fromIndex} on of the entry of two {@link PackedEntries#isPackable} numbers, the complement of its insertion
     * point, or {@link #UNDECIDED}. Requires {@link #hasFirstIntegers}.
     */
    final int searchEntry(int fromIndex, int value, int rowid) {
        int index = skipSmallerIntegers(fromIndex, value);
        for (; firstIntegers[index] == value; index++) {
            int stored = readSecondInteger(index);
            if (stored < 0) {
                return UNDECIDED;
            }
            if (stored >= rowid) {
                return stored == rowid ? index : ~index;
            }
        }
        return ~index;
    }

    /** Returns a negative number unless the field is an integer of one to four bytes. Requires {@link #hasFirstIntegers}. */
    private int readSecondInteger(int index) {
        int offset = bounds[index + 1];
        int size = bytes[offset + 3];
        int word = Encoding.swapBytes((int) Encoding.INT_VIEW.get(bytes, offset + 1 + PAIR_HEADER_SIZE + firstSize));
        int errors = ((size - 1) & -Integer.BYTES) | (bytes[offset] ^ (PAIR_HEADER_SIZE + firstSize + size));
        return errors == 0 ? word >> (-Byte.SIZE * size) : -1;
    }

    @Override
    final int skipSmallerKeys(int fromIndex, int toIndex, long highKey, long lowKey) throws IOException {
        if (!hasLazyKeys) {
            return super.skipSmallerKeys(fromIndex, toIndex, highKey, lowKey);
        }
        int low = fromIndex;
        if (hasFirstIntegers) {
            // An inexact abbreviation lies between two integers.
            low = Math.min(
                    toIndex, skipSmallerIntegers(low, Math.clamp(highKey >> 1, Integer.MIN_VALUE, Integer.MAX_VALUE)));
        }
        if (low == toIndex || !precedesKey(low, highKey, lowKey)) {
            return low;
        }
        low++;
        for (int high = toIndex, step = FIRST_SEARCH_STEP; low < high; ) {
            int probe = low + Math.min(step, (high - low) >>> 1);
            if (precedesKey(probe, highKey, lowKey)) {
                low = probe + 1;
                step += step;
            } else {
                high = probe;
            }
        }
        return low;
    }

    private boolean precedesKey(int index, long highKey, long lowKey) throws IOException {
        loadKey(index);
        long key = highKeys[index];
        return key < highKey || (key == highKey && lowKeys[index] < lowKey);
    }

    @Override
    final void loadKey(int index) throws IOException {
        if (hasLazyKeys && keyStamps[index] != loadCount) {
            keyStamps[index] = loadCount;
            abbreviateKey(index);
        }
    }

    final void abbreviateKey(int index) throws IOException {
        int second = !hasFirstIntegers ? -1 : hasOneField ? 0 : readSecondInteger(index);
        if (second >= 0) {
            highKeys[index] = 2L * firstIntegers[index];
            lowKeys[index] = hasOneField ? KeyOrder.ABSENT_FIELD : 2L * second;
        } else {
            wrapKey(index, keyReader, order.getFieldCount());
            order.abbreviateKey(keyReader, this, index);
        }
    }

    @Override
    final void wrapKey(int index, RecordReader reader, int fieldCount) throws IOException {
        payloads.wrapKey(bytes, getPayloadOffset(index), getPayloadSize(index), reader, fieldCount);
    }
}
