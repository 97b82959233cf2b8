package dev.slicerelay.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;

/** A growable buffer with the primitive encodings of row images, messages and files. {@link ByteReader} reads them. */
public final class ByteWriter {
    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] array;
    private int size;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int capacity) {
        array = new byte[capacity];
    }

    public void writeByte(int value) {
        reserve(1);
        array[size++] = (byte) value;
    }

    public void writeBoolean(boolean value) {
        writeByte(value ? 1 : 0);
    }

    /** Writes an unsigned LEB128 integer. */
    public void writeVarint(long value) {
        reserve(10);
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            array[size++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        array[size++] = (byte) remaining;
    }

    /** Writes a zigzag varint, which is short for small magnitudes of either sign. */
    public void writeSigned(long value) {
        writeVarint(toZigzag(value));
    }

    public static long toZigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }

    /** Appends {@code length} bytes that the caller must write to {@link #getArray}, and returns their offset. */
    public int allocateBytes(int length) {
        reserve(length);
        size += length;
        return size - length;
    }

    /** Discards the bytes from {@code newSize} on. */
    public void truncateBytes(int newSize) {
        size = newSize;
    }

    public void writeFixedLong(long value) {
        reserve(Long.BYTES);
        LONG_VIEW.set(array, size, value);
        size += Long.BYTES;
    }

    public void writeRaw(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, array, size, length);
        size += length;
    }

    /** Writes the length and then the bytes. */
    public void writeBytes(byte[] value) {
        writeVarint(value.length);
        writeRaw(value, 0, value.length);
    }

    public void writeString(String value) {
        writeBytes(value.getBytes(UTF_8));
    }

    public <T> void writeList(Collection<T> elements, Consumer<T> elementWriter) {
        writeVarint(elements.size());
        elements.forEach(elementWriter);
    }

    public int size() {
        return size;
    }

    /** Returns the backing array, which the next write may replace. */
    public byte[] getArray() {
        return array;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(array, size);
    }

    public void clear() {
        size = 0;
    }

    private void reserve(int length) {
        if (length > array.length - size) {
            array = Arrays.copyOf(array, Math.max(Math.addExact(size, length + 16), array.length * 2));
        }
    }
}
