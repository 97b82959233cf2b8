package dev.slicerelay.capture.feed;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Runs tasks on other threads, and consumes their results on the caller's thread, in order and within a memory limit. Not thread-safe. */
final class OrderedTasks<T> implements Closeable {
    private static final int MAX_PENDING_COUNT = 32;

    private final long maxByteCount;
    private final ResultConsumer<T> consumer;
    private final ResultConsumer<T> discarder;
    private final Queue<PendingTask<T>> pending = new ArrayDeque<>();
    private long pendingBytes;

    @FunctionalInterface
    interface Task<T> {
        T computeResult() throws IOException;
    }

    @FunctionalInterface
    interface ResultConsumer<T> {
        void acceptResult(T result) throws IOException;
    }

    private record PendingTask<T>(CompletableFuture<T> result, long byteCount) {}

    /** {@code discarder} gets the results that are left at the {@link #close}. */
    OrderedTasks(long maxByteCount, ResultConsumer<T> consumer, ResultConsumer<T> discarder) {
        this.maxByteCount = maxByteCount;
        this.consumer = consumer;
        this.discarder = discarder;
    }

    /** Starts a task that needs {@code byteCount} bytes until its result is consumed, once that fits or no other is pending. */
    void submitTask(long byteCount, Task<T> task) throws IOException {
        while (pending.size() == MAX_PENDING_COUNT || (!pending.isEmpty() && pendingBytes + byteCount > maxByteCount)) {
            consumeResult();
        }
        pending.add(new PendingTask<>(
                CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                return task.computeResult();
                            } catch (IOException e) {
                                throw new CompletionException(e);
                            }
                        },
                        Thread::startVirtualThread),
                byteCount));
        pendingBytes += byteCount;
    }

    void finishTasks() throws IOException {
        while (!pending.isEmpty()) {
            consumeResult();
        }
    }

    private void consumeResult() throws IOException {
        PendingTask<T> task = pending.remove();
        pendingBytes -= task.byteCount;
        T result;
        try {
            result = task.result.join();
        } catch (CompletionException e) {
            switch (e.getCause()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case null, default -> throw e;
            }
        }
        consumer.acceptResult(result);
    }

    /** No task is running after the return. */
    @Override
    public void close() throws IOException {
        while (!pending.isEmpty()) {
            CompletableFuture<T> result = pending.remove().result;
            if (result.handle((_, failure) -> failure == null).join()) {
                discarder.acceptResult(result.join());
            }
        }
    }
}
