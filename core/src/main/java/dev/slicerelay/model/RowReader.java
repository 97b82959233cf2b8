package dev.slicerelay.model;

import java.util.List;

/** A reusable cursor over one image in the format of {@link RowWriter}. Not thread-safe. */
public final class RowReader implements Row {
    private final List<Column> columns;
    private final boolean[] longColumns;
    private final long[] values;
    private byte[] image = new byte[0];
    private final ByteReader input = new ByteReader(image);

    public RowReader(List<Column> columns) {
        this.columns = columns;
        longColumns = new boolean[columns.size()];
        values = new long[columns.size()];
        for (int column = 0; column < longColumns.length; column++) {
            longColumns[column] = columns.get(column).kind().isLong();
        }
    }

    /** Returns a reader for the keys of {@code table}. */
    public static RowReader forKeys(Table table) {
        return new RowReader(table.getColumns(table.keyColumns()));
    }

    /** Parses {@code newImage} and returns this cursor. */
    public RowReader wrap(byte[] newImage) {
        image = newImage;
        input.reset(newImage);
        input.skip((values.length + 7) >>> 3);
        for (int column = 0; column < values.length; column++) {
            if (isNull(column)) {
                values[column] = 0;
            } else if (longColumns[column]) {
                values[column] = input.readSigned();
            } else {
                int length = input.readLength();
                values[column] = ((long) input.skip(length) << 32) | length;
            }
        }
        return this;
    }

    /** Returns whether the image continues after its last value, as that of a stub does. */
    public boolean hasTrailingBytes() {
        return input.hasRemaining();
    }

    /** One of {@link UnreadableRows} differs from a row that has NULL in the same columns. */
    @Override
    public long computeHash() {
        return Row.super.computeHash() + (hasTrailingBytes() ? 1 : 0);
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
        return (image[column >>> 3] & (1 << (column & 7))) != 0;
    }

    @Override
    public long getLong(int column) {
        return values[column];
    }

    @Override
    public byte[] getArray() {
        return image;
    }

    @Override
    public int getOffset(int column) {
        return (int) (values[column] >>> 32);
    }

    @Override
    public int getLength(int column) {
        return (int) values[column];
    }
}
