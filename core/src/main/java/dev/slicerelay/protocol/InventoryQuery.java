package dev.slicerelay.protocol;

import dev.slicerelay.model.MalformedDataException;
import java.util.List;

/**
 * A question about a set of rows. The top {@code n} bits of a key's hash are its bucket at depth {@code n}.
 *
 * @param scopes answered in order
 */
public record InventoryQuery(List<Scope> scopes) {
    /** The {@link Scope#splitBits} value that asks for each row's key and hash. */
    public static final int LIST_KEYS = -1;

    public static final int MAX_DEPTH = 30;

    /** The largest number of digests that one scope may ask for. */
    public static final int MAX_DIGEST_COUNT = 1 << 17;

    /**
     * The rows of {@code table} in some buckets.
     *
     * @param buckets ascending bucket numbers at {@code depth}
     * @param splitBits asks for 2^splitBits digests for each bucket, or is {@link #LIST_KEYS}
     */
    public record Scope(int table, int depth, int[] buckets, int splitBits) {
        public Scope {
            if (splitBits < LIST_KEYS
                    || depth + splitBits > MAX_DEPTH
                    || ((long) buckets.length << Math.max(0, splitBits)) > MAX_DIGEST_COUNT) {
                throw new MalformedDataException("inventory scope is too large: depth " + depth + ", " + buckets.length
                        + " buckets, splitBits " + splitBits);
            }
        }
    }
}
