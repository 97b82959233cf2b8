package dev.slicerelay.sqlitefile;

/** The codes with which a record's header gives the type and size of each field. */
final class SerialTypes {
    static final int NULL = 0;
    static final int INTEGER_48 = 5;
    static final int INTEGER_64 = 6;
    static final int REAL = 7;
    static final int ZERO = 8;
    static final int ONE = 9;
    static final int EMPTY_BLOB = 12;
    static final int EMPTY_TEXT = 13;

    private static final byte[] FIXED_SIZES = {0, 1, 2, 3, 4, 6, 8, 8, 0, 0, -1, -1};

    private SerialTypes() {}

    /** Returns -1 for the two reserved types. */
    static int getSize(int type) {
        return type < EMPTY_BLOB ? FIXED_SIZES[type] : (type - EMPTY_BLOB) >> 1;
    }

    /** Requires a {@code type} below {@link #EMPTY_BLOB}. */
    static int getFixedSize(int type) {
        return FIXED_SIZES[type];
    }

    static boolean isInteger(int type) {
        return type > NULL && type <= ONE && type != REAL;
    }

    /** Returns the shortest type that holds {@code value}. */
    static int getIntegerType(long value) {
        long magnitude = value ^ (value >> 63);
        if (magnitude < 1 << 15) {
            return value >>> 1 == 0 ? ZERO + (int) value : magnitude < 1 << 7 ? 1 : 2;
        }
        if (magnitude < 1L << 31) {
            return magnitude < 1 << 23 ? 3 : 4;
        }
        return magnitude < 1L << 47 ? INTEGER_48 : INTEGER_64;
    }

    /** Equals {@link #getIntegerType} from 0 to 2^23 - 1, and is short enough for the C1 compiler to inline. */
    static int getSmallIntegerType(int value) {
        return value < 2 ? ZERO + value : 1 + ((127 - value) >>> 31) + ((32_767 - value) >>> 31);
    }

    /** Returns the size of a {@code value} that is not negative. Unless that is 0, it is also the type. */
    static int getIntegerSize(int value) {
        return ((1 - value) >>> 31) + ((127 - value) >>> 31) + ((32_767 - value) >>> 31) + ((8_388_607 - value) >>> 31);
    }

    static long readInteger(byte[] bytes, int offset, int type) {
        return type >= ZERO ? type - ZERO : Encoding.readSigned(bytes, offset, FIXED_SIZES[type]);
    }
}
