package dev.slicerelay.office.apply.dialect;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;

/** The DDL of an office database. This class has the statements that both dialects share. */
public abstract class SchemaStatements {
    /** The name of the constraint of {@link #postponePrimaryKey}. */
    protected static final String POSTPONED_KEY = SqlText.OWN_PREFIX + "key_postponed";

    protected final Dialect dialect;
    protected final SqlSession session;

    /** Constraints for one table. If {@code validate}, adding them fails if an existing row violates one. */
    public record NewForeignKeys(TableName table, List<String> definitions, boolean validate) {}

    protected SchemaStatements(Dialect dialect) {
        this.dialect = dialect;
        session = dialect.getSession();
    }

    public abstract String getColumnType(Column column);

    /**
     * Creates a table with its primary key. Other columns are nullable, because the source has checked them.
     *
     * @param isScattered whether the table will be large, and many rows may arrive between its keys
     */
    public abstract void createTable(Table table, boolean isScattered) throws SQLException;

    /** Returns whether {@code table} is a captured table of the source with {@code catalogId}, not a copy of one. */
    public boolean isSourceTable(TableName table, long catalogId) throws SQLException {
        return false;
    }

    /** Returns whether DROP TABLE would silently remove or invalidate a local index, constraint, trigger or view. */
    public abstract boolean hasLocalObjects(TableName table) throws SQLException;

    /** Returns whether an object has {@code name} that keeps a new table from getting it. */
    public abstract boolean hasRelation(TableName name) throws SQLException;

    /** Renames an object that {@link #hasRelation} has found, within its namespace. */
    public abstract void renameRelation(TableName from, TableName to) throws SQLException;

    public abstract void renameTable(TableName from, TableName to) throws SQLException;

    /** Returns whether a change from {@code from} to {@code to} changes the stored values or the declared type. */
    public abstract boolean needsRetype(Column from, Column to);

    /** Returns whether {@link #formatConversion} gives a usable result for each value of {@code from} in the table. */
    public abstract boolean canConvert(TableName table, Column from, Column to) throws SQLException;

    public abstract String formatConversion(String columnName, Column to);

    /** Returns the constant for the {@link Column#initialValue} of {@code column}, which must have one. */
    public abstract String formatInitialValue(Column column);

    /** Precedes all DDL of a transaction that calls {@link #retypeColumn}. */
    public void prepareRetype() throws SQLException {}

    /** Follows {@link #prepareRetype}, and precedes all DDL that blocks the readers of {@code tables}. */
    public void lockTables(Set<TableName> tables) throws SQLException {}

    public abstract void retypeColumn(TableName table, Column column, String expression) throws SQLException;

    /** Retypes a column, already named as {@code to}, that {@link #canConvert} rejects. Converts each value that has an equivalent. */
    public abstract void convertColumn(TableName table, Column from, Column to) throws SQLException;

    /**
     * Converts the local values that reference {@code from} of {@code table} as the column will be, if the database does not compare
     * values of the two types. Precedes all changes of columns.
     *
     * @param isConvertible the result of {@link #canConvert}
     * @param isReplicated tests whether a table's column is replicated, and so has its own conversion
     * @return the action that retypes the column, already named as {@code to}, if its referenced values must stay unconverted
     */
    public Optional<SqlSession.SqlAction> convertReferences(
            TableName table, Column from, Column to, boolean isConvertible, BiPredicate<TableName, String> isReplicated)
            throws SQLException {
        return Optional.empty();
    }

    /** Returns whether {@link #convertColumn} and {@link #convertReferences} keep every value, because any column can hold it. */
    public boolean hasUntypedColumns() {
        return false;
    }

    /** Converts the saved values of the local columns that reference {@code from}, if the database compares their stored forms. */
    public void convertSavedReferences(TableName table, Column from, Column to) throws SQLException {}

    /** Stores the result of {@code query} in a table, which the caller must drop in the same transaction. */
    public abstract void createScratchTable(String sqlName, String query) throws SQLException;

    /** Runs {@code update}, perhaps twice, which gives a column values from before its change of type. It fires no trigger. */
    public void runRestoringUpdate(TableName table, String columnName, SqlSession.SqlAction update)
            throws SQLException {
        runUncheckedUpdate(table, update);
    }

    /** Returns whether a delete from {@code table} fires a local trigger or rule. */
    public abstract boolean hasDeleteTrigger(TableName table) throws SQLException;

    /**
     * Returns independent actions that make the views, triggers and generated columns that use a column use {@code targetName} instead.
     * No other identifier in the database may contain {@code temporaryName}.
     */
    public abstract List<SqlSession.SqlAction> listRedirections(
            TableName table, String temporaryName, String targetName);

    /** Locks {@code table} for DDL and returns true, or returns false without waiting if another transaction uses it. */
    public boolean tryLockTable(TableName table) throws SQLException {
        return true;
    }

    /** Drops the unique indexes that use {@code columnName} and under which rows can collide when it is NULL. */
    public abstract void dropNullRejectingIndexes(TableName table, String columnName) throws SQLException;

    /** Retypes a column and sets it to NULL. */
    public void discardValues(TableName table, Column column) throws SQLException {
        retypeColumn(table, column, "NULL");
    }

    /** Lets the parent of a local {@code key} change its key. The result makes {@code key} reference the columns that it is given. */
    public abstract SqlConsumer<List<String>> detachForeignKey(LocalForeignKey key) throws SQLException;

    /**
     * Stops enforcing a local {@code key}, if a migration enforces any. The result restores it with the names that it is given,
     * even if rows violate it by then.
     */
    public SqlConsumer<LocalForeignKey> suspendForeignKey(LocalForeignKey key) throws SQLException {
        return _ -> {};
    }

    /** Returns the views that use a column. No other identifier in the database may contain {@code temporaryName}. */
    public abstract List<String> listViews(TableName table, String temporaryName) throws SQLException;

    /** Makes {@code view}, one of {@link #listViews}, read the column {@code targetName} instead. */
    public abstract void redirectView(TableName table, String temporaryName, String targetName, String view)
            throws SQLException;

    /** Deletes all rows. If a trigger or rule refuses or ignores one delete, it repeats the statement without them. */
    public void emptyTable(TableName table) throws SQLException {
        SqlSession.SqlAction delete = () -> session.executeSql("DELETE FROM " + table.toSql());
        if (dialect.getTransactions().runInSavepoint(delete) != null
                || session.hasRows("SELECT 1 FROM " + table.toSql())) {
            runWithoutTriggers(table, delete);
        }
    }

    /** Sets {@code column} to {@code expression} in all rows, and fires no trigger. */
    public void fillColumn(LocalTable table, String column, String expression) throws SQLException {
        runWithoutTriggers(
                table.name(),
                () -> session.executeSql(dialect.getLocalValueSyntax().formatUpdatePrefix(table) + " SET "
                        + SqlText.quoteName(column) + " = " + expression));
    }

    public abstract void runWithoutTriggers(TableName table, SqlSession.SqlAction action) throws SQLException;

    /** Runs {@code update}, perhaps twice, so that no constraint refuses it which a row of {@code table} violates in other columns. */
    public void runDespiteViolatedChecks(TableName table, SqlSession.SqlAction update) throws SQLException {
        update.run();
    }

    /** As {@link #runDespiteViolatedChecks}, and fires no trigger. */
    public final void runUncheckedUpdate(TableName table, SqlSession.SqlAction update) throws SQLException {
        runDespiteViolatedChecks(table, () -> runWithoutTriggers(table, update));
    }

    /** Returns the expression with which an UPDATE gives a column its default. */
    public String readDefaultExpression(TableName table, String columnName) throws SQLException {
        return "DEFAULT";
    }

    /** Shows open transactions the current rows of {@code tables}, if they would otherwise see old rows in a new schema. */
    public void exposeRows(List<TableName> tables) throws SQLException {}

    public abstract void dropPrimaryKey(TableName table) throws SQLException;

    /** {@code previous} is the table before {@link #dropPrimaryKey}. */
    public abstract void addPrimaryKey(Table table, LocalTable previous) throws SQLException;

    /** Replaces {@link #addPrimaryKey} while some rows have no key. The table still counts as {@code LocalTable.managed}. */
    public abstract void postponePrimaryKey(TableName table) throws SQLException;

    /** Reverts {@link #postponePrimaryKey}. The primary key replaces the office's unique index on its columns. */
    public abstract void restorePrimaryKey(Table table, LocalTable local) throws SQLException;

    protected static Optional<String> findOwnKeyIndex(Table table, LocalTable local) {
        return local.indexes().stream()
                .filter(index -> index.unique()
                        && index.name().startsWith(SqlText.OWN_PREFIX)
                        && index.columns().equals(SqlText.getColumnNames(table, table.keyColumns())))
                .map(LocalTable.LocalIndex::name)
                .findFirst();
    }

    /** Returns whether {@link #formatConversion} alters some value of {@code from}. Requires {@link #canConvert}. */
    public boolean roundsValue(TableName table, Column from, Column to) throws SQLException {
        return false;
    }

    public abstract boolean canDeclareForeignKey(Column child, Column parent);

    /** Returns whether a foreign key is possible between two columns that have these local types. */
    public boolean canCompareColumns(Column child, String childType, Column parent, String parentType) {
        return true;
    }

    public abstract List<String> listOwnForeignKeyNames(LocalCatalog catalog, TableName table);

    public abstract void addForeignKeys(List<NewForeignKeys> additions) throws SQLException;

    public abstract void dropForeignKey(TableName table, String name) throws SQLException;

    /** Makes the {@link WriteMonitor} cover {@code table}. Idempotent. */
    public abstract void watchWrites(TableName table) throws SQLException;

    /** Makes DDL possible on tables that the transaction has written to. */
    public abstract void finishWrites() throws SQLException;

    public void dropColumn(TableName table, String columnName) throws SQLException {
        alterTable(table, "DROP COLUMN " + SqlText.quoteName(columnName));
    }

    /** Sets a column to NULL. Like DROP COLUMN, it fires no trigger, and no CHECK constraint can refuse it. */
    public abstract void clearColumn(TableName table, String columnName, String condition) throws SQLException;

    protected final void updateToNull(TableName table, String columnName, String condition) throws SQLException {
        session.executeSql("UPDATE " + dialect.readRowSource(table) + " SET " + SqlText.quoteName(columnName)
                + " = NULL WHERE " + condition);
    }

    /** Adds a column in which the existing rows have its initial value. Neither database rewrites them for that. */
    public void addColumn(TableName table, Column column) throws SQLException {
        alterTable(
                table,
                "ADD COLUMN " + SqlText.quoteName(column.name()) + " " + readAddedColumnType(table, column)
                        + (column.initialValue() == null ? "" : " DEFAULT " + formatInitialValue(column)));
    }

    /** Runs {@code change} of a column's values, which fires no trigger, and updates the full-text indexes that have copied them. */
    public void runRefreshingCopies(TableName table, String columnName, SqlSession.SqlAction change)
            throws SQLException {
        change.run();
    }

    protected String readAddedColumnType(TableName table, Column column) throws SQLException {
        return getColumnType(column);
    }

    public void renameColumn(TableName table, String from, String to) throws SQLException {
        alterTable(table, "RENAME COLUMN " + SqlText.quoteName(from) + " TO " + SqlText.quoteName(to));
    }

    public final void dropNotNull(TableName table, String columnName) throws SQLException {
        alterTable(table, "ALTER COLUMN " + SqlText.quoteName(columnName) + " DROP NOT NULL");
    }

    public final void alterTable(TableName table, String action) throws SQLException {
        session.executeSql("ALTER TABLE " + table.toSql() + " " + action);
    }

    public final String formatCreateTable(Table table) {
        return "CREATE TABLE " + dialect.getTableName(table).toSql() + " (\n  "
                + SqlText.joinEach(table.columns(), ",\n  ", this::formatColumn) + ",\n  " + formatPrimaryKey(table)
                + "\n)";
    }

    /** The constraint's name marks the table as {@code LocalTable.managed}, and must be unique in the database. */
    public static String formatPrimaryKey(Table table) {
        String name = SqlText.OWN_PREFIX + "key_" + table.id() + "_"
                + Integer.toHexString(table.name().hashCode());
        return "CONSTRAINT " + SqlText.quoteName(name) + " PRIMARY KEY ("
                + SqlText.quoteNames(SqlText.getColumnNames(table, table.keyColumns())) + ")";
    }

    private String formatColumn(Column column) {
        return (SqlText.quoteName(column.name()) + " " + getColumnType(column)).stripTrailing();
    }

    public abstract boolean hasStateTable() throws SQLException;

    /** Returns whether a text column can store every character. */
    public abstract boolean hasUnicodeEncoding() throws SQLException;
}
