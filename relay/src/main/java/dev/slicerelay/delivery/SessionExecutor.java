package dev.slicerelay.delivery;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Runs one session's tasks on its link's thread. It skips them after {@link #shutDown}, and reports their outcome. */
final class SessionExecutor implements Executor {
    private final Link link;
    private final Runnable successHandler;
    private final Consumer<Throwable> failureHandler;
    private volatile boolean shutDown;

    SessionExecutor(Link link, Runnable successHandler, Consumer<Throwable> failureHandler) {
        this.link = link;
        this.successHandler = successHandler;
        this.failureHandler = failureHandler;
    }

    /** Queues {@code task}. Any thread may call it. */
    @Override
    public void execute(Runnable task) {
        link.execute(() -> runTask(task));
    }

    void scheduleTask(Runnable task, long delayNanos) {
        link.schedule(() -> runTask(task), delayNanos);
    }

    /** Queues {@code continuation} once {@code future} completes. A failed future counts as a failed task. */
    <T> void continueAfter(CompletableFuture<T> future, Consumer<T> continuation) {
        var _ = future.whenComplete((_, _) -> execute(() -> continuation.accept(future.join())));
    }

    /** Runs {@code task} on the calling thread, which must be the link's. */
    void runTask(Runnable task) {
        if (shutDown) {
            return;
        }
        try {
            task.run();
            if (!shutDown) {
                successHandler.run();
            }
        } catch (RuntimeException | InternalError e) {
            failureHandler.accept(e instanceof CompletionException && e.getCause() != null ? e.getCause() : e);
        }
    }

    void shutDown() {
        shutDown = true;
    }

    /** Any thread may call it. */
    boolean isShutDown() {
        return shutDown;
    }
}
