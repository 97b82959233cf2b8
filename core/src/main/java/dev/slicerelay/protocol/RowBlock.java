package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.ValueKind;
import java.util.Arrays;
import java.util.List;

/**
 * The rows of one chunk, and a cursor over them. A column is decoded at its first use, which may throw {@link
 * MalformedDataException}. Not thread-safe.
 */
public final class RowBlock implements Row {

    private static final int[] NO_ROWS = {};

    private final int rowCount;
    private final PayloadSections sections;
    private final ChunkBuffers buffers;
    private final byte[] data;
    private final List<Column> columns;
    private final boolean[] longColumns;
    /** For each column, the offset of its NULL bitmap in {@code data}, or -1. */
    private final int[] nullOffsets;
    /** For each column and row, the long value, or a byte string's offset and length. A column is null until it is decoded. */
    private final long[][] values;

    private final int[][] nullRows;
    private int currentRow;

    RowBlock(List<Column> columns, int rowCount, byte[] payload, ChunkBuffers buffers) {
        this.rowCount = rowCount;
        this.columns = columns;
        this.buffers = buffers;
        sections = new PayloadSections(payload, columns.size(), buffers);
        data = sections.getDecodedBytes();
        longColumns = new boolean[columns.size()];
        nullOffsets = new int[columns.size()];
        nullRows = new int[columns.size()][];
        values = new long[columns.size()][];
        for (int column = 0; column < values.length; column++) {
            longColumns[column] = columns.get(column).kind().isLong();
        }
    }

    public int getRowCount() {
        return rowCount;
    }

    /**
     * Returns a column's value for each row, at the start of an array that the caller must not modify. For a byte string, the upper
     * half is its offset in {@link #getArray} and the lower half its length. A NULL is 0 or empty.
     */
    public long[] getValues(int column) {
        long[] result = values[column];
        return result != null ? result : decodeSection(column);
    }

    /** Returns the ascending indexes of the rows in which {@code column} is NULL. The caller must not modify them. */
    public int[] getNullRows(int column) {
        getValues(column);
        return nullRows[column];
    }

    /** Positions the cursor on {@code row} and returns it. */
    public Row moveTo(int row) {
        currentRow = row;
        return this;
    }

    @Override
    public int getColumnCount() {
        return values.length;
    }

    @Override
    public ValueKind getKind(int column) {
        return columns.get(column).kind();
    }

    @Override
    public boolean isLong(int column) {
        return longColumns[column];
    }

    @Override
    public boolean isNull(int column) {
        getValues(column);
        int offset = nullOffsets[column];
        return offset >= 0 && (data[offset + (currentRow >>> 3)] & (1 << (currentRow & 7))) != 0;
    }

    @Override
    public long getLong(int column) {
        return getValues(column)[currentRow];
    }

    @Override
    public byte[] getArray() {
        return data;
    }

    @Override
    public int getOffset(int column) {
        return (int) (getLong(column) >>> 32);
    }

    @Override
    public int getLength(int column) {
        return (int) getLong(column);
    }

    /** Decodes all columns of the section that has {@code column}, and returns the values of that one. */
    private long[] decodeSection(int column) {
        PayloadSections.Section section = sections.decompressSection(column);
        ByteReader input = new ByteReader(data);
        input.skip(section.offset());
        for (int index = section.firstColumn(); index < section.endColumn(); index++) {
            values[index] = decodeColumn(input, index);
        }
        int length = input.skip(0) - section.offset();
        if (length != section.length()) {
            throw new MalformedDataException(
                    rowCount + " rows occupy " + length + " bytes of a chunk section of " + section.length());
        }
        return values[column];
    }

    private long[] decodeColumn(ByteReader input, int column) {
        int flags = input.readByte();
        boolean hasNulls = (flags & ChunkCodec.HAS_NULLS) != 0;
        nullOffsets[column] = hasNulls ? input.skip((rowCount + 7) >>> 3) : -1;
        nullRows[column] = hasNulls ? listSetBits(nullOffsets[column]) : NO_ROWS;
        int valueCount = rowCount - nullRows[column].length;
        long[] result = buffers.reserveValues(column, rowCount);
        if (longColumns[column] && (flags & ChunkCodec.DELTA_ENCODED) != 0) {
            long firstValue = input.readSigned();
            NumberTransforms.readValues(flags, input, data, result, valueCount - 1);
            sumDifferences(firstValue, result, valueCount);
        } else if (longColumns[column]) {
            NumberTransforms.readValues(flags, input, data, result, valueCount);
        } else if ((flags & ChunkCodec.HAS_FIELDS) != 0) {
            StringFields.readValues(input, data, sections.getAssemblyArea(), result, valueCount, buffers);
        } else {
            StringFields.readPlainValues(input, data, result, valueCount);
        }
        if (hasNulls) {
            insertNulls(result, valueCount, nullOffsets[column]);
        }
        return result;
    }

    /** Like {@link #insertNulls}, it has no branch on a bit, which would be mispredicted. */
    private int[] listSetBits(int bitmapOffset) {
        byte[] bitmap = data;
        int[] rows = new int[rowCount];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            rows[count] = row;
            count += (bitmap[bitmapOffset + (row >>> 3)] >> (row & 7)) & 1;
        }
        return Arrays.copyOf(rows, count);
    }

    private void insertNulls(long[] result, int valueCount, int bitmapOffset) {
        byte[] bitmap = data;
        for (int row = rowCount - 1, index = valueCount; row >= index; row--) {
            int valueMask = ((bitmap[bitmapOffset + (row >>> 3)] >> (row & 7)) & 1) - 1;
            index += valueMask;
            result[row] = result[index] & valueMask;
        }
    }

    private static void sumDifferences(long firstValue, long[] result, int count) {
        long value = firstValue;
        for (int index = 0; index < count; index++) {
            long difference = result[index];
            result[index] = value;
            value += difference;
        }
    }
}
