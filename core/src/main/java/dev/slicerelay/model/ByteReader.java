package dev.slicerelay.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Reads what {@link ByteWriter} wrote. Any other input fails with {@link MalformedDataException}. */
public final class ByteReader {
    private byte[] array;
    private int offset;

    public ByteReader(byte[] array) {
        this.array = array;
    }

    public void reset(byte[] newArray) {
        array = newArray;
        offset = 0;
    }

    public int readByte() {
        return array[skip(1)] & 0xFF;
    }

    public boolean readBoolean() {
        return readInt(1) == 1;
    }

    public long readVarint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && offset < array.length; shift += 7) {
            byte next = array[offset++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new MalformedDataException("unterminated varint at offset " + offset);
    }

    /** Reads a varint from 0 to {@code maximum}, inclusive. */
    public int readInt(int maximum) {
        long value = readVarint();
        if (value < 0 || value > maximum) {
            throw new MalformedDataException("value " + value + " at offset " + offset + " is outside 0.." + maximum);
        }
        return (int) value;
    }

    /** Reads a byte or element count, which cannot exceed the remaining input. */
    public int readLength() {
        return readInt(array.length - offset);
    }

    public long readSigned() {
        return decodeZigzag(readVarint());
    }

    public static long decodeZigzag(long value) {
        return (value >>> 1) ^ -(value & 1);
    }

    public long readFixedLong() {
        return (long) ByteWriter.LONG_VIEW.get(array, skip(Long.BYTES));
    }

    public byte[] readBytes() {
        int start = skip(readLength());
        return Arrays.copyOfRange(array, start, offset);
    }

    public String readString() {
        return new String(readBytes(), UTF_8);
    }

    public <T> T readEnum(T[] constants) {
        return constants[readInt(constants.length - 1)];
    }

    public <T> List<T> readList(Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        for (int remaining = readLength(); remaining > 0; remaining--) {
            elements.add(elementReader.get());
        }
        return elements;
    }

    /** Advances by {@code length} bytes and returns the offset of the first. */
    public int skip(int length) {
        if (length > array.length - offset) {
            throw new MalformedDataException(
                    "expected " + length + " bytes at offset " + offset + " of " + array.length);
        }
        offset += length;
        return offset - length;
    }

    public boolean hasRemaining() {
        return offset < array.length;
    }
}
