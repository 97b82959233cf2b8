package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.NodeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Mixin;

/** A subcommand of the fault test, which ends by writing its report. */
abstract class FaultTestRole implements Callable<Integer> {
    static final String DEFAULT_SOURCE_PORT = "9432";
    static final String DEFAULT_RELAY_PORT = "9440";

    private static final Logger LOG = LoggerFactory.getLogger(FaultTestRole.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    @Mixin
    DirectoryOptions directories;

    abstract void runRole(RunReport report);

    @Override
    public Integer call() {
        RunReport report = new RunReport(directories.outputDirectory);
        try {
            runRole(report);
        } catch (RuntimeException e) {
            LOG.error("The run was aborted", e);
            report.addFailure(String.valueOf(e.getMessage()));
        }
        return report.writeResult();
    }

    /** Waits until {@code condition} is true, the run has failed or a node of {@code cluster} has exited by itself. */
    static void runUntil(LocalCluster cluster, RunReport report, BooleanSupplier condition) {
        while (!report.hasFailed()
                && cluster.getNodes().stream().noneMatch(NodeProcess::hasExitedUnexpectedly)
                && !condition.getAsBoolean()) {
            Polling.sleep(POLL_INTERVAL);
        }
    }

    /** Fails the run for each node that exited by itself or logged a warning that no injected fault explains. */
    static void checkNodes(LocalCluster cluster, RunReport report) {
        List<String> expectedWarnings = new ArrayList<>(
                List.of(FaultWarnings.RELAY_NOT_READY, FaultWarnings.LOST_RELAY, FaultWarnings.LOST_DATABASE));
        // A kill or a power loss alone must never leave a damaged file.
        if (report.getCount(FaultInjector.KIND_COUNTER_PREFIX + FaultCatalog.BIT_FLIP) > 0) {
            expectedWarnings.add(FaultWarnings.DAMAGED_RELAY_DISK);
        }
        if (Stream.of(SourceFailover.Kind.SPLIT_BRAIN, SourceFailover.Kind.LOST_COMMITS)
                .anyMatch(kind -> report.getCount(FaultInjector.KIND_COUNTER_PREFIX + kind.label) > 0)) {
            expectedWarnings.add(FaultWarnings.FOREIGN_HISTORY);
        }
        cluster.findNodeFailures(expectedWarnings.stream().map(Pattern::compile).toList())
                .forEach(report::addFailure);
    }

    static String addDefaultPort(String address, String port) {
        return address.contains(":") ? address : address + ":" + port;
    }

    /** Reads a boolean column of {@code fault_test.run}; false while the source is unreachable or not set up. */
    static boolean readRunFlag(Database source, String columnName) {
        try (Connection connection = new Database(source.jdbcUrl() + "&socketTimeout=5").connect()) {
            return !Queries.queryStrings(connection, "SELECT 1 FROM fault_test.run WHERE " + columnName)
                    .isEmpty();
        } catch (SQLException e) {
            return false;
        }
    }
}
