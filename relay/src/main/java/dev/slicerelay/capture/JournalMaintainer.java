package dev.slicerelay.capture;

import dev.slicerelay.source.LocalCommits;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Holds one relay's lease on the journal, and reclaims what no lease needs. Every relay runs one, on its own thread.
 * Leases affect only how often a relay must rebuild: readers detect a gap by themselves.
 */
final class JournalMaintainer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(JournalMaintainer.class);
    private static final long MAX_PERIOD_MILLIS = 5_000;
    private static final long MAX_ROTATION_INTERVAL_MILLIS = 30_000;
    private static final long NO_LEASE = Long.MAX_VALUE;

    private final Source source;
    private final String readerName;
    private final Duration retention;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("journal-maintenance").daemon().factory());

    private volatile @Nullable Progress durableProgress;
    private volatile @Nullable Progress readProgress;
    private volatile boolean reading;
    private volatile OptionalLong blockedSinceNanos = OptionalLong.empty();

    // Owned by the executor's thread.
    private final StateTableVacuum vacuum = new StateTableVacuum();

    // Guarded by this.
    private Progress storedLease = new Progress(NO_LEASE, 0);

    @FunctionalInterface
    private interface Task {
        void runOn(Connection connection) throws SQLException;
    }

    private record Progress(long horizon, long nanos) {
        boolean isYoungerThan(Duration age) {
            return System.nanoTime() - nanos < age.toNanos();
        }
    }

    JournalMaintainer(Source source, String readerName, Duration retention) {
        this.source = source;
        this.readerName = readerName;
        this.retention = retention;
    }

    void start() {
        long periodMillis = Math.clamp(retention.toMillis() / 8, 1, MAX_PERIOD_MILLIS);
        var _ = executor.scheduleWithFixedDelay(
                () -> runTask(this::maintainJournal), periodMillis, periodMillis, TimeUnit.MILLISECONDS);
        long rotationMillis = getRotationIntervalMillis();
        var _ = executor.scheduleWithFixedDelay(
                () -> runTask(vacuum::vacuumTables), rotationMillis, rotationMillis, TimeUnit.MILLISECONDS);
    }

    private long getRotationIntervalMillis() {
        return Math.clamp(retention.toMillis() / 4, 1, MAX_ROTATION_INTERVAL_MILLIS);
    }

    void setDurableHorizon(long horizon) {
        durableProgress = new Progress(horizon, System.nanoTime());
    }

    /** Keeps the records after {@code horizon} until {@link #finishRead}, however long a table copy takes. */
    void beginRead(long horizon) {
        readProgress = new Progress(horizon, System.nanoTime());
        reading = true;
    }

    void finishRead(long horizon) {
        readProgress = new Progress(horizon, System.nanoTime());
        reading = false;
    }

    /** Leases the latest horizon immediately, instead of the checkpoint that the rebuild discards. */
    void beginRebuild(Connection connection) throws SQLException {
        durableProgress = null;
        beginRead(Sql.queryLong(connection, Sql.getResource(JournalMaintainer.class, "read-latest-number.sql")));
        renewLease(connection);
    }

    /** Ends a read that failed, without extending the lease. */
    void abortRead() {
        reading = false;
    }

    /** States whether capture waits for an operator. After one retention in that state, unread records are reclaimed too. */
    void setBlocked(boolean blocked) {
        blockedSinceNanos =
                blocked ? OptionalLong.of(blockedSinceNanos.orElseGet(System::nanoTime)) : OptionalLong.empty();
    }

    private void runTask(Task task) {
        try (Connection connection = source.getConnection();
                LocalCommits _ = LocalCommits.openScope(connection)) {
            task.runOn(connection);
        } catch (SQLException e) {
            boolean expected = executor.isShutdown() || Retries.isContention(e) || Source.isConnectionFailure(e);
            LOG.atLevel(expected ? Level.DEBUG : Level.WARN)
                    .log("Journal maintenance failed and will be retried: {}", e.getMessage());
        }
    }

    private void maintainJournal(Connection connection) throws SQLException {
        if (!renewLease(connection)) {
            return;
        }
        long nowNanos = System.nanoTime();
        if (nowNanos - blockedSinceNanos.orElse(nowNanos) > retention.toNanos()) {
            Sql.executeUpdate(
                    connection, Sql.getResource(JournalMaintainer.class, "discard-horizons.sql"), retention.toMillis());
        }
        // Pruning commits first, because readers take the existence of their horizon as proof of coverage.
        Sql.executeUpdate(connection, Sql.getResource(JournalMaintainer.class, "prune-horizons.sql"));
        Sql.executeUpdate(connection, Sql.getResource(JournalMaintainer.class, "truncate-segments.sql"));
        Sql.executeUpdate(
                connection,
                Sql.getResource(JournalMaintainer.class, "rotate-journal.sql"),
                getRotationIntervalMillis());
    }

    /** Returns false if this relay needs no record. */
    private synchronized boolean renewLease(Connection connection) throws SQLException {
        long horizon = chooseLeasedHorizon();
        if (horizon == NO_LEASE) {
            return false;
        }
        if (horizon != storedLease.horizon() || !storedLease.isYoungerThan(retention.dividedBy(8))) {
            Sql.executeUpdate(
                    connection,
                    Sql.getResource(JournalMaintainer.class, "renew-lease.sql"),
                    readerName,
                    horizon,
                    retention.toMillis());
            storedLease = new Progress(horizon, System.nanoTime());
        }
        return true;
    }

    /** A relay that no longer checkpoints keeps only its unread records, and one that no longer reads keeps none. */
    private long chooseLeasedHorizon() {
        Progress durable = durableProgress;
        Progress read = readProgress;
        return Math.min(
                durable != null && durable.isYoungerThan(retention) ? durable.horizon() : NO_LEASE,
                read != null && (reading || read.isYoungerThan(retention)) ? read.horizon() : NO_LEASE);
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
