package dev.slicerelay.sqlitefile;

import java.util.Arrays;

/** Encodes one record at a time in a reused buffer. It applies no column affinity. */
public final class RecordWriter {
    private byte[] types = new byte[32];
    private int typesLength;
    private byte[] bytes = new byte[128];
    /** The values start here, and {@link #finishRecord} puts the header before them. */
    private int bodyOffset = 32;

    private int endOffset = bodyOffset;
    private int recordOffset = bodyOffset;

    public void startRecord() {
        typesLength = 0;
        endOffset = bodyOffset;
    }

    public void appendNull() {
        appendType(SerialTypes.NULL);
    }

    public void appendInteger(long value) {
        appendNumber(SerialTypes.getIntegerType(value), value);
    }

    /** Appends NULL for NaN, as SQLite does. */
    public void appendReal(double value) {
        appendNumber(Double.isNaN(value) ? SerialTypes.NULL : SerialTypes.REAL, Double.doubleToRawLongBits(value));
    }

    /** Appends text that is encoded in UTF-8. */
    public void appendText(byte[] source, int offset, int length) {
        appendBytes(SerialTypes.EMPTY_TEXT + 2L * length, source, offset, length);
    }

    public void appendBlob(byte[] source, int offset, int length) {
        appendBytes(SerialTypes.EMPTY_BLOB + 2L * length, source, offset, length);
    }

    public void appendField(RecordReader source, int fieldIndex) {
        appendBytes(
                source.getSerialType(fieldIndex),
                source.getBytes(),
                source.getFieldOffset(fieldIndex),
                source.getFieldLength(fieldIndex));
    }

    /** The header starts with its own size, which includes that varint. */
    static int getHeaderSize(int typesLength) {
        return typesLength
                + (typesLength < 127
                        ? 1
                        : Encoding.getVarintSize((long) typesLength + Encoding.getVarintSize(typesLength)));
    }

    public void finishRecord() {
        int headerSize = getHeaderSize(typesLength);
        int prefixSize = headerSize - typesLength;
        if (headerSize > bodyOffset) {
            reserveBytes(headerSize);
            System.arraycopy(bytes, bodyOffset, bytes, bodyOffset + headerSize, endOffset - bodyOffset);
            bodyOffset += headerSize;
            endOffset += headerSize;
        }
        recordOffset = bodyOffset - headerSize;
        Encoding.writeVarint(bytes, recordOffset, headerSize, prefixSize);
        System.arraycopy(types, 0, bytes, recordOffset + prefixSize, typesLength);
    }

    public byte[] getBytes() {
        return bytes;
    }

    public int getOffset() {
        return recordOffset;
    }

    public int getLength() {
        return endOffset - recordOffset;
    }

    private void appendNumber(int type, long bits) {
        reserveBytes(Long.BYTES);
        byte[] target = bytes;
        int start = endOffset;
        int index = start + SerialTypes.getSize(type);
        endOffset = index;
        for (long rest = bits; index > start; rest >>= 8) {
            target[--index] = (byte) rest;
        }
        reserveType();
        types[typesLength++] = (byte) type;
    }

    private void appendBytes(long type, byte[] source, int offset, int length) {
        reserveBytes(length);
        System.arraycopy(source, offset, bytes, endOffset, length);
        endOffset += length;
        appendType(type);
    }

    private void appendType(long type) {
        reserveType();
        if (type < 128) {
            types[typesLength++] = (byte) type;
        } else {
            typesLength = Encoding.writeVarint(types, typesLength, type);
        }
    }

    // The checks are separate from the growth, so that they are short enough for C1 to inline.
    private void reserveType() {
        if (types.length - typesLength < Encoding.MAX_VARINT_SIZE) {
            growTypes();
        }
    }

    private void growTypes() {
        types = Arrays.copyOf(types, 2 * types.length);
    }

    private void reserveBytes(int length) {
        if (bytes.length - endOffset < length) {
            growBytes(length);
        }
    }

    private void growBytes(int length) {
        int requiredLength = Math.addExact(endOffset, length);
        bytes = Arrays.copyOf(bytes, Math.max(requiredLength, requiredLength + requiredLength / 8 + 256));
    }
}
