package dev.slicerelay.office;

import dev.slicerelay.io.Backoff;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.Message;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when an office leaves the relay of one connection, and for which relay. It has no I/O or clock of its own.
 *
 * <p>Silence alone does not distinguish a dead relay from a stalled link or an overloaded machine. The office therefore
 * keeps its connection while it probes, and moves only if a probe succeeds while the cause persists. A stall that delays
 * the heartbeats delays the probe too.
 */
final class FailoverPolicy {
    /** Two and a half heartbeat intervals. */
    static final long SILENCE_THRESHOLD_MILLIS = Message.Heartbeat.INTERVAL_MILLIS * 5L / 2;

    /** More than one heartbeat interval, so that a single heartbeat moves no office. */
    private static final long UNREADY_GRACE_MILLIS = 900;

    /** How long an unready relay that still delivers keeps its offices. One that stays behind must not keep them indefinitely. */
    private static final long DELIVERING_UNREADY_GRACE_MILLIS = 30_000;

    private static final long DELIVERING_TIMEOUT_MILLIS = 3_000;

    /** Overload makes all relays unready together. The first to recover must not take every office (journal/failover.md). */
    private static final int FAILOVER_MIN_READY_MILLIS = 5_000;

    private static final int FAILBACK_MIN_READY_MILLIS = 15_000;

    private static final long PROBE_INTERVAL_MILLIS = 500;
    private static final long MAX_PROBE_INTERVAL_MILLIS = 4_000;

    /** Covers the interval between a reconciliation's comparison and its delivery. */
    private static final long RESUMABLE_COOLDOWN_MILLIS = 3_000;

    private final List<Endpoint> relays;
    private final Endpoint current;
    private final long failbackIntervalMillis;
    private final Prober prober;

    private Cause cause = Cause.NONE;
    private ProbeSchedule otherRelays = new ProbeSchedule(0);
    /** Separate from {@link #otherRelays}, so that the timeouts of a dead relay delay no probe of another. */
    private ProbeSchedule currentRelay = new ProbeSchedule(0);

    private long unreadySinceMillis;
    private long unreadyUntilMillis = Long.MIN_VALUE;
    private long deliveringUntilMillis = Long.MIN_VALUE;
    private long cooldownUntilMillis = Long.MIN_VALUE;

    /** Why the office looks for another relay. */
    enum Cause {
        NONE,
        SILENT,
        NOT_READY,
        NOT_PREFERRED
    }

    record Move(Endpoint target, Cause cause) {}

    /** See {@link RelayProber#findReadyRelay}. */
    interface Prober {
        Future<Optional<Endpoint>> findReadyRelay(
                List<Endpoint> candidates, @Nullable Endpoint sticky, Message.Probe probe, int failedAttemptCount);
    }

    /** Creates the policy for a connection to {@code current}. {@code relays} is in order of preference. */
    FailoverPolicy(List<Endpoint> relays, Endpoint current, long failbackIntervalMillis, Prober prober) {
        this.relays = relays;
        this.current = current;
        this.failbackIntervalMillis = failbackIntervalMillis;
        this.prober = prober;
    }

    /** Records readiness. An unready state expires, because a relay that is delivering again sends no heartbeats. */
    void onHeartbeat(boolean ready, long nowMillis) {
        if (nowMillis >= unreadyUntilMillis) {
            unreadySinceMillis = nowMillis;
        }
        unreadyUntilMillis = ready ? Long.MIN_VALUE : nowMillis + SILENCE_THRESHOLD_MILLIS;
    }

    void onChunk(long nowMillis) {
        deliveringUntilMillis = nowMillis + DELIVERING_TIMEOUT_MILLIS;
    }

    /**
     * Returns the move to make now, or null to stay.
     *
     * @param idle {@link OfficeSession#isIdle}
     * @param resumable {@link OfficeSession#hasResumableWork}
     */
    @Nullable
    Move chooseMove(long nowMillis, long silenceMillis, boolean idle, boolean resumable) {
        if (resumable) {
            cooldownUntilMillis = nowMillis + RESUMABLE_COOLDOWN_MILLIS;
        }
        Cause newCause = determineCause(nowMillis, silenceMillis, resumable);
        boolean failback = newCause == Cause.NOT_PREFERRED;
        if (newCause != cause) {
            cause = newCause;
            otherRelays = new ProbeSchedule(nowMillis + (failback ? failbackIntervalMillis : 0));
            currentRelay = new ProbeSchedule(nowMillis);
        }
        if (cause == Cause.NONE || (failback && nowMillis < cooldownUntilMillis)) {
            otherRelays.probe = null;
            return null;
        }
        otherRelays.startProbeIfDue(
                nowMillis, this::listCandidates, resumable && cause == Cause.SILENT ? current : null);
        Optional<Endpoint> target = failback && !idle ? Optional.empty() : otherRelays.takeResult(nowMillis);
        if (target.isEmpty() && cause == Cause.SILENT && otherRelays.failedProbeCount > 0) {
            // A relay that answers a new connection proves that only the old connection is dead.
            currentRelay.startProbeIfDue(nowMillis, () -> List.of(current), null);
            target = currentRelay.takeResult(nowMillis);
        }
        return target.map(relay -> new Move(relay, cause)).orElse(null);
    }

    private Cause determineCause(long nowMillis, long silenceMillis, boolean resumable) {
        if (silenceMillis >= SILENCE_THRESHOLD_MILLIS) {
            return Cause.SILENT;
        }
        boolean delivering = resumable || nowMillis < deliveringUntilMillis;
        long graceMillis = delivering ? DELIVERING_UNREADY_GRACE_MILLIS : UNREADY_GRACE_MILLIS;
        if (nowMillis < unreadyUntilMillis && nowMillis - unreadySinceMillis >= graceMillis) {
            return Cause.NOT_READY;
        }
        return current.equals(relays.getFirst()) ? Cause.NONE : Cause.NOT_PREFERRED;
    }

    private Message.Probe createProbe(long nowMillis) {
        int failoverMillis =
                nowMillis - unreadySinceMillis < DELIVERING_UNREADY_GRACE_MILLIS ? FAILOVER_MIN_READY_MILLIS : 0;
        return new Message.Probe(
                switch (cause) {
                    case NONE, SILENT -> 0;
                    case NOT_READY -> failoverMillis;
                    case NOT_PREFERRED -> FAILBACK_MIN_READY_MILLIS;
                });
    }

    private List<Endpoint> listCandidates() {
        if (cause == Cause.NOT_PREFERRED) {
            return relays.subList(0, relays.indexOf(current));
        }
        return relays.stream().filter(relay -> !relay.equals(current)).toList();
    }

    /** A sequence of probes, one at a time. */
    private final class ProbeSchedule {
        private @Nullable Future<Optional<Endpoint>> probe;
        private int failedProbeCount;
        private long nextProbeMillis;

        ProbeSchedule(long firstProbeMillis) {
            nextProbeMillis = firstProbeMillis;
        }

        void startProbeIfDue(long nowMillis, Supplier<List<Endpoint>> candidates, @Nullable Endpoint sticky) {
            if (probe == null && nowMillis >= nextProbeMillis) {
                probe = prober.findReadyRelay(candidates.get(), sticky, createProbe(nowMillis), failedProbeCount);
            }
        }

        /** Returns the ready relay that a completed probe has found, and schedules the next probe. */
        Optional<Endpoint> takeResult(long nowMillis) {
            if (probe == null || !probe.isDone()) {
                return Optional.empty();
            }
            Optional<Endpoint> target = probe.resultNow();
            probe = null;
            nextProbeMillis = nowMillis
                    + (cause == Cause.NOT_PREFERRED
                            ? failbackIntervalMillis
                            : Backoff.computeDelay(PROBE_INTERVAL_MILLIS, MAX_PROBE_INTERVAL_MILLIS, failedProbeCount));
            failedProbeCount++;
            return target;
        }
    }
}
