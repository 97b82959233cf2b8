package dev.slicerelay.sqlitefile;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The big-endian integers and the varints of SQLite's file format. */
final class Encoding {
    static final int MAX_VARINT_SIZE = 9;

    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    // The masks of a byte swap.
    static final long EVEN_BYTES = 0x00FF_00FF_00FF_00FFL;
    static final long EVEN_SHORTS = 0x0000_FFFF_0000_FFFFL;

    private Encoding() {}

    /** Equals {@link Integer#reverseBytes}, and is short enough for the C1 compiler to inline. */
    static int swapBytes(int value) {
        int halves = (value & 0xFF_00FF) << Byte.SIZE | ((value >>> Byte.SIZE) & 0xFF_00FF);
        return halves << Short.SIZE | halves >>> Short.SIZE;
    }

    static int readShort(byte[] bytes, int offset) {
        return (bytes[offset] & 255) << 8 | (bytes[offset + 1] & 255);
    }

    static void writeShort(byte[] bytes, int offset, int value) {
        bytes[offset] = (byte) (value >> 8);
        bytes[offset + 1] = (byte) value;
    }

    static int readInt(byte[] bytes, int offset) {
        return readShort(bytes, offset) << 16 | readShort(bytes, offset + 2);
    }

    static void writeInt(byte[] bytes, int offset, int value) {
        writeShort(bytes, offset, value >> 16);
        writeShort(bytes, offset + 2, value);
    }

    /** Reads a two's complement integer of 1 to 8 bytes. */
    static long readSigned(byte[] bytes, int offset, int size) {
        long value = bytes[offset];
        for (int index = 1; index < size; index++) {
            value = value << 8 | (bytes[offset + index] & 255);
        }
        return value;
    }

    static int getVarintSize(long value) {
        return value >>> 7 == 0 ? 1 : getLongVarintSize(value);
    }

    private static int getLongVarintSize(long value) {
        int size = 2;
        for (long rest = value >>> 14; rest != 0 && size < MAX_VARINT_SIZE; rest >>>= 7) {
            size++;
        }
        return size;
    }

    /** Writes {@code value}, for which {@link #getVarintSize} returned {@code size}. */
    static void writeVarint(byte[] bytes, int offset, long value, int size) {
        prependVarint(bytes, offset + size, value);
    }

    /** Returns the offset after the varint. */
    static int writeVarint(byte[] bytes, int offset, long value) {
        int size = getVarintSize(value);
        writeVarint(bytes, offset, value, size);
        return offset + size;
    }

    /** Writes a varint that ends at {@code endOffset}, and returns its start. */
    static int prependVarint(byte[] bytes, int endOffset, long value) {
        if (value >>> 7 != 0) {
            return prependLongVarint(bytes, endOffset, value);
        }
        bytes[endOffset - 1] = (byte) value;
        return endOffset - 1;
    }

    private static int prependLongVarint(byte[] bytes, int endOffset, long value) {
        int index = endOffset - 1;
        boolean isFull = value >>> 56 != 0;
        bytes[index] = (byte) (isFull ? value : value & 127);
        for (long rest = isFull ? value >>> 8 : value >>> 7; rest != 0; rest >>>= 7) {
            bytes[--index] = (byte) (rest | 128);
        }
        // Nine bytes hold 64 bits, and eight hold 56, so a value of 57 bits has an empty first group.
        if (isFull && endOffset - index < MAX_VARINT_SIZE) {
            bytes[--index] = (byte) 128;
        }
        return index;
    }

    static long readVarint(byte[] bytes, int offset) {
        int first = bytes[offset];
        return first >= 0 ? first : readLongVarint(bytes, offset);
    }

    private static long readLongVarint(byte[] bytes, int offset) {
        long value = 0;
        for (int index = 0; index < MAX_VARINT_SIZE - 1; index++) {
            int next = bytes[offset + index];
            value = value << 7 | (next & 127);
            if (next >= 0) {
                return value;
            }
        }
        return value << 8 | (bytes[offset + MAX_VARINT_SIZE - 1] & 255);
    }

    /** Returns the offset after the varint. */
    static int skipVarint(byte[] bytes, int offset) {
        return bytes[offset] >= 0 ? offset + 1 : skipLongVarint(bytes, offset);
    }

    private static int skipLongVarint(byte[] bytes, int offset) {
        int index = offset;
        while (bytes[index] < 0 && index - offset < MAX_VARINT_SIZE - 1) {
            index++;
        }
        return index + 1;
    }
}
