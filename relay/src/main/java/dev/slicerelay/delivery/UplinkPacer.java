package dev.slicerelay.delivery;

import dev.slicerelay.delivery.TransferScheduler.Request;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits as many bulk transfers of a relay as the {@link UplinkWindow} allows, in the order of the {@link TransferScheduler}. Small
 * deliveries and heartbeats do not pass through it, and find a short queue in the network. Thread-safe.
 *
 * <p>A {@code timer} runs a task after a delay in nanoseconds, also if the caller's session has ended by then.
 */
final class UplinkPacer {
    /** A link has about this many steps in flight. */
    static final int IN_FLIGHT_STEP_COUNT = 3;

    private static final Logger LOG = LoggerFactory.getLogger(UplinkPacer.class);
    private static final long ROUND_NANOS = Duration.ofMillis(50).toNanos();

    /** The delay is measured for this long after a step. */
    private static final long ACTIVE_NANOS = Duration.ofSeconds(1).toNanos();

    /** A link that the uplink limits takes a third of a round trip for a step. One that needs this many has another limit. */
    private static final int TIMEOUT_ROUND_TRIP_COUNT = 4;

    private final LongSupplier nanoClock;
    private final int inFlightBytes;
    private final UplinkDelay delay = new UplinkDelay();
    private final TransferScheduler admissions = new TransferScheduler(UplinkWindow.INITIAL_TRANSFER_COUNT);
    private volatile long activeUntilNanos;
    private volatile long roundTripNanos;

    // Guarded by this.
    private final UplinkWindow window;
    private boolean hasRound;
    private long probedUntilNanos;
    private long roundStartNanos;
    private long roundByteCount;
    private double bytesPerSecond;

    UplinkPacer(LongSupplier nanoClock, int stepBytes) {
        this.nanoClock = nanoClock;
        inFlightBytes = IN_FLIGHT_STEP_COUNT * stepBytes;
        activeUntilNanos = nanoClock.getAsLong();
        probedUntilNanos = activeUntilNanos;
        window = new UplinkWindow(inFlightBytes, activeUntilNanos);
    }

    UplinkDelay getDelay() {
        return delay;
    }

    boolean isActive(long nowNanos) {
        return nowNanos - activeUntilNanos < 0;
    }

    /** See {@link TransferScheduler#requestTurn}. */
    boolean requestAdmission(Request request, @Nullable Request previous, ObjLongConsumer<Runnable> timer) {
        long nowNanos = nanoClock.getAsLong();
        synchronized (this) {
            activeUntilNanos = nowNanos + ACTIVE_NANOS;
            if (!hasRound) {
                hasRound = true;
                window.restart(nowNanos);
                startRound(nowNanos, timer);
            }
        }
        return admissions.requestTurn(request, previous);
    }

    /** Ends an admission, or leaves the queue, once the network can have taken the transfer's last {@code byteCount} bytes. */
    void releaseAdmission(Request request, long byteCount, ObjLongConsumer<Runnable> timer) {
        long delayNanos = roundTripNanos * Math.min(byteCount, inFlightBytes) / inFlightBytes;
        if (delayNanos == 0) {
            admissions.releaseTurn(request);
        } else {
            timer.accept(() -> admissions.releaseTurn(request), delayNanos);
        }
    }

    /** Returns how long a link that is not writable stays admitted. */
    long getTimeoutNanos() {
        return ROUND_NANOS + TIMEOUT_ROUND_TRIP_COUNT * roundTripNanos;
    }

    /** Records a step of a link whose buffers were already full, so that the network has taken as many bytes. */
    synchronized void recordStep(long byteCount) {
        roundByteCount += Math.min(byteCount, inFlightBytes);
    }

    private void startRound(long nowNanos, ObjLongConsumer<Runnable> timer) {
        roundStartNanos = nowNanos;
        roundByteCount = 0;
        timer.accept(() -> admissions.setTurnCount(endRound(timer)), ROUND_NANOS);
    }

    /** Returns the number of transfers to admit. */
    private synchronized int endRound(ObjLongConsumer<Runnable> timer) {
        long nowNanos = nanoClock.getAsLong();
        int sendingCount = admissions.getGrantedCount();
        if (sendingCount == 0 && !isActive(nowNanos)) {
            hasRound = false;
            bytesPerSecond = 0;
            return Math.min(window.getTransferCount(), UplinkWindow.INITIAL_TRANSFER_COUNT);
        }
        if (sendingCount > 0) {
            activeUntilNanos = nowNanos + ACTIVE_NANOS;
        }
        bytesPerSecond = (bytesPerSecond + roundByteCount * 1e9 / Math.max(1, nowNanos - roundStartNanos)) / 2;
        startRound(nowNanos, timer);
        Optional<UplinkDelay.Estimate> estimate = delay.estimateDelay(nowNanos);
        if (estimate.isPresent()) {
            roundTripNanos = estimate.get().getRoundTripNanos();
            window.adaptSize(estimate.get(), sendingCount, bytesPerSecond, nowNanos);
            LOG.trace(
                    "{} with {} transfers at {} bytes/s; next window {}",
                    estimate.get(),
                    sendingCount,
                    (long) bytesPerSecond,
                    window.getTransferCount());
        }
        if (delay.hasEnoughProbes()) {
            probedUntilNanos = nowNanos + ACTIVE_NANOS;
        } else if (nowNanos - probedUntilNanos >= 0) {
            // The waiting connections would be probes if their offices answered pings.
            roundTripNanos = 0;
            return Integer.MAX_VALUE;
        }
        return window.getTransferCount();
    }
}
