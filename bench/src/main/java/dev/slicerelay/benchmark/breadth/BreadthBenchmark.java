package dev.slicerelay.benchmark.breadth;

import dev.slicerelay.benchmark.deploy.RunLocations;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.TemporaryDirectory;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The command line of {@code tools/benchmark breadth}. */
@CommandLine.Command(
        name = "tools/benchmark breadth",
        sortOptions = false,
        mixinStandardHelpOptions = true,
        usageHelpWidth = 120,
        description = "Times set-up and maintenance operations. See docs/benchmarks.md.")
public final class BreadthBenchmark implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(BreadthBenchmark.class);
    private static final int MINIMUM_ROW_COUNT = 1000;

    @CommandLine.Spec
    private CommandLine.Model.CommandSpec spec;

    @CommandLine.Mixin
    private RunLocations locations = new RunLocations();

    @Option(
            names = "--rows",
            paramLabel = "N",
            split = ",",
            defaultValue = "20000,2000000",
            description = "Rows in the source. Each office holds about half. Default: ${DEFAULT-VALUE}.")
    private List<Integer> rowCounts;

    @Option(
            names = "--keys",
            paramLabel = "KIND",
            split = ",",
            defaultValue = "integer,text,composite",
            description = "Key types. Default: ${DEFAULT-VALUE}.")
    private List<KeyKind> keyKinds;

    @Option(
            names = "--databases",
            paramLabel = "KIND",
            split = ",",
            defaultValue = "sqlite,postgresql",
            description = "Office databases. Default: ${DEFAULT-VALUE}.")
    private List<DatabaseKind> databaseKinds;

    @Option(
            names = "--rounds",
            paramLabel = "N",
            defaultValue = "3",
            description = "Runs of each combination. Default: ${DEFAULT-VALUE}.")
    private int roundCount;

    /** The seconds of each run, by operation and then by combination of size, key type and database. */
    private final Map<String, Map<String, List<Double>>> samples = new LinkedHashMap<>();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new BreadthBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        if (roundCount < 1 || Collections.min(rowCounts) < MINIMUM_ROW_COUNT) {
            throw new CommandLine.ParameterException(
                    spec.commandLine(),
                    "--rounds " + roundCount + " must be positive, and --rows " + rowCounts + " at least "
                            + MINIMUM_ROW_COUNT);
        }
        for (int rowCount : rowCounts) {
            for (KeyKind keyKind : keyKinds) {
                measureSource(rowCount, keyKind);
            }
        }
        locations.writeResult(Map.of("formatVersion", 1, "seconds", samples));
        PrintWriter output = spec.commandLine().getOut();
        samples.forEach((operation, combinations) ->
                combinations.forEach((combination, seconds) -> output.println(operation + ", " + combination + ": "
                        + Figures.summarizeValues(seconds.stream().mapToDouble(Double::doubleValue)))));
        output.flush();
        return 0;
    }

    private void measureSource(int rowCount, KeyKind keyKind) throws Exception {
        try (PostgresServer sourceServer = startServer()) {
            keyKind.generateSource(sourceServer.createDatabase("generated"), rowCount);
            for (int round = 0; round < roundCount; round++) {
                for (DatabaseKind databaseKind : databaseKinds) {
                    String combination = (rowCount + "-" + keyKind + "-" + databaseKind).toLowerCase(Locale.ROOT);
                    sourceServer
                            .getDatabase("postgres")
                            .execute("CREATE DATABASE source TEMPLATE generated STRATEGY file_copy");
                    Map<String, Double> times =
                            runSequence(sourceServer.getDatabase("source"), databaseKind, combination);
                    sourceServer.getDatabase("postgres").execute("DROP DATABASE source (FORCE)");
                    LOG.info("{}: {}", combination, times);
                    times.forEach((operation, seconds) -> samples.computeIfAbsent(operation, _ -> new LinkedHashMap<>())
                            .computeIfAbsent(combination, _ -> new ArrayList<>())
                            .add(seconds));
                }
            }
        }
    }

    private Map<String, Double> runSequence(Database source, DatabaseKind databaseKind, String combination)
            throws Exception {
        Path logDirectory = locations.getOutputDirectory().resolve("logs").resolve(combination);
        FileTrees.deleteTree(logDirectory);
        try (PostgresServer officeServer = startServer();
                TemporaryDirectory directory = TemporaryDirectory.create(locations.getDataDirectory(), "breadth");
                LocalCluster cluster =
                        LocalCluster.create(locations.getLauncher(), source, directory.path(), logDirectory)) {
            return new OperationSequence(
                            cluster,
                            officeId -> databaseKind == DatabaseKind.SQLITE
                                    ? cluster.createOfficeDatabase(officeId, databaseKind)
                                    : officeServer.createDatabase())
                    .measureOperations();
        }
    }

    private PostgresServer startServer() {
        return PostgresServer.start(
                locations.getDataDirectory(), Map.of("shared_buffers", "1GB", "max_wal_size", "4GB"));
    }
}
