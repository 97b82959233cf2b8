package dev.slicerelay.sqlitefile;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Encodes rows whose values arrive column by column. Unlike {@link RecordWriter}, it needs no call and no unpredictable
 * branch for an ordinary value. The caller must set every field of every row, and may set one again.
 */
public final class RecordBatch {
    private static final VarHandle BIG_ENDIAN_LONGS =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    /** The values of a batch then stay in the first-level cache. */
    private static final int TARGET_VALUE_COUNT = 1024;

    // Both arrays are in row order. A byte string's value is its offset in sharedBytes, or the complement of that in
    // ownBytes.
    private int[] types = new int[TARGET_VALUE_COUNT];
    private long[] values = new long[TARGET_VALUE_COUNT];
    private byte[] ownBytes = new byte[1024];
    private byte[] sharedBytes = ownBytes;
    private int ownByteCount;
    private int fieldCount;
    private int rowCount;
    private byte[] record = new byte[256];

    /** Starts a batch whose byte strings may be ranges of {@code bytes}. It has from 1 to {@code maxRowCount} rows. */
    public void startBatch(int newFieldCount, int maxRowCount, byte[] bytes) {
        fieldCount = newFieldCount;
        rowCount = Math.clamp(TARGET_VALUE_COUNT / fieldCount, 1, maxRowCount);
        if (types.length < fieldCount) {
            types = new int[fieldCount];
            values = new long[fieldCount];
        }
        sharedBytes = bytes;
        ownByteCount = 0;
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Sets {@code field} of all rows to the elements of {@code integers} from {@code fromIndex} on. */
    public void setIntegers(int field, long[] integers, int fromIndex) {
        for (int row = 0, index = field; row < rowCount; row++, index += fieldCount) {
            long value = integers[fromIndex + row];
            values[index] = value;
            types[index] = SerialTypes.getIntegerType(value);
        }
    }

    /** As {@link #setIntegers}. The upper half of each of {@code ranges} is an offset in the batch's bytes, and the lower a length. */
    public void setByteStrings(int field, long[] ranges, int fromIndex, boolean isText) {
        int emptyType = isText ? SerialTypes.EMPTY_TEXT : SerialTypes.EMPTY_BLOB;
        for (int row = 0, index = field; row < rowCount; row++, index += fieldCount) {
            long range = ranges[fromIndex + row];
            values[index] = range >>> Integer.SIZE;
            types[index] = emptyType + 2 * (int) range;
        }
    }

    public void setNull(int row, int field) {
        setValue(row, field, SerialTypes.NULL, 0);
    }

    public void setInteger(int row, int field, long value) {
        setValue(row, field, SerialTypes.getIntegerType(value), value);
    }

    /** {@code value} must not be NaN. */
    public void setReal(int row, int field, double value) {
        setValue(row, field, SerialTypes.REAL, Double.doubleToRawLongBits(value));
    }

    /** Copies {@code text}, which is encoded in UTF-8. */
    public void setText(int row, int field, byte[] text) {
        setValue(row, field, SerialTypes.EMPTY_TEXT + 2 * text.length, copyBytes(text, 0, text.length));
    }

    /** Copies the first field of {@code source}. */
    public void setField(int row, int field, RecordReader source) {
        int type = source.getSerialType(0);
        if (type >= SerialTypes.EMPTY_BLOB) {
            setValue(
                    row, field, type, copyBytes(source.getBytes(), source.getFieldOffset(0), source.getFieldLength(0)));
        } else if (source.isReal(0)) {
            setReal(row, field, source.getReal(0));
        } else {
            setValue(row, field, type, source.isNull(0) ? 0 : source.getInteger(0));
        }
    }

    private void setValue(int row, int field, int type, long value) {
        int index = row * fieldCount + field;
        types[index] = type;
        values[index] = value;
    }

    private int copyBytes(byte[] source, int offset, int length) {
        int start = ownByteCount;
        ownByteCount = Math.addExact(start, length);
        if (ownByteCount > ownBytes.length) {
            ownBytes = Arrays.copyOf(ownBytes, Math.max(ownByteCount, 2 * start));
        }
        System.arraycopy(source, offset, ownBytes, start, length);
        return ~start;
    }

    /** Encodes a row, and positions {@code reader} on its record until the next call. */
    public void encodeRow(int row, RecordReader reader) {
        int firstIndex = row * fieldCount;
        int[] offsets = reader.wrapTypes(types, firstIndex, fieldCount);
        // A number is written as eight bytes, whose excess the next field overwrites.
        if (record.length - Long.BYTES < offsets[fieldCount]) {
            record = new byte[Math.addExact(offsets[fieldCount], 256)];
        }
        byte[] target = record;
        reader.setBytes(target);
        int headerOffset = Encoding.writeVarint(target, 0, offsets[0]);
        for (int field = 0; field < fieldCount; field++) {
            int type = types[firstIndex + field];
            long value = values[firstIndex + field];
            int offset = offsets[field];
            int size = offsets[field + 1] - offset;
            if (type < 128) {
                target[headerOffset++] = (byte) type;
            } else {
                headerOffset = Encoding.writeVarint(target, headerOffset, type);
            }
            if (type < SerialTypes.EMPTY_BLOB) {
                BIG_ENDIAN_LONGS.set(target, offset, value << (Long.SIZE - Byte.SIZE * size));
            } else {
                System.arraycopy(
                        value < 0 ? ownBytes : sharedBytes, (int) (value < 0 ? ~value : value), target, offset, size);
            }
        }
    }
}
