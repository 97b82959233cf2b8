package dev.slicerelay.cli;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;

/**
 * Keeps the heap of an office process near its live size. The serial collector grows the old generation up to the
 * maximum heap before its first full collection, and that maximum must leave room for very large values.
 */
final class HeapLimiter implements AutoCloseable {
    private static final long MIN_LIMIT_BYTES = 12L * 1024 * 1024;
    private static final long MIN_GROWTH_BYTES = 5L * 1024 * 1024;
    private static final long MIN_TIMEOUT_MILLIS = 125;
    private static final long MAX_TIMEOUT_MILLIS = 1_000;

    private final Thread thread =
            Thread.ofPlatform().daemon().name("heap-limiter").start(HeapLimiter::limitHeap);

    private static void limitHeap() {
        long limitBytes = MIN_LIMIT_BYTES;
        long timeoutMillis = MIN_TIMEOUT_MILLIS;
        try {
            while (true) {
                timeoutMillis = awaitCollection(timeoutMillis)
                        ? MIN_TIMEOUT_MILLIS
                        : Math.min(MAX_TIMEOUT_MILLIS, 2 * timeoutMillis);
                if (getUsedBytes() > limitBytes) {
                    System.gc();
                    long liveBytes = getUsedBytes();
                    limitBytes = Math.max(MIN_LIMIT_BYTES, liveBytes + Math.max(MIN_GROWTH_BYTES, liveBytes / 2));
                    timeoutMillis = MIN_TIMEOUT_MILLIS;
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns false on a timeout, which is needed because a collection that promotes the reference does not clear it. */
    private static boolean awaitCollection(long timeoutMillis) throws InterruptedException {
        ReferenceQueue<Object> queue = new ReferenceQueue<>();
        WeakReference<Object> sentinel = new WeakReference<>(new Object(), queue);
        return sentinel.equals(queue.remove(timeoutMillis));
    }

    private static long getUsedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
