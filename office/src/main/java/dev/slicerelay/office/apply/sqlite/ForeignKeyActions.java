package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Temporary triggers that enforce the foreign keys to local tables, which local triggers may write. A migration has
 * foreign keys off, and that setting cannot change inside its transaction.
 *
 * <p>They check each row at once, which is stricter than SQLite. A change that they refuse is retried with foreign keys on.
 */
final class ForeignKeyActions {
    private static final String REFUSAL = "SELECT RAISE(ABORT, 'FOREIGN KEY constraint failed')";

    private final SqlSession session;
    private final List<String> triggerNames = new ArrayList<>();

    ForeignKeyActions(SqlSession session) {
        this.session = session;
    }

    void createTriggers(BoundSchema schema) throws SQLException {
        dropTriggers();
        if (!schema.hasTriggersOrRules() || session.queryLong("PRAGMA foreign_keys") != 0) {
            return;
        }
        Set<TableName> replicated = new TreeSet<>(schema.getCatalog().getTableOrder());
        schema.getTables().forEach(table -> replicated.add(table.getLocal().name()));
        for (LocalForeignKey key : schema.getCatalog().getForeignKeys()) {
            if (!replicated.contains(key.parent()) && hasParentKey(schema, key)) {
                List<String> actions = session.queryList(
                                "SELECT on_delete, on_update FROM pragma_foreign_key_list(?) WHERE id = ?",
                                result -> List.of(result.getString(1), result.getString(2)),
                                key.child().name(),
                                Integer.parseInt(key.name()))
                        .getFirst();
                boolean hasLocalChild = !replicated.contains(key.child());
                createParentTrigger(key, hasLocalChild ? actions.getFirst() : "RESTRICT", true);
                createParentTrigger(key, hasLocalChild ? actions.getLast() : "RESTRICT", false);
                if (hasLocalChild) {
                    createChildTriggers(key);
                }
            }
        }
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
        triggerNames.clear();
    }

    private void createParentTrigger(LocalForeignKey key, String action, boolean isDelete) throws SQLException {
        String oldValues = formatValues(key, "old");
        String body = switch (action) {
            case "CASCADE" -> isDelete ? formatDelete(key) : formatUpdate(key, formatValues(key, "new"));
            case "SET NULL" -> formatUpdate(key, SqlText.joinEach(key.childColumns(), ", ", _ -> "NULL"));
            case "SET DEFAULT" -> formatUpdate(key, readDefaults(key));
            default -> REFUSAL + " FROM " + key.child().toSql() + formatChildFilter(key);
        };
        String condition = isDelete ? "1" : "(" + oldValues + ") IS NOT (" + formatValues(key, "new") + ")";
        createTrigger(isDelete ? "DELETE" : "UPDATE", key.parent(), condition, body);
    }

    private void createChildTriggers(LocalForeignKey key) throws SQLException {
        String lacksParent = SqlText.joinEach(
                        key.childColumns(), "", column -> "new." + SqlText.quoteName(column) + " NOTNULL AND ")
                + "NOT EXISTS (SELECT 1 FROM " + key.parent().toSql() + " p WHERE " + key.formatJoin("new") + ")";
        createTrigger("INSERT", key.child(), lacksParent, REFUSAL);
        createTrigger("UPDATE OF " + SqlText.quoteNames(key.childColumns()), key.child(), lacksParent, REFUSAL);
    }

    private void createTrigger(String event, TableName table, String condition, String body) throws SQLException {
        String name = SqlText.OWN_PREFIX + "local_key_" + triggerNames.size();
        triggerNames.add(name);
        session.executeSql("CREATE TEMP TRIGGER " + name + " AFTER " + event + " ON main." + table.toSql() + " WHEN "
                + condition + " BEGIN " + body + "; END");
    }

    private static String formatUpdate(LocalForeignKey key, String values) {
        return "UPDATE " + key.child().toSql() + " SET (" + SqlText.quoteNames(key.childColumns()) + ") = (" + values
                + ")" + formatChildFilter(key);
    }

    private static String formatChildFilter(LocalForeignKey key) {
        return " WHERE (" + formatValues(key, "old") + ") = (" + SqlText.quoteNames(key.childColumns()) + ")";
    }

    /** A trigger does not fire itself, so it deletes all descendants within one table at once. */
    private static String formatDelete(LocalForeignKey key) {
        String child = key.child().toSql();
        String childColumns = "(" + SqlText.quoteNames(key.childColumns()) + ")";
        if (SqliteDialect.NAME_ORDER.compare(key.child().name(), key.parent().name()) != 0) {
            return "DELETE FROM " + child + formatChildFilter(key);
        }
        return "DELETE FROM " + child + " WHERE " + childColumns + " IN (WITH RECURSIVE _slicerelay_deleted ("
                + SqlText.quoteNames(key.parentColumns()) + ") AS (SELECT " + formatValues(key, "old")
                + " UNION SELECT "
                + formatValues(key, "c") + " FROM _slicerelay_deleted p JOIN " + child + " c ON " + key.formatJoin("c")
                + ") SELECT * FROM _slicerelay_deleted)";
    }

    private static String formatValues(LocalForeignKey key, String alias) {
        return SqlText.joinEach(key.parentColumns(), ", ", column -> alias + "." + SqlText.quoteName(column));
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
