package dev.slicerelay.sqlitefile;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows whose values arrive column by column. Unlike {@link RecordWriter}, it needs no call and no unpredictable
 * branch for an ordinary value. The caller must set every field of every row, and may set one again.
 */
public final class RecordBatch {
    /** The bytes of a cell beside its fields: the varints of its length, its rowid and its header's size. */
    private static final int MAX_CELL_OVERHEAD = 3 * Encoding.MAX_VARINT_SIZE;

    /** The bytes of a field beside those of a byte string: a serial type and a number, or a longer serial type. */
    private static final int MAX_FIELD_OVERHEAD = 1 + Long.BYTES;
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
    private long sharedByteCount;
    private final long[] packedEntries = new long[TARGET_VALUE_COUNT];
    private final BitSet nullFields = new BitSet();
    private final RecordReader reader = new RecordReader();

    /** The result of {@link #encodeRows}. */
    final ChangeBlock cells = new ChangeBlock(KeyOrder.ROWID);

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
        sharedByteCount = 0;
        nullFields.clear();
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
            sharedByteCount += (int) range;
        }
    }

    public void setNull(int row, int field) {
        setValue(row, field, SerialTypes.NULL, 0);
        nullFields.set(field);
    }

    /** Sets {@code field} of all rows to NULL. */
    public void setNulls(int field) {
        for (int row = 0, index = field; row < rowCount; row++, index += fieldCount) {
            types[index] = SerialTypes.NULL;
        }
        nullFields.set(field);
    }

    /** Returns whether {@code field} of any row has been set to NULL since {@link #startBatch}. */
    public boolean hasNulls(int field) {
        return nullFields.get(field);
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
        } else if (source.isNull(0)) {
            setNull(row, field);
        } else {
            setValue(row, field, type, source.getInteger(0));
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

    /** Encodes all rows, whose rowids are the elements of {@code rowids} from {@code fromIndex} on, or 0 if it is null. */
    public void encodeRows(long @Nullable [] rowids, int fromIndex) {
        long maxOverhead = rowCount * (MAX_CELL_OVERHEAD + (long) fieldCount * MAX_FIELD_OVERHEAD);
        cells.count = 0;
        cells.reserveCapacity(rowCount, Math.toIntExact(maxOverhead + sharedByteCount + ownByteCount));
        cells.count = rowCount;
        byte[] target = cells.bytes;
        int offset = target.length;
        for (int row = 0; row < rowCount; row++) {
            long rowid = rowids == null ? 0 : rowids[fromIndex + row];
            int firstIndex = row * fieldCount;
            int recordOffset = prependHeader(firstIndex, target, prependValues(firstIndex, target, offset));
            offset = Encoding.prependVarint(
                    target, Encoding.prependVarint(target, recordOffset, rowid), offset - recordOffset);
            cells.highKeys[row] = rowid;
            cells.bounds[row + 1] = offset;
        }
    }

    /** Writes a row's values before {@code endOffset}, and returns their start. Backwards, no size is needed in advance. */
    private int prependValues(int firstIndex, byte[] target, int endOffset) {
        int offset = endOffset;
        for (int index = firstIndex + fieldCount - 1; index >= firstIndex; index--) {
            int type = types[index];
            long value = values[index];
            int size = SerialTypes.getSize(type);
            if (type < SerialTypes.EMPTY_BLOB) {
                // The preceding fields and the header overwrite the excess bytes.
                int low = (int) value;
                target[offset - 1] = (byte) low;
                target[offset - 2] = (byte) (low >> 8);
                target[offset - 3] = (byte) (low >> 16);
                if (size > 3) {
                    target[offset - 4] = (byte) (low >> 24);
                    Encoding.writeInt(target, offset - Long.BYTES, (int) (value >> Integer.SIZE));
                }
            } else {
                System.arraycopy(
                        value < 0 ? ownBytes : sharedBytes, (int) (value ^ (value >> 63)), target, offset - size, size);
            }
            offset -= size;
        }
        return offset;
    }

    private int prependHeader(int firstIndex, byte[] target, int endOffset) {
        int offset = endOffset;
        for (int index = firstIndex + fieldCount - 1; index >= firstIndex; index--) {
            offset = Encoding.prependVarint(target, offset, types[index]);
        }
        return Encoding.prependVarint(target, offset, RecordWriter.getHeaderSize(endOffset - offset));
    }

    /** Must follow {@link #encodeRows}. */
    public long getRowid(int row) {
        return cells.highKeys[row];
    }

    /** Must follow {@link #encodeRows}. The result is valid until the next call. */
    public RecordReader readRecord(int row) throws DatabaseFormatException {
        reader.wrapRecord(cells.bytes, cells.getPayloadOffset(row), cells.getPayloadSize(row));
        return reader;
    }

    /**
     * Returns each row's {@code field} and rowid as {@link PackedEntries}, in an array that the next call overwrites, or null
     * if one is not packable.
     */
    long @Nullable [] packEntries(int field) {
        long[] rowids = cells.highKeys;
        for (int row = 0, index = field; row < rowCount; row++, index += fieldCount) {
            int type = types[index];
            long value = values[index];
            if (type == SerialTypes.NULL) {
                value = PackedEntries.NULL_VALUE;
            } else if (!SerialTypes.isInteger(type) || !PackedEntries.isPackable(value)) {
                return null;
            }
            if (!PackedEntries.isPackable(rowids[row])) {
                return null;
            }
            packedEntries[row] = PackedEntries.packEntry(value, rowids[row], false);
        }
        return packedEntries;
    }
}
