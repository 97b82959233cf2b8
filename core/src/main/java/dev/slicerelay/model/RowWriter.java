package dev.slicerelay.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.BitSet;
import java.util.List;

/**
 * Builds row images, one value at a time in column order. Reusable; not thread-safe.
 *
 * <p>An image is a NULL bitmap followed by each non-NULL value: a zigzag varint, or a varint length and that many bytes.
 * The encoding is canonical, so equal rows have equal images. A <em>key</em> is the image of a table's key columns.
 */
public final class RowWriter {
    private final int columnCount;
    private final ByteWriter output = new ByteWriter();
    private int nextColumn;

    public RowWriter(int columnCount) {
        this.columnCount = columnCount;
        startRow();
    }

    /** Returns the image of all columns of {@code row}. */
    public static byte[] encodeRow(Row row) {
        RowWriter writer = new RowWriter(row.getColumnCount());
        for (int column = 0; column < row.getColumnCount(); column++) {
            writer.addValue(row, column);
        }
        return writer.finishRow();
    }

    /** Returns the key of {@code row}, which has all columns of {@code table}. */
    public static byte[] encodeKey(Table table, Row row) {
        return encodeColumns(row, table.keyColumns());
    }

    /** Returns the image of some {@code columns} of {@code row}. */
    public static byte[] encodeColumns(Row row, List<Integer> columns) {
        RowWriter writer = new RowWriter(columns.size());
        for (int column : columns) {
            writer.addValue(row, column);
        }
        return writer.finishRow();
    }

    /** As {@link #encodeKey}, for a caller that has no {@link RowReader} to reuse. */
    public static byte[] extractKey(Table table, byte[] image) {
        return encodeKey(table, new RowReader(table.columns()).wrap(image));
    }

    /** Returns the image with the values of {@code other} in {@code otherColumns}, and those of {@code row} elsewhere. */
    public static byte[] mergeRows(Row row, Row other, BitSet otherColumns) {
        RowWriter writer = new RowWriter(row.getColumnCount());
        for (int column = 0; column < row.getColumnCount(); column++) {
            writer.addValue(otherColumns.get(column) ? other : row, column);
        }
        return writer.finishRow();
    }

    public void addNull() {
        output.getArray()[nextColumn >>> 3] |= (byte) (1 << (nextColumn & 7));
        nextColumn++;
    }

    public void addLong(long value) {
        output.writeSigned(value);
        nextColumn++;
    }

    public void addBytes(byte[] source, int offset, int length) {
        output.writeVarint(length);
        output.writeRaw(source, offset, length);
        nextColumn++;
    }

    public void addString(String value) {
        byte[] bytes = value.getBytes(UTF_8);
        addBytes(bytes, 0, bytes.length);
    }

    public void addValue(Row row, int column) {
        if (row.isNull(column)) {
            addNull();
        } else if (row.isLong(column)) {
            addLong(row.getLong(column));
        } else {
            addBytes(row.getArray(), row.getOffset(column), row.getLength(column));
        }
    }

    /** Returns the image and starts the next row. */
    public byte[] finishRow() {
        if (nextColumn != columnCount) {
            throw new IllegalStateException("row has " + nextColumn + " values, expected " + columnCount);
        }
        byte[] image = output.toByteArray();
        startRow();
        return image;
    }

    private void startRow() {
        output.clear();
        nextColumn = 0;
        for (int column = 0; column < columnCount; column += 8) {
            output.writeByte(0);
        }
    }
}
