package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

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
        this(parseImages(columns, images), true);
    }

    private RowColumns(Builder builder, boolean trimsStrings) {
        rowCount = builder.rowCount;
        columnsWithNulls = builder.columnsWithNulls;
        values = builder.values;
        nulls = builder.nulls;
        byteStrings = trimsStrings ? builder.strings.toByteArray() : builder.strings.getArray();
    }

    private RowColumns(RowBlock rows) {
        rowCount = rows.getRowCount();
        columnsWithNulls = new boolean[rows.getColumnCount()];
        values = new long[columnsWithNulls.length * rowCount];
        nulls = new long[Math.ceilDiv(values.length, Long.SIZE)];
        byteStrings = rows.getArray();
        for (int column = 0; column < columnsWithNulls.length; column++) {
            System.arraycopy(rows.getValues(column), 0, values, getColumnStart(column), rowCount);
            for (int row : rows.getNullRows(column)) {
                int index = getColumnStart(column) + row;
                nulls[index >>> 6] |= 1L << index;
                columnsWithNulls[column] = true;
            }
        }
    }

    /** The result is valid as long as {@code rows}. */
    static Selection selectAllRows(RowBlock rows) {
        return new Selection(
                new RowColumns(rows), IntStream.range(0, rows.getRowCount()).toArray());
    }

    private static Builder parseImages(List<Column> columns, List<byte[]> images) {
        Builder builder = new Builder();
        builder.startRows(columns, images.size());
        for (int row = 0; row < images.size(); row++) {
            builder.setImage(row, images.get(row));
        }
        return builder;
    }

    /** Collects rows as images or value by value, in any order. It can be reused, and keeps its buffers. */
    public static final class Builder {
        private final ByteWriter strings = new ByteWriter(0);
        private int rowCount;
        private boolean[] longColumns = {};
        private boolean[] columnsWithNulls = {};
        private long[] values = {};
        private long[] nulls = {};

        /** Discards all rows, and makes room for {@code maxRowCount}. */
        public void startRows(List<Column> columns, int maxRowCount) {
            strings.clear();
            rowCount = maxRowCount;
            longColumns = new boolean[columns.size()];
            for (int column = 0; column < longColumns.length; column++) {
                longColumns[column] = columns.get(column).kind().isLong();
            }
            columnsWithNulls = new boolean[longColumns.length];
            if (values.length < longColumns.length * rowCount) {
                values = new long[longColumns.length * rowCount];
            }
            nulls = new long[Math.ceilDiv(longColumns.length * rowCount, Long.SIZE)];
        }

        /** Returns the first {@code count} rows, which are valid until the next {@link #startRows}. */
        public Selection selectFirstRows(int count) {
            int[] rows = new int[count];
            Arrays.setAll(rows, row -> row);
            return new Selection(new RowColumns(this, false), rows);
        }

        public long getByteCount() {
            return (long) Long.BYTES * values.length + strings.getArray().length;
        }

        public void setImage(int row, byte[] image) {
            ByteReader input = new ByteReader(image);
            input.skip((longColumns.length + 7) >>> 3);
            for (int column = 0; column < longColumns.length; column++) {
                if ((image[column >>> 3] & (1 << (column & 7))) != 0) {
                    markNulls(column, row, 1);
                } else if (longColumns[column]) {
                    setLong(column, row, input.readSigned());
                } else {
                    int length = input.readLength();
                    setByteString(column, row, strings.size(), length);
                    strings.writeRaw(image, input.skip(length), length);
                }
            }
        }

        /** Makes a value NULL in {@code firstRow} plus the index of each bit of {@code rows}. */
        public void markNulls(int column, int firstRow, long rows) {
            int index = getValueIndex(column, firstRow);
            nulls[index >>> 6] |= rows << index;
            long carry = rows >>> 1 >>> ~index;
            if (carry != 0) {
                nulls[(index >>> 6) + 1] |= carry;
            }
            columnsWithNulls[column] |= rows != 0;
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

    /** Returns 1 for a NULL, and otherwise 0. */
    int getNullBit(int valueIndex) {
        return (int) (nulls[valueIndex >>> 6] >>> valueIndex) & 1;
    }

    byte[] getByteStrings() {
        return byteStrings;
    }
}
