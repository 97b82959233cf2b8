package dev.slicerelay.office.apply.changelog;

import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The SQL of {@code slicerelay_change}, and of the table that binds the configured names. The caller provides the transaction. */
final class ChangeTable {
    private static final String BINDING_TABLE = SqlText.OWN_PREFIX + "logged_table";
    private static final int ENTRIES_PER_STATEMENT = 4096;

    private final Dialect dialect;
    private final SqlSession session;
    private final Map<String, String> statements = new HashMap<>();

    ChangeTable(Dialect dialect) {
        this.dialect = dialect;
        session = dialect.getSession();
    }

    private String getStatement(String name) throws SQLException {
        String product = session.getConnection().getMetaData().getDatabaseProductName();
        return statements.computeIfAbsent(
                name, _ -> SqlText.loadResource("changelog/" + product.toLowerCase(Locale.ROOT) + "/" + name));
    }

    private TableName getName(String name) throws SQLException {
        return dialect.createOutboxStatements().getStateName(name);
    }

    boolean hasEntryTable() throws SQLException {
        return dialect.getSchemaStatements().hasRelation(getName(LoggedChange.TABLE_NAME));
    }

    void createEntryTable() throws SQLException {
        session.executeSql(getStatement("create-table")
                .replace("{table}", getName(LoggedChange.TABLE_NAME).toSql()));
    }

    /** Returns the table id of each name whose changes have been logged without interruption. */
    Map<String, Long> readBindings() throws SQLException {
        Map<String, Long> bindings = new HashMap<>();
        if (dialect.getSchemaStatements().hasRelation(getName(BINDING_TABLE))) {
            session.scanRows(
                    "SELECT name, table_id FROM " + BINDING_TABLE,
                    result -> bindings.put(result.getString(1), result.getLong(2)));
        }
        return bindings;
    }

    void replaceBindings(Map<String, Long> bindings) throws SQLException {
        session.executeSql("CREATE TABLE IF NOT EXISTS "
                + getName(BINDING_TABLE).toSql() + " (name TEXT PRIMARY KEY, table_id BIGINT NOT NULL)");
        session.executeSql("DELETE FROM " + BINDING_TABLE);
        for (Map.Entry<String, Long> binding : bindings.entrySet()) {
            session.executeUpdate(
                    "INSERT INTO " + BINDING_TABLE + " VALUES (?, ?)", binding.getKey(), binding.getValue());
        }
    }

    long readLastId() throws SQLException {
        return session.queryLong("SELECT coalesce(max(change_id), 0) FROM slicerelay_change");
    }

    long countEntries(String tableName) throws SQLException {
        return session.queryLong("SELECT count(*) FROM slicerelay_change WHERE table_name = ?", tableName);
    }

    /** Deletes the entries of a table that precede {@code id}, except those that an application has locked. */
    void deleteEntries(String tableName, long id) throws SQLException {
        session.executeUpdate(getStatement("delete-entries"), tableName, id);
    }

    /** Inserts {@code entries}, which have consecutive ids, and notifies the listeners of a database that has any. */
    void insertEntries(List<LoggedChange> entries) throws SQLException {
        for (int start = 0; start < entries.size(); start += ENTRIES_PER_STATEMENT) {
            List<LoggedChange> part = entries.subList(start, Math.min(entries.size(), start + ENTRIES_PER_STATEMENT));
            session.bindParameters(
                            getStatement("insert-entries"), part.getFirst().id(), formatEntries(part))
                    .execute();
        }
    }

    private static String formatEntries(List<LoggedChange> entries) {
        StringBuilder json = new StringBuilder("[");
        for (LoggedChange entry : entries) {
            json.append(json.length() > 1 ? ",[" : "[");
            KeyJson.appendString(json, entry.tableName());
            json.append(',').append(entry.rowKey()).append(",\"");
            json.append(entry.operation()).append("\"]");
        }
        return json.append(']').toString();
    }
}
