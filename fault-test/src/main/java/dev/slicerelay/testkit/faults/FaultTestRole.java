package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.AllowedWarnings;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.NodeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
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
    static void checkNodes(LocalCluster cluster, AllowedWarnings allowedWarnings, RunReport report) {
        cluster.findNodeFailures(allowedWarnings).forEach(report::addFailure);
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
