package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.ValueKind;
import java.util.List;

/** The decoded rows of one chunk, and a cursor over them. Not thread-safe. */
public final class RowBlock implements Row {
    private final int rowCount;
    private final byte[] data;
    private final List<Column> columns;
    private final boolean[] longColumns;
    /** For each column, the offset of its NULL bitmap in {@code data}, or -1. */
    private final int[] nullOffsets;
    /** For each column and row, the long value, or a byte string's offset and length. */
    private final long[][] values;

    private int currentRow;

    RowBlock(List<Column> columns, int rowCount, byte[] data, int start, List<long[]> columnBuffers) {
        this.rowCount = rowCount;
        this.data = data;
        this.columns = columns;
        longColumns = new boolean[columns.size()];
        nullOffsets = new int[columns.size()];
        values = new long[columns.size()][];
        ByteReader input = new ByteReader(data);
        input.skip(start);
        for (int column = 0; column < values.length; column++) {
            int flags = input.readByte();
            int nullOffset = (flags & ChunkCodec.HAS_NULLS) == 0 ? -1 : input.skip((rowCount + 7) >>> 3);
            nullOffsets[column] = nullOffset;
            longColumns[column] = columns.get(column).kind().isLong();
            values[column] = reserveBuffer(columnBuffers, column);
            readVarints(input, nullOffset, values[column]);
            if (longColumns[column]) {
                decodeLongs(values[column], nullOffset, (flags & ChunkCodec.DELTA_ENCODED) != 0);
            } else {
                readByteStrings(input, values[column]);
            }
        }
        if (input.hasRemaining()) {
            throw new MalformedDataException("trailing bytes after a chunk of " + rowCount + " rows");
        }
    }

    public int getRowCount() {
        return rowCount;
    }

    /**
     * Returns a column's value for each row, in an array that the caller must not modify. For a byte string, the upper half is its
     * offset in {@link #getArray} and the lower half its length. A NULL is 0 or empty.
     */
    public long[] getValues(int column) {
        return values[column];
    }

    public boolean hasNulls(int column) {
        return nullOffsets[column] >= 0;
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
        return isNullAt(nullOffsets[column], currentRow);
    }

    @Override
    public long getLong(int column) {
        return values[column][currentRow];
    }

    @Override
    public byte[] getArray() {
        return data;
    }

    @Override
    public int getOffset(int column) {
        return (int) (values[column][currentRow] >>> 32);
    }

    @Override
    public int getLength(int column) {
        return (int) values[column][currentRow];
    }

    private boolean isNullAt(int nullOffset, int row) {
        return nullOffset >= 0 && isBitSet(nullOffset, row);
    }

    private boolean isBitSet(int bitmapOffset, int row) {
        return (data[bitmapOffset + (row >>> 3)] & (1 << (row & 7))) != 0;
    }

    private long[] reserveBuffer(List<long[]> buffers, int column) {
        if (column == buffers.size()) {
            buffers.add(new long[rowCount]);
        } else if (buffers.get(column).length != rowCount) {
            buffers.set(column, new long[rowCount]);
        }
        return buffers.get(column);
    }

    /** Reads the varint of each row into {@code result}, with 0 for a NULL. */
    private void readVarints(ByteReader input, int nullOffset, long[] result) {
        int valueCount = rowCount;
        for (int row = 0; nullOffset >= 0 && row < rowCount; row++) {
            valueCount -= isBitSet(nullOffset, row) ? 1 : 0;
        }
        input.readVarints(result, valueCount);
        for (int row = rowCount - 1; row >= valueCount; row--) {
            result[row] = isBitSet(nullOffset, row) ? 0 : result[--valueCount];
        }
    }

    private void decodeLongs(long[] result, int nullOffset, boolean delta) {
        long previousMask = delta ? -1 : 0;
        long previous = 0;
        for (int row = 0; row < result.length; row++) {
            if (!isNullAt(nullOffset, row)) {
                previous = ByteReader.decodeZigzag(result[row]) + (previous & previousMask);
                result[row] = previous;
            }
        }
    }

    /** Adds its offset to each length in {@code result}. */
    private void readByteStrings(ByteReader input, long[] result) {
        int start = input.skip(0);
        long offset = start;
        for (int row = 0; row < result.length; row++) {
            long length = result[row];
            if (length < 0 || length > data.length - offset) {
                throw new MalformedDataException(
                        "expected " + length + " bytes at offset " + offset + " of " + data.length);
            }
            result[row] = offset << 32 | length;
            offset += length;
        }
        input.skip((int) offset - start);
    }
}
