package dev.slicerelay.capture;

/**
 * The result of one poll of the source.
 *
 * @param visibleHorizon the latest horizon in the poll's {@code snapshot}
 * @param latestHorizon the latest horizon that is known to exist after the poll
 */
public record Poll(
        Outcome outcome, long visibleHorizon, long latestHorizon, long epoch, long acceptedMicros, String snapshot) {
    public enum Outcome {
        /** The latest horizon already has every committed record. */
        CURRENT,
        APPENDED,
        /** Another caller has just appended a horizon or is about to. */
        DEFERRED,
        /** The next horizon must come from {@link FeedSource#recordCatalog}. */
        CATALOG_CHANGED
    }

    /** Returns whether {@code latestHorizon} includes every transaction that committed before the poll. */
    public boolean isCovered() {
        return outcome == Outcome.CURRENT || outcome == Outcome.APPENDED;
    }
}
