package dev.slicerelay.transport;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;

/**
 * Divides the deliveries of one event loop into time slices, between which it reads its sockets and runs its timers. An overloaded relay
 * then sends its deliveries late, and its heartbeats on time. Otherwise one pass over its sessions could take so long that their offices
 * reconnect, which adds to the load. Owned by the loop's thread.
 */
final class WorkQueue {
    static final long SLICE_NANOS = Duration.ofMillis(10).toNanos();

    static final long OVERLOAD_NANOS = Duration.ofSeconds(1).toNanos();

    private final LongSupplier nanoClock;
    private final ObjLongConsumer<Runnable> timer;
    private final Queue<Retry> retries =
            new PriorityQueue<>(Comparator.comparingLong(Retry::horizon).thenComparingLong(Retry::requestNanos));
    private boolean hasTimer;
    private long sliceEndNanos;
    private boolean isRetrying;
    private long backlogStartNanos;

    private record Retry(long horizon, long requestNanos, Runnable task) {}

    /** {@code timer} runs a task after a delay in nanoseconds, and after the loop's pending I/O. */
    WorkQueue(LongSupplier nanoClock, ObjLongConsumer<Runnable> timer) {
        this.nanoClock = nanoClock;
        this.timer = timer;
    }

    /** See {@link dev.slicerelay.delivery.Link#tryStartWork}. {@code retry} must not throw. */
    boolean tryStartWork(long horizon, Runnable retry) {
        if (isRetrying) {
            return true;
        }
        long nowNanos = nanoClock.getAsLong();
        if (!hasTimer) {
            hasTimer = true;
            sliceEndNanos = nowNanos + SLICE_NANOS;
            timer.accept(this::runRetries, SLICE_NANOS);
        }
        if (retries.isEmpty() && nowNanos - sliceEndNanos < 0) {
            return true;
        }
        backlogStartNanos = retries.isEmpty() ? nowNanos : backlogStartNanos;
        retries.add(new Retry(horizon, nowNanos, retry));
        return false;
    }

    boolean isOverloaded() {
        return !retries.isEmpty() && nanoClock.getAsLong() - backlogStartNanos >= OVERLOAD_NANOS;
    }

    private void runRetries() {
        long endNanos = nanoClock.getAsLong() + SLICE_NANOS;
        isRetrying = true;
        while (!retries.isEmpty() && nanoClock.getAsLong() - endNanos < 0) {
            retries.remove().task().run();
        }
        isRetrying = false;
        hasTimer = !retries.isEmpty();
        if (hasTimer) {
            timer.accept(this::runRetries, 0);
        }
    }
}
