package dev.slicerelay.simulation;

import dev.slicerelay.model.Hashing;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The clock, the only source of randomness and the trace of one run. */
final class Environment {
    final EventQueue queue = new EventQueue();
    final RandomGenerator random;

    /** False models offices so large that no routine audit is due within a run. */
    final boolean hasRoutineAudits;

    private final Map<CoveragePoint, Long> coverage = new EnumMap<>(CoveragePoint.class);
    private final boolean printsTrace = Boolean.getBoolean("simulation.trace");
    private long traceHash;
    private boolean injectsFaults = true;

    Environment(long seed) {
        random = new SplittableRandom(seed);
        hasRoutineAudits = random.nextBoolean();
    }

    /** Returns a duration whose logarithm is uniform, so that short and long ones both occur. */
    Duration chooseDuration(double minMillis, double maxMillis) {
        return Duration.ofNanos((long) (1e6 * minMillis * StrictMath.pow(maxMillis / minMillis, random.nextDouble())));
    }

    /** Returns the time at which a {@link #chooseDuration random duration} from now ends. */
    long chooseDeadline(double minMillis, double maxMillis) {
        return queue.getNanos() + chooseDuration(minMillis, maxMillis).toNanos();
    }

    int chooseInt(int... candidates) {
        return candidates[random.nextInt(candidates.length)];
    }

    <T> T chooseElement(List<T> candidates) {
        return candidates.get(random.nextInt(candidates.size()));
    }

    /** Returns true with a probability of {@code percent}, and never after {@link #stopFaults}. */
    boolean shouldInjectFault(int percent) {
        return injectsFaults && random.nextInt(100) < percent;
    }

    void stopFaults() {
        injectsFaults = false;
    }

    /** Runs {@code task} at random intervals until {@link #stopFaults}. */
    void repeatDuringFaults(double minMillis, double maxMillis, Runnable task) {
        queue.scheduleAt(chooseDeadline(minMillis, maxMillis), () -> {
            if (injectsFaults) {
                task.run();
                repeatDuringFaults(minMillis, maxMillis, task);
            }
        });
    }

    void recordCoverage(CoveragePoint point) {
        coverage.merge(point, 1L, Long::sum);
    }

    void recordCoverageIf(boolean isReached, CoveragePoint point) {
        if (isReached) {
            recordCoverage(point);
        }
    }

    Map<CoveragePoint, Long> getCoverage() {
        return coverage;
    }

    void traceEvent(String description) {
        traceEvent(description.hashCode(), () -> description);
    }

    void traceEvent(long contentHash, Supplier<String> description) {
        traceHash = Hashing.addLong(Hashing.addLong(traceHash, queue.getNanos()), contentHash);
        if (printsTrace) {
            System.out.printf(Locale.ROOT, "%.4f %s%n", queue.getNanos() / 1e9, description.get());
        }
    }

    long getTraceHash() {
        return traceHash;
    }
}
