package dev.slicerelay.office.apply.sqlite.storage;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Empties a WAL that overlapping readers never leave unused. That takes a pause of all commits for two read transactions: until
 * every reader has the latest snapshot, so that all frames can be copied, and then until all read only the database file.
 */
final class WalTruncation {
    /** How long only the office's own commits pause. That often suffices for the copy. */
    private static final Duration COPY_TIMEOUT = Duration.ofMillis(500);

    /** How long local writers may have to wait too. */
    private static final Duration LOCK_TIMEOUT = Duration.ofMillis(1500);

    /** SQLite waits for a reader's slot to be free, so it must look again when newer readers have taken that over. */
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);

    private WalTruncation() {}

    /** Returns false if another connection still uses the WAL after the timeouts. */
    static boolean awaitTruncation(SqlSession writer) throws SQLException {
        long deadlineNanos = System.nanoTime() + COPY_TIMEOUT.toNanos();
        while (CheckpointPass.copyFrames(writer) < CheckpointPass.countFrames(writer)
                && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
        }
        deadlineNanos = System.nanoTime() + LOCK_TIMEOUT.toNanos();
        do {
            long startNanos = System.nanoTime();
            if (tryTruncate(writer, RETRY_INTERVAL)) {
                return true;
            }
            // SQLite returns at once while another connection is checkpointing.
            LockSupport.parkNanos(startNanos + RETRY_INTERVAL.toNanos() - System.nanoTime());
        } while (System.nanoTime() - deadlineNanos < 0);
        return false;
    }

    static boolean tryTruncate(SqlSession writer, Duration busyTimeout) throws SQLException {
        writer.executeSql("PRAGMA busy_timeout = " + busyTimeout.toMillis());
        try {
            return writer.queryLong("PRAGMA wal_checkpoint(TRUNCATE)") == 0;
        } finally {
            writer.executeSql("PRAGMA busy_timeout = " + SqliteSessions.BUSY_TIMEOUT_MILLIS);
        }
    }
}
