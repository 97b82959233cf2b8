package dev.slicerelay.system;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.slicerelay.cli.Main;
import dev.slicerelay.testkit.AllowedWarnings;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.Diagnostics;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.Launcher;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.NodeProcess;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.history.CommitRecorder;
import dev.slicerelay.testkit.history.HistoryChecker;
import dev.slicerelay.testkit.history.OfficeObserver;
import dev.slicerelay.testkit.oracle.SliceOracle;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.opentest4j.TestAbortedException;

/**
 * One test's source database and processes. Register it in an instance field with {@code @RegisterExtension}.
 *
 * <p>After the test it fails on a warning that {@link #allowWarning} did not allow, on a node that exited by itself,
 * and on any state of an observed office that was not its slice after one of the recorded commits.
 */
public final class ClusterFixture implements AfterTestExecutionCallback, AfterEachCallback {
    public static final Duration TIMEOUT = Duration.ofMinutes(2);

    private static final Duration OBSERVATION_INTERVAL = Duration.ofMillis(40);

    private final Database source;
    private final LocalCluster cluster;
    private final Map<OfficeProcess, OfficeObserver> observers = new LinkedHashMap<>();
    private final AllowedWarnings allowedWarnings = new AllowedWarnings();

    private @Nullable CommitRecorder recorder;
    private String rulesText = "";
    private String diagnosticsLine = "";

    /** Creates a cluster on a new database of the shared server. */
    public ClusterFixture() {
        this(PostgresServer.getShared().createDatabase());
    }

    public ClusterFixture(Database source) {
        this.source = source;
        // C2 takes a third of a short-lived relay's CPU time.
        Launcher launcher = Launcher.fromSystemProperty().withJavaOption("-XX:TieredStopAtLevel=1");
        cluster = LocalCluster.create(launcher, ClusterFixture::runInProcess, source);
        // An office may start before its relay is ready.
        allowWarning(FaultWarnings.RELAY_NOT_READY);
    }

    /** Saves the start of a JVM, which costs 1 to 2 s of CPU time for each command, unless the launcher is another build's. */
    public static CommandResult runInProcess(List<String> arguments) {
        if (Boolean.getBoolean("slicerelay.otherBuild")) {
            return Launcher.fromSystemProperty().runCommand(arguments);
        }
        StringWriter stdout = new StringWriter();
        StringWriter stderr = new StringWriter();
        int exitStatus =
                Main.runCommand(new PrintWriter(stdout), new PrintWriter(stderr), arguments.toArray(String[]::new));
        return new CommandResult(arguments, exitStatus, stdout.toString(), stderr.toString());
    }

    public Database getSource() {
        return source;
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    public SliceOracle getOracle() {
        return new SliceOracle(source, rulesText);
    }

    /** Allows log warnings in which {@code regex} is found. */
    public void allowWarning(String regex) {
        allowedWarnings.allowAlways(_ -> true, regex);
    }

    /** Allows {@code nodes} to log warnings in which {@code regex} is found, from now on. */
    public AllowedWarnings.Allowance allowWarningFromNow(String regex, NodeProcess... nodes) {
        // Successive processes with one name share a log.
        List<String> names = Stream.of(nodes).map(NodeProcess::getName).toList();
        return allowedWarnings.allowFromNow(node -> names.contains(node.getName()), regex);
    }

    /** Runs {@code init}, for the first time or as a rule change. */
    public void installRules(String newRulesText, String... options) {
        rulesText = newRulesText;
        if (recorder != null) {
            runTransaction("add rules", connection -> CommitRecorder.addRules(connection, newRulesText));
        }
        cluster.installRules(newRulesText, options);
        if (recorder != null) {
            runTransaction("remove old rules", CommitRecorder::removeOldRules);
        }
    }

    /**
     * Starts to record the slices of {@code officeIds}, after {@link #installRules}. From now on every change to the
     * source must commit through {@link #commitSql} or {@link #commitTransaction}.
     */
    public void recordCommits(String... officeIds) {
        recorder = new CommitRecorder(List.of(officeIds));
        runTransaction("start recording", connection -> {
            CommitRecorder.createTables(connection);
            CommitRecorder.addRules(connection, rulesText);
        });
    }

    /** Reads {@code office} continuously until the test ends. It must have no local tables, columns or refusals. */
    public OfficeProcess observeOffice(OfficeProcess office) {
        requireNonNull(recorder, "recordCommits must precede observeOffice");
        observers.put(
                office, new OfficeObserver(office.getDatabase(), getObservationLog(office), OBSERVATION_INTERVAL));
        return office;
    }

    public OfficeProcess startObservedOffice(String officeId, DatabaseKind kind) {
        return observeOffice(cluster.startOffice(officeId, kind));
    }

    /** Waits until {@code parked list} shows exactly {@code expectedEntries}, each as {@code STATE TABLE KEY}. */
    public void awaitExceptions(String... expectedEntries) {
        Awaitility.await()
                .atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(500))
                .dontCatchUncaughtExceptions()
                .untilAsserted(() -> assertThat(readJson("parked", "list"))
                        .map(entry -> entry.path("state").asText() + " "
                                + entry.path("table").asText() + " "
                                + entry.path("key").asText())
                        .containsExactlyInAnyOrder(expectedEntries));
    }

    /** Executes {@code sql} at the source as one transaction. */
    public void commitSql(String sql) {
        runTransaction(sql, connection -> Queries.execute(connection, sql));
    }

    /** Executes {@code sql} at the source and leaves the transaction open. */
    public Connection beginTransaction(String sql) throws SQLException {
        Connection connection = source.connect();
        connection.setAutoCommit(false);
        Queries.execute(connection, sql);
        return connection;
    }

    public void commitTransaction(Connection connection, String name) throws SQLException {
        if (recorder == null) {
            connection.commit();
        } else {
            recorder.commitTransaction(connection, name);
        }
    }

    private void runTransaction(String name, Queries.ConnectionAction action) {
        try (Connection connection = beginTransaction("")) {
            action.run(connection);
            commitTransaction(connection, name);
        } catch (SQLException e) {
            throw new IllegalStateException(e.getMessage() + " in: " + name, e);
        }
    }

    /** Runs {@code wait} for every running office, and asserts that each then holds exactly its slice. */
    public void awaitExactSlices() {
        awaitExactSlices(cluster.getOffices().stream()
                .filter(office -> office.isAlive() || office.hasExitedUnexpectedly())
                .toList());
    }

    public void awaitExactSlices(List<OfficeProcess> offices) {
        cluster.waitForOffices(offices);
        for (OfficeProcess office : offices) {
            assertThat(getOracle().findDifferences(office)).as(office.getName()).isEmpty();
        }
    }

    /** Runs {@code slicerelay ARGUMENTS --json} and parses its output. */
    public JsonNode readJson(String... arguments) {
        String[] jsonArguments =
                Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray(String[]::new);
        try {
            return new ObjectMapper()
                    .readTree(cluster.runHelperCommand(jsonArguments).stdout());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Precedes the test's own clean-up, which may stop its servers. */
    @Override
    public void afterTestExecution(ExtensionContext context) {
        if (hasFailed(context) && diagnosticsLine.isEmpty()) {
            diagnosticsLine = Diagnostics.saveState(cluster);
        }
    }

    /** Returns whether the test has failed, and not merely been skipped. */
    public static boolean hasFailed(ExtensionContext context) {
        return context.getExecutionException()
                .filter(failure -> !(failure instanceof TestAbortedException))
                .isPresent();
    }

    @Override
    public void afterEach(ExtensionContext context) {
        try (cluster) {
            // JUnit skips that callback after a failed set-up.
            afterTestExecution(context);
            observers.values().forEach(OfficeObserver::close);
            List<String> problems = new ArrayList<>();
            for (OfficeProcess office : observers.keySet()) {
                problems.addAll(HistoryChecker.checkOffice(source, office.getOfficeId(), getObservationLog(office))
                        .violations());
            }
            problems.addAll(cluster.findNodeFailures(allowedWarnings));
            if (OptionalPrograms.isSkippedWithoutTag(context)) {
                problems.add("A test that needs an optional program must have @Tag(\"optional\"), or CI never runs it");
            }
            if (!problems.isEmpty() || hasFailed(context)) {
                throw new AssertionError(String.join("\n", problems) + diagnosticsLine + cluster.formatLogTails());
            }
        }
    }

    private Path getObservationLog(OfficeProcess office) {
        return cluster.getDirectory().resolve(office.getName() + ".observations");
    }
}
