package dev.slicerelay.transport;

import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Runs the computation of TLS handshakes, so that a burst of them delays no delivery. Thread-safe.
 *
 * <p>A client gives up after a few seconds and connects again. If more arrive than the threads complete in that time, a queue in arrival order
 * would compute only handshakes that their clients have abandoned. So this takes the latest task first, and skips those of closed connections.
 */
final class HandshakePool implements AutoCloseable {
    private final ExecutorService threads;

    /** Its monitor guards it. */
    private final Deque<Task> tasks = new ArrayDeque<>();

    private record Task(Channel channel, Runnable work) {}

    HandshakePool(int threadCount) {
        threads = Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory("tls-handshake", true));
    }

    Executor createExecutor(Channel channel) {
        return task -> {
            // Under a lasting overload no thread would reach the oldest tasks.
            synchronized (tasks) {
                while (!tasks.isEmpty() && !tasks.getFirst().channel.isActive()) {
                    tasks.removeFirst();
                }
                tasks.addLast(new Task(channel, task));
            }
            threads.execute(this::runLatestTask);
        };
    }

    private void runLatestTask() {
        Task task;
        synchronized (tasks) {
            task = tasks.pollLast();
        }
        if (task != null && task.channel.isActive()) {
            task.work.run();
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
