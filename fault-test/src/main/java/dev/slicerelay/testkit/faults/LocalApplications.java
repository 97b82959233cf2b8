package dev.slicerelay.testkit.faults;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.localdata.LocalApplication;
import dev.slicerelay.testkit.localdata.LocalApplication.CheckResult;
import dev.slicerelay.testkit.localdata.StockSource;
import dev.slicerelay.testkit.oracle.ResolvedRules;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/** The applications with local data, each with a thread that writes and reads. A run without {@code --local-data} has none. */
final class LocalApplications implements AutoCloseable {
    private static final String VIOLATION_COUNTER = "local snapshots in violation";
    private static final String STATE_COUNTER_PREFIX = "rows seen as ";
    private static final int MAX_DESCRIBED_VIOLATIONS = 8;
    private static final int MAX_PAUSE_MILLIS = 1_500;
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

    private final LocalCluster cluster;
    private final RunReport report;
    private final BackgroundTasks tasks;
    private final Map<OfficeProcess, LocalApplication> applications = new LinkedHashMap<>();
    private volatile boolean isHistoryInDoubt;

    LocalApplications(LocalCluster cluster, RunReport report) {
        this.cluster = cluster;
        this.report = report;
        tasks = new BackgroundTasks(report);
    }

    /** Waits for the first loads, and starts an application at each office. Every second one also has a trigger on updates. */
    void startApplications(List<String> officeIds, SplittableRandom seeds) {
        cluster.waitForOffices(cluster.getOffices());
        for (OfficeProcess office : cluster.getOffices()) {
            LocalApplication application =
                    new LocalApplication(office.getOfficeId(), officeIds, office.getDatabase(), seeds.split());
            application.createObjects(applications.size() % 2 == 1);
            applications.put(office, application);
            SplittableRandom random = seeds.split();
            tasks.startTask(() -> {
                while (tasks.sleepUnlessClosed(Duration.ofMillis(random.nextInt(MAX_PAUSE_MILLIS)))) {
                    report.addCount("local commits", application.commitRandomChange() ? 1 : 0);
                    checkSnapshot(office, application);
                }
            });
        }
    }

    private Optional<CheckResult> checkSnapshot(OfficeProcess office, LocalApplication application) {
        if (isHistoryInDoubt) {
            application.forgetSnapshot();
        }
        Optional<CheckResult> result = application.checkSnapshot();
        result.ifPresent(checked -> {
            report.addCount("local snapshots checked", 1);
            checked.exceptionStates().forEach(state -> report.addCount(STATE_COUNTER_PREFIX + state, 1));
            List<String> violations = checked.violations();
            report.addCount(VIOLATION_COUNTER, violations.isEmpty() ? 0 : 1);
            if (!violations.isEmpty() && report.getCount(VIOLATION_COUNTER) <= MAX_DESCRIBED_VIOLATIONS) {
                report.addFailure(office.getName() + " has " + violations.size() + " violations at stock version "
                        + checked.version() + ":\n    "
                        + String.join(
                                "\n    ",
                                violations.stream()
                                        .limit(MAX_DESCRIBED_VIOLATIONS)
                                        .toList()));
            }
        });
        return result;
    }

    /** Runs {@code replaceFiles} while the application of {@code office}, if it has one, has no connection. */
    void replaceDatabase(OfficeProcess office, Runnable replaceFiles) {
        Optional.ofNullable(applications.get(office))
                .ifPresentOrElse(application -> application.replaceDatabase(replaceFiles), replaceFiles);
    }

    /** Offices may return to older rows during {@code failover}. */
    void runLossOfHistory(Runnable failover) {
        isHistoryInDoubt = true;
        failover.run();
        applications.values().forEach(LocalApplication::forgetSnapshot);
        isHistoryInDoubt = false;
    }

    /** Checks the report of the exceptions, and that all clear once their causes are gone. Writes and faults must have ended. */
    void checkExceptions(List<String> officeIds) {
        tasks.close();
        if (applications.isEmpty()) {
            return;
        }
        List.of("parked", "held", "retained").stream()
                .filter(state -> report.getCount(STATE_COUNTER_PREFIX + state) == 0)
                .forEach(state -> report.addFailure("No application has seen a " + state + " row"));
        cluster.waitForOffices(cluster.getOffices());
        // A retry may still remove the rows whose notes were just deleted.
        Polling.waitUntil("parked list has each device's exceptions", RETRY_TIMEOUT, this::isReportComplete);
        try (Connection connection = cluster.getSource().connect()) {
            connection.setAutoCommit(false);
            new StockSource(officeIds).writeNextVersion(connection, false);
            connection.commit();
        } catch (SQLException e) {
            throw new IllegalStateException("Cannot correct the refused rows: " + e.getMessage(), e);
        }
        applications
                .values()
                .forEach(application ->
                        Polling.waitUntil("the notes are deleted", RETRY_TIMEOUT, application::commitDeletionOfNotes));
        Polling.waitUntil(
                "no office has an exception",
                RETRY_TIMEOUT,
                () -> applications.entrySet().stream()
                        .allMatch(entry -> checkSnapshot(entry.getKey(), entry.getValue())
                                .filter(result -> result.exceptionStates().isEmpty())
                                .isPresent()));
    }

    private boolean isReportComplete() {
        JsonNode entries = ResolvedRules.parseYaml(
                cluster.runCommand("parked", "list", "--json").requireSuccess());
        return applications.entrySet().stream().allMatch(entry -> {
            OfficeProcess office = entry.getKey();
            checkSnapshot(office, entry.getValue());
            return entry.getValue()
                    .matchesReport(entries.valueStream()
                            .filter(row -> office.getName().equals(formatNodeName(row)))
                            .toList());
        });
    }

    private static String formatNodeName(JsonNode entry) {
        String device = entry.path("device").asText("");
        return LocalCluster.formatOfficeName(entry.path("office").asText() + (device.isEmpty() ? "" : "-" + device));
    }

    @Override
    public void close() {
        tasks.close();
    }
}
