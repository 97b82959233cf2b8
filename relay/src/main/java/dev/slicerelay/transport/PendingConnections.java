package dev.slicerelay.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.slicerelay.protocol.Message;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the number and the idle time of connections that are not authenticated yet. Every office keeps one to each relay that it
 * does not use, for probes. Those have their own limit, so that they neither evict handshakes nor are evicted. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel needs no follow-up.
final class PendingConnections {
    private static final int CONNECTION_HEAP_BYTES = 16 << 10;

    private final int maxCount;
    private final int maxProbeCount;
    private final Duration timeout;

    /** The timeout task of each connection, oldest first: channel ids rise in the order of accept. Guarded by this. */
    private final TreeMap<Channel, Future<?>> timeouts = new TreeMap<>();

    /** As {@link #timeouts}, for the connections that have sent a probe. */
    private final Map<Channel, Future<?>> probeTimeouts = new HashMap<>();

    PendingConnections(int maxCount, int maxProbeCount, Duration timeout) {
        this.maxProbeCount = maxProbeCount;
        this.maxCount = maxCount;
        this.timeout = timeout;
    }

    /** Adds a new connection. At the limit the oldest is closed, so idle connections cannot exclude new offices. */
    synchronized void addConnection(Channel channel) {
        timeouts.put(channel, startTimeout(channel));
        channel.closeFuture().addListener(_ -> removeConnection(channel));
        if (timeouts.size() > maxCount) {
            Channel oldest = timeouts.sequencedKeySet().getFirst();
            removeConnection(oldest);
            oldest.close();
        }
    }

    /** Restarts the timeout of a connection that is still pending. Beyond the limit of probes, it counts as a handshake. */
    synchronized void recordProbe(Channel channel) {
        if (timeouts.containsKey(channel) || probeTimeouts.containsKey(channel)) {
            removeConnection(channel);
            (probeTimeouts.size() < maxProbeCount ? probeTimeouts : timeouts).put(channel, startTimeout(channel));
        }
    }

    /** Returns the limit of probes that leaves half of the file descriptors and three quarters of the heap to other uses. */
    static int computeMaxProbeCount() {
        long descriptorCount = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Integer.MAX_VALUE;
        return Math.clamp(
                Math.min(descriptorCount / 2, Runtime.getRuntime().maxMemory() / 4 / CONNECTION_HEAP_BYTES),
                0,
                Integer.MAX_VALUE);
    }

    private Future<?> startTimeout(Channel channel) {
        return channel.eventLoop().schedule(() -> expireConnection(channel), timeout.toNanos(), TimeUnit.NANOSECONDS);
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
        Future<?> task = probeTimeouts.containsKey(channel) ? probeTimeouts.remove(channel) : timeouts.remove(channel);
        if (task != null) {
            task.cancel(false);
        }
    }
}
