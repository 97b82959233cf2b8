package dev.slicerelay.testkit.faults;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.Diagnostics;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.history.CommitRecorder;
import dev.slicerelay.testkit.history.HistoryChecker;
import dev.slicerelay.testkit.history.OfficeObserver;
import dev.slicerelay.testkit.history.SourceBranch;
import dev.slicerelay.testkit.oracle.ResolvedRules;
import dev.slicerelay.testkit.oracle.SliceOracle;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** The offices on this machine, each with an observer, and the checks at the end of a run. */
final class ObservedOffices implements AutoCloseable {
    private static final Duration MAX_OBSERVATION_INTERVAL = Duration.ofMillis(400);
    private static final String ARRIVAL_ORDER_QUERY =
            "SELECT count(*) FROM sqlite_schema t, pragma_index_list(t.name) i, pragma_index_xinfo(i.name) c"
                    + " WHERE t.type = 'table' AND t.name NOT LIKE '%slicerelay%' AND i.origin = 'pk' AND c.cid = -1";
    private static final String CONVERGENCE_TIMEOUT = "60s";

    private final LocalCluster cluster;
    private final AddedTables addedTables;
    private final RunReport report;
    private final PostgresServer officeServer;
    private final Map<OfficeProcess, OfficeObserver> observers = new LinkedHashMap<>();

    ObservedOffices(LocalCluster cluster, AddedTables addedTables, RunReport report) {
        this.addedTables = addedTables;
        this.cluster = cluster;
        this.report = report;
        officeServer = PostgresServer.open(cluster.getDirectory().resolve("office-postgres"), Map.of());
    }

    /** Returns the server of the PostgreSQL offices. */
    PostgresServer getOfficeServer() {
        return officeServer;
    }

    OfficeObserver getObserver(OfficeProcess office) {
        return requireNonNull(observers.get(office));
    }

    /** Starts an office. The second of every three uses PostgreSQL, and the others SQLite. The third of six never merges pages,
     * and the first and the fourth store each table with scattered keys in arrival order. */
    OfficeProcess startOffice(String officeId, List<String> relayAddresses) {
        Database database = observers.size() % 3 == 1
                ? openPostgresDatabase("office_" + observers.size())
                : cluster.createOfficeDatabase(officeId, DatabaseKind.SQLITE);
        String[] options = observers.size() % 6 == 2 ? new String[] {"--no-page-merge"} : new String[0];
        List<String> javaOptions = observers.size() % 6 == 0 || observers.size() % 6 == 3
                ? List.of("-Dslicerelay.minArrivalOrderRows=1")
                : List.of();
        return observeOffice(cluster.startOffice(javaOptions, officeId, database, relayAddresses, options));
    }

    OfficeProcess startDevice(String officeId, String deviceName, List<String> relayAddresses) {
        return observeOffice(cluster.startDevice(officeId, deviceName, relayAddresses));
    }

    private OfficeProcess observeOffice(OfficeProcess office) {
        observers.put(
                office,
                new OfficeObserver(
                        office.getDatabase(),
                        AddedTables::isUnrecordedTable,
                        getObservationLog(office.getName(), report),
                        MAX_OBSERVATION_INTERVAL));
        return office;
    }

    private Database openPostgresDatabase(String name) {
        boolean exists = officeServer
                .getDatabase("postgres")
                .queryRows("SELECT datname FROM pg_database")
                .contains(name);
        return exists ? officeServer.getDatabase(name) : officeServer.createDatabase(name);
    }

    long countObservedStates() {
        return observers.values().stream()
                .mapToLong(OfficeObserver::getStateCount)
                .sum();
    }

    /** Returns once every office has changed, or {@code owner} is closed. */
    void awaitFirstLoads(BackgroundTasks owner) {
        while (observers.values().stream().anyMatch(observer -> observer.getStateCount() < 2)) {
            if (!owner.sleepUnlessClosed(MAX_OBSERVATION_INTERVAL)) {
                return;
            }
        }
    }

    /** Checks that every office applies, in time, what has committed so far, and returns whether it has. Faults must have healed. */
    boolean checkConvergence() {
        long startNanos = System.nanoTime();
        List<String> arguments = new ArrayList<>(List.of("wait", "--timeout", CONVERGENCE_TIMEOUT));
        observers.keySet().forEach(office -> arguments.addAll(List.of("--office", office.getOfficeId())));
        CommandResult wait = cluster.runCommand(arguments.toArray(String[]::new));
        long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        report.logEvent("wait took " + millis + " ms");
        report.recordMaximum("milliseconds to converge, at most", millis);
        if (wait.exitStatus() != 0) {
            report.addFailure("The offices did not converge within " + CONVERGENCE_TIMEOUT + ": " + wait.stdout()
                    + wait.stderr() + cluster.runCommand("status").stdout() + Diagnostics.saveState(cluster));
        }
        return wait.exitStatus() == 0;
    }

    /** As {@link #checkConvergence}, while writers run. Rules and foreign keys that were replaced before it then stop counting. */
    void checkActivation() {
        CommitRecorder.requireActivation(cluster.getSource(), this::checkConvergence);
    }

    /** Checks convergence, every observed state and the final state. Writes and faults must have ended. */
    void checkPromises() {
        checkPromises(List.of(new SourceBranch(cluster.getSource(), Instant.MAX)));
    }

    /** As {@link #checkPromises()}, for a source that has had the primaries {@code sources}. */
    void checkPromises(List<SourceBranch> sources) {
        checkConvergence();
        observers.values().forEach(OfficeObserver::close);
        observers.keySet().forEach(office -> checkHistory(sources, office.getOfficeId(), office.getName(), report));
        observers.keySet().stream()
                .filter(office -> office.getDatabase().isSqlite())
                .forEach(this::checkSqliteFile);
        observers.keySet().forEach(this::checkFinalState);
        String exceptions = cluster.runCommand("parked", "list", "--json").requireSuccess();
        if (!ResolvedRules.parseYaml(exceptions).isEmpty()) {
            report.addFailure("Offices with no local constraints report parked, held or retained rows: " + exceptions);
        }
    }

    static void checkHistory(List<SourceBranch> sources, String officeId, String nodeName, RunReport report) {
        HistoryChecker.CheckResult checkResult =
                HistoryChecker.checkOffice(sources, officeId, getObservationLog(nodeName, report));
        report.addCount("office states checked", checkResult.stateCount());
        report.addCount("office states in violation", checkResult.violationCount());
        checkResult.violations().forEach(violation -> report.addFailure(nodeName + ": " + violation));
        if (checkResult.stateCount() < 2) {
            report.addFailure("The observer saw no change at " + nodeName);
        }
    }

    /** Observers read no index and no free page, which a page merge also writes. */
    private void checkSqliteFile(OfficeProcess office) {
        report.addCount("page merges", countLogLines(office, " as a page merge "));
        report.addCount("page merges through the WAL", countLogLines(office, "A page merge writes through the WAL"));
        report.addCount(
                "tables in arrival order at the end", office.getDatabase().queryLong(ARRIVAL_ORDER_QUERY));
        List<String> problems = office.getDatabase().queryRows("PRAGMA integrity_check(8)");
        if (!problems.equals(List.of("ok"))) {
            report.addCount("office states in violation", 1);
            report.addFailure("The file of office " + office.getOfficeId() + " is corrupt: " + problems);
        }
    }

    private static long countLogLines(OfficeProcess office, String text) {
        return office.readLog().lines().filter(line -> line.contains(text)).count();
    }

    private void checkFinalState(OfficeProcess office) {
        String rulesText = CommitRecorder.readCurrentRules(cluster.getSource());
        List<String> differences =
                new SliceOracle(cluster.getSource(), addedTables.appendRules(rulesText)).findDifferences(office);
        if (!differences.isEmpty()) {
            report.addFailure("Office " + office.getOfficeId() + " differs from its final slice:\n    "
                    + differences.stream().limit(8).collect(Collectors.joining("\n    ")));
        }
    }

    private static Path getObservationLog(String nodeName, RunReport report) {
        return report.getOutputDirectory().resolve(nodeName + ".observations");
    }

    @Override
    public void close() {
        observers.values().forEach(OfficeObserver::close);
        observers.keySet().forEach(OfficeProcess::kill);
        officeServer.close();
    }
}
