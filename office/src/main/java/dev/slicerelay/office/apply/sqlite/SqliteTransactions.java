package dev.slicerelay.office.apply.sqlite;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.office.apply.MachineQueue;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.Transactions;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.schema.RollbackClauses;
import dev.slicerelay.office.apply.sqlite.schema.RollbackTriggers;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.office.apply.sqlite.storage.DatabaseFiles;
import dev.slicerelay.office.apply.sqlite.storage.WriteAheadLog;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteErrorCode;

/** The transactions of a SQLite connection, and the WAL of the one that writes. */
final class SqliteTransactions extends Transactions {
    /** Larger pages shorten a load through SQL, and enlarge the writes of each live delivery (journal/page-size.md). */
    private static final int LARGE_SLICE_PAGE_BYTES = 4096;

    private static final long MIN_LARGE_SLICE_ROW_COUNT = 2_000_000;
    private static final long MAX_MEMORY_JOURNAL_FILE_BYTES = 128L * 1024 * 1024;
    private static final int SMALL_SAVEPOINT_ROW_COUNT = 64;

    private final SqliteRowStatements rowStatements;
    private final SqliteWriteMonitor monitor;
    private final OrphanScanner orphans;
    private final RollbackTriggers rollbackTriggers;
    private final RollbackClauses rollbackClauses;
    private final MachineQueue queue = MachineQueue.forCurrentUser();
    /** Null for a reader, and for the writer of an {@code OverlayFile}. */
    private @Nullable WriteAheadLog log;

    private OptionalLong maxOrphanCount = OptionalLong.empty();
    private boolean enforcingForeignKeys = true;
    private boolean isWriting;
    private boolean hasSmallSavepoints;
    private Runnable lockWaitListener = () -> {};

    SqliteTransactions(
            Dialect dialect, SqliteRowStatements rowStatements, SqliteWriteMonitor monitor, @Nullable Path writtenFile)
            throws SQLException {
        super(dialect);
        this.rowStatements = rowStatements;
        this.monitor = monitor;
        orphans = new OrphanScanner(session);
        rollbackTriggers = new RollbackTriggers(session);
        rollbackClauses = new RollbackClauses(dialect);
        log = writtenFile == null ? null : WriteAheadLog.openLog(writtenFile, session, queue::isContended);
    }

    WriteAheadLog getLog() {
        return requireNonNull(log);
    }

    @Override
    public void setLockWaitListener(Runnable listener) {
        lockWaitListener = listener;
        getLog().writeLock().setWaitListener(listener);
    }

    /** The setting cannot change inside a transaction. */
    void setForeignKeys(boolean isEnforced) throws SQLException {
        if (enforcingForeignKeys != isEnforced) {
            session.executeSql("PRAGMA foreign_keys = " + isEnforced);
            enforcingForeignKeys = isEnforced;
        }
    }

    @Override
    public void beginTransaction(ForeignKeys foreignKeys, Workload workload) throws SQLException {
        setForeignKeys(foreignKeys == ForeignKeys.ENFORCED);
        isWriting = true;
        rollbackTriggers.beginTransaction();
        rollbackClauses.beginTransaction();
        hasSmallSavepoints = workload == Workload.TRIGGERS;
        if (hasSmallSavepoints
                || (workload == Workload.LOAD
                        && session.queryLong("PRAGMA page_count") * session.queryLong("PRAGMA page_size")
                                <= MAX_MEMORY_JOURNAL_FILE_BYTES)) {
            beginWithJournalInMemory();
        } else {
            beginWriting();
        }
        maxOrphanCount =
                foreignKeys == ForeignKeys.SCANNED ? OptionalLong.of(orphans.countAllOrphans()) : OptionalLong.empty();
    }

    /**
     * Once one statement's journal has spilled to a file, every later statement of the transaction writes there too.
     * A journal in memory prevents that. In a load it may have to hold a rebuilt index, so it is used only for small databases.
     */
    private void beginWithJournalInMemory() throws SQLException {
        session.executeSql("PRAGMA temp_store = MEMORY");
        try {
            beginWriting();
        } finally {
            // BEGIN has chosen the journal's storage. Sorts must still spill to files.
            session.executeSql("PRAGMA temp_store = FILE");
        }
    }

    private void beginWriting() throws SQLException {
        if (log == null) {
            session.executeUpdate("BEGIN IMMEDIATE");
        } else {
            log.beginTransaction();
        }
    }

    /** The end of each statement with a trigger walks the whole journal in memory, which has the pages of all open savepoints. */
    @Override
    public int getMaxSavepointRowCount() {
        return hasSmallSavepoints ? SMALL_SAVEPOINT_ROW_COUNT : Integer.MAX_VALUE;
    }

    @Override
    public boolean hasConcurrentWriters() {
        return false;
    }

    /** SQLite only counts deferred violations, and decrements the count when an older orphan is deleted or repaired. */
    @Override
    public boolean canMaskViolations() {
        return true;
    }

    @Override
    public void deferForeignKeys() throws SQLException {
        session.executeSql("PRAGMA defer_foreign_keys = ON");
    }

    @Override
    public SqlAction makeLocalConstraintsImmediate(BoundSchema schema) throws SQLException {
        rollbackTriggers.replaceTriggers();
        rollbackClauses.replaceClauses();
        Map<TableName, Long> initialCounts = new HashMap<>();
        for (TableName table : schema.getTablesWithUncheckedKeys()) {
            initialCounts.put(table, orphans.countOrphans(table));
        }
        return () -> {
            rowStatements.checkLocalReferences();
            for (Map.Entry<TableName, Long> initial : initialCounts.entrySet()) {
                if (orphans.countOrphans(initial.getKey()) > initial.getValue()) {
                    throw RejectedWriteException.forOrphan(initial.getKey());
                }
            }
        };
    }

    @Override
    public boolean mayHaveRollbackClause() throws SQLException {
        return session.hasRows("SELECT 1 FROM sqlite_schema WHERE type = 'table' AND sql LIKE '%CONFLICT%ROLLBACK%'");
    }

    @Override
    public void runWithoutTriggerRollbacks(SqlAction action) throws SQLException {
        RollbackTriggers triggers = new RollbackTriggers(session);
        triggers.replaceTriggers();
        action.run();
        triggers.restoreTriggers();
    }

    @Override
    public void commitTransaction() throws SQLException {
        if (maxOrphanCount.isPresent() && orphans.countAllOrphans() > maxOrphanCount.getAsLong()) {
            throw new RejectedWriteException("FOREIGN KEY constraint failed");
        }
        rowStatements.checkLocalReferences();
        rowStatements.dropGuards();
        rollbackTriggers.restoreTriggers();
        rollbackClauses.restoreClauses();
        if (log == null) {
            session.executeUpdate("COMMIT");
        } else {
            log.commitTransaction();
        }
        isWriting = false;
    }

    @Override
    public void rollbackTransaction() throws SQLException {
        rowStatements.discardLocalReferences();
        if (log == null) {
            SqliteSessions.rollbackSession(session);
        } else {
            log.rollbackTransaction();
        }
        // SQLite keeps the parsed schema of an edit of sqlite_schema, and would trust it if local DDL reached its
        // version.
        // After a reset it prepares every statement again, so the end of a read must not cause one.
        if (isWriting) {
            session.executeSql("PRAGMA writable_schema = RESET");
            isWriting = false;
        }
    }

    @Override
    public long markRowChanges() throws SQLException {
        return ((SQLiteConnection) session.getConnection()).getDatabase().total_changes();
    }

    @Override
    public boolean isUnchangedSince(long mark) throws SQLException {
        return markRowChanges() == mark;
    }

    /**
     * Only a VACUUM outside WAL mode changes the page size. A file keeps its size if it has local tables, whose rowids might
     * change, or if another connection has it open. After a failure, {@link SqliteBackend#openWriter} restores WAL mode.
     */
    @Override
    public void prepareStorage(long rowCount) throws SQLException {
        if (rowCount < MIN_LARGE_SLICE_ROW_COUNT
                || session.queryLong("PRAGMA page_size") != SqliteBackend.SQL_PAGE_BYTES
                || hasLocalTables()) {
            return;
        }
        DatabaseFiles files = getLog().files();
        getLog().checkpointer().awaitPass();
        files.requireUnchanged();
        log = null;
        files.close();
        enlargePages();
        log = WriteAheadLog.openLog(files.getPath(), session, queue::isContended);
        setLockWaitListener(lockWaitListener);
        // Reopening the WAL changes data_version, which would request an audit.
        long version = session.queryLong("PRAGMA data_version");
        if (!hasLocalTables()) {
            monitor.ignoreVersionChange(version);
        }
    }

    private void enlargePages() throws SQLException {
        try {
            session.executeSql("PRAGMA journal_mode = DELETE");
        } catch (SQLException e) {
            if (e.getErrorCode() == SQLiteErrorCode.SQLITE_BUSY.code) {
                return;
            }
            throw e;
        }
        session.executeSql("PRAGMA page_size = " + LARGE_SLICE_PAGE_BYTES);
        session.executeSql("VACUUM");
        // The statement commits only after its result row.
        session.scanRows("PRAGMA journal_mode = WAL", _ -> {});
    }

    /** Valid only before the first delivery, when no table is replicated. */
    private boolean hasLocalTables() throws SQLException {
        return session.hasRows("SELECT 1 FROM sqlite_schema WHERE tbl_name NOT GLOB ?", SqlText.OWN_PREFIX + "*");
    }

    void closeConnection() throws SQLException {
        if (log == null) {
            session.close();
        } else {
            try (monitor) {
                log.closeWriter(monitor::renewVerifiedState);
            }
        }
    }
}
