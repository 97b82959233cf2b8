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

    RowBlock(List<Column> columns, int rowCount, byte[] data, int start) {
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
            values[column] = longColumns[column]
                    ? readLongs(input, nullOffset, (flags & ChunkCodec.DELTA_ENCODED) != 0)
                    : readByteStrings(input, nullOffset);
        }
        if (input.hasRemaining()) {
            throw new MalformedDataException("trailing bytes after a chunk of " + rowCount + " rows");
        }
    }

    public int getRowCount() {
        return rowCount;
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
        return nullOffset >= 0 && (data[nullOffset + (row >>> 3)] & (1 << (row & 7))) != 0;
    }

    private long[] readLongs(ByteReader input, int nullOffset, boolean delta) {
        long[] result = new long[rowCount];
        long previous = 0;
        for (int row = 0; row < rowCount; row++) {
            if (!isNullAt(nullOffset, row)) {
                previous = input.readSigned() + (delta ? previous : 0);
                result[row] = previous;
            }
        }
        return result;
    }

    private long[] readByteStrings(ByteReader input, int nullOffset) {
        long[] result = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            result[row] = isNullAt(nullOffset, row) ? 0 : input.readLength();
        }
        for (int row = 0; row < rowCount; row++) {
            result[row] |= (long) input.skip((int) result[row]) << 32;
        }
        return result;
    }
}
