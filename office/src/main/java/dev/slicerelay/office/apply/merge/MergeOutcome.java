package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.rows.StateTables;

/** The result of an attempt to apply a delivery as a page merge. */
public sealed interface MergeOutcome {
    /** The delivery and {@code state} are committed. {@code rowCountDelta} is the number of inserted minus deleted rows. */
    record Merged(StateTables.StoredState state, long rowCountDelta) implements MergeOutcome {}

    /** Nothing has changed, and SQL must apply the delivery. {@code reason} names objects, but no key or value. */
    record Declined(String reason) implements MergeOutcome {}
}
