package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.Polling;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Injects random faults, several at a time. Every kind is equally likely. Closing waits until all have healed. */
final class FaultInjector implements AutoCloseable {
    static final String COUNTER = "faults injected";
    static final String KIND_COUNTER_PREFIX = "fault: ";

    private static final int MAX_GAP_MILLIS = 3_000;
    private static final int MAX_SHORT_FAULT_MILLIS = 2_000;
    /** Long faults outlast the product's heartbeat and socket timeouts. */
    private static final int MAX_LONG_FAULT_MILLIS = 15_000;

    private static final double LONG_FAULT_PROBABILITY = 0.15;
    private static final int MIN_STATES_PER_FAULT = 20;
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

    private final List<List<InjectableFault>> faultsByKind;
    private final Set<String> faultedTargets = ConcurrentHashMap.newKeySet();
    private final LongSupplier stateCount;
    private final RunReport report;
    private final BackgroundTasks tasks;

    FaultInjector(
            List<InjectableFault> faults,
            int concurrency,
            SplittableRandom seeds,
            LongSupplier stateCount,
            RunReport report) {
        this.stateCount = stateCount;
        this.report = report;
        faultsByKind = List.copyOf(faults.stream()
                .collect(Collectors.groupingBy(InjectableFault::kind, TreeMap::new, Collectors.toList()))
                .values());
        tasks = new BackgroundTasks(report);

        for (int index = 0; index < concurrency; index++) {
            SplittableRandom random = seeds.split();
            tasks.startTask(() -> injectFaults(random));
        }
    }

    private void injectFaults(RandomGenerator random) {
        while (tasks.sleepUnlessClosed(Duration.ofMillis(random.nextInt(MAX_GAP_MILLIS)))) {
            List<InjectableFault> candidates = faultsByKind.get(random.nextInt(faultsByKind.size()));
            InjectableFault fault = candidates.get(random.nextInt(candidates.size()));
            int millis = random.nextInt(
                    random.nextDouble() < LONG_FAULT_PROBABILITY ? MAX_LONG_FAULT_MILLIS : MAX_SHORT_FAULT_MILLIS);
            if (faultedTargets.add(fault.targetName())) {
                report.logEvent(fault.kind() + ": " + fault.targetName() + " for " + millis + " ms");
                long requiredStateCount = stateCount.getAsLong() + MIN_STATES_PER_FAULT;
                fault.begin().accept(random);
                tasks.sleepUnlessClosed(Duration.ofMillis(millis));
                fault.heal().run();
                faultedTargets.remove(fault.targetName());
                report.addCount(COUNTER, 1);
                report.addCount(KIND_COUNTER_PREFIX + fault.kind(), 1);
                // On a slow machine, faults that outpace the restarts would leave no delivery to check.
                Polling.waitUntil(
                        "offices apply new deliveries",
                        PROGRESS_TIMEOUT,
                        () -> stateCount.getAsLong() >= requiredStateCount || !tasks.sleepUnlessClosed(Duration.ZERO));
            }
        }
    }

    @Override
    public void close() {
        tasks.close();
    }
}
