package dev.slicerelay.sqlitefile;

import java.util.Arrays;

/** A stable sort of longs by a range of their bits. It owns the arrays that all sorts of one thread reuse. */
final class RadixSorter {
    private static final int MAX_DIGIT_BITS = 12;
    private static final int MAX_INSERTION_SORT_COUNT = 32;

    private final int[] offsets = new int[1 << MAX_DIGIT_BITS];
    private long[] input = new long[0];
    private long[] scratch = new long[0];

    /** Returns an array of at least {@code count} elements, which the caller may use until the next call. */
    long[] reserveInput(int count) {
        if (input.length < count) {
            input = new long[count];
        }
        return input;
    }

    /** Returns an array of at least {@code count} elements, which the next sort overwrites. */
    long[] reserveScratch(int count) {
        if (scratch.length < count) {
            scratch = new long[count];
        }
        return scratch;
    }

    /** Sorts by the bits from {@code lowBit} to {@code highBit}, which is exclusive and at most 63. */
    void sortByBits(long[] values, int fromIndex, int toIndex, int lowBit, int highBit) {
        long mask = (1L << highBit) - (1L << lowBit);
        int count = toIndex - fromIndex;
        if (count <= MAX_INSERTION_SORT_COUNT) {
            sortByInsertion(values, fromIndex, toIndex, mask);
            return;
        }
        if (isSorted(values, fromIndex, toIndex, mask)) {
            return;
        }
        long varyingBits = findVaryingBits(values, fromIndex, toIndex) & mask;
        int firstBit = Long.numberOfTrailingZeros(varyingBits);
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(varyingBits) - firstBit;
        int maxDigitBits = Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(count));
        int passCount = Math.ceilDiv(bitCount, maxDigitBits);
        int digitBits = Math.ceilDiv(bitCount, passCount);
        long[] buffer = reserveScratch(count);
        for (int pass = 0; pass < passCount; pass++) {
            int shift = firstBit + pass * digitBits;
            int digitMask = (int) (mask >>> shift) & ((1 << digitBits) - 1);
            if (pass % 2 == 0) {
                countDigits(values, fromIndex, toIndex, shift, digitMask, 0);
                distributeValues(values, fromIndex, toIndex, shift, digitMask, buffer);
            } else {
                countDigits(buffer, 0, count, shift, digitMask, fromIndex);
                distributeValues(buffer, 0, count, shift, digitMask, values);
            }
        }
        if (passCount % 2 == 1) {
            System.arraycopy(buffer, 0, values, fromIndex, count);
        }
    }

    private static void sortByInsertion(long[] values, int fromIndex, int toIndex, long mask) {
        for (int next = fromIndex + 1; next < toIndex; next++) {
            long value = values[next];
            int index = next;
            for (; index > fromIndex && (values[index - 1] & mask) > (value & mask); index--) {
                values[index] = values[index - 1];
            }
            values[index] = value;
        }
    }

    private static boolean isSorted(long[] values, int fromIndex, int toIndex, long mask) {
        for (int index = fromIndex + 1; index < toIndex; index++) {
            if ((values[index - 1] & mask) > (values[index] & mask)) {
                return false;
            }
        }
        return true;
    }

    private static long findVaryingBits(long[] values, int fromIndex, int toIndex) {
        long first = values[fromIndex];
        long bits = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            bits |= values[index] ^ first;
        }
        return bits;
    }

    /** Sets {@link #offsets} to the target index of the first value with each digit. */
    private void countDigits(long[] source, int fromIndex, int toIndex, int shift, int digitMask, int targetIndex) {
        int[] counts = offsets;
        Arrays.fill(counts, 0, digitMask + 1, 0);
        for (int index = fromIndex; index < toIndex; index++) {
            counts[(int) (source[index] >>> shift) & digitMask]++;
        }
        int nextIndex = targetIndex;
        for (int digit = 0; digit <= digitMask; digit++) {
            int count = counts[digit];
            counts[digit] = nextIndex;
            nextIndex += count;
        }
    }

    private void distributeValues(long[] source, int fromIndex, int toIndex, int shift, int digitMask, long[] target) {
        int[] targetIndexes = offsets;
        for (int index = fromIndex; index < toIndex; index++) {
            long value = source[index];
            target[targetIndexes[(int) (value >>> shift) & digitMask]++] = value;
        }
    }
}
