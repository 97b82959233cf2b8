package dev.slicerelay.transport;

import dev.slicerelay.delivery.Link;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.Message;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One command: runs its handler on a thread of its own, and streams the answer with back-pressure and heartbeats. */
final class AdminExchange implements Link.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(AdminExchange.class);
    private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(5);

    private final ChannelLink link;

    /** Has a permit while the handler may send its next part. */
    private final Semaphore sendPermit = new Semaphore(1);

    private boolean awaitingWritable;
    private volatile boolean closed;

    AdminExchange(ChannelLink link) {
        this.link = link;
    }

    void start(AdminHandler handler, String json) {
        Thread.ofPlatform().name("admin-request").daemon().start(() -> runHandler(handler, json));
        sendHeartbeats();
    }

    @Override
    public void onMessage(Message message) {
        throw new MalformedDataException("unexpected " + message.getClass().getSimpleName() + " after AdminRequest");
    }

    @Override
    public void onWritable() {
        if (awaitingWritable && link.isWritable()) {
            awaitingWritable = false;
            sendPermit.release();
        }
    }

    @Override
    public void onClosed() {
        closed = true;
        sendPermit.release();
    }

    private void runHandler(AdminHandler handler, String json) {
        try {
            handler.handleRequest(json, this::sendPart);
            link.execute(() -> link.send(new Message.AdminResponse("", true)));
        } catch (ConfigurationException e) {
            sendRejection(Message.Rejection.Reason.PROTOCOL_ERROR, e);
        } catch (RuntimeException e) {
            if (!closed) {
                // The client reports the failure, which is routine when an office moves to another relay.
                LOG.info("A command failed: {}", e.toString());
                LOG.debug("Cause of the failed command", e);
            }
            sendRejection(Message.Rejection.Reason.UNAVAILABLE, e);
        } finally {
            link.execute(link::closeWhenFlushed);
        }
    }

    private void sendRejection(Message.Rejection.Reason reason, RuntimeException failure) {
        String detail = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        link.execute(() -> link.send(new Message.Rejection(reason, detail)));
    }

    private void sendPart(String json) {
        try {
            if (closed || !sendPermit.tryAcquire(WRITE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
                throw new CancellationException("the client disconnected, or read nothing for " + WRITE_TIMEOUT);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for the client", e);
        }
        link.execute(() -> {
            link.sendAndFlush(new Message.AdminResponse(json, false));
            awaitingWritable = true;
            onWritable();
        });
    }

    private void sendHeartbeats() {
        if (link.isWritable()) {
            link.sendAndFlush(new Message.Heartbeat(true));
        }
        if (link.isOpen()) {
            link.schedule(this::sendHeartbeats, TimeUnit.MILLISECONDS.toNanos(Message.Heartbeat.INTERVAL_MILLIS));
        }
    }
}
