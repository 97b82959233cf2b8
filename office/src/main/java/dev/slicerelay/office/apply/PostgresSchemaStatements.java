package dev.slicerelay.office.apply;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import java.sql.SQLException;
import java.util.List;

/** PostgreSQL's DDL. */
final class PostgresSchemaStatements extends SchemaStatements {
    PostgresSchemaStatements(Dialect dialect) {
        super(dialect);
    }

    @Override
    String getColumnType(Column column) {
        return column.sqlType();
    }

    @Override
    void createTable(Table table) throws SQLException {
        createNamespace(table.namespace());
        session.executeSql(formatCreateTable(table));
    }

    /** CREATE SCHEMA IF NOT EXISTS needs a privilege on the database even when the schema exists. */
    private void createNamespace(String namespace) throws SQLException {
        if (!session.hasRows("SELECT 1 FROM pg_namespace WHERE nspname = ?", namespace)) {
            session.executeSql("CREATE SCHEMA " + SqlText.quoteName(namespace));
        }
    }

    @Override
    void renameTable(TableName from, TableName to) throws SQLException {
        if (!from.namespace().equals(to.namespace())) {
            createNamespace(to.namespace());
            alterTable(from, "SET SCHEMA " + SqlText.quoteName(to.namespace()));
        }
        alterTable(new TableName(to.namespace(), from.name()), "RENAME TO " + SqlText.quoteName(to.name()));
    }

    @Override
    boolean needsRetype(Column from, Column to) {
        return !from.sqlType().equals(to.sqlType());
    }

    @Override
    boolean canConvert(TableName table, Column from, Column to) throws SQLException {
        String probe = "SELECT count(" + formatConversion(from.name(), to) + ") FROM " + table.toSql();
        return dialect.runInSavepoint(() -> session.executeSql(probe)) == null;
    }

    @Override
    String formatConversion(String columnName, Column to) {
        return "CAST(" + SqlText.quoteName(columnName) + "::text AS " + to.sqlType() + ")";
    }

    @Override
    void retypeColumn(TableName table, Column column, String expression) throws SQLException {
        alterTable(
                table,
                "ALTER COLUMN " + SqlText.quoteName(column.name()) + " TYPE " + column.sqlType() + " USING "
                        + expression);
    }

    @Override
    void dropPrimaryKey(TableName table) throws SQLException {
        for (String name : readConstraintNames(table, "p")) {
            alterTable(table, "DROP CONSTRAINT " + SqlText.quoteName(name));
        }
    }

    @Override
    void addPrimaryKey(Table table) throws SQLException {
        alterTable(dialect.getTableName(table), "ADD " + formatPrimaryKey(table));
    }

    @Override
    boolean canDeclareForeignKey(Column child, Column parent) {
        return true;
    }

    @Override
    List<String> readOwnForeignKeyNames(TableName table) throws SQLException {
        return readConstraintNames(table, "f").stream()
                .filter(name -> name.startsWith(SqlText.OWN_PREFIX))
                .toList();
    }

    private List<String> readConstraintNames(TableName table, String type) throws SQLException {
        return session.queryList(
                "SELECT conname FROM pg_constraint WHERE conrelid = ?::regclass AND contype::text = ?",
                result -> result.getString(1),
                table.toSql(),
                type);
    }

    @Override
    void addForeignKeys(List<NewForeignKeys> additions) throws SQLException {
        session.executeSql("SET LOCAL enable_seqscan = on; SET LOCAL enable_hashjoin = on");
        for (NewForeignKeys keys : additions) {
            alterTable(
                    keys.table(),
                    SqlText.joinEach(
                            keys.definitions(),
                            ", ",
                            definition -> "ADD " + definition + (keys.validate() ? "" : " NOT VALID")));
        }
    }

    @Override
    void dropForeignKey(TableName table, String name) throws SQLException {
        alterTable(table, "DROP CONSTRAINT " + SqlText.quoteName(name));
    }

    @Override
    void watchWrites(TableName table) throws SQLException {
        if (!session.hasRows(
                "SELECT 1 FROM pg_trigger WHERE tgrelid = ?::regclass AND tgname = '_slicerelay_notify'",
                table.toSql())) {
            session.executeScript("postgres/notify-function");
            session.executeSql(SqlText.loadResource("postgres/notify-trigger").replace("%s", table.toSql()));
            alterTable(table, "ENABLE ALWAYS TRIGGER _slicerelay_notify");
        }
    }

    @Override
    void finishWrites() throws SQLException {
        session.executeSql("SET CONSTRAINTS ALL IMMEDIATE");
    }
}
