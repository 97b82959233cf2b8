package dev.slicerelay.office;

import static dev.slicerelay.office.MonotonicClock.getMonotonicMillis;

import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link RelayLink} whose thread does every write that may block, and sends the heartbeats. The session's thread therefore
 * never blocks on a dead connection, and heartbeats continue while it applies a long delivery.
 *
 * <p>An acknowledgement usually bypasses the thread, whose wake-up costs more than the write. The relay starts a delivery
 * only after it has read the previous acknowledgement, so the socket's buffer holds at most what was written since then.
 */
final class SocketLink implements RelayLink, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SocketLink.class);

    /** These many heartbeats and an acknowledgement fit the smallest socket buffer. */
    private static final int MAX_UNCONFIRMED_HEARTBEAT_COUNT = 2;

    private final FrameSocket socket;

    // Guarded by this.
    private final Queue<Message> queue = new ArrayDeque<>();
    private UnaryOperator<Message> translator = UnaryOperator.identity();
    private boolean stopped;
    private boolean queuedSinceAck;
    private int heartbeatCountSinceAck;
    private long lastWriteMillis;

    SocketLink(FrameSocket socket) {
        this.socket = socket;
    }

    /** Sets the function that replaces each queued message, on the thread that sends it. */
    synchronized void setTranslator(UnaryOperator<Message> function) {
        translator = function;
    }

    /** Starts the thread. Call it after queueing Hello, which no heartbeat may precede. */
    void startWriter() {
        Thread.ofPlatform().name("slicerelay-office-writer").daemon().start(this::writeMessages);
    }

    @Override
    public synchronized void send(Message message) {
        boolean isAck = message instanceof Message.Ack;
        if (stopped) {
            return;
        } else if (isAck && !queuedSinceAck && heartbeatCountSinceAck <= MAX_UNCONFIRMED_HEARTBEAT_COUNT) {
            lastWriteMillis = getMonotonicMillis();
            writeMessage(message);
        } else {
            queue.add(translator.apply(message));
            notifyAll();
        }
        queuedSinceAck = !isAck;
        if (isAck) {
            heartbeatCountSinceAck = 0;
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
                writeMessage(message);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            stopWriter();
        }
    }

    private void writeMessage(Message message) {
        try {
            socket.writeMessage(message);
        } catch (IOException e) {
            // The socket stays open: its reader meets the same failure, after any rejection that is still unread.
            LOG.debug("Cannot write to the relay", e);
            stopWriter();
        }
    }

    /** Returns the next message, a heartbeat if none arrives in time, or null once stopped. */
    private synchronized @Nullable Message takeMessage() throws InterruptedException {
        while (queue.isEmpty() && !stopped) {
            long waitMillis = lastWriteMillis + Message.Heartbeat.INTERVAL_MILLIS - getMonotonicMillis();
            if (waitMillis <= 0) {
                heartbeatCountSinceAck++;
                queue.add(new Message.Heartbeat(true));
            } else {
                wait(waitMillis);
            }
        }
        if (stopped) {
            return null;
        }
        notifyAll();
        lastWriteMillis = getMonotonicMillis();
        return queue.remove();
    }
}
