package dev.slicerelay.benchmark.measure;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Runs a step repeatedly on its own thread. */
public final class PeriodicTask implements AutoCloseable {
    private final ExecutorService executor =
            Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
    private final CountDownLatch closed = new CountDownLatch(1);
    private final Future<?> future;

    /** Runs {@code step} now and then once a second. */
    public PeriodicTask(Figures.Step step) {
        this(step, Duration.ZERO, Duration.ofSeconds(1));
    }

    public PeriodicTask(Figures.Step step, Duration initialDelay, Duration delay) {
        this(initialDelay, () -> {
            step.run();
            return delay;
        });
    }

    /** {@code step} returns the delay until its next run. */
    public PeriodicTask(Duration initialDelay, Callable<Duration> step) {
        future = executor.submit(() -> {
            Duration delay = initialDelay;
            while (!closed.await(delay.toNanos(), TimeUnit.NANOSECONDS)) {
                delay = step.call();
            }
            return delay;
        });
    }

    /** Stops the task, and throws if a step has failed. */
    @Override
    public void close() {
        closed.countDown();
        executor.close();
        if (future.state() == Future.State.FAILED) {
            throw new IllegalStateException("a periodic measurement failed", future.exceptionNow());
        }
    }
}
