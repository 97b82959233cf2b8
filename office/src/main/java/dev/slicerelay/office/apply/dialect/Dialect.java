package dev.slicerelay.office.apply.dialect;

import dev.slicerelay.model.Table;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A connection to an office database, with everything in which SQLite and PostgreSQL differ. Not thread-safe. */
public interface Dialect extends AutoCloseable {
    /** What an error says about its cause. */
    enum ErrorClass {
        /** The disk, a lock or the connection. */
        TRANSIENT,
        /** The statement would fail for any row, as with a missing privilege. */
        STATEMENT,
        /** A constraint, trigger or type rejects a row. */
        REFUSAL,
        /** A row conflicts with another row, which a different change may still move. */
        CONFLICT;

        public boolean isCausedByRow() {
            return this == REFUSAL || this == CONFLICT;
        }
    }

    SqlSession getSession();

    RowStatements getRowStatements();

    SchemaStatements getSchemaStatements();

    LocalValueSyntax getLocalValueSyntax();

    TableName getTableName(Table table);

    boolean hasStateTable() throws SQLException;

    /** Returns whether a text column can store every character. */
    boolean hasUnicodeEncoding() throws SQLException;

    LocalCatalog readCatalog() throws SQLException;

    /** Returns a number that changes at least whenever a table or foreign key is added or dropped. */
    long readCatalogVersion() throws SQLException;

    WriteMonitor getWriteMonitor();

    /** Returns whether other connections can commit during a write transaction. */
    boolean hasConcurrentWriters();

    /** Returns whether an orphan that already exists can hide a new one from the check at commit. */
    boolean canMaskViolations();

    /** Scans for a row that violates {@code key}. A database that validates and enforces every key returns false. */
    boolean hasUndetectedOrphan(LocalCatalog.LocalForeignKey key) throws SQLException;

    /** Returns whether a transaction can suspend foreign keys, with no effect on readers or triggers. */
    boolean allowsBulkMode() throws SQLException;

    /** Precedes the writes of a transaction in bulk mode. */
    default void beginBulkMode() throws SQLException {}

    /** Returns whether dropping an index in a transaction has no effect on readers. */
    default boolean canDropIndexes() {
        return true;
    }

    /** Scans for a row that violates {@code key}, at the end of a transaction in bulk mode. */
    default boolean hasOrphanInBulkMode(LocalCatalog.LocalForeignKey key) throws SQLException {
        return hasUndetectedOrphan(key);
    }

    /** Starts a write transaction. If {@code suspendForeignKeys}, the database need not enforce foreign keys in it. */
    void beginTransaction(boolean suspendForeignKeys) throws SQLException;

    /** Keeps other connections from writing or locking rows of {@code tables} during the transaction. Readers continue. */
    default void excludeWriters(List<Table> tables) throws SQLException {}

    /** Announces that the next transaction inserts many rows and migrates no table. It affects only speed. */
    default void prepareLoad() throws SQLException {}

    /** Adapts the storage to a slice of about {@code rowCount} rows, before its first delivery. It affects only speed. */
    default void prepareStorage(long rowCount) throws SQLException {}

    /** Makes the commit fail if the transaction, which has just begun, adds orphans while foreign keys are suspended. */
    default void scanForOrphansAtCommit() throws SQLException {}

    /** Defers every foreign key that can be deferred until the end of the transaction. */
    void deferForeignKeys() throws SQLException;

    /** Makes local constraints fail a statement, not the transaction. Returns the check to run after each write. */
    SqlAction makeLocalConstraintsImmediate(BoundSchema schema) throws SQLException;

    void commitTransaction() throws SQLException;

    /** Rolls back the transaction, if one is open. */
    void rollbackTransaction() throws SQLException;

    /** Continues the maintenance of the storage, outside a transaction, and returns the problems that need an operator. */
    default List<Warning> pollStorageWarnings() throws SQLException {
        return List.of();
    }

    long markRowChanges() throws SQLException;

    /** Returns whether the transaction can continue after an error with its rows as they were at {@code mark}. */
    boolean isUnchangedSince(long mark) throws SQLException;

    /** Returns the size of the parts in which to try a batch again that has failed. */
    int getRetryPartSize(int batchSize);

    ErrorClass classifyDriverError(SQLException error);

    /** Returns the database's own message, without the driver's additions. */
    String describeError(SQLException error);

    @Override
    void close() throws SQLException;

    default ErrorClass classifyError(SQLException error) {
        return error instanceof RejectedWriteException ? ErrorClass.REFUSAL : classifyDriverError(error);
    }

    /**
     * Runs {@code action}, and undoes it if it fails. Returns its error, or null. Throws the error if it is transient or
     * has ended the transaction.
     */
    default @Nullable SQLException runInSavepoint(SqlAction action) throws SQLException {
        return runInSavepoint(action, false);
    }

    /** If {@code writesOnlyRows}, a failure that left no row changed needs no rollback. */
    default @Nullable SQLException runInSavepoint(SqlAction action, boolean writesOnlyRows) throws SQLException {
        SqlSession session = getSession();
        long mark = markRowChanges();
        session.executeUpdate("SAVEPOINT _slicerelay");
        try {
            action.run();
        } catch (SQLException error) {
            if (classifyError(error) == ErrorClass.TRANSIENT) {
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

    /** Undoes the writes of the current {@link #runInSavepoint} action so far. */
    default void rollbackToSavepoint() throws SQLException {
        getSession().executeUpdate("ROLLBACK TO _slicerelay");
    }
}
