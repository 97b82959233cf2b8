package dev.slicerelay.cli;

import java.io.PrintWriter;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Reports a command's activity periodically, so that a command that finishes quickly prints nothing. */
final class Progress implements AutoCloseable {
    private static final long INTERVAL_SECONDS = 3;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private volatile String activity;

    Progress(PrintWriter output, String initialActivity) {
        activity = initialActivity;
        long startNanos = System.nanoTime();
        var _ = timer.scheduleWithFixedDelay(
                () -> output.println(
                        activity + " (" + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos) + " s)"),
                INTERVAL_SECONDS,
                INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    }

    void setActivity(String newActivity) {
        activity = newActivity;
    }

    @Override
    public void close() {
        timer.close();
    }
}
