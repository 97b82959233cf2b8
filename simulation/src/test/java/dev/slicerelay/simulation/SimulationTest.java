package dev.slicerelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.store.memory.ParallelTasks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * {@code -Dsimulation.seeds=N} sets the number of seeds and {@code -Dsimulation.firstSeed=S} the first one. {@code
 * -Dsimulation.trace} prints every event, and {@code -Dsimulation.threads=T} runs T seeds at once.
 */
class SimulationTest {
    private static final int DEFAULT_SEED_COUNT = 300;
    private static final int THREAD_COUNT = Integer.getInteger("simulation.threads", 3);

    @TempDir
    Path directory;

    @Test
    @Timeout(value = 50, unit = TimeUnit.MINUTES)
    void promisesHoldUnderFaults() throws InterruptedException {
        long firstSeed = Long.getLong("simulation.firstSeed", 0);
        int seedCount = Integer.getInteger("simulation.seeds", DEFAULT_SEED_COUNT);
        List<Callable<Simulation.Result>> runs = LongStream.range(firstSeed, firstSeed + seedCount)
                .<Callable<Simulation.Result>>mapToObj(seed -> () -> Simulation.runSeed(seed, directory))
                .toList();
        Map<CoveragePoint, Long> coverage = new EnumMap<>(CoveragePoint.class);
        List<Throwable> failures = new ArrayList<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            for (Future<Simulation.Result> run : executor.invokeAll(runs)) {
                if (run.state() == Future.State.SUCCESS) {
                    run.resultNow().coverage().forEach((point, count) -> coverage.merge(point, count, Long::sum));
                } else {
                    failures.add(run.exceptionNow());
                }
            }
        }
        System.out.println("Coverage of " + seedCount + " seeds: " + coverage);
        if (!failures.isEmpty()) {
            AssertionError summary = new AssertionError(failures.stream()
                    .map(Throwable::getMessage)
                    .collect(Collectors.joining("\n", failures.size() + " seeds failed:\n", "")));
            failures.forEach(summary::addSuppressed);
            throw summary;
        }
        if (seedCount >= DEFAULT_SEED_COUNT) {
            assertThat(coverage).containsOnlyKeys(CoveragePoint.values());
        }
    }

    @Test
    void seedReplaysExactly() throws IOException {
        assertThat(ParallelTasks.MAX_THREAD_COUNT)
                .as("threads of a store; pass -XX:ActiveProcessorCount=1")
                .isOne();
        for (long seed = 0; seed <= 12; seed++) {
            assertThat(Simulation.runSeed(seed, directory)).isEqualTo(Simulation.runSeed(seed, directory));
        }
    }
}
