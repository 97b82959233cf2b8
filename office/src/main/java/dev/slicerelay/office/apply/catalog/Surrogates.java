package dev.slicerelay.office.apply.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Represents stored values that no image can hold, such as text typed by hand into a date column.
 *
 * <p>Such a value is read as a surrogate made from its hash, so its row differs from the source's. Surrogates in keys are
 * cached and bound as the original value, which lets the relay's delete find the row. Thread-safe.
 */
public final class Surrogates {
    private static final int MAX_CACHED_COUNT = 20_000;
    private static final int HASH_BITS = 48;
    /** The top bits of a long surrogate, which put it outside every decimal and temporal range. */
    private static final long LONG_PREFIX = 0x8001;
    /** The first and last byte of a byte string surrogate. It never occurs in UTF-8. */
    private static final byte MARKER = (byte) 0xFF;

    private static final int BYTE_COUNT = Long.BYTES + 2;

    private final LinkedHashMap<Long, Object> originals = new LinkedHashMap<>();

    /** Returns whether the non-NULL value at {@code index} has the form of a surrogate. */
    public static boolean matchesForm(Row row, int index) {
        return row.isLong(index)
                ? matchesForm(row.getLong(index))
                : matchesForm(row.getArray(), row.getOffset(index), row.getLength(index));
    }

    public static boolean matchesForm(byte[] array, int offset, int length) {
        return length == BYTE_COUNT && array[offset] == MARKER;
    }

    public static boolean matchesForm(long value) {
        return value >>> HASH_BITS == LONG_PREFIX;
    }

    synchronized void addSurrogate(Column column, Object original, boolean remember, RowWriter output) {
        byte[] bytes =
                original instanceof byte[] blob ? blob : original.toString().getBytes(UTF_8);
        long surrogate = (LONG_PREFIX << HASH_BITS) | (Hashing.hashBytes(bytes) >>> (Long.SIZE - HASH_BITS));
        if (remember) {
            originals.put(surrogate, original);
            if (originals.size() > MAX_CACHED_COUNT) {
                originals.pollFirstEntry();
            }
        }
        if (column.kind().isLong()) {
            output.addLong(surrogate);
        } else {
            output.addBytes(
                    ByteBuffer.allocate(BYTE_COUNT)
                            .put(MARKER)
                            .putLong(surrogate)
                            .put(MARKER)
                            .array(),
                    0,
                    BYTE_COUNT);
        }
    }

    /** Returns the original of a value that {@link #matchesForm}, or null if it is an ordinary value. */
    synchronized @Nullable Object findOriginal(Row row, int index) {
        return originals.get(
                row.isLong(index)
                        ? row.getLong(index)
                        : ByteBuffer.wrap(row.getBytes(index)).getLong(1));
    }
}
