package dev.slicerelay.delivery;

/** Decides when an office's next delivery is due. All times are readings of the session's clock. Owned by the link's thread. */
final class DeliveryPacer {
    /**
     * With fewer offices than this, the minimum interval shrinks in proportion, so that lag falls while the total rate of
     * deliveries stays the same.
     */
    private static final int FULL_INTERVAL_OFFICE_COUNT = 200;

    /** The interval stops shrinking at this number of offices, which bounds one office's commit rate. */
    private static final int SHORTEST_INTERVAL_OFFICE_COUNT = 50;

    /** The interval follows this multiple of the shorter of the last two deliveries' durations, up to this multiple of the full interval. */
    private static final int PACING_FACTOR = 3;

    private final DeliveryRate rate;
    private final long minIntervalNanos;
    private final long maxIntervalNanos;
    private final long positionIntervalNanos;
    private long nextPollNanos;
    private long lastDeliveryNanos;
    private long lastDurationNanos;

    DeliveryPacer(DeliveryOptions options, DeliveryRate rate, int officeCount, long nowNanos) {
        this.rate = rate;
        long fullIntervalNanos = options.deliveryInterval().toNanos();
        minIntervalNanos = fullIntervalNanos
                * Math.clamp(officeCount, SHORTEST_INTERVAL_OFFICE_COUNT, FULL_INTERVAL_OFFICE_COUNT)
                / FULL_INTERVAL_OFFICE_COUNT;
        maxIntervalNanos = PACING_FACTOR * fullIntervalNanos;
        positionIntervalNanos = options.positionInterval().toNanos();
        nextPollNanos = nowNanos;
        lastDeliveryNanos = nowNanos;
    }

    /** Returns the time until the ledger may be polled again, or 0 if it may be polled now. */
    long getPollDelayNanos(long nowNanos) {
        return Math.max(0, nextPollNanos - nowNanos);
    }

    /** Returns whether the office should commit a new position even though none of its rows changed. */
    boolean isPositionDue(long nowNanos) {
        return nowNanos - lastDeliveryNanos >= positionIntervalNanos;
    }

    void onDeliveryBegun(long nowNanos) {
        rate.recordDelivery();
        lastDeliveryNanos = nowNanos;
    }

    /** Larger deliveries cost an office less per row, so one that is slow to acknowledge gets fewer. One slow commit, as before a checkpoint, does not count. */
    void onDeliveryAcknowledged(long nowNanos) {
        long durationNanos = Math.min(lastDurationNanos, nowNanos - lastDeliveryNanos);
        lastDurationNanos = nowNanos - lastDeliveryNanos;
        nextPollNanos = lastDeliveryNanos
                + Math.max(
                        (long) (rate.getStretch() * minIntervalNanos),
                        Math.min(PACING_FACTOR * durationNanos, maxIntervalNanos));
    }
}
