package dev.slicerelay.office;

import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.FrameSocket;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Keeps the connections of periodic probes open, since a TLS handshake costs far more than a probe. Thread-safe. */
final class ProbeConnections implements AutoCloseable {
    private final Map<Endpoint, FrameSocket> sockets = new HashMap<>();
    private boolean closed;

    /** Removes and returns the idle connection to {@code relay}, which may have failed since its last probe. */
    synchronized Optional<RelayDialer.RelayConnection> takeConnection(Endpoint relay) {
        return Optional.ofNullable(sockets.remove(relay)).map(socket -> new RelayDialer.RelayConnection(relay, socket));
    }

    /** Takes ownership of {@code connection}. No other connection to its relay may be idle. */
    synchronized void returnConnection(RelayDialer.RelayConnection connection) {
        if (closed) {
            connection.socket().close();
        } else {
            sockets.put(connection.relay(), connection.socket());
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        sockets.values().forEach(FrameSocket::close);
        sockets.clear();
    }
}
