package dev.slicerelay.cli;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the heap of an office process near its live size. The serial collector grows the old generation up to the
 * maximum heap before its first full collection, and that maximum must leave room for very large values.
 *
 * <p>A full collection takes about 35 ms at any of these sizes. So the garbage of a large delivery is collected some seconds after it,
 * and the next one normally needs no such collection.
 */
final class HeapLimiter implements AutoCloseable {
    private static final long MIN_LIMIT_BYTES = 18L * 1024 * 1024;
    private static final long MIN_GROWTH_BYTES = 2L * 1024 * 1024;

    /** The size of the young generation in office.options. */
    private static final long YOUNG_BYTES = 3L * 1024 * 1024;

    private static final long MIN_TIMEOUT_MILLIS = 125;
    private static final long MAX_TIMEOUT_MILLIS = 1_000;

    /** After a large delivery, the machine's other offices normally finish their part of the move within this time. */
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A period with more young collections belongs to a large delivery. Live deliveries at a peak cause up to eight. */
    private static final int MAX_IDLE_COLLECTION_COUNT = 12;

    // Only the thread uses these.
    private long timeoutMillis = MIN_TIMEOUT_MILLIS;
    private long limitBytes = MIN_LIMIT_BYTES;
    private long idleLimitBytes = MIN_LIMIT_BYTES / 2;

    /** The size of the heap after the last collection of either kind. */
    private long retainedBytes;

    private final Thread thread =
            Thread.ofPlatform().daemon().name("heap-limiter").start(this::limitHeap);

    private void limitHeap() {
        try {
            while (true) {
                boolean hadGarbage = retainedBytes > idleLimitBytes;
                if (watchPeriod() <= MAX_IDLE_COLLECTION_COUNT && hadGarbage) {
                    collectHeap();
                    idleLimitBytes = retainedBytes + MIN_GROWTH_BYTES;
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Enforces {@link #limitBytes} for one period, and returns the number of young collections in it. */
    private int watchPeriod() throws InterruptedException {
        int collectionCount = 0;
        for (long endNanos = System.nanoTime() + PERIOD_NANOS; System.nanoTime() - endNanos < 0; ) {
            if (awaitCollection(timeoutMillis)) {
                collectionCount++;
                retainedBytes = getUsedBytes();
                timeoutMillis = MIN_TIMEOUT_MILLIS;
            } else {
                timeoutMillis = Math.min(MAX_TIMEOUT_MILLIS, 2 * timeoutMillis);
            }
            if (retainedBytes > limitBytes || getUsedBytes() > limitBytes + YOUNG_BYTES) {
                collectHeap();
            }
        }
        return collectionCount;
    }

    private void collectHeap() {
        System.gc();
        retainedBytes = getUsedBytes();
        // A larger heap, which holds very large values, grows by about half between collections.
        limitBytes = Math.max(
                MIN_LIMIT_BYTES, retainedBytes + MIN_GROWTH_BYTES + Math.max(0, retainedBytes - MIN_LIMIT_BYTES) / 2);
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
