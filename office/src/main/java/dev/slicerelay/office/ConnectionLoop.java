package dev.slicerelay.office;

import static dev.slicerelay.office.MonotonicClock.getMonotonicMillis;

import dev.slicerelay.io.Backoff;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.office.RelayDialer.RelayConnection;
import dev.slicerelay.office.apply.FatalDatabaseException;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Token;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives a session over real connections, and reconnects until it is stopped or its token is rejected. */
final class ConnectionLoop {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionLoop.class);

    /** The consecutive failures, about 15 s of retries, up to which an unavailable relay causes no warning. */
    private static final int ROUTINE_REJECTION_COUNT = 10;

    private static final long MAX_SILENCE_MILLIS = 15_000;
    private static final long INITIAL_BACKOFF_MILLIS = 100;
    private static final long MAX_BACKOFF_MILLIS = 4_000;
    private static final long INITIAL_FAILBACK_MILLIS = 8_000;
    private static final long MAX_FAILBACK_MILLIS = 60_000;

    /** A connection that lasts this long resets the backoff. */
    private static final long STABLE_CONNECTION_MILLIS = 1_000;

    /** A failback that lasts this long resets the failback interval, which otherwise doubles. */
    private static final long STABLE_FAILBACK_MILLIS = 5_000;

    private final List<Endpoint> relays;
    private final TokenFile tokenFile;
    private final OfficeSession session;
    private final CountDownLatch stopSignal;

    /** The order of the next connection attempts. */
    private final Deque<Endpoint> candidates;

    private final RelayAffinity affinity = new RelayAffinity();
    private @Nullable Endpoint stickyRelay;
    private int failureCount;
    private int failbackCount;

    private String loggedFailure = "";

    ConnectionLoop(List<Endpoint> relays, TokenFile tokenFile, OfficeSession session, CountDownLatch stopSignal) {
        this.stopSignal = stopSignal;
        this.relays = FailoverPolicy.rankRelays(tokenFile.getToken().officeId(), relays);
        this.tokenFile = tokenFile;
        this.session = session;
        candidates = new ArrayDeque<>(this.relays);
    }

    /** Runs until the stop signal. Throws {@link RejectedException} if the token is not valid. */
    void run() throws InterruptedException {
        while (isRunning()) {
            long dialMillis = getMonotonicMillis();
            Optional<RelayConnection> connection =
                    tokenFile.getDialer().connect(List.copyOf(candidates), stickyRelay, failureCount);
            if (connection.isEmpty() || !serveConnection(connection.orElseThrow(), dialMillis)) {
                waitForRetry(Backoff.computeJitteredDelay(INITIAL_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS, failureCount++));
            }
        }
    }

    /** Returns true if the office left for another relay, and false after a failure. */
    private boolean serveConnection(RelayConnection connection, long dialMillis) {
        Endpoint relay = connection.relay();
        long startMillis = getMonotonicMillis();
        preferRelay(relay);
        try (SocketLink link = new SocketLink(connection.socket());
                ProbeConnections probeConnections = new ProbeConnections()) {
            sendHello(connection, link);
            link.startWriter();
            receiveMessages(connection, probeConnections);
            return true;
        } catch (IOException e) {
            logFailure("Lost the connection to relay " + relay + ": " + e.getMessage());
            if (isStable(startMillis)) {
                failureCount = 0;
            } else if (failureCount > 0 && !session.hasResumableWork()) {
                avoidRelay(relay);
            }
        } catch (RejectedException e) {
            if (e.getReason() == Message.Rejection.Reason.OTHER_RELAY) {
                affinity.recordMiss(getMonotonicMillis() - dialMillis);
                return true;
            }
            handleRejection(relay, e);
            if (isStable(startMillis)) {
                failureCount = 0;
            }
        } catch (MalformedDataException e) {
            logFailure("Relay " + relay + " violated the protocol: " + e.getMessage());
            avoidRelay(relay);
        } catch (RuntimeException e) {
            handleLocalFailure(e);
        } finally {
            stickyRelay = session.hasResumableWork() && relay.equals(candidates.getFirst()) ? relay : null;
            session.onDisconnected();
        }
        return false;
    }

    private void sendHello(RelayConnection connection, SocketLink link) {
        Token token = tokenFile.getToken();
        try {
            session.onConnected(
                    link, token.officeId(), token.getSecretBytes(), affinity.getRequiredRelayId(connection.relay()));
        } catch (OfficeDatabaseException e) {
            FailureReporter.reportFailure(connection, token, e);
            throw e;
        }
    }

    private void handleRejection(Endpoint relay, RejectedException rejection) {
        Message.Rejection.Reason reason = rejection.getReason();
        if (reason == Message.Rejection.Reason.UNAUTHORIZED && !tokenFile.reloadToken()) {
            throw rejection;
        }
        boolean isAcceptance = reason == Message.Rejection.Reason.HISTORY_ACCEPTED;
        if (isAcceptance
                || (reason == Message.Rejection.Reason.UNAVAILABLE && failureCount < ROUTINE_REJECTION_COUNT)) {
            LOG.info("Relay {} ended the session, will reconnect: {}", relay, rejection.getMessage());
        } else {
            logFailure(
                    "Relay " + relay + " rejected the session (" + reason + "), will retry: " + rejection.getMessage());
        }
        if (!isAcceptance) {
            avoidRelay(relay);
        }
    }

    private void receiveMessages(RelayConnection connection, ProbeConnections probeConnections) throws IOException {
        Endpoint relay = connection.relay();
        long startMillis = getMonotonicMillis();
        int failbackMillis = Backoff.computeJitteredDelay(INITIAL_FAILBACK_MILLIS, MAX_FAILBACK_MILLIS, failbackCount);
        HistorySearch historySearch = new HistorySearch(
                relays, relay, (probed, probe) -> tokenFile.getDialer().pollRelays(probed, probe, probeConnections));
        FailoverPolicy policy = new FailoverPolicy(
                relays,
                relay,
                failbackMillis,
                historySearch.createFailoverProber((probed, sticky, probe, attemptCount) ->
                        tokenFile.getDialer().findReadyRelay(probed, sticky, probe, attemptCount)));

        while (isRunning()) {
            receiveMessage(connection, policy, historySearch);
            long nowMillis = getMonotonicMillis();
            if (nowMillis - startMillis >= STABLE_FAILBACK_MILLIS && relay.equals(relays.getFirst())) {
                failbackCount = 0;
            }
            long silenceMillis = connection.socket().getSilenceMillis();
            if (silenceMillis >= MAX_SILENCE_MILLIS) {
                throw new SocketTimeoutException("it sent nothing for " + silenceMillis + " ms");
            }
            Optional<Endpoint> successor = historySearch.pollSuccessor(nowMillis);
            if (successor.isPresent()) {
                LOG.info("Moving from relay {} to relay {}, whose history was accepted later", relay, successor.get());
                preferRelay(successor.get());
                return;
            }
            FailoverPolicy.Move move =
                    policy.chooseMove(nowMillis, silenceMillis, session.isIdle(), session.hasResumableWork());
            if (move != null) {
                LOG.info("Moving from relay {} ({}) to relay {}", relay, move.cause(), move.target());
                failbackCount += move.cause() == FailoverPolicy.Cause.NOT_PREFERRED ? 1 : 0;
                preferRelay(move.target());
                return;
            }
        }
    }

    private void receiveMessage(RelayConnection connection, FailoverPolicy policy, HistorySearch historySearch)
            throws IOException {
        long startMillis = getMonotonicMillis();
        Message message = connection.socket().pollMessage(session.runTimers());
        if (message == null) {
            return;
        }
        session.onMessage(message);
        affinity.recordProgress(session.hasResumableWork(), getMonotonicMillis() - startMillis);
        if (message instanceof Message.Commit) {
            failureCount = 0;
            loggedFailure = "";
        } else if (message instanceof Message.Chunk) {
            policy.onChunk(getMonotonicMillis());
        } else if (message instanceof Message.Heartbeat(boolean ready)) {
            policy.onHeartbeat(ready, getMonotonicMillis());
        } else if (message instanceof Message.Welcome welcome) {
            affinity.recordWelcome(connection.relay(), welcome.relayId());
            historySearch.onWelcome(welcome, getMonotonicMillis());

            LOG.info("Office {} connected to relay {}", tokenFile.getToken().officeId(), connection.relay());
        }
    }

    /** Makes {@code relay} the first candidate, followed by the others in order of preference after a success. */
    private void preferRelay(Endpoint relay) {
        if (failureCount == 0) {
            candidates.clear();
            candidates.addAll(relays);
        }
        candidates.remove(relay);
        candidates.addFirst(relay);
    }

    private void avoidRelay(Endpoint relay) {
        candidates.remove(relay);
        candidates.addLast(relay);
    }

    private void waitForRetry(long delayMillis) throws InterruptedException {
        long deadlineMillis = Math.max(getMonotonicMillis() + delayMillis, session.getEarliestReconnectMillis());
        while (isRunning() && getMonotonicMillis() < deadlineMillis) {
            try {
                long waitMillis = Math.min(session.runTimers(), deadlineMillis - getMonotonicMillis());
                boolean _ = stopSignal.await(waitMillis, TimeUnit.MILLISECONDS);
            } catch (RuntimeException e) {
                handleLocalFailure(e);
            }
        }
    }

    private static boolean isStable(long connectedMillis) {
        return getMonotonicMillis() - connectedMillis >= STABLE_CONNECTION_MILLIS;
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
}
