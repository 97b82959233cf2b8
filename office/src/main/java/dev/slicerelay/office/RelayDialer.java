package dev.slicerelay.office;

import static dev.slicerelay.office.HandshakeTimeouts.MAX_TIMEOUT_MILLIS;
import static dev.slicerelay.office.MonotonicClock.getMonotonicMillis;

import dev.slicerelay.io.Backoff;
import dev.slicerelay.protocol.EdgeTrust;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.HttpProxy;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.TlsClient;
import dev.slicerelay.protocol.TokenHolder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens connections to the first available relay of a list, for sessions and for probes. Thread-safe. */
final class RelayDialer implements FailoverPolicy.Prober {
    private static final Logger LOG = LoggerFactory.getLogger(RelayDialer.class);

    /** Short enough to skip a paused relay during a failover. It doubles for a slow link or an overloaded machine. */
    private static final int INITIAL_TIMEOUT_MILLIS = 1_500;

    private static final int STICKY_TIMEOUT_FACTOR = 3;

    private final HandshakeTimeouts timeouts;
    private final EdgeTrust trust;

    /** The last logged failure of each relay, so that endless retries do not fill the log. */
    private final Map<Endpoint, String> loggedFailures = new ConcurrentHashMap<>();

    record RelayConnection(Endpoint relay, FrameSocket socket) {}

    RelayDialer(String fingerprint, @Nullable HttpProxy proxy, EdgeTrust trust) {
        this.trust = trust;
        timeouts = new HandshakeTimeouts(new TlsClient(fingerprint, proxy));
    }

    /** Connects to the first reachable relay of {@code candidates}, or to {@code sticky} if that is then reachable. */
    Optional<RelayConnection> connect(List<Endpoint> candidates, @Nullable Endpoint sticky, int failedAttemptCount) {
        return findRelay(candidates, sticky, relay -> openConnection(relay, computeTimeout(failedAttemptCount)));
    }

    @Override
    public Future<Optional<Endpoint>> findReadyRelay(
            List<Endpoint> candidates, @Nullable Endpoint sticky, Message.Probe probe, int failedAttemptCount) {
        int timeoutMillis = computeTimeout(failedAttemptCount);
        long startMillis = getMonotonicMillis();
        Function<Endpoint, Optional<RelayConnection>> attempt = relay -> {
            // The attempt on sticky follows a successful one, which shows how long a live relay takes.
            int attemptMillis = relay.equals(sticky)
                    ? Math.clamp(
                            STICKY_TIMEOUT_FACTOR * (getMonotonicMillis() - startMillis),
                            INITIAL_TIMEOUT_MILLIS,
                            timeoutMillis)
                    : timeoutMillis;
            return openConnection(relay, attemptMillis)
                    .filter(connection -> probeRelay(
                                    connection,
                                    probe,
                                    attemptMillis,
                                    used -> used.socket().close())
                            .orElse(false));
        };
        return startProbes(() -> findRelay(candidates, sticky, attempt).map(RelayConnection::relay));
    }

    /** Finds the first ready relay of {@code candidates}, with the longest timeout, and reuses {@code connections}. */
    Future<Optional<Endpoint>> pollRelays(
            List<Endpoint> candidates, Message.Probe probe, ProbeConnections connections) {
        Function<RelayConnection, Optional<Boolean>> request =
                connection -> probeRelay(connection, probe, MAX_TIMEOUT_MILLIS, connections::returnConnection);
        return startProbes(() -> candidates.stream()
                .filter(relay -> connections
                        .takeConnection(relay)
                        .flatMap(request)
                        .or(() -> openConnection(relay, MAX_TIMEOUT_MILLIS).flatMap(request))
                        .orElse(false))
                .findFirst());
    }

    private static Future<Optional<Endpoint>> startProbes(Supplier<Optional<Endpoint>> probes) {
        return CompletableFuture.supplyAsync(
                probes, Thread.ofPlatform().name("slicerelay-office-probe").daemon()::start);
    }

    /**
     * The office's own link may recover in the middle of the list. {@code sticky} holds a resumable transfer, so it gets
     * another attempt once some relay has proved that the link works.
     */
    private static Optional<RelayConnection> findRelay(
            List<Endpoint> candidates,
            @Nullable Endpoint sticky,
            Function<Endpoint, Optional<RelayConnection>> attempt) {
        for (Endpoint relay : candidates) {
            Optional<RelayConnection> connection = attempt.apply(relay);
            if (connection.isPresent()) {
                Optional<RelayConnection> resumed =
                        sticky == null || sticky.equals(relay) ? Optional.empty() : attempt.apply(sticky);
                resumed.ifPresent(_ -> connection.orElseThrow().socket().close());
                return resumed.or(() -> connection);
            }
        }
        return Optional.empty();
    }

    private Optional<RelayConnection> openConnection(Endpoint relay, int timeoutMillis) {
        try {
            FrameSocket socket = timeouts.connect(relay, timeoutMillis);
            loggedFailures.remove(relay);
            return Optional.of(new RelayConnection(relay, socket));
        } catch (IOException e) {
            String failure = e.getClass().getSimpleName() + ": " + e.getMessage();
            if (!failure.equals(loggedFailures.put(relay, failure))) {
                LOG.warn("Cannot connect to relay {}, will retry: {}", relay, failure);
            }
            return Optional.empty();
        }
    }

    /** Returns the answer, and passes the connection to {@code releaser}. Without an answer, closes the connection. */
    private Optional<Boolean> probeRelay(
            RelayConnection connection, Message.Probe probe, int timeoutMillis, Consumer<RelayConnection> releaser) {
        TokenHolder edge = connection.socket().getServer().edge();
        if (edge != null && !trust.mayServe(edge)) {
            releaser.accept(connection);
            return Optional.of(false);
        }
        try {
            connection.socket().writeMessage(probe);
            if (connection.socket().readMessage(timeouts.getTimeout(connection.relay(), timeoutMillis))
                    instanceof Message.Heartbeat(boolean ready)) {
                releaser.accept(connection);
                return Optional.of(ready);
            }
        } catch (IOException e) {
            LOG.debug("Relay {} did not answer a probe", connection.relay(), e);
        }
        connection.socket().close();
        return Optional.empty();
    }

    private static int computeTimeout(int failedAttemptCount) {
        return Backoff.computeDelay(INITIAL_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS, failedAttemptCount);
    }
}
