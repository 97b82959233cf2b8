package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.rows.StateTables;
import org.jspecify.annotations.Nullable;

/** The result of an attempt to apply a delivery as a page merge. */
public sealed interface MergeOutcome {
    /** The delivery and {@code state} are committed. {@code rowCountDelta} is the number of inserted minus deleted rows. */
    record Merged(
            StateTables.StoredState state,
            long rowCountDelta,
            @Nullable SqlTable largestSqlTable) implements MergeOutcome {}

    /** A table whose {@code rowCount} changes SQL has applied within a merge. {@code reason} is as in {@link Declined}. */
    record SqlTable(long rowCount, String reason) {}

    /** Nothing has changed, and SQL must apply the delivery. {@code reason} names objects, but no key or value. */
    record Declined(String reason) implements MergeOutcome {}
}
