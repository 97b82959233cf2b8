package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import java.util.BitSet;
import java.util.List;

/** Row images parsed into columns, from which {@link ChunkCodec} encodes any selection of rows. Immutable. */
public final class RowColumns {
    private final int rowCount;
    private final boolean[] columnsWithNulls;

    /** At {@link #getColumnStart} plus the row: the long value, or the offset and length of a byte string. */
    private final long[] values;

    /** It has the indexes of {@link #values}. */
    private final BitSet nulls;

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
        Builder builder = new Builder(columns, images.size());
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
        private final BitSet nulls = new BitSet();
        private final ByteWriter strings = new ByteWriter();

        public Builder(List<Column> columns, int rowCount) {
            this.rowCount = rowCount;
            longColumns = new boolean[columns.size()];
            for (int column = 0; column < longColumns.length; column++) {
                longColumns[column] = columns.get(column).kind().isLong();
            }
            columnsWithNulls = new boolean[longColumns.length];
            values = new long[longColumns.length * rowCount];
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

        public void setNull(int column, int row) {
            nulls.set(column * rowCount + row);
            columnsWithNulls[column] = true;
        }

        public void setLong(int column, int row, long value) {
            values[column * rowCount + row] = value;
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
        return (long) Long.BYTES * values.length + nulls.size() / Byte.SIZE + byteStrings.length;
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
        return nulls.get(valueIndex);
    }

    byte[] getByteStrings() {
        return byteStrings;
    }
}
