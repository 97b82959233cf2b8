package dev.slicerelay.sqlitefile;

import java.util.Arrays;

/** A reusable view of one record. Field indexes must be less than {@link #getFieldCount}. */
public final class RecordReader {
    /** SQLite's hard limit of columns, and a rowid. */
    private static final int MAX_FIELD_COUNT = 32_768;

    private byte[] overflowBuffer = new byte[0];
    private byte[] bytes = overflowBuffer;
    private int recordOffset;
    private int fieldCount;
    private int[] types = new int[8];
    private int[] offsets = new int[9];

    /** Parses the record's header. The view is valid while those bytes of {@code source} are unchanged. */
    public void wrapRecord(byte[] source, int offset, int length) throws DatabaseFormatException {
        if (!parseHeader(source, offset, length, MAX_FIELD_COUNT) || getLength() != length) {
            throw new DatabaseFormatException("the header of a record does not match its length of " + length);
        }
    }

    /** Parses only the first {@code keyFieldCount} fields, and returns whether they end within {@code length}. */
    boolean tryWrapKey(byte[] source, int offset, int length, int keyFieldCount) {
        return parseHeader(source, offset, length, keyFieldCount) && fieldCount == keyFieldCount;
    }

    void wrapKey(byte[] source, int offset, int length, int keyFieldCount) throws DatabaseFormatException {
        if (!tryWrapKey(source, offset, length, keyFieldCount)) {
            throw new DatabaseFormatException(
                    "an index entry of " + length + " bytes does not hold " + keyFieldCount + " key fields");
        }
    }

    private boolean parseHeader(byte[] source, int offset, int length, int maxFieldCount) {
        int end = offset + length;
        int position = offset;
        int headerSize = 0;
        for (int next = -1; next < 0; headerSize = headerSize << 7 | (next & 127)) {
            if (position == end || headerSize >>> 24 != 0) {
                return false;
            }
            next = source[position++];
        }
        int headerEnd = offset + headerSize;
        if (headerSize > length || headerEnd <= position) {
            return false;
        }
        int valueOffset = headerEnd;
        int count = 0;
        for (; position < headerEnd && count < maxFieldCount; count++) {
            int next = source[position++];
            int type = next & 127;
            while (next < 0) {
                if (position == headerEnd || type >>> 24 != 0) {
                    return false;
                }
                next = source[position++];
                type = type << 7 | (next & 127);
            }
            int size = SerialTypes.getSize(type);
            if (size < 0 || size > end - valueOffset) {
                return false;
            }
            if (count == types.length) {
                types = Arrays.copyOf(types, 2 * count);
                offsets = Arrays.copyOf(offsets, 2 * count + 1);
            }
            types[count] = type;
            offsets[count] = valueOffset;
            valueOffset += size;
        }
        offsets[count] = valueOffset;
        bytes = source;
        recordOffset = offset;
        fieldCount = count;
        return true;
    }

    /** Returns this reader's array of at least {@code length} bytes for a record that spans several pages. */
    byte[] reserveOverflowBuffer(int length) {
        if (overflowBuffer.length < length) {
            overflowBuffer = new byte[length];
        }
        return overflowBuffer;
    }

    /** Returns the number of stored fields. A row has none for the columns that were added after it was written. */
    public int getFieldCount() {
        return fieldCount;
    }

    public int getSerialType(int fieldIndex) {
        return types[fieldIndex];
    }

    public boolean isNull(int fieldIndex) {
        return types[fieldIndex] == SerialTypes.NULL;
    }

    public boolean isInteger(int fieldIndex) {
        return SerialTypes.isInteger(types[fieldIndex]);
    }

    public boolean isReal(int fieldIndex) {
        return types[fieldIndex] == SerialTypes.REAL;
    }

    public boolean isText(int fieldIndex) {
        int type = types[fieldIndex];
        return type >= SerialTypes.EMPTY_TEXT && (type & 1) == 1;
    }

    public boolean isBlob(int fieldIndex) {
        int type = types[fieldIndex];
        return type >= SerialTypes.EMPTY_BLOB && (type & 1) == 0;
    }

    /** Requires {@link #isInteger}. */
    public long getInteger(int fieldIndex) {
        return SerialTypes.readInteger(bytes, offsets[fieldIndex], types[fieldIndex]);
    }

    /** Requires {@link #isReal}. */
    public double getReal(int fieldIndex) {
        return Double.longBitsToDouble(Encoding.readSigned(bytes, offsets[fieldIndex], Double.BYTES));
    }

    public byte[] getBytes() {
        return bytes;
    }

    public int getFieldOffset(int fieldIndex) {
        return offsets[fieldIndex];
    }

    public int getFieldLength(int fieldIndex) {
        return offsets[fieldIndex + 1] - offsets[fieldIndex];
    }

    public int getOffset() {
        return recordOffset;
    }

    public int getLength() {
        return offsets[fieldCount] - recordOffset;
    }
}
