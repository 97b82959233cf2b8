package dev.slicerelay.testkit.faults;

import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Option;

/** The options of the roles that write to the source. */
final class WorkloadOptions {
    @Option(names = "--scenario", required = true, paramLabel = "DIR", description = "The scenario directory.")
    Path scenarioDirectory;

    @Option(names = "--seconds", description = "Write for at least this long (default: ${DEFAULT-VALUE}).")
    int seconds = 10;

    @Option(names = "--seed", description = "Seeds the choice of transactions and faults (default: random).")
    long seed = ThreadLocalRandom.current().nextInt(1_000_000);

    @Option(names = "--rate", description = "Most scenario transactions per second (default: ${DEFAULT-VALUE}).")
    int rate = 30;

    @Option(names = "--load-rate", description = "Most load table transactions per second (default: ${DEFAULT-VALUE}).")
    int loadRate = 200;

    @Option(names = "--load-rows", description = "Rows in the load table (default: ${DEFAULT-VALUE}).")
    int loadRowCount = 10_000;

    @Option(
            names = "--step-seconds",
            description = "Interval between schema and rule steps; 0 skips them (default: ${DEFAULT-VALUE}).")
    int stepSeconds = 20;
}
