package dev.slicerelay.edge.control;

import dev.slicerelay.delivery.SessionAcceptor;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.TlsClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when an edge leaves a parent that is silent or not current. It stays until another one is ready, because that parent still carries
 * revocations and commands. The other must have been ready throughout a time in which the parent was not, so it is ahead by that much. Overloaded
 * relays take turns in that, so each recent move doubles the times.
 *
 * <p>It also leaves a ready parent for one whose history an operator has accepted later: a relay of a former primary that is still writable cannot
 * know that its source was replaced. The reader's thread owns it.
 */
final class ParentFailover {
    private static final Logger LOG = LoggerFactory.getLogger(ParentFailover.class);
    private static final long MAX_SILENCE_MILLIS = 1_750;
    private static final long MAX_UNREADY_MILLIS = 1_500;
    private static final int MAX_DOUBLING_COUNT = 3;
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration HISTORY_PROBE_INTERVAL = Duration.ofSeconds(10);
    private static final int PROBE_TIMEOUT_MILLIS = 3_000;

    /** After an outage of the source, all parents become ready at about the same time. */
    private static final int MIN_READY_MILLIS = 3_000;

    private final List<Endpoint> otherParents;
    private final TlsClient client;
    private final Predicate<FrameSocket> parentCheck;
    private final SessionAcceptor edge;
    private final int doublingCount;

    private OptionalLong unreadyNanos = OptionalLong.empty();
    private String cause = "";
    private @Nullable CompletableFuture<Optional<Endpoint>> probes;
    private boolean probesSeekLaterHistory;
    private long nextProbeNanos = System.nanoTime();
    private long nextHistoryProbeNanos = System.nanoTime() + HISTORY_PROBE_INTERVAL.toNanos();

    /** {@code parentCheck} tells whether the edge may follow the other end of a connection. */
    ParentFailover(
            List<Endpoint> otherParents,
            TlsClient client,
            Predicate<FrameSocket> parentCheck,
            SessionAcceptor edge,
            int recentMoveCount) {
        doublingCount = Math.min(recentMoveCount, MAX_DOUBLING_COUNT);
        this.edge = edge;
        this.otherParents = otherParents;
        this.client = client;
        this.parentCheck = parentCheck;
    }

    void onHeartbeat(boolean isReady) {
        unreadyNanos = isReady ? OptionalLong.empty() : OptionalLong.of(unreadyNanos.orElseGet(System::nanoTime));
    }

    boolean isParentReady() {
        return unreadyNanos.isEmpty();
    }

    /** Returns what is wrong with the parent, once {@link #pollTarget} has returned another. */
    String getCause() {
        return cause;
    }

    /** Returns the parent to move to now, if any. It never blocks. */
    Optional<Endpoint> pollTarget(long silenceMillis) {
        boolean isSilent = silenceMillis >= MAX_SILENCE_MILLIS << doublingCount;
        boolean isFailing = isSilent
                || (unreadyNanos.isPresent()
                        && System.nanoTime() - unreadyNanos.getAsLong()
                                >= TimeUnit.MILLISECONDS.toNanos(MAX_UNREADY_MILLIS << doublingCount));
        if (probes != null && probes.isDone()) {
            Optional<Endpoint> target = probes.join();
            probes = null;
            cause = probesSeekLaterHistory ? "has a replaced history" : isSilent ? "is silent" : "is not current";
            nextProbeNanos = System.nanoTime() + PROBE_INTERVAL.toNanos();
            return target.filter(_ -> isFailing || probesSeekLaterHistory);
        } else if (probes == null && !otherParents.isEmpty()) {
            long nowNanos = System.nanoTime();
            if (isFailing && nowNanos - nextProbeNanos >= 0) {
                startProbes(false);
            } else if (nowNanos - nextHistoryProbeNanos >= 0 && edge.isReady()) {
                // Until this parent has confirmed the edge's position, the edge may have an earlier parent's history.
                nextHistoryProbeNanos = nowNanos + HISTORY_PROBE_INTERVAL.toNanos();
                startProbes(true);
            }
        }
        return Optional.empty();
    }

    private void startProbes(boolean seeksLaterHistory) {
        probesSeekLaterHistory = seeksLaterHistory;
        Message.Probe probe = seeksLaterHistory
                ? new Message.Probe(MIN_READY_MILLIS, edge.getAcceptedMicros() + 1)
                : new Message.Probe(MIN_READY_MILLIS << doublingCount, edge.getAcceptedMicros());
        probes = CompletableFuture.supplyAsync(
                () -> otherParents.stream()
                        .filter(parent -> isReady(parent, probe))
                        .findFirst(),
                Thread.ofPlatform().name("parent-probe").daemon()::start);
    }

    private boolean isReady(Endpoint parent, Message.Probe probe) {
        try (FrameSocket socket = client.connect(parent, PROBE_TIMEOUT_MILLIS)) {
            socket.writeMessage(probe);
            return parentCheck.test(socket)
                    && socket.readMessage(PROBE_TIMEOUT_MILLIS).equals(new Message.Heartbeat(true));
        } catch (IOException e) {
            LOG.debug("Relay {} did not answer a probe", parent, e);
            return false;
        }
    }
}
