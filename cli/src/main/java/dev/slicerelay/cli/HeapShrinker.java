package dev.slicerelay.cli;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Returns a relay's unused heap to the operating system. G1 shrinks the heap only in a marking cycle, and the larger a
 * burst has left the heap, the later it starts one. Its own periodic cycle runs only while there is no young collection.
 */
final class HeapShrinker implements AutoCloseable {
    private static final long INTERVAL_SECONDS = 10;

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("heap-shrinker").factory());

    HeapShrinker() {
        var _ = executor.scheduleWithFixedDelay(System::gc, INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
