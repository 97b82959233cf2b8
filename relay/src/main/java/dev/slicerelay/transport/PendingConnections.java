package dev.slicerelay.transport;

import dev.slicerelay.protocol.Message;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Bounds the number and the idle time of connections that are not authenticated yet. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel needs no follow-up.
final class PendingConnections {
    private final int maxCount;
    private final Duration timeout;

    /** The timeout task of each connection, oldest first: channel ids rise in the order of accept. Guarded by this. */
    private final TreeMap<Channel, Future<?>> timeouts = new TreeMap<>();

    PendingConnections(int maxCount, Duration timeout) {
        this.maxCount = maxCount;
        this.timeout = timeout;
    }

    /** Adds a new connection. At the limit the oldest is closed, so idle connections cannot exclude new offices. */
    synchronized void addConnection(Channel channel) {
        startTimeout(channel);
        channel.closeFuture().addListener(_ -> removeConnection(channel));
        if (timeouts.size() > maxCount) {
            Channel oldest = timeouts.sequencedKeySet().getFirst();
            removeConnection(oldest);
            oldest.close();
        }
    }

    /** Restarts the timeout of a connection that is still pending. */
    synchronized void restartTimeout(Channel channel) {
        if (timeouts.containsKey(channel)) {
            removeConnection(channel);
            startTimeout(channel);
        }
    }

    private void startTimeout(Channel channel) {
        timeouts.put(
                channel,
                channel.eventLoop().schedule(() -> expireConnection(channel), timeout.toNanos(), TimeUnit.NANOSECONDS));
    }

    private void expireConnection(Channel channel) {
        // A real office gets here if either machine is overloaded, and its log should name the cause.
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls != null && tls.handshakeFuture().isSuccess()) {
            channel.pipeline()
                    .get(ConnectionHandler.class)
                    .rejectConnection(
                            Message.Rejection.Reason.UNAVAILABLE,
                            "authentication did not finish within " + timeout.toSeconds() + " s");
        } else {
            channel.close();
        }
    }

    synchronized void removeConnection(Channel channel) {
        Future<?> task = timeouts.remove(channel);
        if (task != null) {
            task.cancel(false);
        }
    }
}
