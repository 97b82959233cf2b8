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
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens connections to the first available relay of a list, for sessions and for probes. Thread-safe. */
final class RelayDialer {
    private static final Logger LOG = LoggerFactory.getLogger(RelayDialer.class);

    /** Short enough to skip a paused relay during a failover. It doubles for a slow link or an overloaded machine. */
    private static final int INITIAL_TIMEOUT_MILLIS = 1_500;

    private static final int STICKY_TIMEOUT_FACTOR = 3;

    /** How long the idle connections have to answer a probe, and how long each is waited for before the next. */
    private static final int IDLE_PROBE_TIMEOUT_MILLIS = 800;

    private static final int IDLE_PROBE_POLL_MILLIS = 100;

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

    /** See {@link RelayProber#findReadyRelay}. It starts with {@code connections}, and leaves the one to the ready relay there. */
    Future<Optional<Endpoint>> findReadyRelay(
            List<Endpoint> candidates,
            @Nullable Endpoint sticky,
            Message.Probe probe,
            int failedAttemptCount,
            ProbeConnections connections) {
        int timeoutMillis = computeTimeout(failedAttemptCount);
        long startMillis = getMonotonicMillis();
        return startProbes(() -> {
            Map<Endpoint, Boolean> answers = probeIdleConnections(candidates, probe, connections);
            BiPredicate<Endpoint, Integer> isReady = (relay, attemptMillis) -> openConnection(relay, attemptMillis)
                    .flatMap(connection -> probeRelay(connection, probe, attemptMillis, connections))
                    .orElse(false);
            // The attempt on sticky follows a successful one, which shows how long a live relay takes.
            IntSupplier stickyTimeout = () -> Math.clamp(
                    STICKY_TIMEOUT_FACTOR * (getMonotonicMillis() - startMillis),
                    INITIAL_TIMEOUT_MILLIS,
                    timeoutMillis);
            return candidates.stream()
                    .filter(relay -> answers.getOrDefault(relay, false))
                    .findFirst()
                    .or(() -> candidates.stream()
                            .filter(relay -> !answers.containsKey(relay) && isReady.test(relay, timeoutMillis))
                            .findFirst())
                    .map(relay ->
                            sticky != null && !sticky.equals(relay) && isReady.test(sticky, stickyTimeout.getAsInt())
                                    ? sticky
                                    : relay);
        });
    }

    /**
     * Returns the answers up to the first "ready". All relays are asked at once, so a dead one delays no other. When a relay fails,
     * the others would otherwise have to complete two handshakes with each of its offices.
     */
    private Map<Endpoint, Boolean> probeIdleConnections(
            List<Endpoint> relays, Message.Probe probe, ProbeConnections connections) {
        Queue<RelayConnection> asked = new ArrayDeque<>();
        for (Endpoint relay : relays) {
            connections
                    .takeConnection(relay)
                    .filter(connection -> sendProbe(connection, probe))
                    .ifPresent(asked::add);
        }
        Map<Endpoint, Boolean> answers = new HashMap<>();
        long deadlineMillis = getMonotonicMillis() + IDLE_PROBE_TIMEOUT_MILLIS;
        while (!asked.isEmpty() && !answers.containsValue(true) && getMonotonicMillis() < deadlineMillis) {
            RelayConnection connection = asked.remove();
            try {
                Message answer = connection.socket().pollMessage(IDLE_PROBE_POLL_MILLIS);
                if (answer == null) {
                    asked.add(connection);
                } else {
                    acceptAnswer(connection, answer, connections)
                            .ifPresent(ready -> answers.put(connection.relay(), ready));
                }
            } catch (IOException e) {
                discardConnection(connection, e);
            }
        }
        asked.forEach(connection -> connection.socket().close());
        return answers;
    }

    /** Finds the first ready relay of {@code candidates}, with the longest timeout, and reuses {@code connections}. */
    Future<Optional<Endpoint>> pollRelays(
            List<Endpoint> candidates, Message.Probe probe, ProbeConnections connections) {
        Function<RelayConnection, Optional<Boolean>> request =
                connection -> probeRelay(connection, probe, MAX_TIMEOUT_MILLIS, connections);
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

    /** Returns the answer, and passes the connection to {@code connections}. Without an answer, closes the connection. */
    private Optional<Boolean> probeRelay(
            RelayConnection connection, Message.Probe probe, int timeoutMillis, ProbeConnections connections) {
        if (!sendProbe(connection, probe)) {
            return Optional.empty();
        }
        try {
            return acceptAnswer(
                    connection,
                    connection.socket().readMessage(timeouts.getTimeout(connection.relay(), timeoutMillis)),
                    connections);
        } catch (IOException e) {
            discardConnection(connection, e);
            return Optional.empty();
        }
    }

    private static boolean sendProbe(RelayConnection connection, Message.Probe probe) {
        try {
            connection.socket().writeMessage(probe);
            return true;
        } catch (IOException e) {
            discardConnection(connection, e);
            return false;
        }
    }

    private Optional<Boolean> acceptAnswer(RelayConnection connection, Message answer, ProbeConnections connections) {
        if (!(answer instanceof Message.Heartbeat(boolean ready))) {
            connection.socket().close();
            return Optional.empty();
        }
        TokenHolder edge = connection.socket().getServer().edge();
        connections.returnConnection(connection);
        return Optional.of(ready && (edge == null || trust.mayServe(edge)));
    }

    private static void discardConnection(RelayConnection connection, IOException failure) {
        LOG.debug("Relay {} did not answer a probe", connection.relay(), failure);
        connection.socket().close();
    }

    private static int computeTimeout(int failedAttemptCount) {
        return Backoff.computeDelay(INITIAL_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS, failedAttemptCount);
    }
}
