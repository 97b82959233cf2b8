package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.IntConsumer;

/**
 * The encoding of a column's numbers. Fewer than {@link #MIN_FIXED_WIDTH_COUNT} are zigzag varints. Others are their minimum as such
 * a varint, a header, and each number's excess over the minimum, in as many little-endian bytes as the largest needs. The header is
 * twice that width, plus 1 if the bytes are in <em>planes</em>: the first byte of every number, then the second, and so on.
 *
 * <p>A plane that is compressed by itself comes close to its entropy. Repeated numbers are cheaper whole, because each plane
 * would encode every repetition again (journal/merge-passes.md).
 */
final class LongVector {
    static final int MIN_FIXED_WIDTH_COUNT = 512;
    private static final int SAMPLE_COUNT = 256;
    private static final int SAMPLE_TABLE_BITS = 9;
    private static final long EVEN_BYTES = 0x00FF_00FF_00FF_00FFL;
    private static final long EVEN_SHORTS = 0x0000_FFFF_0000_FFFFL;
    private static final long LOWER_INT = 0xFFFF_FFFFL;
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private LongVector() {}

    /** Writes the first {@code count} values, and passes the end offset of each finished part to compress by itself to {@code frameEnds}. */
    static void writeValues(long[] values, int count, ByteWriter output, IntConsumer frameEnds) {
        writeVector(values, count, false, output, frameEnds);
    }

    /** Like {@link #writeValues}, but always in planes. It suits dense numbers, such as those of a dictionary's entries. */
    static void writeSymbols(long[] values, int count, ByteWriter output, IntConsumer frameEnds) {
        writeVector(values, count, true, output, frameEnds);
    }

    private static void writeVector(
            long[] values, int count, boolean isDense, ByteWriter output, IntConsumer frameEnds) {
        if (count < MIN_FIXED_WIDTH_COUNT) {
            for (int index = 0; index < count; index++) {
                output.writeSigned(values[index]);
            }
            return;
        }
        long minimum = values[0];
        long maximum = minimum;
        for (int index = 1; index < count; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
        }
        int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum), Byte.SIZE);
        boolean hasPlanes = width <= 1 || isDense || !hasManyRepetitions(values);
        output.writeSigned(minimum);
        output.writeByte(2 * width + (hasPlanes ? 1 : 0));
        int start = output.allocateBytes(width * count);
        byte[] target = output.getArray();
        if (hasPlanes) {
            for (int plane = 0; plane < width; plane++) {
                writePlane(values, count, minimum, plane * Byte.SIZE, target, start + plane * count);
                frameEnds.accept(start + (plane + 1) * count);
            }
            return;
        }
        for (int plane = 0; plane < width; plane++) {
            for (int index = 0; index < count; index++) {
                target[start + plane + index * width] = (byte) ((values[index] - minimum) >>> (plane * Byte.SIZE));
            }
        }
        frameEnds.accept(start + width * count);
    }

    /** The compiler vectorizes this loop. */
    private static void writePlane(long[] values, int count, long minimum, int shift, byte[] target, int offset) {
        for (int index = 0; index < count; index++) {
            target[offset + index] = (byte) ((values[index] - minimum) >>> shift);
        }
    }

    static boolean hasManyRepetitions(long[] values) {
        long[] table = new long[1 << SAMPLE_TABLE_BITS];
        int repetitionCount = 0;
        for (int index = 0; index < SAMPLE_COUNT; index++) {
            int slot = (int) ((values[index] * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - SAMPLE_TABLE_BITS));
            repetitionCount += table[slot] == values[index] ? 1 : 0;
            table[slot] = values[index];
        }
        return 2 * repetitionCount > SAMPLE_COUNT;
    }

    /** Reads {@code count} values into the start of {@code values}. {@code input} reads {@code data}. */
    static void readValues(ByteReader input, byte[] data, long[] values, int count) {
        if (count < MIN_FIXED_WIDTH_COUNT) {
            for (int index = 0; index < count; index++) {
                values[index] = input.readSigned();
            }
            return;
        }
        fillValues(values, count, input.readSigned());
        int header = input.readInt(2 * Long.BYTES + 1);
        int width = header / 2;
        boolean hasPlanes = header % 2 == 1;
        int start = input.skip(width * count);
        int transposedCount = hasPlanes ? count & -Long.BYTES : 0;
        for (int plane = 0; plane < width; plane++) {
            int shift = plane * Byte.SIZE;
            if (hasPlanes && plane % Integer.BYTES == 0) {
                addPlanes(data, start + plane * count, width - plane, count, values, shift);
            }
            int stride = hasPlanes ? 1 : width;
            int offset = start + (hasPlanes ? plane * count + transposedCount : plane);
            for (int index = transposedCount; index < count; index++, offset += stride) {
                values[index] += (data[offset] & 0xFFL) << shift;
            }
        }
    }

    /** The C1 compiler, which offices use, compiles {@code Arrays.fill} to a loop over single elements. */
    static void fillValues(long[] values, int count, long value) {
        if (count > 0) {
            values[0] = value;
        }
        for (int filledCount = 1; filledCount < count; filledCount *= 2) {
            System.arraycopy(values, 0, values, filledCount, Math.min(filledCount, count - filledCount));
        }
    }

    /** Adds the first four of {@code planeCount} planes to each complete group of eight values, by transposing a word of each. */
    private static void addPlanes(byte[] data, int start, int planeCount, int count, long[] values, int shift) {
        for (int index = 0; index <= count - Long.BYTES; index += Long.BYTES) {
            int offset = start + index;
            long first = (long) LONG_VIEW.get(data, offset);
            long second = planeCount > 1 ? (long) LONG_VIEW.get(data, offset + count) : 0;
            long third = planeCount > 2 ? (long) LONG_VIEW.get(data, offset + 2 * count) : 0;
            long fourth = planeCount > 3 ? (long) LONG_VIEW.get(data, offset + 3 * count) : 0;
            for (int target = index; target < index + 2; target++) {
                long lower = (first & EVEN_BYTES) | (second & EVEN_BYTES) << Byte.SIZE;
                long upper = (third & EVEN_BYTES) | (fourth & EVEN_BYTES) << Byte.SIZE;
                long pair = (lower & EVEN_SHORTS) | (upper & EVEN_SHORTS) << Short.SIZE;
                values[target] += (pair & LOWER_INT) << shift;
                values[target + 4] += pair >>> Integer.SIZE << shift;
                pair = ((lower >>> Short.SIZE) & EVEN_SHORTS) | (upper & ~EVEN_SHORTS);
                values[target + 2] += (pair & LOWER_INT) << shift;
                values[target + 6] += pair >>> Integer.SIZE << shift;
                first >>>= Byte.SIZE;
                second >>>= Byte.SIZE;
                third >>>= Byte.SIZE;
                fourth >>>= Byte.SIZE;
            }
        }
    }
}
