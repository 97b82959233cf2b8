package dev.slicerelay.protocol;

/**
 * How an office has applied a large delivery.
 *
 * @param applyMillis the time from its Commit to its Ack
 * @param queuedMillis the part of that in which other offices on the same machine had their turn
 * @param slowPath why the delivery did not take the fastest path, or empty. It names tables and columns, but no value.
 */
public record ApplyReport(long applyMillis, long queuedMillis, String slowPath) {
    /** A delivery, or an office's part of a horizon, is large from this number of rows on. */
    public static final int MIN_ROW_COUNT = 1_000;
}
