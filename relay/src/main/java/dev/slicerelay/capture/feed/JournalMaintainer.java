package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.install.Installer;
import dev.slicerelay.control.OfficeTracker;
import dev.slicerelay.source.LocalCommits;
import dev.slicerelay.source.Retries;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Renews one relay's {@link JournalLease}, and reclaims what no lease needs. Every relay runs one, on its own thread. */
final class JournalMaintainer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(JournalMaintainer.class);
    private static final long MAX_PERIOD_MILLIS = 5_000;
    private static final long MAX_ROTATION_INTERVAL_MILLIS = 30_000;

    private final Source source;
    private final JournalLease lease;
    private final Duration retention;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("journal-maintenance").daemon().factory());

    private volatile OptionalLong blockedSinceNanos = OptionalLong.empty();

    // Owned by the executor's thread.
    private final StateTableVacuum vacuum = new StateTableVacuum();

    @FunctionalInterface
    interface Task {
        void runOn(Connection connection) throws SQLException;
    }

    JournalMaintainer(Source source, JournalLease lease, Duration retention) {
        this.source = source;
        this.lease = lease;
        this.retention = retention;
    }

    void start() {
        scheduleTask(this::maintainJournal, Math.clamp(retention.toMillis() / 8, 1, MAX_PERIOD_MILLIS));
        scheduleTask(vacuum::vacuumTables, getRotationIntervalMillis());
    }

    void scheduleTask(Task task, long periodMillis) {
        var _ = executor.scheduleWithFixedDelay(() -> runTask(task), periodMillis, periodMillis, TimeUnit.MILLISECONDS);
    }

    private long getRotationIntervalMillis() {
        return Math.clamp(retention.toMillis() / 4, 1, MAX_ROTATION_INTERVAL_MILLIS);
    }

    /** States whether capture waits for an operator. After one retention in that state, unread records are reclaimed too. */
    void setBlocked(boolean blocked) {
        blockedSinceNanos =
                blocked ? OptionalLong.of(blockedSinceNanos.orElseGet(System::nanoTime)) : OptionalLong.empty();
    }

    void submitTask(Task task) {
        executor.execute(() -> runTask(task));
    }

    private void runTask(Task task) {
        try (Connection connection = source.getConnection();
                LocalCommits _ = LocalCommits.openScope(connection)) {
            task.runOn(connection);
        } catch (SQLException e) {
            boolean expected = executor.isShutdown() || Retries.isContention(e) || Source.isConnectionFailure(e);
            LOG.atLevel(expected ? Level.DEBUG : Level.WARN)
                    .log("Journal maintenance failed and will be retried: {}", e.getMessage());
        } catch (RuntimeException | Error e) {
            // The executor would silently cancel all later runs.
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), e);
        }
    }

    private void maintainJournal(Connection connection) throws SQLException {
        lease.renewLease(connection);
        long nowNanos = System.nanoTime();
        if (nowNanos - blockedSinceNanos.orElse(nowNanos) > retention.toNanos()) {
            Sql.executeUpdate(
                    connection, Sql.getResource(JournalMaintainer.class, "discard-horizons.sql"), retention.toMillis());
        }
        // Pruning commits first, because readers take the existence of their horizon as proof of coverage.
        Sql.executeUpdate(
                connection,
                Sql.getResource(JournalMaintainer.class, "prune-horizons.sql"),
                trackUnleasedRecords(connection));
        Sql.executeUpdate(connection, Sql.getResource(JournalMaintainer.class, "truncate-segments.sql"));
        Sql.executeUpdate(connection, Sql.getResource(JournalMaintainer.class, "record-used-segments.sql"));
        Sql.executeUpdate(
                connection,
                Sql.getResource(JournalMaintainer.class, "rotate-journal.sql"),
                getRotationIntervalMillis());
        // A restore creates the triggers itself, and fails if they exist. A parallel one may create the marker first.
        if (!isBeingRestored(connection)) {
            Sql.executeUpdate(connection, Sql.getResource(Installer.class, "protect-segments.sql"));
        }
    }

    /**
     * Returns the horizon up to which the journal can be pruned if no relay leases it. A relay has tracked the offices table up to its
     * lease. Without one, the records that show a replaced office would otherwise be lost unread.
     */
    private static long trackUnleasedRecords(Connection connection) throws SQLException {
        long horizon = Sql.queryLong(connection, Sql.getResource(JournalMaintainer.class, "find-unleased-horizon.sql"));
        if (horizon > 0 && !isBeingRestored(connection)) {
            String _ = OfficeTracker.trackRecords(connection, 0, horizon);
        }
        return horizon;
    }

    private static boolean isBeingRestored(Connection connection) throws SQLException {
        return !Sql.queryOneRow(
                        connection, Sql.getResource(Horizons.class, "has-restore-marker.sql"), row -> row.getBoolean(1))
                || Installation.hasNewOrigin(connection);
    }

    /** Leaves the lease in place, so that a restart within the retention resumes from the checkpoint. */
    @Override
    public void close() {
        executor.shutdownNow();
        try {
            // Closing the connection pool under a running statement would log a stack trace.
            var _ = executor.awaitTermination(1, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
