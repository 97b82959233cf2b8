package dev.slicerelay.office;

import static dev.slicerelay.office.MonotonicClock.getMonotonicMillis;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.office.RelayDialer.RelayConnection;
import dev.slicerelay.office.RelaySelector.DisconnectCause;
import dev.slicerelay.office.apply.FatalDatabaseException;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.InterruptedChunk;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.ProofExchange;
import dev.slicerelay.protocol.RateLimiter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives a session over real connections, and reconnects until it is stopped or its token is rejected. */
final class ConnectionLoop {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionLoop.class);

    /** The consecutive failures, about 15 s of retries, up to which an unavailable relay causes no warning. */
    private static final int ROUTINE_REJECTION_COUNT = 10;

    private final OfficeCredentials credentials;
    private final @Nullable RateLimiter rateLimiter;
    private final OfficeSession session;
    private final CountDownLatch stopSignal;
    private final RelaySelector selector;
    private String loggedFailure = "";
    private @Nullable InterruptedChunk interruptedChunk;

    ConnectionLoop(
            List<Endpoint> relays,
            OfficeCredentials credentials,
            @Nullable RateLimiter rateLimiter,
            OfficeSession session,
            CountDownLatch stopSignal) {
        this.stopSignal = stopSignal;
        this.credentials = credentials;
        this.rateLimiter = rateLimiter;
        this.session = session;
        selector = new RelaySelector(
                credentials.getToken().officeId(),
                relays,
                session,
                MonotonicClock::getMonotonicMillis,
                ThreadLocalRandom.current());
    }

    /** Runs until the stop signal. Throws {@link RejectedException} if the token is not valid. */
    void run() throws InterruptedException {
        ProbeConnections probed = new ProbeConnections();
        String probedFingerprint = "";
        try {
            while (isRunning()) {
                Optional<RelayConnection> connection = openConnection(probed, probedFingerprint);
                ProbeConnections next = new ProbeConnections();
                probed = next;
                probedFingerprint = credentials.getToken().fingerprint();
                waitUntil(connection
                        .map(opened -> selector.onDisconnected(serveConnection(opened, next)))
                        .orElseGet(selector::onUnreachable));
            }
        } finally {
            probed.close();
        }
    }

    /** Continues on the connection of the probe that has ended the last session, if it has the token's certificate. Closes {@code probed}. */
    private Optional<RelayConnection> openConnection(ProbeConnections probed, String probedFingerprint) {
        RelaySelector.Attempt attempt = selector.startAttempt();
        Optional<RelayConnection> live;
        try (probed) {
            live = probedFingerprint.equals(credentials.getToken().fingerprint())
                    ? probed.takeLiveConnection(attempt.candidates().getFirst())
                    : Optional.empty();
        }
        return live.or(() -> credentials.connect(
                dialer -> dialer.connect(attempt.candidates(), attempt.sticky(), selector.getFailureCount())));
    }

    private DisconnectCause serveConnection(RelayConnection connection, ProbeConnections probeConnections) {
        Endpoint relay = connection.relay();
        FrameSocket socket = connection.socket();
        boolean isProved = false;
        try (SocketLink link = new SocketLink(socket)) {
            selector.onConnected(relay, new SocketProber(credentials, probeConnections));
            ProofExchange exchange =
                    credentials.startExchange(socket, socket.getServer().edge() != null && session.hasPosition());
            isProved = true;
            link.setTranslator(exchange::translateOutbound);
            socket.setRateLimiter(rateLimiter);
            if (interruptedChunk != null) {
                socket.offerChunk(interruptedChunk);
            }
            sendHello(connection, link, exchange.getHelloSecret());
            link.startWriter();
            do {
                receiveMessage(connection, exchange);
            } while (isRunning() && !selector.shouldMove(socket.getSilenceMillis()));
            return DisconnectCause.MOVED;
        } catch (IOException e) {
            logFailure("Lost the connection to relay " + relay + ": " + e.getMessage());
            return DisconnectCause.LINK_FAILURE;
        } catch (RejectedException e) {
            handleRejection(relay, e);
            return DisconnectCause.fromRejection(e);
        } catch (MalformedDataException e) {
            logFailure("Relay " + relay + " violated the protocol: " + e.getMessage());
            return DisconnectCause.PROTOCOL_VIOLATION;
        } catch (RuntimeException e) {
            handleLocalFailure(e);
            return DisconnectCause.LOCAL_FAILURE;
        } finally {
            interruptedChunk = isProved ? socket.getInterruptedChunk() : interruptedChunk;
        }
    }

    private void sendHello(RelayConnection connection, SocketLink link, byte[] secret) {
        String officeId = credentials.getToken().officeId();
        try {
            session.onConnected(link, officeId, secret, selector.getRequiredRelayId());
        } catch (OfficeDatabaseException e) {
            FailureReporter.reportFailure(connection, officeId, secret, e);
            throw e;
        }
    }

    private void handleRejection(Endpoint relay, RejectedException rejection) {
        Message.Rejection.Reason reason = rejection.getReason();
        if (reason == Message.Rejection.Reason.UNAUTHORIZED
                && !credentials.getTokenFile().reloadToken()) {
            throw rejection;
        }
        if (reason == Message.Rejection.Reason.HISTORY_ACCEPTED
                || (reason == Message.Rejection.Reason.UNAVAILABLE
                        && selector.getFailureCount() < ROUTINE_REJECTION_COUNT)) {
            LOG.info("Relay {} ended the session, will reconnect: {}", relay, rejection.getMessage());
        } else if (reason != Message.Rejection.Reason.OTHER_RELAY) {
            logFailure(
                    "Relay " + relay + " rejected the session (" + reason + "), will retry: " + rejection.getMessage());
        }
    }

    private void receiveMessage(RelayConnection connection, ProofExchange exchange) throws IOException {
        long startMillis = getMonotonicMillis();
        session.checkFreshnessIfDue();
        Message received = connection.socket().pollMessage(session.runTimers());
        Message message = received == null ? null : exchange.translateInbound(received);
        if (message == null) {
            return;
        }
        session.onMessage(message);
        selector.onMessage(message, getMonotonicMillis() - startMillis);
        if (message instanceof Message.Commit) {
            loggedFailure = "";
        } else if (message instanceof Message.Welcome) {
            LOG.info("Office {} connected to relay {}", credentials.getToken().officeId(), connection.relay());
        }
    }

    private void waitUntil(long deadlineMillis) throws InterruptedException {
        while (isRunning() && getMonotonicMillis() < deadlineMillis) {
            try {
                long waitMillis = Math.min(session.runTimers(), deadlineMillis - getMonotonicMillis());
                boolean _ = stopSignal.await(waitMillis, TimeUnit.MILLISECONDS);
            } catch (RuntimeException e) {
                handleLocalFailure(e);
            }
        }
    }

    private boolean isRunning() {
        return stopSignal.getCount() > 0;
    }

    private void handleLocalFailure(RuntimeException failure) {
        if (failure instanceof FatalDatabaseException || failure instanceof ConfigurationException) {
            throw failure;
        }
        if (failure instanceof OfficeDatabaseException || failure instanceof UncheckedIOException) {
            logFailure("Cannot update the office database, will retry: " + failure.getMessage());
        } else {
            LOG.error("Unexpected failure, will retry", failure);
        }
    }

    private void logFailure(String failure) {
        if (isRunning() && !failure.equals(loggedFailure)) {
            LOG.warn("{}", failure);
        }
        loggedFailure = failure;
    }

    /** Gets the dialer for each probe, because a new token replaces it. */
    private record SocketProber(OfficeCredentials credentials, ProbeConnections connections) implements RelayProber {
        @Override
        public Future<Optional<Endpoint>> findReadyRelay(
                List<Endpoint> candidates, @Nullable Endpoint sticky, Message.Probe probe, int failedAttemptCount) {
            return credentials.getDialer().findReadyRelay(candidates, sticky, probe, failedAttemptCount, connections);
        }

        @Override
        public Future<Optional<Endpoint>> pollRelays(List<Endpoint> candidates, Message.Probe probe) {
            return credentials.getDialer().pollRelays(candidates, probe, connections);
        }
    }
}
