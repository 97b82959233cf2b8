package dev.slicerelay.edge.control;

import dev.slicerelay.delivery.SessionAcceptor;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.Message;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when an edge leaves a parent that is silent or not current. It stays until another one is ready, because that parent still carries
 * revocations and commands. The other must have been ready throughout a time in which the parent was not, so it is ahead by that much. Overloaded
 * relays take turns in that, so each recent move doubles the times.
 *
 * <p>It also leaves a ready parent for one whose history an operator has accepted later: a relay of a former primary that is still writable cannot
 * know that its source was replaced. The reader's thread owns it.
 */
final class ParentFailover {
    private static final long MAX_SILENCE_MILLIS = 1_750;
    private static final long MAX_UNREADY_MILLIS = 1_500;
    private static final int MAX_DOUBLING_COUNT = 3;
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration HISTORY_PROBE_INTERVAL = Duration.ofSeconds(10);

    /** After an outage of the source, all parents become ready at about the same time. */
    private static final int MIN_READY_MILLIS = 3_000;

    private final Function<Message.Probe, CompletableFuture<Optional<Endpoint>>> prober;
    private final LongSupplier nanoClock;
    private final SessionAcceptor edge;
    private final int doublingCount;

    private OptionalLong unreadyNanos = OptionalLong.empty();
    private String cause = "";
    private @Nullable CompletableFuture<Optional<Endpoint>> probes;
    private boolean probesSeekLaterHistory;
    private long nextProbeNanos;
    private long nextHistoryProbeNanos;

    /** {@code prober} finds another parent that passes a probe. */
    ParentFailover(
            Function<Message.Probe, CompletableFuture<Optional<Endpoint>>> prober,
            LongSupplier nanoClock,
            SessionAcceptor edge,
            int recentMoveCount) {
        doublingCount = Math.min(recentMoveCount, MAX_DOUBLING_COUNT);
        this.edge = edge;
        this.prober = prober;
        this.nanoClock = nanoClock;
        nextProbeNanos = nanoClock.getAsLong();
        nextHistoryProbeNanos = nextProbeNanos + HISTORY_PROBE_INTERVAL.toNanos();
    }

    void onHeartbeat(boolean isReady) {
        unreadyNanos = isReady ? OptionalLong.empty() : OptionalLong.of(unreadyNanos.orElseGet(nanoClock));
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
                        && nanoClock.getAsLong() - unreadyNanos.getAsLong()
                                >= TimeUnit.MILLISECONDS.toNanos(MAX_UNREADY_MILLIS << doublingCount));
        if (probes != null && probes.isDone()) {
            Optional<Endpoint> target = probes.join();
            probes = null;
            cause = probesSeekLaterHistory ? "has a replaced history" : isSilent ? "is silent" : "is not current";
            nextProbeNanos = nanoClock.getAsLong() + PROBE_INTERVAL.toNanos();
            return target.filter(_ -> isFailing || probesSeekLaterHistory);
        } else if (probes == null) {
            long nowNanos = nanoClock.getAsLong();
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
        probes = prober.apply(probe);
    }
}
