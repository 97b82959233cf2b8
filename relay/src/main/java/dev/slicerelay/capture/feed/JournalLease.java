package dev.slicerelay.capture.feed;

import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * One relay's claim on the journal. It expires by the age of the records that it keeps, whatever state the relay is in. Only
 * a table copy that makes progress extends it, because a rebuild that is longer than the retention could otherwise never end.
 * Leases affect only how often a relay must rebuild: readers detect a gap by themselves.
 *
 * <p>The capture thread reports progress, and any thread may renew.
 */
final class JournalLease {
    /** Covers the computation of all slices, which follows the last copied row. */
    private static final Duration COPY_STALL_TIMEOUT = Duration.ofMinutes(10);

    private final String readerName;
    private final Duration retention;

    // Horizons start at 1, so 0 leases nothing.
    private volatile long durableHorizon;
    private volatile long readHorizon;

    /** When the last copy ended, or when the one in progress counts as stalled. */
    private volatile OptionalLong copyEndNanos = OptionalLong.empty();

    private volatile boolean copying;

    JournalLease(String readerName, Duration retention) {
        this.readerName = readerName;
        this.retention = retention;
    }

    void setDurableHorizon(long horizon) {
        durableHorizon = horizon;
    }

    /** States that the sink has committed {@code horizon}, which ends a copy. */
    void setReadHorizon(long horizon) {
        readHorizon = horizon;
        if (copying) {
            copying = false;
            copyEndNanos = OptionalLong.of(System.nanoTime());
        }
    }

    /** Leases the latest horizon immediately, instead of the checkpoint that the rebuild discards. */
    void beginRebuild(Connection connection) throws SQLException {
        durableHorizon = 0;
        readHorizon = Sql.queryLong(connection, Sql.getResource(JournalLease.class, "read-latest-number.sql"));
        beginCopy();
        renewLease(connection);
    }

    void beginCopy() {
        copying = true;
        recordProgress();
    }

    /** Extends the lease if a copy is in progress. Its threads call this. */
    void recordProgress() {
        if (copying) {
            copyEndNanos = OptionalLong.of(System.nanoTime() + COPY_STALL_TIMEOUT.toNanos());
        }
    }

    /** Ends a copy that has failed, without extending the lease. */
    void abortCopy() {
        if (copying) {
            copying = false;
            copyEndNanos = OptionalLong.empty();
        }
    }

    synchronized void renewLease(Connection connection) throws SQLException {
        OptionalLong endNanos = copyEndNanos;
        Long millisSinceCopy = endNanos.isEmpty()
                ? null
                : TimeUnit.NANOSECONDS.toMillis(Math.max(0, System.nanoTime() - endNanos.getAsLong()));
        Sql.executeUpdate(
                connection,
                Sql.getResource(JournalLease.class, "renew-lease.sql"),
                readerName,
                retention.toMillis(),
                millisSinceCopy,
                durableHorizon,
                readHorizon);
    }
}
