package dev.slicerelay.office;

import static dev.slicerelay.office.MonotonicClock.getMonotonicMillis;

import dev.slicerelay.office.RelayDialer.RelayConnection;
import dev.slicerelay.protocol.Endpoint;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Keeps the connections of probes open, since a TLS handshake costs far more than a probe. Thread-safe. */
final class ProbeConnections implements AutoCloseable {
    /** Covers the extra attempt on a relay that has a resumable transfer. */
    private static final long MAX_ANSWER_AGE_MILLIS = 2_000;

    private final Map<Endpoint, IdleConnection> connections = new HashMap<>();
    private boolean closed;

    private record IdleConnection(RelayConnection connection, long answerMillis) {}

    /** Removes and returns the idle connection to {@code relay}, which may have failed since its last probe. */
    synchronized Optional<RelayConnection> takeConnection(Endpoint relay) {
        return Optional.ofNullable(connections.remove(relay)).map(IdleConnection::connection);
    }

    /** Removes and returns the connection to {@code relay} if it has just answered a probe. */
    synchronized Optional<RelayConnection> takeLiveConnection(Endpoint relay) {
        IdleConnection idle = connections.get(relay);
        return idle != null && getMonotonicMillis() - idle.answerMillis() <= MAX_ANSWER_AGE_MILLIS
                ? takeConnection(relay)
                : Optional.empty();
    }

    /** Takes ownership of {@code connection}, which has just answered a probe. */
    synchronized void returnConnection(RelayConnection connection) {
        takeConnection(connection.relay())
                .ifPresent(previous -> previous.socket().close());
        if (closed) {
            connection.socket().close();
        } else {
            connections.put(connection.relay(), new IdleConnection(connection, getMonotonicMillis()));
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        connections.values().forEach(idle -> idle.connection().socket().close());
        connections.clear();
    }
}
