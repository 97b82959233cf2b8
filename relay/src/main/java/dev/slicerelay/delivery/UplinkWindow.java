package dev.slicerelay.delivery;

import java.time.Duration;

/**
 * Chooses how many bulk transfers of a relay send at once, so that the queue of the uplink is short but not empty. Not thread-safe.
 *
 * <p>Each transfer has at most one socket buffer in flight, so the round trip is proportional to their number while the uplink is
 * full. One measurement therefore gives the right number, and the uplink's capacity need not be known. Adding one transfer to that
 * number makes the relays behind one uplink converge to equal shares (journal/uplink-pacing.md).
 */
final class UplinkWindow {
    static final int INITIAL_TRANSFER_COUNT = 12;

    /** The target adds the round trip, because TCP's bursts and pauses last about that long. */
    private static final double MIN_TARGET_DELAY_SECONDS = 0.02;

    /** The window shrinks only while its transfers, at their present rate, would need this long for their bytes in flight. */
    private static final double MAX_DELAY_SECONDS = 0.1;

    /** That rule also raises the window, up to this size. More transfers would finish together, and need an empty queue. */
    private static final int SAFE_TRANSFER_COUNT = 20;

    private static final double MAX_GROWTH_FACTOR = 2;

    /** A transfer that has just been admitted fills its part of the queue only after TCP's slow start. */
    private static final int SLOW_START_ROUND_TRIP_COUNT = 7;

    /** The rate of new transfers is unknown for this long, so one pause of the relay would shrink the window. */
    private static final long START_NANOS = Duration.ofMillis(300).toNanos();

    /** The proven rate is an average over about ten measurements. */
    private static final double AVERAGE_WEIGHT = 0.1;

    /** The proven rate halves in about a minute of measurements, and with each one whose delay is this long. */
    private static final double PROVEN_RATE_DECAY = 0.9994;

    private static final long SEVERE_DELAY_NANOS = Duration.ofMillis(500).toNanos();

    private final int inFlightBytes;
    private double averageBytesPerSecond;

    /** What the uplink has recently carried for this relay. The transfers that reach it without a queue are always admitted. */
    private double provenBytesPerSecond;

    private double transferCount = INITIAL_TRANSFER_COUNT;
    private long nextDecreaseNanos;

    /** Since when the window has had its present size and been full. */
    private long fullSinceNanos;

    /** {@code inFlightBytes} is the most that one transfer has in flight. */
    UplinkWindow(int inFlightBytes, long nowNanos) {
        this.inFlightBytes = inFlightBytes;
        nextDecreaseNanos = nowNanos;
        fullSinceNanos = nowNanos;
    }

    int getTransferCount() {
        return (int) transferCount;
    }

    /** Forgets a size that an earlier set of transfers, such as one on slow links, has needed. */
    void restart(long nowNanos) {
        fullSinceNanos = nowNanos;
        nextDecreaseNanos = nowNanos + START_NANOS;
        transferCount = Math.min(transferCount, INITIAL_TRANSFER_COUNT);
    }

    /**
     * Adapts the window to a measurement.
     *
     * @param sendingCount the number of transfers that are admitted
     * @param bytesPerSecond the rate at which the network has recently taken their bytes
     */
    void adaptSize(UplinkDelay.Estimate estimate, int sendingCount, double bytesPerSecond, long nowNanos) {
        double baseSeconds = estimate.baseNanos() / 1e9;
        double targetSeconds = baseSeconds + Math.min(MIN_TARGET_DELAY_SECONDS + baseSeconds, MAX_DELAY_SECONDS);
        double factor = Math.min(MAX_GROWTH_FACTOR, targetSeconds * 1e9 / Math.max(1, estimate.getRoundTripNanos()));
        // A delay with another cause than the transfers, such as busy processors, does not lower their rate. Without
        // the
        // added transfer, a window of one or two could round down to itself for ever.
        double minCount = 1 + bytesPerSecond * (baseSeconds + MAX_DELAY_SECONDS) / inFlightBytes;
        double nextCount =
                Math.max(1 + factor * sendingCount, Math.min(Math.max(transferCount, SAFE_TRANSFER_COUNT), minCount));
        nextCount = Math.max(nextCount, updateProvenCount(estimate, bytesPerSecond));
        fullSinceNanos = sendingCount < getTransferCount() ? nowNanos : fullSinceNanos;
        nextDecreaseNanos = 2 * sendingCount < transferCount ? nowNanos + START_NANOS : nextDecreaseNanos;
        boolean isDue = nextCount < transferCount
                ? factor < 1 && nowNanos - nextDecreaseNanos >= 0
                : nextCount > transferCount
                        && nowNanos - fullSinceNanos > SLOW_START_ROUND_TRIP_COUNT * estimate.baseNanos();
        if (isDue) {
            transferCount = nextCount;
            nextDecreaseNanos = factor < 1 ? nowNanos + 2 * estimate.getRoundTripNanos() : nextDecreaseNanos;
            fullSinceNanos = nowNanos;
        }
    }

    /** Returns the number of transfers that carry the proven rate. Pauses of the relay would otherwise keep its window at one or two. */
    private double updateProvenCount(UplinkDelay.Estimate estimate, double bytesPerSecond) {
        averageBytesPerSecond += AVERAGE_WEIGHT * (bytesPerSecond - averageBytesPerSecond);
        provenBytesPerSecond = Math.max(
                averageBytesPerSecond,
                provenBytesPerSecond * (estimate.delayNanos() > SEVERE_DELAY_NANOS ? 0.5 : PROVEN_RATE_DECAY));
        return Math.min(SAFE_TRANSFER_COUNT, 1 + provenBytesPerSecond * estimate.baseNanos() / 1e9 / inFlightBytes);
    }
}
