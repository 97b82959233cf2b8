package dev.slicerelay.sqlitefile.wal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one blocking call at a time while its owner computes. The thread ends when it is idle. Not thread-safe. */
final class IoThread {
    private static final Logger LOG = LoggerFactory.getLogger(IoThread.class);
    private static final long IDLE_TIMEOUT_MILLIS = 500;

    private final Executor executor;
    private final IoBudget budget;
    private @Nullable CompletableFuture<Void> pending;

    IoThread(String name, IoBudget budget) {
        this.budget = budget;
        executor = new ThreadPoolExecutor(
                0,
                1,
                IDLE_TIMEOUT_MILLIS,
                TimeUnit.MILLISECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name(name).factory());
    }

    /**
     * Starts {@code action} after the previous one has ended. While other merges can use every core, it runs at once on the caller's thread,
     * which saves two context switches.
     */
    void startAction(CheckpointExclusion.FileAction action) throws IOException {
        awaitAction();
        if (budget.areCoresSaturated()) {
            action.run();
            return;
        }
        pending = CompletableFuture.runAsync(
                () -> {
                    try {
                        action.run();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                executor);
    }

    /** Waits for an action whose result is no longer needed. */
    void discardAction() {
        try {
            awaitAction();
        } catch (IOException e) {
            LOG.debug("Ignoring the failure of an abandoned call", e);
        }
    }

    /** Waits, also when interrupted, and throws the action's exception. */
    void awaitAction() throws IOException {
        CompletableFuture<Void> action = pending;
        pending = null;
        try {
            if (action != null) {
                action.join();
            }
        } catch (CompletionException e) {
            if (e.getCause() instanceof UncheckedIOException failure) {
                throw failure.getCause();
            }
            throw e;
        }
    }
}
