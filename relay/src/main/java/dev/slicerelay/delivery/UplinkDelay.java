package dev.slicerelay.delivery;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Estimates the queueing delay that all connections of a relay share, from the {@link DelayProbe}s of a few that carry no bulk data.
 * One office's busy processor or congested link delays only its own probes, so the estimate is their lower quartile. Thread-safe.
 */
final class UplinkDelay {
    private static final int MAX_PROBE_COUNT = 12;
    private static final int MIN_PROBE_COUNT = 3;

    /** An answer counts for this long if no ping follows it. */
    private static final long ANSWER_EXPIRY_NANOS = Duration.ofMillis(100).toNanos();

    /** A ping that is this late frees its entry, because its connection may be dead. */
    private static final long PING_EXPIRY_NANOS = Duration.ofSeconds(3).toNanos();

    /** They span several seconds, so that the transfers of a relay which has started a little earlier do not count as idle delay. */
    private static final int IDLE_SAMPLE_COUNT = 128;

    private final Map<Object, Measurement> measurements = new HashMap<>();
    private long estimateNanos;

    /** A ring of the latest delays while the relay had no bulk transfers. */
    private final long[] idleDelays = new long[IDLE_SAMPLE_COUNT];

    private int nextIdleIndex;

    /** {@code baseNanos} is the typical round trip without a queue. */
    record Estimate(long baseNanos, long delayNanos) {
        long getRoundTripNanos() {
            return baseNanos + delayNanos;
        }
    }

    /**
     * One probe's latest delay, which is negative before its first answer.
     *
     * @param nanos when its outstanding ping would be answered without a queue, or else when it was answered
     */
    private record Measurement(long baseNanos, long delayNanos, long nanos, boolean isOutstanding) {
        boolean isExpired(long nowNanos) {
            return nowNanos - nanos > (isOutstanding ? PING_EXPIRY_NANOS : ANSWER_EXPIRY_NANOS);
        }

        /** The age of a probe's first ping is only a lower bound, so it counts only above {@code estimateNanos}. */
        long getDelayNanos(long nowNanos, long estimateNanos) {
            long lowerBoundNanos = delayNanos < 0 ? estimateNanos : delayNanos;
            return isOutstanding && nowNanos - nanos > lowerBoundNanos ? nowNanos - nanos : delayNanos;
        }
    }

    /** Records a ping whose round trip is {@code baseNanos} without a queue, or returns false if enough other probes take part. */
    synchronized boolean tryAddPing(Object probe, long baseNanos, long nowNanos) {
        removeExpired(nowNanos);
        Measurement previous = measurements.get(probe);
        if (previous == null && measurements.size() >= MAX_PROBE_COUNT) {
            return false;
        }
        measurements.put(
                probe,
                new Measurement(baseNanos, previous == null ? -1 : previous.delayNanos(), nowNanos + baseNanos, true));
        return true;
    }

    synchronized void recordAnswer(Object probe, long delayNanos, long nowNanos) {
        measurements.computeIfPresent(
                probe, (_, previous) -> new Measurement(previous.baseNanos(), delayNanos, nowNanos, false));
    }

    /** Records a delay that the relay's own transfers cannot have caused, as after a change of route. It counts as part of the base. */
    synchronized void recordIdleDelay(long delayNanos) {
        idleDelays[nextIdleIndex] = delayNanos;
        nextIdleIndex = (nextIdleIndex + 1) % idleDelays.length;
    }

    synchronized void removeProbe(Object probe) {
        measurements.remove(probe);
    }

    synchronized boolean hasEnoughProbes() {
        return measurements.size() >= MIN_PROBE_COUNT;
    }

    /** Returns nothing unless enough probes have measured the delay. */
    synchronized Optional<Estimate> estimateDelay(long nowNanos) {
        removeExpired(nowNanos);
        long[] delays = measurements.values().stream()
                .mapToLong(measurement -> measurement.getDelayNanos(nowNanos, estimateNanos))
                .filter(delay -> delay >= 0)
                .sorted()
                .toArray();
        if (delays.length < MIN_PROBE_COUNT) {
            return Optional.empty();
        }
        estimateNanos = delays[delays.length / 4];
        long[] bases = measurements.values().stream()
                .mapToLong(Measurement::baseNanos)
                .sorted()
                .toArray();
        long idleNanos =
                Math.min(estimateNanos, Arrays.stream(idleDelays).sorted().toArray()[idleDelays.length / 4]);
        return Optional.of(new Estimate(bases[bases.length / 2] + idleNanos, estimateNanos - idleNanos));
    }

    private void removeExpired(long nowNanos) {
        measurements.values().removeIf(measurement -> measurement.isExpired(nowNanos));
    }
}
