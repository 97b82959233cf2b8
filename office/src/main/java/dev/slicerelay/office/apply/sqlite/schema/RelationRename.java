package dev.slicerelay.office.apply.sqlite.schema;

import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteTableDefinition;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Renames a table, or a view or an index, for which SQLite has no statement. */
final class RelationRename {
    private final Dialect dialect;
    private final SqlSession session;
    private final SqliteSchemaStatements statements;

    RelationRename(Dialect dialect) {
        this.dialect = dialect;
        session = dialect.getSession();
        statements = new SqliteSchemaStatements(dialect);
    }

    void renameRelation(TableName from, TableName to) throws SQLException {
        List<String> object = session.queryList(
                        "SELECT upper(type), sql FROM sqlite_schema WHERE type <> 'trigger' AND name = ? COLLATE NOCASE",
                        result -> List.of(result.getString(1), result.getString(2)),
                        from.name())
                .getFirst();
        String definition = SqliteTableDefinition.replaceObjectName(object.getLast(), object.getFirst(), to.name());
        switch (object.getFirst()) {
            case "VIEW" -> renameView(from, to, definition);
            case "INDEX" -> statements.editSchema(() -> renameIndex(from.name(), to.name(), definition));
            default -> statements.renameTable(from, to);
        }
    }

    private void renameIndex(String from, String to, String definition) throws SQLException {
        session.executeUpdate(
                "UPDATE sqlite_schema SET name = ?, sql = ? WHERE type = 'index' AND name = ? COLLATE NOCASE",
                to,
                definition,
                from);
        for (Map.Entry<Long, String> object : session.queryList(
                "SELECT rowid, sql FROM sqlite_schema WHERE type IN ('view', 'trigger') AND sql LIKE '%INDEXED%'",
                result -> Map.entry(result.getLong(1), result.getString(2)))) {
            session.executeUpdate(
                    "UPDATE sqlite_schema SET sql = ? WHERE rowid = ?",
                    SqliteTableDefinition.replaceIndexName(object.getValue(), from, to),
                    object.getKey());
        }
    }

    /** A table replaces the view during the rename, so that SQLite edits the objects that name it. */
    private void renameView(TableName from, TableName to, String definition) throws SQLException {
        List<String> columns = new ArrayList<>(List.of(SqlText.OWN_PREFIX + "column"));
        // This connection cannot resolve a view that uses an extension of the application.
        dialect.getTransactions().runInSavepoint(() -> {
            columns.addAll(session.queryList(
                    "SELECT name FROM pragma_table_info(?)", result -> result.getString(1), from.name()));
            columns.removeFirst();
        });
        replaceRelation(
                "VIEW", from, "CREATE TABLE " + from.toSql() + " (" + SqlText.quoteNames(columns) + ")", "BEFORE");
        statements.renameTable(from, to);
        replaceRelation("TABLE", to, definition, "INSTEAD OF");
    }

    private void replaceRelation(String type, TableName name, String definition, String triggerTiming)
            throws SQLException {
        List<String> triggers = session.queryList(
                "SELECT sql FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = ? COLLATE NOCASE ORDER BY rowid",
                result -> result.getString(1),
                name.name());
        session.executeSql("DROP " + type + " " + name.toSql());
        session.executeSql(definition);
        for (String trigger : triggers) {
            session.executeSql(SqliteTableDefinition.replaceTriggerTiming(trigger, triggerTiming));
        }
    }
}
