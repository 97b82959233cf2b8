package dev.slicerelay.sqlitefile;

/** The big-endian integers and the varints of SQLite's file format. */
final class Encoding {
    static final int MAX_VARINT_SIZE = 9;

    private Encoding() {}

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
        int index = offset + size - 1;
        boolean isFull = size == MAX_VARINT_SIZE;
        bytes[index] = (byte) (isFull ? value : value & 127);
        for (long rest = isFull ? value >>> 8 : value >>> 7; index > offset; rest >>>= 7) {
            bytes[--index] = (byte) (rest | 128);
        }
    }

    /** Returns the offset after the varint. */
    static int writeVarint(byte[] bytes, int offset, long value) {
        int size = getVarintSize(value);
        writeVarint(bytes, offset, value, size);
        return offset + size;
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
