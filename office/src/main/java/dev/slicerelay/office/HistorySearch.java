package dev.slicerelay.office;

import dev.slicerelay.io.Backoff;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.Message;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Searches, during one connection, for a relay whose history an operator accepted later than that of the connected relay. A
 * relay of a former primary that is still writable is ready, and cannot know that another server has replaced its source.
 */
final class HistorySearch {
    /** With the jitter, an office finds the relay well within the 60 seconds in which it must converge. A relay closes an idle connection after 30 seconds. */
    private static final long MAX_INTERVAL_MILLIS = 20_000;

    private final List<Endpoint> otherRelays;
    private final BiFunction<List<Endpoint>, Message.Probe, Future<Optional<Endpoint>>> poller;
    private final RandomGenerator random;
    private long acceptedMicros;
    private long nextProbeMillis = Long.MAX_VALUE;
    private @Nullable Future<Optional<Endpoint>> probe;

    /** {@code poller} finds the first relay that answers a probe with "ready", without blocking. */
    HistorySearch(
            List<Endpoint> relays,
            Endpoint current,
            BiFunction<List<Endpoint>, Message.Probe, Future<Optional<Endpoint>>> poller,
            RandomGenerator random) {
        otherRelays = relays.stream().filter(relay -> !relay.equals(current)).toList();
        this.poller = poller;
        this.random = random;
    }

    /** Starts the search. */
    void onWelcome(Message.Welcome welcome, long nowMillis) {
        acceptedMicros = welcome.acceptedMicros();
        scheduleProbe(nowMillis);
    }

    /** Returns a prober that finds no relay of a history that the connected relay's has replaced. */
    FailoverPolicy.Prober createFailoverProber(FailoverPolicy.Prober prober) {
        return (candidates, sticky, request, failedAttemptCount) -> prober.findReadyRelay(
                candidates, sticky, new Message.Probe(request.minReadyMillis(), acceptedMicros), failedAttemptCount);
    }

    /** Returns a ready relay of a later history, once a probe has found one. Never blocks. */
    Optional<Endpoint> pollSuccessor(long nowMillis) {
        if (probe == null && nowMillis >= nextProbeMillis && !otherRelays.isEmpty()) {
            probe = poller.apply(otherRelays, new Message.Probe(0, acceptedMicros + 1));
        }
        if (probe == null || !probe.isDone()) {
            return Optional.empty();
        }
        Optional<Endpoint> successor = probe.resultNow();
        probe = null;
        scheduleProbe(nowMillis);
        return successor;
    }

    private void scheduleProbe(long nowMillis) {
        nextProbeMillis = nowMillis + Backoff.computeJitteredDelay(MAX_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS, 0, random);
    }
}
