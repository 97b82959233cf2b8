package dev.slicerelay.benchmark.breadth;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.deploy.RunLocations;
import dev.slicerelay.benchmark.measure.DeliveryLog;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.TemporaryDirectory;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The command line of {@code tools/benchmark tables}. */
@CommandLine.Command(
        name = "tools/benchmark tables",
        sortOptions = false,
        mixinStandardHelpOptions = true,
        usageHelpWidth = 120,
        description = "Times one added column among many tables. See docs/benchmarks.md.")
public final class TableCountBenchmark implements Callable<Integer> {
    @CommandLine.Spec
    private CommandLine.Model.CommandSpec spec;

    @CommandLine.Mixin
    private RunLocations locations = new RunLocations();

    @Option(
            names = "--tables",
            paramLabel = "N",
            split = ",",
            defaultValue = "100,3000",
            description = "Replicated tables. Default: ${DEFAULT-VALUE}.")
    private List<Integer> tableCounts;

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
            description = "Columns to add, one after another. Default: ${DEFAULT-VALUE}.")
    private int roundCount;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new TableCountBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        if (roundCount < 1 || tableCounts.stream().anyMatch(count -> count < 1)) {
            throw new CommandLine.ParameterException(
                    spec.commandLine(),
                    "--rounds " + roundCount + " and --tables " + tableCounts + " must be positive");
        }
        ObjectNode result = Figures.createObject().put("formatVersion", 1);
        for (int tableCount : tableCounts) {
            for (DatabaseKind kind : databaseKinds) {
                measureCluster(tableCount, kind, result);
            }
        }
        locations.writeResult(result);
        return 0;
    }

    private void measureCluster(int tableCount, DatabaseKind kind, ObjectNode result) throws Exception {
        String name = (tableCount + "-" + kind).toLowerCase(Locale.ROOT);
        Path logDirectory = locations.getOutputDirectory().resolve("logs").resolve(name);
        FileTrees.deleteTree(logDirectory);
        PrintWriter output = spec.commandLine().getOut();
        // A first load locks every table, index and constraint in one transaction.
        try (PostgresServer server = PostgresServer.start(
                        locations.getDataDirectory(), Map.of("max_locks_per_transaction", "1024"));
                TemporaryDirectory directory = TemporaryDirectory.create(locations.getDataDirectory(), "tables");
                LocalCluster cluster = LocalCluster.create(
                        locations.getLauncher(), server.createDatabase(), directory.path(), logDirectory)) {
            cluster.installRules(createTables(cluster.getSource(), tableCount));
            cluster.createAllTokens();
            cluster.startRelay();
            Database database =
                    kind == DatabaseKind.SQLITE ? cluster.createOfficeDatabase("1", kind) : server.createDatabase();
            Path deliveryLog = directory.path().resolve("deliveries.log");
            OfficeProcess office = cluster.startOffice(
                    "1", database, cluster.getRelayAddresses(), "--delivery-log", deliveryLog.toString());
            deliverStatement(cluster, "UPDATE table_1 SET name = 'loaded'");
            for (int round = 0; round < roundCount; round++) {
                ObjectNode figures = measureColumn(cluster, office, deliveryLog, "added_" + round);
                result.withArrayProperty(name).add(figures);
                output.println(name + ": " + figures);
                output.flush();
            }
        }
    }

    /** Creates a binary tree of tables with one row each, and returns the rules that replicate all of them. */
    private static String createTables(Database source, int tableCount) {
        source.execute("CREATE TABLE branch (id int PRIMARY KEY); INSERT INTO branch VALUES (1)");
        StringBuilder rules = new StringBuilder("offices: branch\nrules:\n");
        for (int table = 1; table <= tableCount; table++) {
            source.execute(
                    "CREATE TABLE table_" + table + " (id int PRIMARY KEY, name text, parent_id int REFERENCES table_"
                            + Math.max(1, table / 2) + "); INSERT INTO table_" + table + " VALUES (1, 'first', 1)");
            rules.append("  - {table: table_").append(table).append(", all_offices: true}\n");
        }
        return rules.toString();
    }

    /** The figures include the next delivery, which may repeat work of the migration. */
    private static ObjectNode measureColumn(LocalCluster cluster, OfficeProcess office, Path deliveryLog, String column)
            throws Exception {
        int deliveryCount = DeliveryLog.readFile(deliveryLog, 0).entries().size();
        Duration startCpuTime = readCpuTime(office);
        double seconds =
                Figures.measureSeconds(() -> deliverStatement(cluster, "ALTER TABLE table_1 ADD " + column + " int"));
        deliverStatement(cluster, "UPDATE table_1 SET " + column + " = 7");
        Duration cpuTime = readCpuTime(office).minus(startCpuTime);
        if (office.getDatabase().queryLong("SELECT " + column + " FROM table_1") != 7) {
            throw new IllegalStateException("the office lacks the value of column " + column);
        }
        long applyMicros = DeliveryLog.readFile(deliveryLog, 0).entries().stream()
                .skip(deliveryCount)
                .mapToLong(entry -> entry.commitMicros() - entry.beginMicros())
                .sum();
        return Figures.createObject()
                .put("officeCpuSeconds", Figures.toSeconds(cpuTime.toNanos() / 1000))
                .put("applySeconds", Figures.toSeconds(applyMicros))
                .put("exactSeconds", seconds);
    }

    private static void deliverStatement(LocalCluster cluster, String sql) {
        cluster.getSource().execute(sql);
        cluster.runCommand("wait", "--office=1", "--timeout=1800s").requireSuccess();
    }

    private static Duration readCpuTime(OfficeProcess office) {
        return ProcessHandle.of(office.getPid())
                .flatMap(process -> process.info().totalCpuDuration())
                .orElseThrow();
    }
}
