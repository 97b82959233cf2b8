package dev.slicerelay.cli;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the heap of an office process near its live size. The serial collector grows the old generation up to the
 * maximum heap before its first full collection, and that maximum must leave room for very large values.
 */
final class HeapLimiter implements AutoCloseable {
    private static final long MIN_LIMIT_BYTES = 14L * 1024 * 1024;
    private static final long INTERVAL_MILLIS = 250;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("heap-limiter").factory());
    private long limitBytes = MIN_LIMIT_BYTES;

    HeapLimiter() {
        var _ = timer.scheduleWithFixedDelay(
                this::collectIfOverLimit, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void collectIfOverLimit() {
        if (getUsedBytes() > limitBytes) {
            System.gc();
            limitBytes = Math.max(MIN_LIMIT_BYTES, 2 * getUsedBytes());
        }
    }

    private static long getUsedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
