package dev.slicerelay.store.blocks;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Up to 64 longs with random access. Each is a code of a fixed bit width. The value is either a linear function of the index plus the
 * code, or the entry of a dictionary that the code selects. Arithmetic wraps around, so every long is exact. Immutable.
 */
final class PackedLongs {
    /** A read may touch this many bytes after the last code. */
    static final int PADDING_BYTES = Long.BYTES;

    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** A wider code would not fit one unaligned read, so it takes 64 bits. */
    private static final int MAX_PACKED_WIDTH = 57;

    // A header byte is a width up to 64, or HAS_SLOPE plus such a width, or DICTIONARY.
    private static final int HAS_SLOPE = 128;
    private static final int DICTIONARY = 255;

    private static final int SLOPE_SHIFT = 6;
    private static final int MAX_DICTIONARY_SIZE = 40;
    private static final int HASH_BITS = 8;

    private final byte[] bytes;
    private final int offset;
    private final int width;
    private final long mask;
    private final long base;
    private final long slope;
    private final @Nullable PackedLongs dictionary;

    /** Reads {@code count} values from {@code input}, whose array is {@code bytes}. */
    PackedLongs(byte[] bytes, ByteReader input, int count) {
        this.bytes = bytes;
        int header = input.readByte();
        dictionary = header == DICTIONARY ? new PackedLongs(bytes, input, input.readByte()) : null;
        header = header == DICTIONARY ? input.readByte() : header;
        width = header & ~HAS_SLOPE;
        mask = width == 0 ? 0 : -1L >>> -width;
        base = input.readSigned();
        slope = header >= HAS_SLOPE ? input.readSigned() : 0;
        offset = input.skip((width * count + 7) >>> 3);
    }

    long get(int index) {
        long value = getDirectValue(index);
        return dictionary == null ? value : dictionary.getDirectValue((int) value);
    }

    /** Writes the values at the first {@code count} of {@code indexes} to {@code target}, from {@code targetOffset} on. */
    void copyValues(int[] indexes, int count, long[] target, int targetOffset) {
        if (width == 0) {
            for (int item = 0; item < count; item++) {
                target[targetOffset + item] = base + ((slope * indexes[item]) >> SLOPE_SHIFT);
            }
        } else {
            for (int item = 0; item < count; item++) {
                target[targetOffset + item] = getDirectValue(indexes[item]);
            }
        }
        PackedLongs entries = dictionary;
        for (int item = 0; entries != null && item < count; item++) {
            target[targetOffset + item] = entries.getDirectValue((int) target[targetOffset + item]);
        }
    }

    private long getDirectValue(int index) {
        int bit = index * width;
        long code = ((long) LONG_VIEW.get(bytes, offset + (bit >>> 3)) >>> (bit & 7)) & mask;
        return base + ((slope * index) >> SLOPE_SHIFT) + code;
    }

    /** Encodes values. It keeps its buffers, and is not thread-safe. */
    static final class Writer {
        private final long[] entries = new long[MAX_DICTIONARY_SIZE];
        private final long[] codes = new long[PackedBlock.MAX_ROW_COUNT];

        /** By hash, an index of {@link #entries} plus one. */
        private final byte[] hashTable = new byte[1 << HASH_BITS];

        // The result of fitLine.
        private long base;
        private long slope;
        private int width;

        /** Writes the first {@code count} values, which is at least 1. */
        void writeValues(long[] values, int count, ByteWriter output) {
            fitLine(values, count);
            int entryCount = width > 3 ? buildDictionary(values, count) : 0;
            if (entryCount > 0 && entryCount * width + count * computeWidth(entryCount - 1L) + 32 < count * width) {
                output.writeByte(DICTIONARY);
                output.writeByte(entryCount);
                fitLine(entries, entryCount);
                writeCodes(entries, entryCount, output);
                fitLine(codes, count);
                writeCodes(codes, count, output);
            } else {
                writeCodes(values, count, output);
            }
        }

        private static int computeWidth(long range) {
            int bitCount = Long.SIZE - Long.numberOfLeadingZeros(range);
            return bitCount > MAX_PACKED_WIDTH ? Long.SIZE : bitCount;
        }

        /** Chooses between a constant and the line through the first and the last value. */
        private void fitLine(long[] values, int count) {
            long candidate = count < 2 ? 0 : ((values[count - 1] - values[0]) << SLOPE_SHIFT) / (count - 1);
            long minimum = Long.MAX_VALUE;
            long maximum = Long.MIN_VALUE;
            long minResidual = Long.MAX_VALUE;
            long maxResidual = Long.MIN_VALUE;
            for (int index = 0; index < count; index++) {
                long residual = values[index] - ((candidate * index) >> SLOPE_SHIFT);
                minimum = Math.min(minimum, values[index]);
                maximum = Math.max(maximum, values[index]);
                minResidual = Math.min(minResidual, residual);
                maxResidual = Math.max(maxResidual, residual);
            }
            boolean hasSlope = computeWidth(maxResidual - minResidual) < computeWidth(maximum - minimum);
            base = hasSlope ? minResidual : minimum;
            slope = hasSlope ? candidate : 0;
            width = computeWidth((hasSlope ? maxResidual : maximum) - base);
        }

        /** Returns the number of distinct values, or 0 if they are too many. */
        private int buildDictionary(long[] values, int count) {
            Arrays.fill(hashTable, (byte) 0);
            int entryCount = 0;
            for (int index = 0; index < count; index++) {
                int slot = (int) ((values[index] * 0x9E3779B97F4A7C15L) >>> -HASH_BITS);
                while (hashTable[slot] != 0 && entries[hashTable[slot] - 1] != values[index]) {
                    slot = (slot + 1) & (hashTable.length - 1);
                }
                if (hashTable[slot] == 0) {
                    // Values that start without a repetition rarely have enough of them.
                    if (entryCount == MAX_DICTIONARY_SIZE
                            || (entryCount == index && index == MAX_DICTIONARY_SIZE / 2)) {
                        return 0;
                    }
                    entries[entryCount++] = values[index];
                    hashTable[slot] = (byte) entryCount;
                }
                codes[index] = hashTable[slot] - 1L;
            }
            return entryCount;
        }

        private void writeCodes(long[] values, int count, ByteWriter output) {
            output.writeByte(slope == 0 ? width : HAS_SLOPE + width);
            output.writeSigned(base);
            if (slope != 0) {
                output.writeSigned(slope);
            }
            int end = output.size() + ((width * count + 7) >>> 3);
            long word = 0;
            int bitCount = 0;
            for (int index = 0; width > 0 && index < count; index++) {
                long code = values[index] - base - ((slope * index) >> SLOPE_SHIFT);
                word |= code << bitCount;
                bitCount += width;
                if (bitCount >= Long.SIZE) {
                    output.writeFixedLong(word);
                    bitCount -= Long.SIZE;
                    word = bitCount == 0 ? 0 : code >>> (width - bitCount);
                }
            }
            output.writeFixedLong(word);
            output.truncateBytes(end);
        }
    }
}
