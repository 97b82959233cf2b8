package dev.slicerelay.office;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.Backoff;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.Message;
import java.net.SocketTimeoutException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which relay an office connects to, when it leaves that relay, and when it connects again. It has no socket, thread or
 * clock of its own, and is owned by the thread that drives the {@link OfficeSession}.
 *
 * <p>Each attempt is {@link #startAttempt}, followed by {@link #onUnreachable} or by {@link #onConnected} and {@link #onDisconnected}.
 */
public final class RelaySelector {
    private static final Logger LOG = LoggerFactory.getLogger(RelaySelector.class);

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
    private final OfficeSession session;
    private final LongSupplier monotonicMillis;
    private final RandomGenerator random;

    /** The order of the next connection attempts. */
    private final Deque<Endpoint> candidates;

    private final RelayAffinity affinity = new RelayAffinity();
    private @Nullable Endpoint stickyRelay;
    private @Nullable Connection connection;
    private long attemptMillis;
    private int failureCount;
    private int failbackCount;

    /** The driver connects to the first reachable relay of {@code candidates}, or to {@code sticky} if that is then reachable. */
    public record Attempt(
            List<Endpoint> candidates, @Nullable Endpoint sticky) {}

    /** Why a connection has ended. */
    public enum DisconnectCause {
        /** {@link #shouldMove} has returned true. */
        MOVED,
        LINK_FAILURE,
        OTHER_RELAY,
        HISTORY_ACCEPTED,
        REJECTED,
        PROTOCOL_VIOLATION,
        LOCAL_FAILURE;

        public static DisconnectCause fromRejection(RejectedException rejection) {
            return switch (rejection.getReason()) {
                case OTHER_RELAY -> OTHER_RELAY;
                case HISTORY_ACCEPTED -> HISTORY_ACCEPTED;
                default -> REJECTED;
            };
        }
    }

    private record Connection(Endpoint relay, long startMillis, FailoverPolicy policy, HistorySearch historySearch) {}

    public RelaySelector(
            String officeId,
            List<Endpoint> relays,
            OfficeSession session,
            LongSupplier monotonicMillis,
            RandomGenerator random) {
        this.relays = rankRelays(officeId, relays);
        this.session = session;
        this.monotonicMillis = monotonicMillis;
        this.random = random;
        candidates = new ArrayDeque<>(this.relays);
    }

    /** Orders relays by rendezvous hashing, so that adding or removing a relay moves only its own offices. */
    public static List<Endpoint> rankRelays(String officeId, List<Endpoint> relays) {
        return relays.stream()
                .distinct()
                .sorted(Comparator.comparingLong(relay -> Hashing.hashBytes((relay + " " + officeId).getBytes(UTF_8))))
                .toList();
    }

    /** Returns the number of consecutive failed attempts. */
    int getFailureCount() {
        return failureCount;
    }

    public Attempt startAttempt() {
        attemptMillis = monotonicMillis.getAsLong();
        return new Attempt(List.copyOf(candidates), stickyRelay);
    }

    /** Returns the time of the next attempt. */
    public long onUnreachable() {
        return scheduleRetry();
    }

    public void onConnected(Endpoint relay, RelayProber prober) {
        preferRelay(relay);
        HistorySearch historySearch = new HistorySearch(relays, relay, prober::pollRelays, random);
        int failbackMillis =
                Backoff.computeJitteredDelay(INITIAL_FAILBACK_MILLIS, MAX_FAILBACK_MILLIS, failbackCount, random);
        FailoverPolicy policy = new FailoverPolicy(
                relays, relay, failbackMillis, historySearch.createFailoverProber(prober::findReadyRelay));
        connection = new Connection(relay, monotonicMillis.getAsLong(), policy, historySearch);
    }

    /** Returns the {@link Message.Hello#relayId} for the current connection. */
    public long getRequiredRelayId() {
        return affinity.getRequiredRelayId(requireNonNull(connection).relay());
    }

    /** Records a message that the session has handled. Waiting for it and handling it took {@code elapsedMillis}. */
    public void onMessage(Message message, long elapsedMillis) {
        Connection current = requireNonNull(connection);
        affinity.recordProgress(session.hasResumableWork(), elapsedMillis);
        if (message instanceof Message.Commit) {
            failureCount = 0;
        } else if (message instanceof Message.Chunk) {
            current.policy().onChunk(monotonicMillis.getAsLong());
        } else if (message instanceof Message.Heartbeat(boolean ready)) {
            current.policy().onHeartbeat(ready, monotonicMillis.getAsLong());
        } else if (message instanceof Message.Welcome welcome) {
            affinity.recordWelcome(current.relay(), welcome.relayId());
            current.historySearch().onWelcome(welcome, monotonicMillis.getAsLong());
        }
    }

    /**
     * Returns true if the driver must end the connection, because a better relay is ready.
     *
     * @throws SocketTimeoutException if the relay has been silent for too long
     */
    public boolean shouldMove(long silenceMillis) throws SocketTimeoutException {
        Connection current = requireNonNull(connection);
        Endpoint relay = current.relay();
        long nowMillis = monotonicMillis.getAsLong();
        if (nowMillis - current.startMillis() >= STABLE_FAILBACK_MILLIS && relay.equals(relays.getFirst())) {
            failbackCount = 0;
        }
        if (silenceMillis >= MAX_SILENCE_MILLIS) {
            throw new SocketTimeoutException("it sent nothing for " + silenceMillis + " ms");
        }
        Optional<Endpoint> successor = current.historySearch().pollSuccessor(nowMillis);
        if (successor.isPresent()) {
            LOG.info("Moving from relay {} to relay {}, whose history was accepted later", relay, successor.get());
            preferRelay(successor.get());
            return true;
        }
        // The first relay to become ready attracts every office. Those that wait for their load return to their own.
        boolean waiting = session.isWaitingForFirstLoad();
        FailoverPolicy.Move move = current.policy()
                .chooseMove(
                        nowMillis, silenceMillis, waiting || session.isIdle(), !waiting && session.hasResumableWork());
        if (move != null) {
            LOG.info("Moving from relay {} ({}) to relay {}", relay, move.cause(), move.target());
            failbackCount += move.cause() == FailoverPolicy.Cause.NOT_PREFERRED ? 1 : 0;
            preferRelay(move.target());
        }
        return move != null;
    }

    /** Calls {@link OfficeSession#onDisconnected}, and returns the time of the next attempt. */
    public long onDisconnected(DisconnectCause cause) {
        Connection ended = requireNonNull(connection);
        connection = null;
        long nowMillis = monotonicMillis.getAsLong();
        boolean wasStable = nowMillis - ended.startMillis() >= STABLE_CONNECTION_MILLIS;
        switch (cause) {
            case MOVED, LOCAL_FAILURE -> {}
            case OTHER_RELAY -> affinity.recordMiss(nowMillis - attemptMillis);
            case PROTOCOL_VIOLATION -> avoidRelay(ended.relay());
            case LINK_FAILURE, HISTORY_ACCEPTED, REJECTED -> {
                failureCount = wasStable ? 0 : failureCount;
                boolean keepsFailing =
                        cause == DisconnectCause.LINK_FAILURE && failureCount > 0 && !session.hasResumableWork();
                if (keepsFailing || cause == DisconnectCause.REJECTED) {
                    avoidRelay(ended.relay());
                }
                if (cause == DisconnectCause.REJECTED) {
                    affinity.recordRejection();
                }
            }
        }
        stickyRelay = session.hasResumableWork() && ended.relay().equals(candidates.getFirst()) ? ended.relay() : null;
        session.onDisconnected();
        return cause == DisconnectCause.MOVED || cause == DisconnectCause.OTHER_RELAY ? nowMillis : scheduleRetry();
    }

    private long scheduleRetry() {
        int delayMillis =
                Backoff.computeJitteredDelay(INITIAL_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS, failureCount++, random);
        return Math.max(monotonicMillis.getAsLong() + delayMillis, session.getEarliestReconnectMillis());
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
}
