package dev.slicerelay.delivery;

import dev.slicerelay.delivery.TransferScheduler.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits the steps of all bulk transfers of a relay at the {@link UplinkRate}, in the order of the {@link TransferScheduler}. Small
 * deliveries and heartbeats do not pass through it, and find a short queue in the network. Thread-safe.
 */
final class UplinkPacer {
    private static final Logger LOG = LoggerFactory.getLogger(UplinkPacer.class);

    /** The unused rate accumulates for this long, which covers the lateness of timers. */
    private static final double BURST_SECONDS = 0.01;

    /** The delay is measured for this long after a step. */
    private static final long ACTIVE_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long MIN_TIMER_NANOS = Duration.ofMillis(1).toNanos();

    private final LongSupplier nanoClock;
    private final int stepBytes;
    private final UplinkDelay delay = new UplinkDelay();
    private volatile long activeUntilNanos;

    // Guarded by this.
    private final UplinkRate rate = new UplinkRate();
    private final Queue<Request> waiting = new PriorityQueue<>(Request.ORDER);
    private double availableBytes;
    private long refillNanos;
    private boolean isTimerPending;
    private long roundStartNanos;
    private long roundByteCount;
    private boolean wasLimiting;

    UplinkPacer(LongSupplier nanoClock, int stepBytes) {
        this.nanoClock = nanoClock;
        this.stepBytes = stepBytes;
        refillNanos = nanoClock.getAsLong();
        activeUntilNanos = refillNanos;
        roundStartNanos = refillNanos;
    }

    UplinkDelay getDelay() {
        return delay;
    }

    boolean isActive(long nowNanos) {
        return nowNanos - activeUntilNanos < 0;
    }

    /**
     * Returns true if the step may start now. Otherwise it is queued, and its handler runs once it may.
     *
     * @param timer runs a task after a delay in nanoseconds, also if the caller's session has ended by then
     */
    boolean requestStep(Request request, ObjLongConsumer<Runnable> timer) {
        List<Request> granted;
        synchronized (this) {
            waiting.add(request);
            granted = grantSteps(timer);
        }
        boolean isGranted = granted.remove(request);
        granted.forEach(other -> other.grantHandler().run());
        return isGranted;
    }

    synchronized void cancelStep(Request request) {
        waiting.remove(request);
    }

    /** Replaces the estimate with which a step was admitted by its real size. */
    synchronized void recordStep(long byteCount) {
        // One huge row must not stop all other transfers for its whole duration. Its link limits what is in flight.
        long chargedBytes = Math.min(byteCount, 8L * stepBytes);
        availableBytes -= (double) (chargedBytes - stepBytes);
        roundByteCount += chargedBytes;
    }

    private void onTimer(ObjLongConsumer<Runnable> timer) {
        List<Request> granted;
        synchronized (this) {
            isTimerPending = false;
            granted = grantSteps(timer);
        }
        granted.forEach(request -> request.grantHandler().run());
    }

    private List<Request> grantSteps(ObjLongConsumer<Runnable> timer) {
        long nowNanos = nanoClock.getAsLong();
        double bytesPerSecond = rate.getBytesPerSecond();
        availableBytes = Math.min(
                availableBytes + bytesPerSecond * (nowNanos - refillNanos) / 1e9, bytesPerSecond * BURST_SECONDS);
        refillNanos = nowNanos;
        endRoundIfDue(nowNanos);

        List<Request> granted = new ArrayList<>(1);
        while (availableBytes >= 0 && !waiting.isEmpty()) {
            granted.add(waiting.remove());
            availableBytes -= stepBytes;
        }
        wasLimiting |= !waiting.isEmpty();
        if (!waiting.isEmpty() && !isTimerPending) {
            isTimerPending = true;
            long waitNanos = (long) (-availableBytes / rate.getBytesPerSecond() * 1e9);
            timer.accept(() -> onTimer(timer), Math.clamp(waitNanos, MIN_TIMER_NANOS, UplinkRate.ROUND_NANOS));
        }
        return granted;
    }

    private void endRoundIfDue(long nowNanos) {
        long roundNanos = nowNanos - roundStartNanos;
        if (!isActive(nowNanos) || roundNanos >= UplinkRate.ROUND_NANOS) {
            if (isActive(nowNanos)) {
                OptionalDouble delaySeconds = delay.estimateSeconds(nowNanos);
                double sentBytesPerSecond = roundByteCount * 1e9 / roundNanos;
                rate.endRound(delaySeconds, sentBytesPerSecond, wasLimiting);
                LOG.trace(
                        "Uplink delay {} s after {} bytes/s, limited: {}; next rate {} bytes/s",
                        delaySeconds.orElse(Double.NaN),
                        (long) sentBytesPerSecond,
                        wasLimiting,
                        (long) rate.getBytesPerSecond());
            }
            roundStartNanos = nowNanos;
            roundByteCount = 0;
            wasLimiting = false;
        }
        activeUntilNanos = nowNanos + ACTIVE_NANOS;
    }
}
