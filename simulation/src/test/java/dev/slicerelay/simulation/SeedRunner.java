package dev.slicerelay.simulation;

import dev.slicerelay.testkit.TemporaryDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs a range of seeds without JUnit or Maven, and prints each failure at once. {@code tools/simulate} starts it. */
final class SeedRunner {
    /** A seed has edges if it is a multiple of this number, so that each range has both kinds. */
    private static final int EDGE_SEED_INTERVAL = 4;

    private SeedRunner() {}

    /** {@code arguments} has the first seed and the exclusive last seed. */
    public static void main(String[] arguments) {
        Map<CoveragePoint, Long> coverage = new EnumMap<>(CoveragePoint.class);
        List<Long> failedSeeds = new ArrayList<>();
        int seedCount = 0;
        try (TemporaryDirectory directory = TemporaryDirectory.create("simulation")) {
            for (long seed = Long.parseLong(arguments[0]); seed < Long.parseLong(arguments[1]); seed++) {
                seedCount++;
                try {
                    Simulation.runSeed(seed, directory.path(), seed % EDGE_SEED_INTERVAL == 0)
                            .coverage()
                            .forEach((point, count) -> coverage.merge(point, count, Long::sum));
                } catch (AssertionError | IOException e) {
                    failedSeeds.add(seed);
                    e.printStackTrace();
                    System.out.println("FAILED " + seed + ": "
                            + String.valueOf(e.getMessage()).replaceAll("\\s+", " "));
                }
            }
        }
        System.out.println("NOT REACHED "
                + Stream.of(CoveragePoint.values())
                        .filter(point -> !coverage.containsKey(point))
                        .toList());
        System.out.println("FINISHED " + seedCount + " seeds, " + failedSeeds.size() + " failed " + failedSeeds);
        System.exit(failedSeeds.isEmpty() ? 0 : 1);
    }
}
