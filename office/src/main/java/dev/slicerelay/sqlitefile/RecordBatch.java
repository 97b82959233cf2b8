package dev.slicerelay.sqlitefile;

import java.util.Arrays;
import java.util.BitSet;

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
    private static final int TARGET_VALUE_COUNT = 2048;

    /** The size of a batch of entries with two fields. */
    public static final int MAX_PAIR_COUNT = TARGET_VALUE_COUNT / 2;

    private static final byte[] ZEROS = new byte[TARGET_VALUE_COUNT];

    // Both arrays are in row order. A byte string's value is its offset in sharedBytes.
    // If the string is in ownBytes, the value is ~offset, which is negative.
    private int[] types = new int[TARGET_VALUE_COUNT];
    private long[] values = new long[TARGET_VALUE_COUNT];
    private byte[] ownBytes = new byte[1024];
    private byte[] sharedBytes = ownBytes;
    private int ownByteCount;
    private int fieldCount;
    private int rowCount;
    private long sharedByteCount;

    private final BitSet nullFields = new BitSet();
    private final RecordReader reader = new RecordReader();

    /** The encoded changes. */
    ChangeBlock cells = new ChangeBlock(KeyOrder.ROWID);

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

    /**
     * Sets {@code field} of all rows to the elements of {@code integers} from {@code fromIndex} on. Returns whether one is negative.
     */
    public boolean setIntegers(int field, long[] integers, int fromIndex) {
        long bits = 0;
        for (int row = fromIndex, endRow = row + rowCount, index = field; row < endRow; row++, index += fieldCount) {
            long value = integers[row];
            bits |= value;
            values[index] = value;
            types[index] = value >>> 23 == 0
                    ? SerialTypes.getSmallIntegerType((int) value)
                    : SerialTypes.getIntegerType(value);
        }
        return bits < 0;
    }

    /** As {@link #setIntegers}, for the quotients by {@code divisor} under NUMERIC affinity, which stores a whole one as an integer. */
    public boolean setQuotients(int field, long[] dividends, int fromIndex, double divisor) {
        long bits = 0;
        for (int row = fromIndex, endRow = row + rowCount, index = field; row < endRow; row++, index += fieldCount) {
            long dividend = dividends[row];
            bits |= dividend;
            double quotient = (double) dividend / divisor;
            if (isStoredAsInteger(quotient)) {
                values[index] = (long) quotient;
                types[index] = SerialTypes.getIntegerType((long) quotient);
            } else {
                values[index] = Double.doubleToRawLongBits(quotient);
                types[index] = SerialTypes.REAL;
            }
        }
        return bits < 0;
    }

    /** Returns whether NUMERIC affinity converts {@code number}. */
    public static boolean isStoredAsInteger(double number) {
        return (double) (long) number == number && Math.abs(number) < 0x1p63;
    }

    /**
     * Sets {@code field} of all rows to texts of {@code length} bytes, and returns the offset in {@link #getTextBytes} at which the
     * caller writes them consecutively.
     */
    public int reserveTexts(int field, int length) {
        int start = reserveBytes(rowCount * length);
        int type = SerialTypes.EMPTY_TEXT + 2 * length;
        for (int offset = start, index = field; offset < ownByteCount; offset += length, index += fieldCount) {
            values[index] = ~offset;
            types[index] = type;
        }
        return start;
    }

    /** The result is valid until the next value is set. */
    public byte[] getTextBytes() {
        return ownBytes;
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
        int start = reserveBytes(length);
        System.arraycopy(source, offset, ownBytes, start, length);
        return ~start;
    }

    private int reserveBytes(int length) {
        int start = ownByteCount;
        ownByteCount = Math.addExact(start, length);
        if (ownByteCount > ownBytes.length) {
            ownBytes = Arrays.copyOf(ownBytes, Math.max(ownByteCount, 2 * start));
        }
        return start;
    }

    /** Encodes all rows, whose rowids are the elements of {@code rowids} from {@code fromIndex} on. */
    public void encodeRows(long[] rowids, int fromIndex) {
        byte[] target = reserveCells(KeyOrder.ROWID, false);
        int offset = target.length;
        for (int row = 0; row < rowCount; row++) {
            long rowid = rowids[fromIndex + row];
            int firstIndex = row * fieldCount;
            int recordOffset = prependRecord(firstIndex, target, offset);
            offset = Encoding.prependVarint(
                    target, Encoding.prependVarint(target, recordOffset, rowid), offset - recordOffset);
            cells.highKeys[row] = rowid;
            cells.bounds[row + 1] = offset;
        }
    }

    /** Encodes all rows as the entries of an index, or the rows of a table WITHOUT ROWID. */
    public void encodeEntries(KeyOrder order, boolean isDelete) throws DatabaseFormatException {
        byte[] target = reserveCells(order, isDelete);
        int keyFieldCount = order.getFieldCount();
        int offset = target.length;
        for (int row = 0; row < rowCount; row++) {
            int firstIndex = row * fieldCount;
            // One field without bytes leaves the cell a byte short of the minimum.
            offset -= fieldCount == 1 && SerialTypes.getSize(types[firstIndex]) == 0 ? 1 : 0;
            int recordOffset = prependRecord(firstIndex, target, offset);
            // An odd key is inexact, and so stands for a field that needs the general case.
            long highKey = keyFieldCount == 1 && SerialTypes.isInteger(types[firstIndex])
                    ? order.computeHighKey(values[firstIndex])
                    : 1;
            if (KeyOrder.isExact(highKey)) {
                cells.highKeys[row] = highKey;
                cells.lowKeys[row] = KeyOrder.ABSENT_FIELD;
            } else {
                reader.wrapKey(target, recordOffset, offset - recordOffset, keyFieldCount);
                order.abbreviateKey(reader, cells, row);
            }
            offset = Encoding.prependVarint(target, recordOffset, offset - recordOffset);
            cells.bounds[row + 1] = offset;
        }
    }

    /**
     * Replaces the batch with 1 to {@code maxRowCount} entries of a value and a rowid, in an {@code order} of the value alone. Returns false
     * if a number is negative or large.
     */
    public boolean tryEncodeIntegerKeys(
            long[] keys, long[] rowids, int fromIndex, int maxRowCount, KeyOrder order, boolean isDelete) {
        if (!order.isAscendingField()) {
            return false;
        }
        startBatch(2, maxRowCount, ownBytes);
        byte[] target = reserveCells(order, isDelete, rowCount * PackedEntries.MAX_CELL_SIZE);
        long bits = 0;
        for (int row = 0, offset = target.length; row < rowCount; row++) {
            long key = keys[fromIndex + row];
            long rowid = rowids[fromIndex + row];
            bits |= key | rowid;
            if (bits >>> (Integer.SIZE - 1) != 0) {
                return false;
            }
            offset = PackedEntries.prependCell(target, offset, key << 1, rowid << 1);
            cells.highKeys[row] = key << 1;
            cells.lowKeys[row] = KeyOrder.ABSENT_FIELD;
            cells.bounds[row + 1] = offset;
        }
        return true;
    }

    /** Replaces the batch with 1 to {@code maxRowCount} changes of a rowid table that have no records. */
    public void encodeRowids(long[] rowids, int fromIndex, int maxRowCount, boolean isDelete) {
        startBatch(1, maxRowCount, ownBytes);
        // Such a cell is only its record's length. It occupies a byte, because an empty block stands for packed
        // entries.
        byte[] target = reserveCells(KeyOrder.ROWID, isDelete, rowCount);
        System.arraycopy(rowids, fromIndex, cells.highKeys, 0, rowCount);
        System.arraycopy(ZEROS, 0, target, target.length - rowCount, rowCount);
        int[] bounds = cells.bounds;
        for (int row = rowCount; row > 0; row--) {
            bounds[row] = target.length - row;
        }
    }

    /** Returns the emptied block of a batch of rows, to which the caller must add {@code count} cells. */
    ChangeBlock replaceRows(int count) {
        rowCount = count;
        cells.count = 0;
        return cells;
    }

    private byte[] reserveCells(KeyOrder order, boolean isDelete) {
        long maxOverhead = rowCount * (MAX_CELL_OVERHEAD + (long) fieldCount * MAX_FIELD_OVERHEAD);
        return reserveCells(order, isDelete, Math.toIntExact(maxOverhead + sharedByteCount + ownByteCount));
    }

    private byte[] reserveCells(KeyOrder order, boolean isDelete, int byteCount) {
        if (!cells.order.equals(order)) {
            cells = cells.transferBytes(order);
        }
        cells.count = 0;
        cells.reserveCapacity(rowCount, byteCount);
        cells.count = rowCount;
        if (isDelete) {
            Arrays.fill(cells.deleteFlags, 0, rowCount, (byte) 1);
        } else {
            System.arraycopy(ZEROS, 0, cells.deleteFlags, 0, rowCount);
        }
        return cells.bytes;
    }

    /** Writes a row's record before {@code endOffset}, and returns its start. Backwards, no size is needed in advance. */
    private int prependRecord(int firstIndex, byte[] target, int endOffset) {
        int offset = endOffset;
        int typeBits = 0;
        long leadingTypes = 0;
        for (int index = firstIndex + fieldCount - 1; index >= firstIndex; index--) {
            int type = types[index];
            long value = values[index];
            typeBits |= type;
            leadingTypes = leadingTypes << Byte.SIZE | type;
            if (type < SerialTypes.EMPTY_BLOB) {
                // This is Long.reverseBytes, which the C1 compiler would call. Earlier fields overwrite the excess
                // bytes.
                value = (value & Encoding.EVEN_BYTES) << Byte.SIZE | ((value >>> Byte.SIZE) & Encoding.EVEN_BYTES);
                value = (value & Encoding.EVEN_SHORTS) << Short.SIZE | ((value >>> Short.SIZE) & Encoding.EVEN_SHORTS);
                Encoding.LONG_VIEW.set(target, offset - Long.BYTES, value << Integer.SIZE | value >>> Integer.SIZE);
                offset -= SerialTypes.getFixedSize(type);
            } else {
                int size = SerialTypes.getSize(type);
                offset -= size;
                System.arraycopy(
                        value < 0 ? ownBytes : sharedBytes, (int) (value ^ (value >> 63)), target, offset, size);
            }
        }
        if (typeBits > Byte.MAX_VALUE || fieldCount >= Byte.MAX_VALUE) {
            return prependHeader(firstIndex, target, offset);
        }
        for (int field = fieldCount - 1; field >= Long.BYTES; field--) {
            target[--offset] = (byte) types[firstIndex + field];
        }
        int leadingCount = Math.min(fieldCount, Long.BYTES);
        Encoding.LONG_VIEW.set(target, offset - Long.BYTES, leadingTypes << (Long.SIZE - Byte.SIZE * leadingCount));
        offset -= leadingCount + 1;
        target[offset] = (byte) (fieldCount + 1);
        return offset;
    }

    private int prependHeader(int firstIndex, byte[] target, int endOffset) {
        int offset = endOffset;
        for (int index = firstIndex + fieldCount - 1; index >= firstIndex; index--) {
            offset = Encoding.prependVarint(target, offset, types[index]);
        }
        return Encoding.prependVarint(target, offset, RecordWriter.getHeaderSize(endOffset - offset));
    }

    /** Must follow {@link #encodeRows}. The result is valid until the next call. */
    public RecordReader readRecord(int row) throws DatabaseFormatException {
        reader.wrapRecord(cells.bytes, cells.getPayloadOffset(row), cells.getPayloadSize(row));
        return reader;
    }
}
