package dev.slicerelay.edge.control;

import static java.util.Objects.requireNonNullElse;

import dev.slicerelay.delivery.Link;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An edge's end of one connection to a parent. The thread of {@code executor} owns the link. Another writes, and sends the heartbeats, so that
 * neither a dead connection nor a long task stops the other.
 */
final class ParentLink implements Link {
    private static final Logger LOG = LoggerFactory.getLogger(ParentLink.class);

    private final FrameSocket socket;
    private final ScheduledExecutorService executor;
    private final Thread writer =
            Thread.ofPlatform().name("parent-writer").daemon().unstarted(this::writeMessages);

    /** Each sender limits what it leaves unanswered. */
    private final BlockingQueue<Message> queue = new LinkedBlockingQueue<>();

    private volatile boolean isClosed;
    private volatile @Nullable Throwable failure;

    ParentLink(FrameSocket socket, ScheduledExecutorService executor) {
        this.socket = socket;
        this.executor = executor;
    }

    void startWriter() {
        writer.start();
    }

    /** Returns what a task has thrown, which has closed the link, or null. */
    @Nullable
    Throwable getFailure() {
        return failure;
    }

    @Override
    public void send(Message message) {
        if (!isClosed) {
            queue.add(message);
        }
    }

    @Override
    public void flush() {}

    @Override
    public boolean isWritable() {
        return !isClosed;
    }

    @Override
    public long getProgressCount() {
        return 0;
    }

    @Override
    public long getReadCount() {
        return socket.getReceivedByteCount();
    }

    /** The parent's commands are few, and its rows are limited by the feed's credit. */
    @Override
    public void setReading(boolean reading) {}

    @Override
    public void execute(Runnable task) {
        schedule(task, 0);
    }

    @Override
    public void schedule(Runnable task, long delayNanos) {
        try {
            var _ = executor.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException e) {
            LOG.debug("The edge has stopped", e);
        }
    }

    /** Any thread may call this. */
    @Override
    public void close() {
        isClosed = true;
        writer.interrupt();
        socket.close();
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            LOG.debug("A task of the connection to the parent failed", e);
            failure = failure == null ? e : failure;
            close();
        }
    }

    private void writeMessages() {
        try {
            while (!isClosed) {
                socket.writeMessage(requireNonNullElse(
                        queue.poll(Message.Heartbeat.INTERVAL_MILLIS, TimeUnit.MILLISECONDS),
                        new Message.Heartbeat(true)));
            }
        } catch (IOException e) {
            // The reader meets the same failure, after any rejection that is still unread.
            LOG.debug("Cannot write to the parent", e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
