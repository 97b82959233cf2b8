package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteSyntax;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Temporary triggers that enforce the foreign keys of local tables, which local triggers may write. A migration has
 * foreign keys off, and that setting cannot change inside its transaction.
 *
 * <p>They run actions at once, and record each reference that lacks its parent. A later write may add that parent, so only {@link
 * #checkReferences} fails for it.
 */
final class ForeignKeyActions {
    private static final String REFUSAL = "SELECT RAISE(ABORT, 'FOREIGN KEY constraint failed')";
    private static final String CONFLICT_CONDITIONS = SqlText.loadResource("sqlite/conflict-conditions");

    private final SqlSession session;
    private final List<String> triggerNames = new ArrayList<>();
    private final Map<String, LocalForeignKey> keysByReferenceTable = new LinkedHashMap<>();

    ForeignKeyActions(SqlSession session) {
        this.session = session;
    }

    void createTriggers(BoundSchema schema) throws SQLException {
        dropTriggers();
        if (!schema.hasTriggersOrRules() || session.queryLong("PRAGMA foreign_keys") != 0) {
            return;
        }
        Map<TableName, BoundTable> replicated =
                new TreeMap<>(schema.getCatalog().getTableOrder());
        schema.getTables().forEach(table -> replicated.put(table.getLocal().name(), table));
        for (LocalForeignKey key : schema.getCatalog().getForeignKeys()) {
            BoundTable child = replicated.get(key.child());
            boolean hasLocalParent = !replicated.containsKey(key.parent());
            if ((child != null && !hasLocalParent) || !hasParentKey(schema, key)) {
                continue;
            }
            String references = createValueTable(key);
            keysByReferenceTable.put(references, key);
            if (hasLocalParent) {
                createParentTriggers(key, references);
            }
            if (child == null) {
                createChildTrigger(key, "INSERT", "1", references);
            }
            if (child == null || child.findColumns(key.childColumns()).contains(-1)) {
                createChildTrigger(key, "UPDATE", formatChanged(key.childColumns()), references);
            }
        }
    }

    /** Fails if a write since the last call has left a row without its parent. */
    void checkReferences() throws SQLException {
        for (Map.Entry<String, LocalForeignKey> entry : keysByReferenceTable.entrySet()) {
            if (!session.hasRows("SELECT 1 FROM " + entry.getKey())) {
                continue;
            }
            LocalForeignKey key = entry.getValue();
            String values = formatColumns(listValueColumns(key), "+r");
            if (session.hasRows("SELECT 1 FROM " + entry.getKey() + " r CROSS JOIN "
                    + key.child().toSql() + formatChildFilter(key, values) + " AND "
                    + formatLacksParent(key, values))) {
                throw RejectedWriteException.forOrphan(key.child());
            }
            session.executeUpdate("DELETE FROM " + entry.getKey());
        }
    }

    /** Follows a rollback, which has removed the triggers and their tables. */
    void clearState() {
        triggerNames.clear();
        keysByReferenceTable.clear();
    }

    /** SQLite accepts the declaration of a key to a missing table or column. */
    private static boolean hasParentKey(BoundSchema schema, LocalForeignKey key) {
        LocalTable parent = schema.getCatalog().findTable(key.parent());
        return parent != null
                && key.parentColumns().stream()
                        .allMatch(column -> parent.findColumn(column).isPresent());
    }

    void dropTriggers() throws SQLException {
        for (String name : triggerNames) {
            session.executeSql("DROP TRIGGER IF EXISTS temp." + name);
        }
        clearState();
    }

    /** Returns the name of an empty temporary table for values of {@code key}. A trigger must be created before the next call. */
    private String createValueTable(LocalForeignKey key) throws SQLException {
        String name = SqlText.OWN_PREFIX + "key_values_" + triggerNames.size() + "_"
                + key.childColumns().size();
        session.executeSql(
                "CREATE TEMP TABLE IF NOT EXISTS " + name + " (" + SqlText.quoteNames(listValueColumns(key)) + ")");
        session.executeSql("DELETE FROM " + name);
        return name;
    }

    private static List<String> listValueColumns(LocalForeignKey key) {
        return IntStream.range(0, key.childColumns().size())
                .mapToObj(index -> SqlText.OWN_PREFIX + index)
                .toList();
    }

    private void createParentTriggers(LocalForeignKey key, String references) throws SQLException {
        List<String> actions = session.queryList(
                        "SELECT on_delete, on_update FROM pragma_foreign_key_list(?) WHERE id = ?",
                        result -> List.of(result.getString(1), result.getString(2)),
                        key.child().name(),
                        Integer.parseInt(key.name()))
                .getFirst();
        String target = " ON main." + key.parent().toSql();
        String oldValues = formatValues(key, "old");
        for (String body : formatActions(key, actions.getFirst(), true, oldValues, references)) {
            createTrigger("AFTER DELETE" + target, "1", body);
        }
        for (String body : formatActions(key, actions.getLast(), false, oldValues, references)) {
            createTrigger("AFTER UPDATE" + target, formatChanged(key.parentColumns()), body);
        }
        if (session.hasRows(
                "SELECT 1 FROM sqlite_schema WHERE type IN ('table', 'trigger') AND sql LIKE '%REPLACE%'")) {
            createReplaceTriggers(key, actions.getFirst(), references);
        }
    }

    /**
     * REPLACE fires no delete trigger. So the rows that a write may conflict with are listed before it, and afterwards an update
     * of the list runs {@code action} for each one that is gone.
     */
    private void createReplaceTriggers(LocalForeignKey key, String action, String references) throws SQLException {
        String candidates = createValueTable(key);
        String parent = key.parent().toSql();
        String columns = SqlText.quoteNames(key.parentColumns());
        String values = SqlText.quoteNames(listValueColumns(key));
        List<String> conflicts = session.queryList(
                CONFLICT_CONDITIONS, result -> result.getString(1), key.parent().name());
        for (String event : List.of("INSERT", "UPDATE")) {
            String otherRows = "SELECT " + columns + " FROM " + parent + " p WHERE "
                    + (event.equals("UPDATE")
                            ? "(" + columns + ") IS NOT (" + formatValues(key, "old") + ") AND "
                            : "");
            createTrigger(
                    "BEFORE " + event + " ON main." + parent,
                    "1",
                    "DELETE FROM " + candidates + "; INSERT INTO " + candidates + " " + otherRows
                            + (conflicts.isEmpty() ? "0" : String.join(" UNION " + otherRows, conflicts)));
            createTrigger(
                    "AFTER " + event + " ON main." + parent,
                    "1",
                    "UPDATE " + candidates + " SET (" + values + ") = (" + values + ") WHERE ("
                            + formatValues(key, "new") + ") = (" + values + ") OR " + formatLacksParent(key, values));
        }
        for (String body : formatActions(key, action, true, readCollatedValues(key), references)) {
            createTrigger("AFTER UPDATE ON " + candidates, "1", body);
        }
    }

    /** Returns the old values of a row of {@link #createValueTable}, with the collations of the parent's columns. */
    private String readCollatedValues(LocalForeignKey key) throws SQLException {
        List<String> values = new ArrayList<>();
        for (String column : key.parentColumns()) {
            List<String> collations = session.queryList(
                    "SELECT c.coll FROM pragma_index_list(?) i, pragma_index_xinfo(i.name) c"
                            + " WHERE i.\"unique\" AND c.key AND c.name = ? COLLATE NOCASE ORDER BY i.origin = 'c' LIMIT 1",
                    result -> " COLLATE " + SqlText.quoteName(result.getString(1)),
                    key.parent().name(),
                    column);
            values.add("old." + listValueColumns(key).get(values.size()) + String.join("", collations));
        }
        return String.join(", ", values);
    }

    /**
     * Returns the bodies of the triggers for a parent that loses {@code oldValues}. The children are recorded by a separate one,
     * which also fires where a cycle of tables has reached the running trigger of the action.
     */
    private List<String> formatActions(
            LocalForeignKey key, String action, boolean isDelete, String oldValues, String references)
            throws SQLException {
        String children = " FROM " + key.child().toSql() + formatChildFilter(key, oldValues);
        String recording =
                "INSERT INTO " + references + " SELECT DISTINCT " + SqlText.quoteNames(key.childColumns()) + children;
        return switch (action) {
            case "CASCADE" ->
                List.of(
                        recording,
                        isDelete
                                ? formatDelete(key, oldValues)
                                : formatUpdate(key, oldValues, formatValues(key, "new")));
            case "SET NULL" ->
                List.of(
                        recording,
                        formatUpdate(key, oldValues, SqlText.joinEach(key.childColumns(), ", ", _ -> "NULL")));
            case "SET DEFAULT" -> List.of(recording, formatUpdate(key, oldValues, readDefaults(key)));
            case "RESTRICT" -> List.of(REFUSAL + children);
            default -> List.of(recording);
        };
    }

    private void createChildTrigger(LocalForeignKey key, String event, String condition, String references)
            throws SQLException {
        String values = formatColumns(key.childColumns(), "new");
        createTrigger(
                "AFTER " + event + " ON main." + key.child().toSql(),
                SqlText.joinEach(key.childColumns(), "", column -> "new." + SqlText.quoteName(column) + " NOTNULL AND ")
                        + condition + " AND " + formatLacksParent(key, values),
                "INSERT INTO " + references + " VALUES (" + values + ")");
    }

    private void createTrigger(String event, String condition, String body) throws SQLException {
        String name = SqlText.OWN_PREFIX + "local_key_" + triggerNames.size();
        triggerNames.add(name);
        session.executeSql(
                "CREATE TEMP TRIGGER " + name + " " + event + " WHEN " + condition + " BEGIN " + body + "; END");
    }

    private static String formatLacksParent(LocalForeignKey key, String values) {
        return "NOT EXISTS (SELECT 1 FROM " + key.parent().toSql() + " p WHERE (" + formatValues(key, "p") + ") = ("
                + values + "))";
    }

    private static String formatChanged(List<String> columns) {
        return "(" + formatColumns(columns, "old") + ") IS NOT (" + formatColumns(columns, "new") + ")";
    }

    private static String formatUpdate(LocalForeignKey key, String oldValues, String values) {
        return "UPDATE " + key.child().toSql() + " SET (" + SqlText.quoteNames(key.childColumns()) + ") = (" + values
                + ")" + formatChildFilter(key, oldValues);
    }

    private static String formatChildFilter(LocalForeignKey key, String values) {
        return " WHERE (" + values + ") = (" + SqlText.quoteNames(key.childColumns()) + ")";
    }

    /** A trigger does not fire itself, so it deletes all descendants within one table at once. */
    private static String formatDelete(LocalForeignKey key, String oldValues) {
        String child = key.child().toSql();
        String childColumns = "(" + SqlText.quoteNames(key.childColumns()) + ")";
        if (SqliteSyntax.NAME_ORDER.compare(key.child().name(), key.parent().name()) != 0) {
            return "DELETE FROM " + child + formatChildFilter(key, oldValues);
        }
        return "DELETE FROM " + child + " WHERE " + childColumns + " IN (WITH RECURSIVE _slicerelay_deleted ("
                + SqlText.quoteNames(key.parentColumns()) + ") AS (SELECT " + oldValues
                + " UNION SELECT "
                + formatValues(key, "c") + " FROM _slicerelay_deleted p JOIN " + child + " c ON " + key.formatJoin("c")
                + ") SELECT * FROM _slicerelay_deleted)";
    }

    private static String formatValues(LocalForeignKey key, String alias) {
        return formatColumns(key.parentColumns(), alias);
    }

    private static String formatColumns(List<String> columns, String alias) {
        return SqlText.joinEach(columns, ", ", column -> alias + "." + SqlText.quoteName(column));
    }

    private String readDefaults(LocalForeignKey key) throws SQLException {
        List<String> defaults = new ArrayList<>();
        for (String column : key.childColumns()) {
            defaults.addAll(session.queryList(
                    "SELECT coalesce(dflt_value, 'NULL') FROM pragma_table_info(?) WHERE name = ? COLLATE NOCASE",
                    result -> result.getString(1),
                    key.child().name(),
                    column));
        }
        return String.join(", ", defaults);
    }
}
