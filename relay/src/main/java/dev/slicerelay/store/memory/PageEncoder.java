package dev.slicerelay.store.memory;

import static dev.slicerelay.store.memory.PackedArray.PAGE_LENGTH;
import static dev.slicerelay.store.memory.PackedArray.SLOPE_SHIFT;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds a short encoding for a page of a {@link PackedArray}. Medians of a few samples give the line, so that outliers do not move it,
 * and a histogram of the distances from it gives the width. All zeros outside the width share one exception. Not thread-safe.
 */
final class PageEncoder {
    private static final int SAMPLE_COUNT = 7;
    private static final int MAX_SLOPE = Integer.MAX_VALUE / PAGE_LENGTH;
    private static final int MAX_WIDTH = 28;

    private final int[] nonzeroIndexes = new int[PAGE_LENGTH];
    private final int[] residuals = new int[PAGE_LENGTH];
    private final int[] samples = new int[SAMPLE_COUNT];
    private final int[] histogram = new int[Integer.SIZE + 1];
    private int nonzeroCount;

    /** The elements whose residual from the line exceeds {@code range} are exceptions. */
    record Encoding(int base, int slope, int range, int exceptionCount) {
        int getWidth() {
            return Long.SIZE - Long.numberOfLeadingZeros((long) range + exceptionCount);
        }

        int getUnitCount() {
            return PackedArray.computeUnitCount(getWidth(), exceptionCount);
        }
    }

    /** Returns null if the page is best left as it is. */
    @Nullable
    Encoding chooseEncoding(int[] values) {
        int differences = 0;
        nonzeroCount = 0;
        for (int index = 0; index < PAGE_LENGTH; index++) {
            differences |= values[index] ^ values[0];
            nonzeroIndexes[nonzeroCount] = index;
            nonzeroCount += values[index] == 0 ? 0 : 1;
        }
        if (differences == 0) {
            return new Encoding(values[0], 0, 0, 0);
        }
        int slope = estimateSlope(values);
        Encoding best =
                fitLine(values, slope != 0 && measureSpread(values, slope) < measureSpread(values, 0) / 2 ? slope : 0);
        return best.getUnitCount() <= MAX_WIDTH ? best : null;
    }

    private int estimateSlope(int[] values) {
        int distance = nonzeroCount / 2;
        if (distance == 0) {
            return 0;
        }
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            int first = nonzeroIndexes[sample * distance / SAMPLE_COUNT];
            int second = nonzeroIndexes[sample * distance / SAMPLE_COUNT + distance];
            samples[sample] = Math.clamp(
                    (((long) values[second] - values[first]) << SLOPE_SHIFT) / (second - first), -MAX_SLOPE, MAX_SLOPE);
        }
        Arrays.sort(samples);
        return samples[SAMPLE_COUNT / 2];
    }

    /** Leaves sorted residuals in {@link #samples}, and returns their range without the extremes. */
    private long measureSpread(int[] values, int slope) {
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            int index = nonzeroIndexes[(2 * sample + 1) * nonzeroCount / (2 * SAMPLE_COUNT)];
            samples[sample] = values[index] - ((slope * index) >> SLOPE_SHIFT);
        }
        Arrays.sort(samples);
        return (long) samples[SAMPLE_COUNT - 2] - samples[1];
    }

    private Encoding fitLine(int[] values, int slope) {
        measureSpread(values, slope);
        int center = samples[SAMPLE_COUNT / 2];
        Arrays.fill(histogram, 0);
        for (int item = 0; item < nonzeroCount; item++) {
            int index = nonzeroIndexes[item];
            residuals[item] = values[index] - ((slope * index) >> SLOPE_SHIFT) - center;
            histogram[measureDistance(residuals[item])]++;
        }
        int maxDistance = chooseMaxDistance();
        int minimum = 0;
        int maximum = 0;
        int exceptionCount = 0;
        for (int item = 0; item < nonzeroCount; item++) {
            if (measureDistance(residuals[item]) <= maxDistance) {
                minimum = Math.min(minimum, residuals[item]);
                maximum = Math.max(maximum, residuals[item]);
            } else {
                exceptionCount++;
            }
        }
        int base = center + minimum;
        boolean coversZeros =
                nonzeroCount == PAGE_LENGTH || (slope == 0 && Integer.compareUnsigned(-base, maximum - minimum) <= 0);
        return new Encoding(base, slope, maximum - minimum, exceptionCount + (coversZeros ? 0 : 1));
    }

    /** Returns the number of bits of a residual with its sign. */
    private static int measureDistance(int residual) {
        return Integer.SIZE - Integer.numberOfLeadingZeros((residual << 1) ^ (residual >> 31));
    }

    private int chooseMaxDistance() {
        int best = 0;
        int bestBytes = Integer.MAX_VALUE;
        int outlierCount = nonzeroCount;
        for (int distance = 0; distance <= MAX_WIDTH; distance++) {
            outlierCount -= histogram[distance];
            int width = Math.max(distance, Integer.SIZE - Integer.numberOfLeadingZeros(outlierCount));
            int byteCount = width * PAGE_LENGTH / Byte.SIZE + outlierCount * Integer.BYTES;
            if (byteCount < bestBytes) {
                best = distance;
                bestBytes = byteCount;
            }
        }
        return best;
    }

    /** Writes the codes and then the exceptions at {@code offset}. */
    static void writePage(int[] values, Encoding encoding, ByteBuffer chunk, int offset) {
        int width = encoding.getWidth();
        int exceptionOffset = offset + width * PackedHeap.UNIT_BYTES;
        int firstExceptionCode = (1 << width) - encoding.exceptionCount();
        int usedCount = 0;
        int zeroCode = -1;
        int position = offset;
        long word = 0;
        int bitCount = 0;
        for (int index = 0; index < PAGE_LENGTH; index++) {
            int code = values[index] - encoding.base() - ((encoding.slope() * index) >> SLOPE_SHIFT);
            if (Integer.compareUnsigned(code, encoding.range()) > 0) {
                if (values[index] == 0 && zeroCode >= 0) {
                    code = zeroCode;
                } else {
                    chunk.putInt(exceptionOffset + usedCount * Integer.BYTES, values[index]);
                    code = firstExceptionCode + usedCount++;
                    zeroCode = values[index] == 0 ? code : zeroCode;
                }
            }
            word |= (long) code << bitCount;
            bitCount += width;
            if (bitCount >= Integer.SIZE) {
                chunk.putInt(position, (int) word);
                position += Integer.BYTES;
                word >>>= Integer.SIZE;
                bitCount -= Integer.SIZE;
            }
        }
        // The line may happen to pass through every zero.
        if (usedCount < encoding.exceptionCount()) {
            chunk.putInt(exceptionOffset + usedCount * Integer.BYTES, 0);
        }
    }
}
