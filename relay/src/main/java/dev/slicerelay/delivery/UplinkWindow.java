package dev.slicerelay.delivery;

/**
 * Chooses how many bulk transfers of a relay send at once, so that the queue of the uplink is short but not empty. Not thread-safe.
 *
 * <p>Each transfer has at most one socket buffer in flight, so the round trip is proportional to their number while the uplink is
 * full. One measurement therefore gives the right number, and the uplink's capacity need not be known. Adding one transfer to that
 * number makes the relays behind one uplink converge to equal shares (journal/uplink-pacing.md).
 */
final class UplinkWindow {
    static final int INITIAL_TRANSFER_COUNT = 12;

    private static final double TARGET_DELAY_SECONDS = 0.025;
    private static final double MAX_GROWTH_FACTOR = 2;

    /** A transfer that has just been admitted fills its part of the queue only after TCP's slow start. */
    private static final int SLOW_START_ROUND_TRIP_COUNT = 4;

    private final int inFlightBytes;
    private double transferCount = INITIAL_TRANSFER_COUNT;
    private long nextDecreaseNanos;
    private long nextIncreaseNanos;

    /** {@code inFlightBytes} is the most that one transfer has in flight. */
    UplinkWindow(int inFlightBytes, long nowNanos) {
        this.inFlightBytes = inFlightBytes;
        nextDecreaseNanos = nowNanos;
        nextIncreaseNanos = nowNanos;
    }

    int getTransferCount() {
        return (int) transferCount;
    }

    /** Forgets a size that an earlier set of transfers, such as one on slow links, has needed. */
    void restart() {
        transferCount = Math.min(transferCount, INITIAL_TRANSFER_COUNT);
    }

    /**
     * Adapts the window to a measurement.
     *
     * @param sendingCount the number of transfers that are admitted
     * @param bytesPerSecond the rate at which the network has recently taken their bytes
     */
    void adaptSize(UplinkDelay.Estimate estimate, int sendingCount, double bytesPerSecond, long nowNanos) {
        double targetSeconds = estimate.baseNanos() / 1e9 + TARGET_DELAY_SECONDS;
        double factor = Math.min(MAX_GROWTH_FACTOR, targetSeconds * 1e9 / Math.max(1, estimate.getRoundTripNanos()));
        // Under congestion both numbers are equal. A delay with another cause, such as busy processors, lowers only the
        // first.
        double nextCount = 1 + Math.max(factor * sendingCount, bytesPerSecond * targetSeconds / inFlightBytes);
        boolean isDue = nextCount < transferCount
                ? factor < 1 && sendingCount > 0 && nowNanos - nextDecreaseNanos >= 0
                : sendingCount >= getTransferCount() && nowNanos - nextIncreaseNanos >= 0;
        if (isDue) {
            transferCount = nextCount;
            nextDecreaseNanos = nowNanos + (factor < 1 ? 2 * estimate.getRoundTripNanos() : 0);
            nextIncreaseNanos = nowNanos + SLOW_START_ROUND_TRIP_COUNT * estimate.baseNanos();
        }
    }
}
