package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.localdata.StockSource;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** An operator's pauses and revocations, which check their own effect. They need the stock tables, whose version dates a state. */
record OperatorFaults(LocalCluster cluster, RunReport report) {
    /** A failover may lose a pause or a revocation, so no fault of such a kind runs during one. */
    static final String KIND_PREFIX = "operator ";

    private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(2);

    /** No commit after {@code pause} may reach {@code office} before {@code resume}. */
    InjectableFault createPauseFault(OfficeProcess office) {
        AtomicLong pausedVersion = new AtomicLong();
        return new InjectableFault(
                KIND_PREFIX + "pause",
                office.getName(),
                false,
                _ -> {
                    retryCommand("pause", "--office", office.getOfficeId());
                    pausedVersion.set(readVersion(cluster.getSource()));
                },
                () -> {
                    long version = readVersion(office.getDatabase());
                    if (version > pausedVersion.get()) {
                        report.addFailure(office.getName() + " has stock version " + version
                                + ", although it was paused at version " + pausedVersion);
                    }
                    retryCommand("resume", "--office", office.getOfficeId());
                });
    }

    /** {@code office} must exit with status 1, and continue with a new token. It must follow only relays, and have no named device. */
    InjectableFault createRevocationFault(OfficeProcess office) {
        return new InjectableFault(
                KIND_PREFIX + "revocation",
                office.getName(),
                true,
                _ -> {
                    retryCommand("token", "revoke", "--office", office.getOfficeId());
                    int exitStatus = office.awaitExit();
                    if (exitStatus != 1) {
                        report.addFailure(
                                office.getName() + " has the exit status " + exitStatus + " after a revocation");
                    }
                },
                () -> {
                    FileTrees.writeText(
                            office.getTokenFile(), retryCommand("token", "create", "--office", office.getOfficeId()));
                    office.start();
                });
    }

    /** The source may be down meanwhile. */
    private String retryCommand(String... arguments) {
        AtomicReference<String> output = new AtomicReference<>("");
        Polling.waitUntil(String.join(" ", arguments) + " succeeds", COMMAND_TIMEOUT, () -> {
            CommandResult result = cluster.runCommand(arguments);
            output.set(result.stdout());
            return result.exitStatus() == 0;
        });
        return String.valueOf(output.get());
    }

    private static long readVersion(Database database) {
        AtomicLong version = new AtomicLong();
        Polling.waitUntil(database.getTarget() + " answers", COMMAND_TIMEOUT, () -> {
            try (Connection connection = database.connect()) {
                version.set(StockSource.readVersion(connection));
                return true;
            } catch (SQLException e) {
                if (!Queries.isTransient(e)) {
                    throw new IllegalStateException("Cannot read the stock version: " + e.getMessage(), e);
                }
                return false;
            }
        });
        return version.get();
    }
}
