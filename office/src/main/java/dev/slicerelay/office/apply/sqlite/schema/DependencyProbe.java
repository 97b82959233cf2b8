package dev.slicerelay.office.apply.sqlite.schema;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds the objects that name a column. SQLite records no dependencies, but a rename, which is then undone, edits those objects. */
final class DependencyProbe {
    private final SqliteSchemaStatements statements;
    private final SqlSession session;

    DependencyProbe(SqliteSchemaStatements statements, SqlSession session) {
        this.statements = statements;
        this.session = session;
    }

    /**
     * Returns the objects in which SQLite reads a double-quoted name as a string, because no column has that name. Every
     * RENAME COLUMN gives such strings single quotes.
     */
    List<String> listObjectsWithQuotedStrings() throws SQLException {
        Map<String, String> before = readObjectStatements();
        session.executeSql("SAVEPOINT probe");
        statements.renameColumn(new TableName("", SqlText.OWN_PREFIX + "state"), "id", "id");
        Map<String, String> after = readObjectStatements();
        session.executeSql("ROLLBACK TO probe");
        session.executeSql("RELEASE probe");
        after.entrySet().removeAll(before.entrySet());
        return List.copyOf(after.keySet());
    }

    private Map<String, String> readObjectStatements() throws SQLException {
        Map<String, String> statements = new LinkedHashMap<>();
        session.scanRows(
                "SELECT type || ' ' || name, sql FROM sqlite_schema WHERE sql NOTNULL",
                result -> statements.put(result.getString(1), result.getString(2)));
        return statements;
    }

    /** Returns the objects of {@code type} that name a column. */
    List<String> listDependents(TableName table, String columnName, String type) throws SQLException {
        String probe = SqlText.OWN_PREFIX + "dependency";
        session.executeSql("SAVEPOINT dependents");
        statements.renameColumn(table, columnName, probe);
        List<String> names = session.queryList(
                "SELECT name FROM sqlite_schema WHERE type = ? AND instr(sql, ?)",
                result -> result.getString(1),
                type,
                probe);
        session.executeSql("ROLLBACK TO dependents");
        session.executeSql("RELEASE dependents");
        return names;
    }
}
