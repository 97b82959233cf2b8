package dev.slicerelay.office.apply.sqlite.storage;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.sqlitefile.wal.CheckpointExclusion;
import dev.slicerelay.sqlitefile.wal.NativeFile;
import java.io.IOException;
import java.nio.channels.FileLock;
import java.sql.SQLException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.core.DB;

/**
 * Begins write transactions so that none restarts the WAL while another process is checkpointing.
 *
 * <p>A checkpoint of SQLite before 3.51.3 does not notice such a restart. It marks frames of the new WAL as copied, which
 * corrupts the file. A transaction restarts the WAL only if all of it was checkpointed when the transaction began, so such a
 * transaction also holds the checkpoint lock. That costs other processes nothing, since they have no frame to copy.
 */
public final class WriteLock {
    private static final long RETRY_INTERVAL_MILLIS = 2;
    private static final long LONG_TRANSACTION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** SQLite's busy handler polls every 100 ms, so a waiting application would miss a shorter pause after a long transaction. */
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(120);

    /** With a longer one, SQLite polls ever more rarely, and misses the short gaps between a busy application's transactions. */
    private static final int POLL_TIMEOUT_MILLIS = 3;

    private static final int LISTENER_INTERVAL_MILLIS = 500;
    private static final String LOCKED_MESSAGE = "database is locked by the checkpoint of another process";

    private final SqlSession session;
    private final WalIndexFile walIndex;
    private final WalCheckpointer checkpointer;
    private Runnable waitListener = () -> {};
    private @Nullable FileLock checkpointLock;
    private @Nullable CheckpointExclusion exclusion;
    private OptionalLong beginNanos = OptionalLong.empty();
    private long pauseEndNanos = System.nanoTime();

    WriteLock(SqlSession session, WalIndexFile walIndex, WalCheckpointer checkpointer) {
        this.session = session;
        this.walIndex = walIndex;
        this.checkpointer = checkpointer;
    }

    public void setWaitListener(Runnable listener) {
        waitListener = listener;
    }

    void beginTransaction() throws SQLException {
        while (pauseEndNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(pauseEndNanos - System.nanoTime());
        }
        for (long waitedMillis = 0;
                waitedMillis < SqliteSessions.BUSY_TIMEOUT_MILLIS;
                waitedMillis += RETRY_INTERVAL_MILLIS) {
            acquireLock();
            if (!walIndex.isRestartPossible() || tryLockCheckpoints()) {
                beginNanos = OptionalLong.of(System.nanoTime());
                return;
            }
            // The other checkpoint may be waiting for the write lock.
            session.executeUpdate("ROLLBACK");
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_INTERVAL_MILLIS));
        }
        throw new SQLException(LOCKED_MESSAGE);
    }

    private void acquireLock() throws SQLException {
        DB database = ((SQLiteConnection) session.getConnection()).getDatabase();
        database.busy_timeout(POLL_TIMEOUT_MILLIS);
        long startNanos = System.nanoTime();
        OptionalLong dataVersion = OptionalLong.empty();
        try {
            for (long listenerMillis = LISTENER_INTERVAL_MILLIS; ; ) {
                try {
                    session.executeUpdate("BEGIN IMMEDIATE");
                    return;
                } catch (SQLException e) {
                    long waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
                    if (e.getErrorCode() != SQLiteErrorCode.SQLITE_BUSY.code
                            || waitedMillis >= SqliteSessions.BUSY_TIMEOUT_MILLIS) {
                        throw e;
                    }
                    if (waitedMillis >= listenerMillis) {
                        listenerMillis = waitedMillis + LISTENER_INTERVAL_MILLIS;
                        waitListener.run();
                        // An application that commits and takes the lock again leaves gaps of microseconds, which
                        // sleeping polls miss.
                        OptionalLong previousVersion = dataVersion;
                        dataVersion = readDataVersion();
                        boolean hasCommits = previousVersion.isPresent()
                                && dataVersion.isPresent()
                                && !dataVersion.equals(previousVersion);
                        database.busy_timeout(hasCommits ? 0 : POLL_TIMEOUT_MILLIS);
                    }
                }
            }
        } finally {
            database.busy_timeout(SqliteSessions.BUSY_TIMEOUT_MILLIS);
        }
    }

    /** Returns nothing while another connection excludes readers too. */
    private OptionalLong readDataVersion() throws SQLException {
        try {
            return OptionalLong.of(session.queryLong("PRAGMA data_version"));
        } catch (SQLException e) {
            if (e.getErrorCode() != SQLiteErrorCode.SQLITE_BUSY.code) {
                throw e;
            }
            return OptionalLong.empty();
        }
    }

    /** Runs {@code writes}, which any connection of this process may commit, under the checkpoint lock. */
    void runWithoutCheckpoints(SqlSession.SqlAction writes) throws SQLException {
        for (long waitedMillis = 0; !tryLockCheckpoints(); waitedMillis += RETRY_INTERVAL_MILLIS) {
            if (waitedMillis >= SqliteSessions.BUSY_TIMEOUT_MILLIS) {
                throw new SQLException(LOCKED_MESSAGE);
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_INTERVAL_MILLIS));
        }
        try {
            writes.run();
        } finally {
            endTransaction();
        }
    }

    /** Returns null if another connection's checkpoint does not end within {@code timeout}. Needs Linux on x86-64. */
    @Nullable
    CheckpointExclusion excludeCheckpoints(NativeFile nativeWalIndex, Duration timeout) throws IOException {
        checkpointer.cancelPass();
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while ((exclusion = CheckpointExclusion.tryAcquire(nativeWalIndex)) == null
                && System.nanoTime() - deadlineNanos < 0) {
            // A blocking checkpoint may be waiting for a snapshot of this office.
            waitListener.run();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_INTERVAL_MILLIS));
        }
        return exclusion;
    }

    private boolean tryLockCheckpoints() throws SQLException {
        if (exclusion != null && exclusion.isHeld()) {
            return true;
        }
        // The lock belongs to the process, so the end of our own checkpoint would release it.
        checkpointer.awaitPass();
        try {
            checkpointLock = walIndex.tryLockCheckpoints();
            return checkpointLock != null;
        } catch (IOException e) {
            throw new SQLException("cannot lock the wal-index: " + e, e);
        }
    }

    /** Must follow the transaction's commit or rollback. */
    void endTransaction() throws SQLException {
        long nowNanos = System.nanoTime();
        if (nowNanos - beginNanos.orElse(nowNanos) > LONG_TRANSACTION_NANOS) {
            pauseEndNanos = nowNanos + PAUSE_NANOS;
        }
        beginNanos = OptionalLong.empty();
        try (FileLock _ = checkpointLock) {
            checkpointLock = null;
        } catch (IOException e) {
            throw new SQLException("cannot unlock the wal-index: " + e, e);
        }
    }
}
