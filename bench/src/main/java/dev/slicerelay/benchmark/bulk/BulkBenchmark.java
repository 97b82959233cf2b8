package dev.slicerelay.benchmark.bulk;

import picocli.CommandLine;

/** The command line of {@code tools/benchmark bulk}. Each subcommand is a {@link BulkCase}. */
@CommandLine.Command(
        name = "tools/benchmark bulk",
        scope = CommandLine.ScopeType.INHERIT,
        sortOptions = false,
        mixinStandardHelpOptions = true,
        usageHelpWidth = 120,
        description = "Measures bulk work and DDL at the source. See docs/benchmarks.md.",
        subcommands = {
            StatementsCase.class,
            SmallUpdatesCase.class,
            LargeValuesCase.class,
            TerritoriesCase.class,
            TreeCase.class,
            ChainsCase.class,
            NewPartitionCase.class,
            UncapturedTablesCase.class
        })
public final class BulkBenchmark {
    private BulkBenchmark() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new BulkBenchmark()).execute(arguments));
    }
}
