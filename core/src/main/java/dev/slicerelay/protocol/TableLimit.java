package dev.slicerelay.protocol;

/** The {@code max_removal_percent} of the table at index {@code table} of a delivery's schema. */
public record TableLimit(int table, double maxPercent) {
    /** Returns how many rows must remain after a removal of {@code removedCount}. It saturates if {@code maxPercent} is 0. */
    public long computeMinRemainingCount(long removedCount) {
        return (long) Math.ceil(removedCount * (100 - maxPercent) / maxPercent);
    }
}
