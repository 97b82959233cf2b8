package dev.slicerelay.delivery;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * Lengthens the interval between an office's deliveries while the relay's total rate would exceed a limit. A delivery costs the
 * relay far more than a row in it, so fewer and larger ones leave processors for the feed and for moves. Thread-safe.
 */
final class DeliveryRate {
    private static final long MEASUREMENT_NANOS = Duration.ofSeconds(1).toNanos();

    /** A longer interval would only replace deliveries by heartbeats. */
    private static final double MAX_STRETCH = 4;

    private final int maxDeliveriesPerSecond;
    private final LongAdder deliveryCount = new LongAdder();
    private long startNanos;
    private volatile double stretch = 1;

    DeliveryRate(int maxDeliveriesPerSecond, long nowNanos) {
        this.maxDeliveriesPerSecond = maxDeliveriesPerSecond;
        startNanos = nowNanos;
    }

    void recordDelivery() {
        deliveryCount.increment();
    }

    /** Returns the factor by which offices lengthen their intervals. */
    double getStretch() {
        return stretch;
    }

    /** Adapts the factor to the rate since its last change. It must be called regularly. */
    synchronized void updateStretch(long nowNanos) {
        long elapsedNanos = nowNanos - startNanos;
        if (elapsedNanos >= MEASUREMENT_NANOS) {
            double deliveriesPerSecond = deliveryCount.sumThenReset() * 1e9 / elapsedNanos;
            stretch = Math.clamp(stretch * deliveriesPerSecond / maxDeliveriesPerSecond, 1, MAX_STRETCH);
            startNanos = nowNanos;
        }
    }
}
