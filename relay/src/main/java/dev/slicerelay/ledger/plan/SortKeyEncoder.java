package dev.slicerelay.ledger.plan;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Table;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Encodes primary keys as a long prefix and a byte suffix that have the keys' order. The order of a plan affects only
 * speed, so long values are truncated and collations are ignored. Not thread-safe.
 */
final class SortKeyEncoder {
    private static final int MAX_VALUE_BYTES = 48;

    private final RowReader imageReader;
    private final RowReader keyReader;
    private final int[] keyColumns;
    private final ByteBuffer sortKey;

    SortKeyEncoder(Table table) {
        imageReader = new RowReader(table.columns());
        keyReader = RowReader.forKeys(table);
        keyColumns = table.keyColumns().stream().mapToInt(Integer::intValue).toArray();
        sortKey = ByteBuffer.allocate(keyColumns.length * (MAX_VALUE_BYTES + 1) + Long.BYTES);
    }

    static int compareKeys(long prefix, byte[] suffix, long otherPrefix, byte[] otherSuffix) {
        return prefix == otherPrefix
                ? Arrays.compareUnsigned(suffix, otherSuffix)
                : Long.compareUnsigned(prefix, otherPrefix);
    }

    /** Returns the prefix of a key that starts with {@code value}. */
    static long toPrefix(long value) {
        return value ^ Long.MIN_VALUE;
    }

    void encodeImage(byte[] image) {
        encodeRow(imageReader.wrap(image), true);
    }

    /** {@code row} has all columns of the table. */
    void encodeRow(Row row) {
        encodeRow(row, true);
    }

    void encodeKey(byte[] key) {
        encodeRow(keyReader.wrap(key), false);
    }

    long getPrefix() {
        return sortKey.getLong(0);
    }

    byte[] copySuffix() {
        return sortKey.position() <= Long.BYTES
                ? ByteArrays.EMPTY_ARRAY
                : Arrays.copyOfRange(sortKey.array(), Long.BYTES, sortKey.position());
    }

    private void encodeRow(Row row, boolean hasAllColumns) {
        sortKey.clear().putLong(0, 0);
        for (int position = 0; position < keyColumns.length; position++) {
            int column = hasAllColumns ? keyColumns[position] : position;
            if (row.isLong(column)) {
                sortKey.putLong(toPrefix(row.getLong(column)));
            } else {
                sortKey.put(row.getArray(), row.getOffset(column), Math.min(MAX_VALUE_BYTES, row.getLength(column)))
                        .put((byte) 0);
            }
        }
    }
}
