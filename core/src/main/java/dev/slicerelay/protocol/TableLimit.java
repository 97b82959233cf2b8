package dev.slicerelay.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The {@code max_removal_percent} of the table at index {@code table} of a delivery's schema.
 *
 * @param changes those of the delivery; null from a relay of 0.3.0, which has itself compared them with the slice
 * @param changesAfterResume null unless a {@code resume} has permitted the removals of the delivery that precede these changes
 */
public record TableLimit(
        int table,
        double maxPercent,
        @Nullable RowChanges changes,
        @Nullable RowChanges changesAfterResume) {
    /** More rows than any table has. Sums of a few such counts do not overflow. */
    private static final long MAX_ROW_COUNT = 1L << 60;

    /** How many rows leave and enter the slice in one table. */
    public record RowChanges(long deleteCount, long insertCount) {
        public long countNetRemovals() {
            return deleteCount - insertCount;
        }
    }

    public TableLimit withChangesAfterResume(@Nullable RowChanges laterChanges) {
        return new TableLimit(table, maxPercent, changes, laterChanges);
    }

    /** Returns how many rows must remain after a removal of {@code removedCount}. It saturates if {@code maxPercent} is 0. */
    public long computeMinRemainingCount(long removedCount) {
        return Math.clamp((long) Math.ceil(removedCount * (100 - maxPercent) / maxPercent), 0, MAX_ROW_COUNT);
    }
}
