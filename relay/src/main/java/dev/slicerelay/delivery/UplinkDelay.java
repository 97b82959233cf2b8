package dev.slicerelay.delivery;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalDouble;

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

    private final Map<DelayProbe, Measurement> measurements = new HashMap<>();
    private long estimateNanos;

    /**
     * One probe's latest delay, which is negative before its first answer.
     *
     * @param nanos when its outstanding ping would be answered without a queue, or else when it was answered
     */
    private record Measurement(long delayNanos, long nanos, boolean isOutstanding) {
        boolean isExpired(long nowNanos) {
            return nowNanos - nanos > (isOutstanding ? PING_EXPIRY_NANOS : ANSWER_EXPIRY_NANOS);
        }

        /** The age of a probe's first ping is only a lower bound, so it counts only above {@code estimateNanos}. */
        long getDelayNanos(long nowNanos, long estimateNanos) {
            long lowerBoundNanos = delayNanos < 0 ? estimateNanos : delayNanos;
            return isOutstanding && nowNanos - nanos > lowerBoundNanos ? nowNanos - nanos : delayNanos;
        }
    }

    /** Records a ping whose answer is due at {@code dueNanos}, or returns false if enough other probes take part. */
    synchronized boolean tryAddPing(DelayProbe probe, long dueNanos, long nowNanos) {
        removeExpired(nowNanos);
        Measurement previous = measurements.get(probe);
        if (previous == null && measurements.size() >= MAX_PROBE_COUNT) {
            return false;
        }
        measurements.put(probe, new Measurement(previous == null ? -1 : previous.delayNanos(), dueNanos, true));
        return true;
    }

    synchronized void recordAnswer(DelayProbe probe, long delayNanos, long nowNanos) {
        measurements.computeIfPresent(probe, (_, _) -> new Measurement(delayNanos, nowNanos, false));
    }

    synchronized void removeProbe(DelayProbe probe) {
        measurements.remove(probe);
    }

    /** Returns the delay in seconds, if enough probes have measured it. */
    synchronized OptionalDouble estimateSeconds(long nowNanos) {
        removeExpired(nowNanos);
        long[] delays = measurements.values().stream()
                .mapToLong(measurement -> measurement.getDelayNanos(nowNanos, estimateNanos))
                .filter(delay -> delay >= 0)
                .sorted()
                .toArray();
        if (delays.length < MIN_PROBE_COUNT) {
            return OptionalDouble.empty();
        }
        estimateNanos = delays[delays.length / 4];
        return OptionalDouble.of(estimateNanos / 1e9);
    }

    private void removeExpired(long nowNanos) {
        measurements.values().removeIf(measurement -> measurement.isExpired(nowNanos));
    }
}
