package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import java.util.BitSet;
import java.util.List;

/** Row images parsed into columns, from which {@link ChunkCodec} encodes any selection of rows. Immutable. */
public final class RowColumns {
    private final int rowCount;
    private final boolean[] longColumns;
    private final boolean[] columnsWithNulls;

    /** At {@link #getColumnStart} plus the row: the long value, or the offset and length of a byte string. */
    private final long[] values;

    /** It has the indexes of {@link #values}. */
    private final BitSet nulls = new BitSet();

    private final byte[] byteStrings;

    /** The rows of {@code columns} with the indexes {@code rows}. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Selection(RowColumns columns, int[] rows) {}

    public RowColumns(List<Column> columns, List<byte[]> images) {
        rowCount = images.size();
        longColumns = new boolean[columns.size()];
        for (int column = 0; column < longColumns.length; column++) {
            longColumns[column] = columns.get(column).kind().isLong();
        }
        columnsWithNulls = new boolean[longColumns.length];
        values = new long[longColumns.length * rowCount];
        ByteWriter strings = new ByteWriter();
        for (int row = 0; row < rowCount; row++) {
            parseImage(row, images.get(row), strings);
        }
        byteStrings = strings.toByteArray();
    }

    private void parseImage(int row, byte[] image, ByteWriter strings) {
        ByteReader input = new ByteReader(image);
        input.skip((longColumns.length + 7) >>> 3);
        for (int column = 0; column < longColumns.length; column++) {
            int index = getColumnStart(column) + row;
            if ((image[column >>> 3] & (1 << (column & 7))) != 0) {
                nulls.set(index);
                columnsWithNulls[column] = true;
            } else if (longColumns[column]) {
                values[index] = input.readSigned();
            } else {
                int length = input.readLength();
                values[index] = ((long) strings.size() << 32) | length;
                strings.writeRaw(image, input.skip(length), length);
            }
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
