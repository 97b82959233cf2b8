package dev.slicerelay.protocol;

import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query about a set of rows. The top {@code n} bits of a key's hash are its bucket at depth {@code n}.
 *
 * @param scopes answered in order. A query without any is answered with the schema of the comparison.
 * @param expectsDifferences whether later queries about the same tables are likely, so that caching their hashes saves time
 * @param epochEnds null except in {@link #forLostWrites}
 */
public record ComparisonQuery(
        List<Scope> scopes,
        boolean expectsDifferences,
        @Nullable List<Position> epochEnds) {
    /** The {@link Scope#splitBits} value that asks for each row's key and hash. */
    public static final int LIST_KEYS = -1;

    public static final int MAX_DEPTH = 20;

    /** The largest number of digests that one scope may ask for. */
    public static final int MAX_DIGEST_COUNT = 1 << 17;

    public ComparisonQuery(List<Scope> scopes, boolean expectsDifferences) {
        this(scopes, expectsDifferences, null);
    }

    /** Asks for each {@link AppliedWrite} that may lie outside the history with {@code epochEnds}. */
    public static ComparisonQuery forLostWrites(List<Position> epochEnds) {
        return new ComparisonQuery(List.of(), false, epochEnds);
    }

    /**
     * The rows of {@code table} in some buckets.
     *
     * @param buckets ascending bucket numbers at {@code depth}
     * @param splitBits asks for 2^splitBits digests for each bucket, or is {@link #LIST_KEYS}
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Scope(int table, int depth, int[] buckets, int splitBits) {
        public Scope {
            if (splitBits < LIST_KEYS
                    || depth + splitBits > MAX_DEPTH
                    || ((long) buckets.length << Math.max(0, splitBits)) > MAX_DIGEST_COUNT
                    || Arrays.stream(buckets).anyMatch(bucket -> bucket >>> depth != 0)) {
                throw new MalformedDataException("comparison scope is out of range: depth " + depth + ", "
                        + buckets.length + " buckets, splitBits " + splitBits);
            }
        }

        /** Returns the scope that asks for one digest of all rows of {@code table}. */
        public static Scope forTable(int table) {
            return new Scope(table, 0, new int[] {0}, 0);
        }
    }
}
