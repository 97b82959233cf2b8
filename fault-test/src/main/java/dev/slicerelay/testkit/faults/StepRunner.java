package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.faults.FaultScenario.ScenarioStep;
import dev.slicerelay.testkit.history.CommitRecorder;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Sets a scenario up and applies its schema and rule steps, each exactly once. Progress is stored in the source, so
 * it survives a crash of the source or of this process.
 */
final class StepRunner {
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(3);
    private static final int USAGE_EXIT_STATUS = 2;

    private final FaultScenario scenario;
    private final LocalCluster cluster;
    private final CommitRecorder recorder;
    private final AddedTables addedTables;
    private final RunReport report;
    private volatile int completedStepCount;

    StepRunner(
            FaultScenario scenario,
            LocalCluster cluster,
            CommitRecorder recorder,
            AddedTables addedTables,
            RunReport report) {
        this.addedTables = addedTables;
        this.scenario = scenario;
        this.cluster = cluster;
        this.recorder = recorder;
        this.report = report;
    }

    /** Loads the scenario unless an earlier process has, and completes a pending {@code init}. */
    void prepareSource(LoadTable loadTable) {
        Database source = cluster.getSource();
        if (source.queryLong("SELECT count(to_regclass('fault_test.run'))") == 0) {
            source.execute(scenario.readFile("schema.sql"));
            source.execute(scenario.readFile("data.sql"));
            retryTransaction("set-up", connection -> {
                CommitRecorder.createTables(connection);
                CommitRecorder.commitLoadTransaction(connection, loadTable.createTable(connection));
                addedTables.createTables(
                        connection,
                        scenario.readFile("rules.yaml"),
                        scenario.manifest().offices());
                CommitRecorder.addRules(connection, scenario.readFile("rules.yaml"));
                Queries.execute(
                        connection,
                        "ANALYZE; CREATE TABLE fault_test.run AS SELECT 0 AS step_count,"
                                + " now() AS started_at, false AS installed, false AS finished");
                recorder.commitTransaction(connection, "set-up");
            });
        }
        completedStepCount = (int) source.queryLong("SELECT step_count FROM fault_test.run");
        if (source.queryLong("SELECT count(*) FROM fault_test.rules, fault_test.run WHERE installed") != 1) {
            installRules(source.queryRows("SELECT rules_text FROM fault_test.rules ORDER BY version")
                    .getLast());
            source.execute("UPDATE fault_test.run SET installed = true");
        }
    }

    boolean hasRunEveryStep() {
        return completedStepCount >= scenario.manifest().steps().size();
    }

    synchronized void runBetweenSteps(Runnable action) {
        action.run();
    }

    /** Applies the next step, if there is one. */
    synchronized void applyNextStep() {
        List<ScenarioStep> steps = scenario.manifest().steps();
        if (steps.isEmpty() || (hasRunEveryStep() && !scenario.manifest().repeatSteps())) {
            return;
        }
        int stepIndex = completedStepCount;
        ScenarioStep step = steps.get(stepIndex % steps.size());
        Optional<String> rulesText = Optional.ofNullable(step.rules()).map(scenario::readFile);
        retryTransaction(step.name(), connection -> {
            String claim = "UPDATE fault_test.run SET step_count = step_count + 1 WHERE step_count = " + stepIndex
                    + " RETURNING 1";
            if (!Queries.queryStrings(connection, claim).isEmpty()) {
                // Writers have a shorter timeout, so they lose a deadlock with the step.
                Queries.execute(connection, "SET deadlock_timeout = '500ms';" + step.sql());
                if (rulesText.isPresent()) {
                    CommitRecorder.addRules(connection, rulesText.get());
                }
                recorder.commitTransaction(connection, step.name());
            }
        });
        report.logEvent("step: " + step.name());
        rulesText.ifPresent(this::installRules);
        report.addCount("steps", 1);
        completedStepCount = stepIndex + 1;
    }

    private void installRules(String rulesText) {
        Path rulesFile =
                FileTrees.writeText(cluster.getDirectory().resolve("rules.yaml"), addedTables.appendRules(rulesText));
        Polling.waitUntil("init succeeds", RETRY_TIMEOUT, () -> {
            CommandResult result = cluster.runCommand("init", "--allow-removal", "--rules", rulesFile.toString());
            if (result.exitStatus() == USAGE_EXIT_STATUS) {
                result.requireSuccess();
            }
            report.logEvent(
                    result.exitStatus() == 0
                            ? "rules installed"
                            : "init failed: " + result.stderr().strip());
            return result.exitStatus() == 0;
        });
        retryTransaction("rules installed", connection -> {
            CommitRecorder.removeOldRules(connection);
            recorder.commitTransaction(connection, "rules installed");
        });
    }

    void retryTransaction(String name, Queries.ConnectionAction action) {
        Polling.waitUntil("step '" + name + "' commits", RETRY_TIMEOUT, () -> {
            try (Connection connection = cluster.getSource().connect()) {
                connection.setAutoCommit(false);
                action.run(connection);
                return true;
            } catch (SQLException e) {
                if (!Queries.isTransient(e)) {
                    throw new IllegalStateException("Step '" + name + "' failed: " + e.getMessage(), e);
                }
                return false;
            }
        });
    }
}
