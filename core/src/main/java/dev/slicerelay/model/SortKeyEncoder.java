package dev.slicerelay.model;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Encodes primary keys as a long prefix and a byte suffix that have the keys' order. Long values are truncated and collations
 * are ignored, so two keys may be equal in that order. The protocol's key ranges depend on the encoding. Not thread-safe.
 */
public final class SortKeyEncoder {
    private static final int MAX_VALUE_BYTES = 48;
    private static final byte[] EMPTY_SUFFIX = {};

    private final RowReader imageReader;
    private final RowReader keyReader;
    private final int[] keyColumns;
    private final ByteBuffer sortKey;

    public SortKeyEncoder(Table table) {
        imageReader = new RowReader(table.columns());
        keyReader = RowReader.forKeys(table);
        keyColumns = table.keyColumns().stream().mapToInt(Integer::intValue).toArray();
        sortKey = ByteBuffer.allocate(keyColumns.length * (MAX_VALUE_BYTES + 1) + Long.BYTES);
    }

    public static int compareKeys(long prefix, byte[] suffix, long otherPrefix, byte[] otherSuffix) {
        return prefix == otherPrefix
                ? Arrays.compareUnsigned(suffix, otherSuffix)
                : Long.compareUnsigned(prefix, otherPrefix);
    }

    /** Returns the prefix of a key that starts with {@code value}. */
    public static long toPrefix(long value) {
        return value ^ Long.MIN_VALUE;
    }

    public void encodeImage(byte[] image) {
        encodeRow(imageReader.wrap(image), true);
    }

    /** {@code row} has all columns of the table. */
    public void encodeRow(Row row) {
        encodeRow(row, true);
    }

    public void encodeKey(byte[] key) {
        encodeRow(keyReader.wrap(key), false);
    }

    public long getPrefix() {
        return sortKey.getLong(0);
    }

    public byte[] copySuffix() {
        return sortKey.position() <= Long.BYTES
                ? EMPTY_SUFFIX
                : Arrays.copyOfRange(sortKey.array(), Long.BYTES, sortKey.position());
    }

    /** Returns the prefix followed by the suffix. */
    public byte[] copyKey() {
        return Arrays.copyOf(sortKey.array(), Math.max(Long.BYTES, sortKey.position()));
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
