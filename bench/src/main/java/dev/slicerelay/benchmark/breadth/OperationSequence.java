package dev.slicerelay.benchmark.breadth;

import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.finvale.Parallel;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.oracle.SliceOracle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** Times each operation once on a new source with two offices, and then compares both with their slices. */
final class OperationSequence {
    private static final String RULES_TEMPLATE = """
            offices: branch
            rules:
              - {table: account, office_column: branch_id%s}
              - {table: invoice, child_of: account}
              - {table: line, child_of: invoice}
            """;
    private static final String INITIAL_RULES = String.format(Locale.ROOT, RULES_TEMPLATE, "");
    private static final String CHANGED_RULES =
            String.format(Locale.ROOT, RULES_TEMPLATE, ", where: \"is_closed = false\"");

    private static final String FINAL_RULES = CHANGED_RULES + "  - {table: branch, all_offices: true}\n";

    private final LocalCluster cluster;
    private final Function<String, Database> createOfficeDatabase;
    private final Map<String, Double> secondsByOperation = new LinkedHashMap<>();

    OperationSequence(LocalCluster cluster, Function<String, Database> createOfficeDatabase) {
        this.cluster = cluster;
        this.createOfficeDatabase = createOfficeDatabase;
    }

    Map<String, Double> measureOperations() throws Exception {
        Database firstDatabase = createOfficeDatabase.apply("1");
        Database secondDatabase = createOfficeDatabase.apply("2");
        measureOperation("init", () -> cluster.installRules(INITIAL_RULES));
        cluster.createAllTokens();
        measureUntilCurrent("first load", () -> {
            cluster.startRelay();
            cluster.startOffice("1", firstDatabase, cluster.getRelayAddresses());
        });
        measureUntilCurrent("snapshot", () -> cluster.startOffice("2", secondDatabase, cluster.getRelayAddresses()));
        measureCommand("status");
        measureCommand("verify", "--office", "1");
        measureRestarts(cluster.getRelays().getFirst(), cluster.getOffices().getFirst());
        Path rulesFile = FileTrees.writeText(cluster.getDirectory().resolve("changed-rules.yaml"), CHANGED_RULES);
        measureCommand("plan", "--rules", rulesFile.toString());
        measureUntilCurrent("rule change", () -> cluster.installRules(CHANGED_RULES));
        measureUntilCurrent("new rule", () -> cluster.installRules(FINAL_RULES));
        measureMigration("column rename", "ALTER TABLE line RENAME amount TO total");
        measureMigration("column in a small table", "ALTER TABLE account ADD tier integer DEFAULT 1");
        measureMigration("column in the largest table", "ALTER TABLE line ADD note text");
        verifyOffices();
        return secondsByOperation;
    }

    private void measureRestarts(RelayProcess relay, OfficeProcess office) throws Exception {
        office.stop();
        cluster.getSource()
                .execute(
                        "UPDATE account SET name = 'renamed' WHERE ctid = (SELECT ctid FROM account WHERE branch_id = 1 LIMIT 1)");
        measureUntilCurrent("office start-up", office::start);

        // A relay that was rebuilt after the office's position has no log to continue from.
        office.stop();
        relay.kill();
        FileTrees.deleteTree(relay.getDataDirectory());
        cluster.getSource()
                .execute("UPDATE line SET amount = amount + 1 WHERE quantity = 1; DELETE FROM line WHERE quantity = 2");
        relay.start();
        cluster.waitForOffices(List.of(cluster.getOffices().getLast()));
        measureUntilCurrent("reconciliation", office::start);
    }

    private void verifyOffices() throws Exception {
        SliceOracle oracle = new SliceOracle(cluster.getSource(), FINAL_RULES);
        List<String> failures = new ArrayList<>(cluster.findUnexpectedExits());
        Parallel.map(cluster.getOffices(), Parallel.CORE_COUNT, oracle::findDifferences)
                .forEach(failures::addAll);
        if (!failures.isEmpty()) {
            throw new IllegalStateException("verification failed:\n" + String.join("\n", failures));
        }
    }

    private void measureMigration(String operation, String sql) throws Exception {
        measureUntilCurrent(operation, () -> cluster.getSource().execute(sql));
    }

    private void measureCommand(String... arguments) throws Exception {
        measureOperation(arguments[0], () -> cluster.runCommand(arguments).requireSuccess());
    }

    private void measureUntilCurrent(String operation, Figures.Step step) throws Exception {
        measureOperation(operation, () -> {
            step.run();
            cluster.waitForOffices(cluster.getOffices());
        });
    }

    private void measureOperation(String operation, Figures.Step step) throws Exception {
        secondsByOperation.put(operation, Figures.measureSeconds(step));
    }
}
