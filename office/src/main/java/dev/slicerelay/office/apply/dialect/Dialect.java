package dev.slicerelay.office.apply.dialect;

import dev.slicerelay.model.Table;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.List;
import java.util.function.BooleanSupplier;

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

    /** How {@link #checkTableStorage} examines indexes, from the fastest to the most thorough. */
    enum IndexCheck {
        PAGES,
        /** Also compares a checksum of the entries with one of the rows. */
        CHECKSUMS,
        /** Also looks up each row, which verifies the order. */
        LOOKUPS
    }

    SqlSession getSession();

    RowStatements getRowStatements();

    SchemaStatements getSchemaStatements();

    default UserTypes getUserTypes() {
        return UserTypes.NONE;
    }

    default AmountStorage getAmountStorage() {
        return AmountStorage.NONE;
    }

    LocalValueSyntax getLocalValueSyntax();

    /** Returns an object for one transaction. */
    OutboxStatements createOutboxStatements();

    Transactions getTransactions();

    BulkMode getBulkMode();

    TableName getTableName(Table table);

    /** As {@code LocalTable.formatRowSource}, for a caller that has no catalog. */
    default String readRowSource(TableName table) throws SQLException {
        return table.toSql();
    }

    /** Keeps DDL on {@code tables} from reaching the local tables that inherit from them. The result attaches those again. */
    default SqlSession.SqlAction detachInheritanceChildren(List<Table> tables) throws SQLException {
        return () -> {};
    }

    LocalCatalog readCatalog() throws SQLException;

    /** Returns a number that changes at least whenever a table or foreign key is added or dropped. */
    long readCatalogVersion() throws SQLException;

    WriteMonitor getWriteMonitor();

    /** Continues the maintenance of the storage, outside a transaction, and returns the problems that need an operator. */
    default List<Warning> pollStorageWarnings() throws SQLException {
        return List.of();
    }

    /** Throws if the storage of {@code table} or of its indexes is damaged, or once {@code isCancelled} returns true. */
    default void checkTableStorage(TableName table, IndexCheck check, BooleanSupplier isCancelled)
            throws SQLException {}

    /** Throws if the storage has damage that a write could spread. It may read the whole database. */
    default void checkWritableStorage() throws SQLException {}

    ErrorClass classifyError(SQLException error);

    /** Returns the database's own message, without the driver's additions. */
    String describeError(SQLException error);

    @Override
    void close() throws SQLException;
}
