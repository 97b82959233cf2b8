package dev.slicerelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@code -Dsimulation.seeds=N} sets the number of seeds and {@code -Dsimulation.firstSeed=S} the first one. {@code
 * -Dsimulation.trace} prints every event, and {@code -Dsimulation.threads=T} runs T seeds at once. {@code -Dsimulation.onlyEdges} skips the runs without edges.
 */
class SimulationTest {
    private static final int DEFAULT_SEED_COUNT = 300;
    private static final int DEFAULT_EDGE_SEED_COUNT = 40;
    private static final int THREAD_COUNT = Integer.getInteger("simulation.threads", 3);

    @TempDir
    Path directory;

    @ParameterizedTest(name = "edges: {0}")
    @ValueSource(booleans = {false, true})
    @Timeout(value = 50, unit = TimeUnit.MINUTES)
    void promisesHoldUnderFaults(boolean hasEdges) throws InterruptedException {
        assumeTrue(hasEdges || !Boolean.getBoolean("simulation.onlyEdges"));
        int defaultSeedCount = hasEdges ? DEFAULT_EDGE_SEED_COUNT : DEFAULT_SEED_COUNT;
        long firstSeed = Long.getLong("simulation.firstSeed", 0);
        int seedCount = Integer.getInteger("simulation.seeds", defaultSeedCount);
        List<Callable<Simulation.Result>> runs = LongStream.range(firstSeed, firstSeed + seedCount)
                .<Callable<Simulation.Result>>mapToObj(seed -> () -> Simulation.runSeed(seed, directory, hasEdges))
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
        if (seedCount >= defaultSeedCount) {
            assertThat(coverage)
                    .containsKeys(Stream.of(CoveragePoint.values())
                            .filter(point -> point.needsEdges() == hasEdges)
                            .toArray(CoveragePoint[]::new));
        }
    }

    @Test
    void seedReplaysExactly() throws IOException {
        assertThat(ParallelTasks.MAX_THREAD_COUNT)
                .as("threads of a store; pass -XX:ActiveProcessorCount=1")
                .isOne();
        for (long seed = 0; seed <= 14; seed++) {
            assertThat(Simulation.runSeed(seed, directory, seed > 12))
                    .isEqualTo(Simulation.runSeed(seed, directory, seed > 12));
        }
    }
}
