package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteSyntax;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Temporary triggers that fail a write to a table with local triggers if the action of a foreign key changes a row. For other
 * tables, the connection's count of changed rows shows that.
 *
 * <p>SQLite runs the BEFORE triggers of a row, its write, the actions, and then the AFTER triggers, temporary ones first. So an
 * action is running if a row has passed a temporary BEFORE trigger but not the AFTER trigger, and its referenced values are gone.
 */
final class SqliteActionGuard {
    private final SqlSession session;
    private final List<String> triggerNames = new ArrayList<>();
    private List<LocalForeignKey> actionKeys = List.of();

    SqliteActionGuard(SqlSession session) {
        this.session = session;
    }

    /** Returns the keys whose actions can run in this transaction. */
    List<LocalForeignKey> getActionKeys() {
        return actionKeys;
    }

    void createGuards(BoundSchema schema) throws SQLException {
        dropGuards();
        actionKeys = schema.getActionKeys().isEmpty() || session.queryLong("PRAGMA foreign_keys") == 0
                ? List.of()
                : schema.getActionKeys();
        for (int index = 0; index < actionKeys.size(); index++) {
            LocalForeignKey key = actionKeys.get(index);
            LocalTable parent = schema.getCatalog().getTable(key.parent());
            if (parent.hasTriggers() && parent.hasUniqueIndex(key.parentColumns())) {
                guardKey(key, index);
            }
        }
    }

    void dropGuards() throws SQLException {
        for (String name : triggerNames) {
            session.executeSql("DROP TRIGGER IF EXISTS temp." + name);
        }
        triggerNames.clear();
    }

    private void guardKey(LocalForeignKey key, int keyIndex) throws SQLException {
        List<String> columns = key.parentColumns();
        String released = "_slicerelay_released_" + keyIndex + "_" + columns.size();
        String values = SqlText.joinRange(columns.size(), ", ", index -> "_slicerelay_" + index);
        String oldValues = SqlText.joinEach(columns, ", ", column -> "old." + SqlText.quoteName(column));
        session.executeSql("CREATE TEMP TABLE IF NOT EXISTS " + released + " (" + values + ")");
        session.executeSql("DELETE FROM " + released);
        for (String event : List.of("DELETE", "UPDATE")) {
            createTrigger("BEFORE " + event, key.parent(), "INSERT INTO " + released + " VALUES (" + oldValues + ")");
            createTrigger(
                    "AFTER " + event,
                    key.parent(),
                    "DELETE FROM " + released + " WHERE (" + values + ") IS (" + oldValues + ")");
            createTrigger(
                    "BEFORE " + event,
                    key.child(),
                    "SELECT RAISE(ABORT, "
                            + SqliteSyntax.quoteLiteral(RowStatements.ACTION_MESSAGE + " in table " + key.child())
                            + ") FROM " + released + " WHERE NOT EXISTS (SELECT 1 FROM "
                            + key.parent().toSql()
                            + " WHERE (" + SqlText.quoteNames(columns) + ") IS (" + values + "))");
        }
    }

    private void createTrigger(String event, TableName table, String body) throws SQLException {
        String name = "_slicerelay_action_" + triggerNames.size();
        triggerNames.add(name);
        session.executeSql(
                "CREATE TEMP TRIGGER " + name + " " + event + " ON main." + table.toSql() + " BEGIN " + body + "; END");
    }
}
