package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import java.util.List;

/** Row images parsed into columns, from which {@link ChunkCodec} encodes any selection of rows. Immutable. */
public final class RowColumns {
    private final int rowCount;
    private final boolean[] columnsWithNulls;

    /** At {@link #getColumnStart} plus the row: the long value, or the offset and length of a byte string. */
    private final long[] values;

    /** Its bits have the indexes of {@link #values}. */
    private final long[] nulls;

    private final byte[] byteStrings;

    /** The rows of {@code columns} with the indexes {@code rows}. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Selection(RowColumns columns, int[] rows) {}

    public RowColumns(List<Column> columns, List<byte[]> images) {
        this(parseImages(columns, images));
    }

    /** The rows that {@code builder} has not been given must not be selected. */
    public RowColumns(Builder builder) {
        rowCount = builder.rowCount;
        columnsWithNulls = builder.columnsWithNulls;
        values = builder.values;
        nulls = builder.nulls;
        byteStrings = builder.strings.toByteArray();
    }

    private static Builder parseImages(List<Column> columns, List<byte[]> images) {
        Builder builder = new Builder(columns, images.size(), 0);
        for (int row = 0; row < images.size(); row++) {
            builder.setImage(row, images.get(row));
        }
        return builder;
    }

    /** Collects rows as images or value by value, in any order. */
    public static final class Builder {
        private final int rowCount;
        private final boolean[] longColumns;
        private final boolean[] columnsWithNulls;
        private final long[] values;
        private final long[] nulls;
        private final ByteWriter strings;

        /** {@code stringBytes} is the expected size of all byte strings. */
        public Builder(List<Column> columns, int rowCount, int stringBytes) {
            strings = new ByteWriter(stringBytes);
            this.rowCount = rowCount;
            longColumns = new boolean[columns.size()];
            for (int column = 0; column < longColumns.length; column++) {
                longColumns[column] = columns.get(column).kind().isLong();
            }
            columnsWithNulls = new boolean[longColumns.length];
            values = new long[longColumns.length * rowCount];
            nulls = new long[Math.ceilDiv(values.length, Long.SIZE)];
        }

        public void setImage(int row, byte[] image) {
            ByteReader input = new ByteReader(image);
            input.skip((longColumns.length + 7) >>> 3);
            for (int column = 0; column < longColumns.length; column++) {
                if ((image[column >>> 3] & (1 << (column & 7))) != 0) {
                    setNull(column, row);
                } else if (longColumns[column]) {
                    setLong(column, row, input.readSigned());
                } else {
                    int length = input.readLength();
                    setByteString(column, row, strings.size(), length);
                    strings.writeRaw(image, input.skip(length), length);
                }
            }
        }

        private void setNull(int column, int row) {
            markNull(column, row, 1);
        }

        /** Makes a value NULL if {@code bit} is 1, and leaves it if that is 0. It has no branch to mispredict. */
        public void markNull(int column, int row, long bit) {
            int index = getValueIndex(column, row);
            nulls[index >>> 6] |= bit << index;
            columnsWithNulls[column] |= bit != 0;
        }

        /** Returns the array in which {@link #setLong} sets the element at {@link #getValueIndex}. */
        public long[] getValues() {
            return values;
        }

        public int getValueIndex(int column, int row) {
            return column * rowCount + row;
        }

        public void setLong(int column, int row, long value) {
            values[getValueIndex(column, row)] = value;
        }

        /** Sets a value that the caller appends to {@link #getByteStrings} at {@code offset}. */
        public void setByteString(int column, int row, int offset, int length) {
            setLong(column, row, ((long) offset << 32) | length);
        }

        public ByteWriter getByteStrings() {
            return strings;
        }
    }

    public long getByteCount() {
        return (long) Long.BYTES * (values.length + nulls.length) + byteStrings.length;
    }

    int getColumnStart(int column) {
        return column * rowCount;
    }

    long[] getValues() {
        return values;
    }

    boolean hasNulls(int column) {
        return columnsWithNulls[column];
    }

    boolean isNull(int valueIndex) {
        return ((nulls[valueIndex >>> 6] >>> valueIndex) & 1) != 0;
    }

    byte[] getByteStrings() {
        return byteStrings;
    }
}
