package dev.slicerelay.office.outbox;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls a task on a thread of its own. It is never interrupted, because that would close the channels of a database. */
public final class PollingThread implements OutboxSession.Poller.Handle {
    private static final Logger LOG = LoggerFactory.getLogger(PollingThread.class);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(1);
    private static final int FAILURE_DELAY_MILLIS = 5_000;

    private final Thread thread;
    private volatile boolean isStopped;

    private PollingThread(IntSupplier task, Runnable cleanup) {
        thread = Thread.ofPlatform().name("slicerelay-office-outbox").daemon().unstarted(() -> runTask(task, cleanup));
    }

    /** Implements {@link OutboxSession.Poller}. */
    public static PollingThread startPolling(IntSupplier task, Runnable cleanup) {
        PollingThread polling = new PollingThread(task, cleanup);
        polling.thread.start();
        return polling;
    }

    private void runTask(IntSupplier task, Runnable cleanup) {
        try {
            while (!isStopped) {
                int delayMillis = FAILURE_DELAY_MILLIS;
                try {
                    delayMillis = task.getAsInt();
                } catch (RuntimeException e) {
                    LOG.error("Unexpected failure of the outbox, will retry", e);
                }
                // The task may have consumed the permit of stopPolling.
                if (!isStopped) {
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(delayMillis));
                }
            }
        } finally {
            cleanup.run();
        }
    }

    @Override
    public void wakeTask() {
        LockSupport.unpark(thread);
    }

    /** Waits for the cleanup, unless the task is blocked on its database. */
    @Override
    public void stopPolling() {
        isStopped = true;
        wakeTask();
        try {
            boolean _ = thread.join(STOP_TIMEOUT);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
