package dev.slicerelay.office;

import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link RelayLink} whose thread does all writes and sends the heartbeats. The session's thread therefore never blocks
 * on a dead connection, and heartbeats continue while it applies a long delivery.
 */
final class SocketLink implements RelayLink, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SocketLink.class);

    private final FrameSocket socket;

    // Guarded by this.
    private final Queue<Message> queue = new ArrayDeque<>();
    private boolean stopped;

    SocketLink(FrameSocket socket) {
        this.socket = socket;
    }

    /** Starts the thread. Call it after queueing Hello, which no heartbeat may precede. */
    void startWriter() {
        Thread.ofPlatform().name("slicerelay-office-writer").daemon().start(this::writeMessages);
    }

    @Override
    public synchronized void send(Message message) {
        if (!stopped) {
            queue.add(message);
            notifyAll();
        }
    }

    @Override
    public synchronized boolean isWritable() {
        return queue.isEmpty();
    }

    @Override
    public synchronized void awaitWritable() {
        try {
            while (!queue.isEmpty()) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for the link", e);
        }
    }

    @Override
    public void close() {
        stopWriter();
        socket.close();
    }

    private synchronized void stopWriter() {
        stopped = true;
        queue.clear();
        notifyAll();
    }

    private void writeMessages() {
        try {
            for (Message message = takeMessage(); message != null; message = takeMessage()) {
                socket.writeMessage(message);
            }
        } catch (IOException | InterruptedException e) {
            // The socket stays open: its reader meets the same failure, after any rejection that is still unread.
            LOG.debug("Cannot write to the relay", e);
        } finally {
            stopWriter();
        }
    }

    /** Returns the next message, a heartbeat if none arrives in time, or null once stopped. */
    @SuppressWarnings("WaitNotInLoop") // A spurious wakeup only sends a heartbeat early.
    private synchronized @Nullable Message takeMessage() throws InterruptedException {
        if (queue.isEmpty() && !stopped) {
            wait(Message.Heartbeat.INTERVAL_MILLIS);
        }
        if (stopped) {
            return null;
        }
        notifyAll();
        return queue.isEmpty() ? new Message.Heartbeat(true) : queue.remove();
    }
}
