package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.MalformedDataException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * Decodes a column whose byte strings are each the concatenation of the same number of <em>fields</em>, which {@link FieldSplitter}
 * chooses. The column has the offset and length of its values in the payload's assembly area, and for each field the index of its
 * {@link Kind} and its data.
 */
final class StringFields {
    static final int MAX_FIELD_COUNT = 16;

    /** Values are copied in whole words, so this many unused bytes follow those of a column in the assembly area. */
    static final int PADDING_BYTES = 2 * Long.BYTES;

    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    enum Kind {
        /** It follows the last field. */
        END,
        /** A vector of lengths, and all bytes. */
        PLAIN,
        /** One byte string that every value has. */
        CONSTANT,
        /** The number of entries, the entries as in {@link #PLAIN}, and a vector of entry numbers from 1, with 0 for the next unused. */
        DICTIONARY
    }

    private final ByteReader input;
    private final byte[] data;
    private final int valueCount;

    /** For each field and value, an offset in the upper half and a length in the lower.  */
    private final List<long[]> ranges = new ArrayList<>();

    private StringFields(ByteReader input, byte[] data, int valueCount) {
        this.input = input;
        this.data = data;
        this.valueCount = valueCount;
    }

    /** Assembles {@code valueCount} values in {@code area} of {@code data}, and puts their ranges in {@code result}. */
    static void readValues(
            ByteReader input,
            byte[] data,
            PayloadSections.AssemblyArea area,
            long[] result,
            int valueCount,
            ChunkBuffers buffers) {
        int start = input.readInt(area.length());
        int length = input.readInt(area.length());
        if (length > area.length() - start - PADDING_BYTES) {
            throw new MalformedDataException("a column has " + length + " bytes at offset " + start
                    + " of an assembly area of " + area.length());
        }
        StringFields fields = new StringFields(input, data, valueCount);
        for (Kind kind = input.readEnum(Kind.values()); kind != Kind.END; kind = input.readEnum(Kind.values())) {
            if (fields.ranges.size() == MAX_FIELD_COUNT) {
                throw new MalformedDataException("a column has more than " + MAX_FIELD_COUNT + " fields");
            }
            fields.ranges.add(buffers.reserveFieldRanges(fields.ranges.size(), valueCount));
            fields.readField(kind, fields.ranges.getLast(), result);
        }
        if (input.skip(0) > area.offset()) {
            throw new MalformedDataException("a column ends at offset " + input.skip(0) + " of " + area.offset());
        }
        fields.joinFields(area.offset() + start, area.offset() + start + length, result);
    }

    /** Reads a vector of {@code count} lengths and their bytes, and puts their ranges in {@code result}. */
    static void readPlainValues(ByteReader input, byte[] data, long[] result, int count) {
        LongVector.readValues(input, data, result, count);
        int start = input.skip(0);
        long offset = start;
        for (int index = 0; index < count; index++) {
            long length = result[index];
            if (length < 0 || length > data.length - offset) {
                throw new MalformedDataException(
                        "expected " + length + " bytes at offset " + offset + " of " + data.length);
            }
            result[index] = offset << Integer.SIZE | length;
            offset += length;
        }
        input.skip((int) offset - start);
    }

    private void readField(Kind kind, long[] result, long[] scratch) {
        switch (kind) {
            case END -> throw new IllegalArgumentException("END has no data");
            case PLAIN -> readPlainValues(input, data, result, valueCount);
            case CONSTANT -> {
                int length = input.readLength();
                LongVector.fillValues(result, valueCount, (long) input.skip(length) << Integer.SIZE | length);
            }
            case DICTIONARY -> readDictionary(result, scratch);
        }
    }

    private void readDictionary(long[] result, long[] entries) {
        int count = valueCount;
        int entryCount = input.readInt(count);
        readPlainValues(input, data, entries, entryCount);
        LongVector.readValues(input, data, result, count);
        int usedCount = 0;
        for (int index = 0; index < count; index++) {
            long number = result[index] == 0 ? ++usedCount : result[index];
            if (number < 1 || number > entryCount) {
                throw new MalformedDataException("a value names entry " + number + " of " + entryCount);
            }
            result[index] = entries[(int) number - 1];
        }
    }

    /** Copies {@code length} bytes, and may read and overwrite {@link #PADDING_BYTES} after them. */
    static void copyPadded(byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
        if (length > PADDING_BYTES) {
            System.arraycopy(source, sourceOffset, target, targetOffset, length);
            return;
        }
        LONG_VIEW.set(target, targetOffset, (long) LONG_VIEW.get(source, sourceOffset));
        LONG_VIEW.set(target, targetOffset + Long.BYTES, (long) LONG_VIEW.get(source, sourceOffset + Long.BYTES));
    }

    private void joinFields(int start, int end, long[] result) {
        byte[] bytes = data;
        long[][] fieldRanges = ranges.toArray(long[][]::new);
        int count = valueCount;
        int target = start;
        for (int index = 0; index < count; index++) {
            int valueStart = target;
            for (long[] field : fieldRanges) {
                int source = (int) (field[index] >>> Integer.SIZE);
                int length = (int) field[index];
                if (length > end - target) {
                    throw new MalformedDataException("a column's values exceed its " + (end - start) + " bytes");
                }
                // The assembly area follows every source, so the padding of both is inside the array.
                copyPadded(bytes, source, bytes, target, length);
                target += length;
            }
            result[index] = (long) valueStart << Integer.SIZE | (target - valueStart);
        }
        if (target != end) {
            throw new MalformedDataException(
                    "a column's values have " + (target - start) + " bytes, expected " + (end - start));
        }
    }
}
