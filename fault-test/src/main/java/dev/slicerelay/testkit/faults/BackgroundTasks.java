package dev.slicerelay.testkit.faults;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Threads that stop together. An exception on any of them fails the run. */
final class BackgroundTasks implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundTasks.class);

    private final ExecutorService executor =
            Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory());
    private final CountDownLatch closed = new CountDownLatch(1);
    private final RunReport report;

    BackgroundTasks(RunReport report) {
        this.report = report;
    }

    void startTask(Runnable task) {
        executor.execute(() -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                LOG.error("A task failed", e);
                report.addFailure(e.toString());
            }
        });
    }

    void startPeriodicTask(Duration interval, Runnable task) {
        startTask(() -> {
            while (sleepUnlessClosed(interval)) {
                task.run();
            }
        });
    }

    /** Returns true after {@code duration}, or false as soon as {@link #close} is called. */
    boolean sleepUnlessClosed(Duration duration) {
        try {
            return !closed.await(duration.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** Asks the tasks to stop and waits for them. */
    @Override
    public void close() {
        closed.countDown();
        executor.close();
    }
}
