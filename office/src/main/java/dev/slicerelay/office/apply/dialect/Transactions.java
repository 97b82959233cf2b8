package dev.slicerelay.office.apply.dialect;

import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The transactions and savepoints of one connection. Not thread-safe. */
public abstract class Transactions {
    public static final String DEFERRED_FAILURE = "_slicerelay_deferred_failure";

    protected final Dialect dialect;
    protected final SqlSession session;

    /** How a transaction treats foreign keys. A database may enforce them regardless. */
    public enum ForeignKeys {
        ENFORCED,
        SUSPENDED,
        /** Suspended, but the commit fails if a scan finds more orphans than at the start. */
        SCANNED
    }

    /** What a transaction mostly does. It affects only speed. */
    public enum Workload {
        /** It inserts many rows, and migrates no table. */
        LOAD,
        /** It writes many rows that fire triggers, and migrates no table. */
        TRIGGERS,
        OTHER
    }

    protected Transactions(Dialect dialect) {
        this.dialect = dialect;
        session = dialect.getSession();
    }

    /** Starts an ordinary write transaction. */
    public void beginTransaction() throws SQLException {
        beginTransaction(ForeignKeys.ENFORCED, Workload.OTHER);
    }

    /** Starts a write transaction. */
    public abstract void beginTransaction(ForeignKeys foreignKeys, Workload workload) throws SQLException;

    /** Returns how many rows the open transaction should write within one savepoint. */
    public int getMaxSavepointRowCount() {
        return Integer.MAX_VALUE;
    }

    /** Makes each start of a transaction call {@code listener} repeatedly while it waits for a lock on the whole database. */
    public void setLockWaitListener(Runnable listener) {}

    /** Returns whether other connections can commit during a write transaction. */
    public abstract boolean hasConcurrentWriters();

    /** Returns whether an orphan that already exists can hide a new one from the check at commit. */
    public abstract boolean canMaskViolations();

    /** Makes {@link Dialect#readCatalogVersion} cover {@code tables}, even if no delivery has written them yet. */
    public void watchTables(List<Table> tables) {}

    /** Keeps other connections from writing or locking rows of {@code tables} during the transaction. Readers continue. */
    public void excludeWriters(List<Table> tables) throws SQLException {}

    /** Defers every foreign key that can be deferred until the end of the transaction. */
    public abstract void deferForeignKeys() throws SQLException;

    /** Makes local constraints fail a statement, not the transaction. Returns the check to run after each write. */
    public abstract SqlAction makeLocalConstraintsImmediate(BoundSchema schema) throws SQLException;

    /** Returns whether a local constraint may accept rows together that {@link #makeLocalConstraintsImmediate} has refused one by one. */
    public boolean canDeferLocalConstraints() {
        return false;
    }

    /** Reverts {@link #makeLocalConstraintsImmediate}, whose next call checks the writes in between. */
    public void deferLocalConstraints() throws SQLException {}

    /** Prepares {@link #queueDeferredFailure} for the rest of the transaction. Returns false if that is not available. */
    public boolean prepareDeferredFailure() throws SQLException {
        return false;
    }

    /** Queues a deferred check that runs after those of the earlier writes, and fails with {@link #DEFERRED_FAILURE} in its message. */
    public void queueDeferredFailure() throws SQLException {}

    public abstract void commitTransaction() throws SQLException;

    /** Rolls back the transaction, if one is open. */
    public abstract void rollbackTransaction() throws SQLException;

    public abstract long markRowChanges() throws SQLException;

    /** Returns whether the transaction can continue after an error with its rows as they were at {@code mark}. */
    public abstract boolean isUnchangedSince(long mark) throws SQLException;

    /**
     * Runs {@code action}, and undoes it if it fails. Returns its error, or null. Throws the error if it is transient or
     * has ended the transaction.
     */
    public @Nullable SQLException runInSavepoint(SqlAction action) throws SQLException {
        return runInSavepoint(action, false);
    }

    /** If {@code writesOnlyRows}, a failure that left no row changed needs no rollback. */
    public @Nullable SQLException runInSavepoint(SqlAction action, boolean writesOnlyRows) throws SQLException {
        long mark = markRowChanges();
        session.executeUpdate("SAVEPOINT _slicerelay");
        try {
            action.run();
        } catch (SQLException error) {
            if (dialect.classifyError(error) == Dialect.ErrorClass.TRANSIENT) {
                throw error;
            }
            try {
                if (!writesOnlyRows || !isUnchangedSince(mark)) {
                    rollbackToSavepoint();
                }
                session.executeUpdate("RELEASE _slicerelay");
                return error;
            } catch (SQLException rollbackError) {
                error.addSuppressed(rollbackError);
                throw error;
            }
        }
        session.executeUpdate("RELEASE _slicerelay");
        return null;
    }

    /** Returns false if no table has a constraint whose violation ends the transaction, whatever its savepoints. */
    public boolean mayHaveRollbackClause() throws SQLException {
        return false;
    }

    /** Runs {@code action} so that a local trigger's refusal ends only its statement. */
    public void runWithoutTriggerRollbacks(SqlAction action) throws SQLException {
        action.run();
    }

    /** Undoes the writes of the current {@link #runInSavepoint} action so far. */
    public void rollbackToSavepoint() throws SQLException {
        session.executeUpdate("ROLLBACK TO _slicerelay");
    }

    /** Adapts the storage to a slice of about {@code rowCount} rows, before its first delivery. It affects only speed. */
    public void prepareStorage(long rowCount) throws SQLException {}
}
