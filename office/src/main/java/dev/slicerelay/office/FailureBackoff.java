package dev.slicerelay.office;

/** Delays an office's reconnection while its deliveries keep failing, as on a full disk. Not thread-safe. */
final class FailureBackoff {
    /** The delay is the time since the first failure divided by this. */
    private static final int DELAY_DIVISOR = 4;
    /** Half of the 60 s within which an office is exact after a fault has ended. */
    private static final long MAX_DELAY_MILLIS = 30_000;

    private int failureCount;
    private long firstFailureMillis;
    private long earliestReconnectMillis = Long.MIN_VALUE;

    /** Returns the number of failures since the last commit, including this one. */
    int recordFailure(long nowMillis) {
        if (failureCount == 0) {
            firstFailureMillis = nowMillis;
        }
        earliestReconnectMillis =
                nowMillis + Math.min(MAX_DELAY_MILLIS, (nowMillis - firstFailureMillis) / DELAY_DIVISOR);
        return ++failureCount;
    }

    void recordCommit() {
        failureCount = 0;
    }

    long getEarliestReconnectMillis() {
        return earliestReconnectMillis;
    }
}
