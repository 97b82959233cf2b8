package dev.slicerelay.office.apply;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import java.sql.SQLException;
import java.util.List;

/** The DDL of an office database. This class has the statements that both dialects share. */
abstract class SchemaStatements {
    final Dialect dialect;
    final SqlSession session;

    /** Constraints for one table. If {@code validate}, adding them fails if an existing row violates one. */
    record NewForeignKeys(TableName table, List<String> definitions, boolean validate) {}

    SchemaStatements(Dialect dialect) {
        this.dialect = dialect;
        session = dialect.getSession();
    }

    abstract String getColumnType(Column column);

    /** Creates a table with its primary key. Other columns are nullable, because the source has checked them. */
    abstract void createTable(Table table) throws SQLException;

    abstract void renameTable(TableName from, TableName to) throws SQLException;

    /** Returns whether a change from {@code from} to {@code to} changes the stored values or the declared type. */
    abstract boolean needsRetype(Column from, Column to);

    /** Returns whether {@link #formatConversion} gives a usable result for each value of {@code from} in the table. */
    abstract boolean canConvert(TableName table, Column from, Column to) throws SQLException;

    abstract String formatConversion(String columnName, Column to);

    abstract void retypeColumn(TableName table, Column column, String expression) throws SQLException;

    abstract void dropPrimaryKey(TableName table) throws SQLException;

    abstract void addPrimaryKey(Table table) throws SQLException;

    abstract boolean canDeclareForeignKey(Column child, Column parent);

    abstract List<String> readOwnForeignKeyNames(TableName table) throws SQLException;

    abstract void addForeignKeys(List<NewForeignKeys> additions) throws SQLException;

    abstract void dropForeignKey(TableName table, String name) throws SQLException;

    /** Makes {@link Dialect#pollExternalWrites} cover {@code table}. Idempotent. */
    abstract void watchWrites(TableName table) throws SQLException;

    /** Makes DDL possible on tables that the transaction has written to. */
    abstract void finishWrites() throws SQLException;

    void dropColumn(TableName table, String columnName) throws SQLException {
        alterTable(table, "DROP COLUMN " + SqlText.quoteName(columnName));
    }

    final void addColumn(TableName table, Column column) throws SQLException {
        alterTable(table, "ADD COLUMN " + formatColumn(column));
    }

    final void renameColumn(TableName table, String from, String to) throws SQLException {
        alterTable(table, "RENAME COLUMN " + SqlText.quoteName(from) + " TO " + SqlText.quoteName(to));
    }

    final void dropNotNull(TableName table, String columnName) throws SQLException {
        alterTable(table, "ALTER COLUMN " + SqlText.quoteName(columnName) + " DROP NOT NULL");
    }

    final void alterTable(TableName table, String action) throws SQLException {
        session.executeSql("ALTER TABLE " + table.toSql() + " " + action);
    }

    final String formatCreateTable(Table table) {
        return "CREATE TABLE " + dialect.getTableName(table).toSql() + " (\n  "
                + SqlText.joinEach(table.columns(), ",\n  ", this::formatColumn) + ",\n  " + formatPrimaryKey(table)
                + "\n)";
    }

    /** The constraint's name marks the table as {@link LocalTable#managed}, and must be unique in the database. */
    static String formatPrimaryKey(Table table) {
        String name = SqlText.OWN_PREFIX + "key_" + table.id() + "_"
                + Integer.toHexString(table.name().hashCode());
        return "CONSTRAINT " + SqlText.quoteName(name) + " PRIMARY KEY ("
                + SqlText.quoteNames(SqlText.getColumnNames(table, table.keyColumns())) + ")";
    }

    private String formatColumn(Column column) {
        return (SqlText.quoteName(column.name()) + " " + getColumnType(column)).stripTrailing();
    }
}
