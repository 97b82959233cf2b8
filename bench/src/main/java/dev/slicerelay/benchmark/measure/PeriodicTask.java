package dev.slicerelay.benchmark.measure;

import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Runs a step repeatedly on its own thread. */
public final class PeriodicTask implements AutoCloseable {
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().factory());
    private final Future<?> future;

    /** Runs {@code step} now and then once a second. */
    public PeriodicTask(Figures.Step step) {
        this(step, Duration.ZERO, Duration.ofSeconds(1));
    }

    public PeriodicTask(Figures.Step step, Duration initialDelay, Duration delay) {
        future = executor.scheduleWithFixedDelay(
                () -> runStep(step), initialDelay.toMillis(), delay.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static void runStep(Figures.Step step) {
        try {
            step.run();
        } catch (Exception e) {
            throw new CompletionException(e);
        }
    }

    /** Stops the task, and throws if a step has failed. */
    @Override
    public void close() {
        executor.close();
        if (future.state() == Future.State.FAILED) {
            throw new IllegalStateException("a periodic measurement failed", future.exceptionNow());
        }
    }
}
