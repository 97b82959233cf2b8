package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.MalformedDataException;

/**
 * Makes the numbers of a column smaller before they become a {@link LongVector}. With the flag {@link ChunkCodec#DICTIONARY_ENCODED}, a
 * list of the distinct numbers precedes a vector of indexes. With {@link ChunkCodec#SCALED}, a base and a factor precede a vector of
 * multiples, which suits times in whole seconds and rounded amounts. The arithmetic wraps around. Not thread-safe.
 */
final class NumberTransforms {
    private static final int MAX_ENTRY_COUNT = 256;

    private final ValueDictionary dictionary;
    private final long[] results = new long[ChunkCodec.MAX_ROW_COUNT];
    private long base;
    private long factor;

    NumberTransforms(ValueDictionary dictionary) {
        this.dictionary = dictionary;
    }

    /** Returns the flag of the transform that suits {@code count} values, or 0. {@link #writeValues} then writes its result. */
    int transformValues(long[] values, int count) {
        if (count < LongVector.MIN_FIXED_WIDTH_COUNT || fitsInOneByte(values, count)) {
            return 0;
        }
        if (LongVector.hasManyRepetitions(values) && indexValues(values, count)) {
            return ChunkCodec.DICTIONARY_ENCODED;
        }
        return divideValues(values, count) ? ChunkCodec.SCALED : 0;
    }

    void writeValues(int flag, int count, ByteWriter output, SectionWriter sections) {
        if (flag == ChunkCodec.SCALED) {
            output.writeSigned(base);
            output.writeSigned(factor);
            LongVector.writeValues(results, count, output, sections::endPart);
            return;
        }
        output.writeVarint(dictionary.getEntryCount());
        for (int entry = 1; entry <= dictionary.getEntryCount(); entry++) {
            output.writeSigned(dictionary.getNumber(entry) - (entry == 1 ? 0 : dictionary.getNumber(entry - 1)));
        }
        LongVector.writeSymbols(results, count, output, sections::endSymbols);
    }

    private static boolean fitsInOneByte(long[] values, int count) {
        long minimum = values[0];
        long maximum = minimum;
        for (int index = 1; index < count && Long.compareUnsigned(maximum - minimum, MAX_ENTRY_COUNT) < 0; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
        }
        return Long.compareUnsigned(maximum - minimum, MAX_ENTRY_COUNT) < 0;
    }

    private boolean indexValues(long[] values, int count) {
        dictionary.clearEntries(MAX_ENTRY_COUNT + 1);
        for (int index = 0; index < count && dictionary.getEntryCount() <= MAX_ENTRY_COUNT; index++) {
            results[index] = dictionary.addNumber(values[index]) - 1L;
        }
        return dictionary.getEntryCount() <= MAX_ENTRY_COUNT;
    }

    private boolean divideValues(long[] values, int count) {
        base = values[0];
        factor = 0;
        for (int index = 1; index < count && Math.abs(factor) != 1; index++) {
            factor = computeCommonDivisor(values[index] - base, factor);
        }
        if (Math.abs(factor) == 1) {
            return false;
        }
        for (int index = 0; index < count; index++) {
            results[index] = (values[index] - base) / factor;
        }
        return true;
    }

    /** The result may be negative. */
    private static long computeCommonDivisor(long first, long second) {
        return second == 0 ? first : computeCommonDivisor(second, first % second);
    }

    /** Reads {@code count} values with the transform that {@code flags} names, if any. {@code input} reads {@code data}. */
    static void readValues(int flags, ByteReader input, byte[] data, long[] values, int count) {
        if ((flags & ChunkCodec.DICTIONARY_ENCODED) != 0) {
            readIndexedValues(input, data, values, count);
        } else if ((flags & ChunkCodec.SCALED) != 0) {
            long base = input.readSigned();
            long factor = input.readSigned();
            LongVector.readValues(input, data, values, count);
            for (int index = 0; index < count; index++) {
                values[index] = base + factor * values[index];
            }
        } else {
            LongVector.readValues(input, data, values, count);
        }
    }

    private static void readIndexedValues(ByteReader input, byte[] data, long[] values, int count) {
        long[] entries = new long[input.readInt(MAX_ENTRY_COUNT)];
        for (int entry = 0; entry < entries.length; entry++) {
            entries[entry] = input.readSigned() + (entry == 0 ? 0 : entries[entry - 1]);
        }
        LongVector.readValues(input, data, values, count);
        for (int index = 0; index < count; index++) {
            long entry = values[index];
            if (entry < 0 || entry >= entries.length) {
                throw new MalformedDataException("a value names entry " + entry + " of " + entries.length);
            }
            values[index] = entries[(int) entry];
        }
    }
}
