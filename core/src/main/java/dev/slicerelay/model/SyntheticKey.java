package dev.slicerelay.model;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The key of a table that has none at the source: an added last column, with a hash of the row's values and an occurrence
 * number. The n copies of a row have the numbers 1 to n, so all relays derive the same keys from the same multiset.
 *
 * <p>A row from the source has the number 0. Upserting it adds one copy, and deleting its key removes one.
 */
public final class SyntheticKey {
    public static final Column COLUMN = new Column(0, "_slicerelay_key", ValueKind.BYTES, 0, "bytea", true);

    private static final int HASH_BYTES = 16;
    private static final int KEY_BYTES = HASH_BYTES + Integer.BYTES;

    private SyntheticKey() {}

    /**
     * Returns a function that appends the key with the number 0 to an image of {@code sourceColumns}. It is not thread-safe.
     * NULLs do not count, so adding a column without a default changes no key.
     */
    static UnaryOperator<byte[]> createAppender(List<Column> sourceColumns) {
        MessageDigest digest = createDigest();
        RowReader row = new RowReader(sourceColumns);
        RowWriter writer = new RowWriter(sourceColumns.size() + 1);
        ByteWriter values = new ByteWriter();
        return image -> {
            row.wrap(image);
            values.clear();
            for (int column = 0; column < sourceColumns.size(); column++) {
                writer.addValue(row, column);
                if (row.isNull(column)) {
                    continue;
                }
                values.writeVarint(
                        ObjectIds.getOrdinal(sourceColumns.get(column).id()));
                if (row.isLong(column)) {
                    values.writeSigned(row.getLong(column));
                } else {
                    values.writeBytes(row.getBytes(column));
                }
            }
            digest.update(values.getArray(), 0, values.size());
            writer.addBytes(setNumber(digest.digest(), KEY_BYTES, 0), 0, KEY_BYTES);
            return writer.finishRow();
        };
    }

    /** Returns a copy of the encoded {@code key} with the occurrence {@code number}. */
    public static byte[] numberKey(byte[] key, int number) {
        return setNumber(key.clone(), key.length, number);
    }

    /** Returns a copy of the image that {@code row} has wrapped, with the occurrence {@code number}. */
    public static byte[] numberImage(RowReader row, int number) {
        return setNumber(row.getArray().clone(), row.getOffset(row.getColumnCount() - 1) + KEY_BYTES, number);
    }

    private static byte[] setNumber(byte[] bytes, int keyEnd, int number) {
        return ByteBuffer.wrap(bytes).putInt(keyEnd - Integer.BYTES, number).array();
    }

    /** Whoever writes rows must be unable to make two of them collide. */
    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("this JVM lacks SHA-256", e);
        }
    }
}
