package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteSyntax;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Temporary triggers that discard what local triggers write to the replicated columns of other rows. They exist for one
 * transaction, in the office's connection only. {@code ChangeWriter} reads back the row that is being written.
 *
 * <p>SQLite does not tell a trigger its depth. But a temporary trigger fires before the others, so in a statement that writes
 * one row, the first row that a guard sees in that table is the statement's own.
 */
final class SqliteTriggerGuard {
    /** The start of SQLite's message for a unique violation, which a guard raises too. */
    static final String UNIQUE_MESSAGE = "UNIQUE constraint failed: ";

    private static final String UNIQUE_CONSTRAINTS = SqlText.loadResource("sqlite/unique-constraints");
    private static final String FUNCTION_NAME = "_slicerelay_is_other_row";
    private static final String IGNORE_ROW = "SELECT RAISE(IGNORE)";
    private static final Pattern TRIGGER_HEADER = Pattern.compile("(?is)^.*?\\bBEGIN\\b");
    private static final Pattern REPLACE_POLICY = Pattern.compile("(?i)\\bREPLACE\\b(?!\\s*\\()");
    private static final Pattern QUOTES = Pattern.compile("[\"'`]+");

    private final SqlSession session;
    private final List<String> triggerNames = new ArrayList<>();
    private final ConflictingInserts conflictingInserts;
    private boolean hasFunction;
    private boolean inStatement;
    private boolean writesAnyRow;
    private int writtenTable;
    private @Nullable String writtenRow;

    SqliteTriggerGuard(SqlSession session) {
        this.session = session;
        conflictingInserts = new ConflictingInserts(session);
    }

    /** Guards those of {@code tables} that the body of a trigger names, or can reach through one of their {@code actionKeys}. */
    void createGuards(List<BoundTable> tables, Function<BoundTable, List<LocalForeignKey>> actionKeys)
            throws SQLException {
        dropGuards();
        createFunction();
        List<String> definitions = session.queryList(
                "SELECT sql FROM sqlite_schema WHERE type = 'trigger'", result -> result.getString(1));
        String bodies = replaceQuotes(SqlText.joinEach(
                definitions,
                " ",
                definition -> TRIGGER_HEADER.matcher(definition).replaceFirst("")));
        for (BoundTable table : tables) {
            String name =
                    Pattern.quote(replaceQuotes(table.getLocal().name().name()).strip());
            List<LocalForeignKey> keys = actionKeys.apply(table);
            if (!keys.isEmpty()
                    || Pattern.compile("(?i)(?<!\\w)" + name + "(?!\\w)")
                            .matcher(bodies)
                            .find()) {
                guardInserts(table, definitions);
                guardTable(table, keys);
                if (REPLACE_POLICY
                        .matcher(bodies + " " + table.getLocal().definition())
                        .find()) {
                    guardReplacements(table);
                }
            }
            if (table.getLocal().hasTriggers() && TableStatements.hasConflictClause(table.getLocal())) {
                guardConflicts(table);
            }
        }
    }

    void dropGuards() throws SQLException {
        for (String name : triggerNames) {
            session.executeSql("DROP TRIGGER IF EXISTS temp." + name);
        }
        triggerNames.clear();
        conflictingInserts.disableAttempts();
    }

    /** Precedes a statement that writes one row of the table at {@code tableIndex}, or only local columns if that is -1. */
    void beginStatement(int tableIndex) {
        inStatement = true;
        writtenTable = tableIndex;
        writtenRow = null;
        writesAnyRow = false;
    }

    /** As {@link #beginStatement}, for a statement that writes any rows of the table. */
    void beginTableStatement(int tableIndex) {
        beginStatement(tableIndex);
        writesAnyRow = true;
    }

    /** Runs a statement between {@link #beginStatement} and {@link #endStatement}, possibly several times. */
    int runStatement(int tableIndex, ConflictingInserts.Attempt attempt) throws SQLException {
        return runAttempts(() -> beginStatement(tableIndex), attempt);
    }

    /** As {@link #runStatement}, for a statement that writes any rows of the table. */
    int runTableStatement(int tableIndex, ConflictingInserts.Attempt attempt) throws SQLException {
        return runAttempts(() -> beginTableStatement(tableIndex), attempt);
    }

    private int runAttempts(Runnable beginAttempt, ConflictingInserts.Attempt attempt) throws SQLException {
        try {
            return conflictingInserts.runStatement(() -> {
                beginAttempt.run();
                return attempt.executeUpdate();
            });
        } finally {
            endStatement();
        }
    }

    void endStatement() {
        inStatement = false;
    }

    private boolean isOtherRow(int tableIndex, String row) {
        if (tableIndex == writtenTable && writtenRow == null) {
            writtenRow = row;
        }
        return inStatement && (tableIndex != writtenTable || !(writesAnyRow || row.equals(writtenRow)));
    }

    private void createFunction() throws SQLException {
        if (!hasFunction) {
            org.sqlite.Function.create(session.getConnection(), FUNCTION_NAME, new org.sqlite.Function() {
                @Override
                protected void xFunc() throws SQLException {
                    result(isOtherRow(value_int(0), value_text(1)) ? 1 : 0);
                }
            });
            hasFunction = true;
        }
    }

    /** An upsert of local columns proceeds if it has a conflict, and the guards of updates then apply to it. */
    private void guardInserts(BoundTable bound, List<String> triggerDefinitions) throws SQLException {
        Table table = bound.getTable();
        String row = formatRow("new", SqlText.getColumnNames(table, table.keyColumns()));
        String isSkipped = "1";
        if (TriggerUpserts.upsertsLocalColumn(triggerDefinitions, bound)) {
            conflictingInserts.enableAttempts();
            String argument = "(" + bound.getIndex() + ")";
            isSkipped = "CASE WHEN 0"
                    + SqlText.joinEach(
                            ConflictConditions.listConditions(session, bound.getLocal()),
                            "",
                            conflict ->
                                    " OR EXISTS (SELECT 1 FROM main." + bound.getSqlName() + " WHERE " + conflict + ")")
                    + " THEN NOT " + ConflictingInserts.TRY_FUNCTION + argument + " ELSE 1 END";
            createTrigger(bound, "BEFORE UPDATE", ConflictingInserts.UPDATE_FUNCTION + argument, "SELECT 1");
            // The REPLACE of an outer statement overrides the policy of each statement in its triggers.
            createTrigger(bound, "AFTER INSERT", row, "1", formatReplacementAbort(bound));
        }
        createTrigger(bound, "BEFORE INSERT", row, isSkipped, IGNORE_ROW);
    }

    private static String formatReplacementAbort(BoundTable bound) {
        return formatAbort("a local trigger replaces another row of the replicated table "
                + bound.getLocal().name());
    }

    private void guardTable(BoundTable bound, List<LocalForeignKey> actionKeys) throws SQLException {
        Table table = bound.getTable();
        List<String> key = SqlText.getColumnNames(table, table.keyColumns());
        List<String> localColumns = bound.getLocal().listLocalColumns(table);
        String changesReplicated = formatChanged(SqlText.getColumnNames(table, bound.getWritableColumns()));
        String changesLocal = formatChanged(localColumns);
        String oldRow = formatRow("old", key);
        String actionChecks = SqlText.joinEach(actionKeys, "", SqliteTriggerGuard::formatActionCheck);

        createTrigger(bound, "BEFORE DELETE", "'DELETE ' || " + oldRow, "1", actionChecks + IGNORE_ROW);
        createTrigger(
                bound,
                "BEFORE UPDATE",
                oldRow,
                changesReplicated + " AND NOT " + changesLocal,
                actionChecks + IGNORE_ROW);
        if (localColumns.isEmpty()) {
            return;
        }
        createTrigger(
                bound,
                "BEFORE UPDATE",
                oldRow,
                changesReplicated + " AND " + changesLocal,
                actionChecks + "UPDATE " + bound.getSqlName() + " SET " + formatEach(localColumns, "# = new.#", ", ")
                        + " WHERE " + formatEach(key, "# IS old.#", " AND ") + "; " + IGNORE_ROW);
        // The previous trigger does not fire recursively, for the local triggers of its own update.
        createTrigger(
                bound,
                "AFTER UPDATE",
                oldRow,
                changesReplicated,
                "SELECT RAISE(ABORT, 'a local trigger changes a replicated column of another row')");
    }

    /**
     * Aborts a write whose REPLACE has deleted another row, which fires no delete trigger. The rows that it may conflict with are listed
     * before it, and must still exist afterwards.
     */
    private void guardReplacements(BoundTable bound) throws SQLException {
        List<String> conflicts = ConflictConditions.listConditions(session, bound.getLocal());
        if (conflicts.isEmpty()) {
            return;
        }
        List<String> key =
                SqlText.getColumnNames(bound.getTable(), bound.getTable().keyColumns());
        String candidates = "_slicerelay_conflicts_" + bound.getIndex() + "_" + key.size();
        String values = SqlText.joinRange(key.size(), ", ", index -> SqlText.OWN_PREFIX + index);
        String row = formatRow("new", key);
        String source = " FROM " + candidates + " WHERE _slicerelay_row = " + row;
        session.executeSql("CREATE TEMP TABLE IF NOT EXISTS " + candidates + " (_slicerelay_row, " + values + ")");
        session.executeSql("DELETE FROM " + candidates);
        for (String event : List.of("INSERT", "UPDATE")) {
            String otherRows = "SELECT " + row + ", " + SqlText.quoteNames(key) + " FROM main." + bound.getSqlName()
                    + " WHERE NOT (" + formatEach(key, event.equals("INSERT") ? "# IS new.#" : "# IS old.#", " AND ")
                    + ") AND ";
            createTrigger(
                    bound,
                    "BEFORE " + event,
                    "1",
                    "DELETE" + source + "; INSERT INTO " + candidates + " "
                            + SqlText.joinEach(conflicts, " UNION ALL ", conflict -> otherRows + conflict));
            createTrigger(
                    bound,
                    "AFTER " + event,
                    "1",
                    formatReplacementAbort(bound)
                            + source + " AND NOT EXISTS (SELECT 1 FROM main." + bound.getSqlName() + " WHERE ("
                            + SqlText.quoteNames(key) + ") IS (" + values + ")); DELETE" + source);
        }
    }

    /** Discarding an action would leave an orphan, so it fails instead. It runs when the row's parent is already gone. */
    private static String formatActionCheck(LocalForeignKey key) {
        return formatAbort("a local trigger makes a foreign key action change the replicated table " + key.child())
                + " WHERE " + formatEach(key.childColumns(), "old.# NOTNULL", " AND ")
                + " AND NOT EXISTS (SELECT 1 FROM main."
                + key.parent().toSql() + " p WHERE " + key.formatJoin("old") + "); ";
    }

    /** Aborts a write before the ON CONFLICT clause of a constraint can act on it, unless another guard discards that write. */
    private void guardConflicts(BoundTable bound) throws SQLException {
        Table table = bound.getTable();
        List<String> key = SqlText.getColumnNames(table, table.keyColumns());
        List<String> writable = SqlText.getColumnNames(table, bound.getWritableColumns());
        createTrigger(
                bound,
                "BEFORE INSERT",
                "NOT " + formatIsOtherRow(bound, formatRow("new", key)),
                formatConflictChecks(bound, ""));
        createTrigger(
                bound,
                "BEFORE UPDATE",
                "NOT (" + formatIsOtherRow(bound, formatRow("old", key)) + " AND " + formatChanged(writable) + ")",
                formatConflictChecks(bound, " AND NOT (" + formatEach(key, "# IS old.#", " AND ") + ")"));
    }

    /** {@code otherRowCondition} excludes the written row from those that it may conflict with. */
    private String formatConflictChecks(BoundTable table, String otherRowCondition) throws SQLException {
        String tableName = table.getLocal().name().name();
        List<String> checks = new ArrayList<>();
        for (String column : SqlText.getColumnNames(table.getTable(), table.getWritableColumns())) {
            if (table.getLocal().getColumn(column).notNull()) {
                checks.add(formatAbort("NOT NULL constraint failed: " + tableName + "." + column) + " WHERE new."
                        + SqlText.quoteName(column) + " IS NULL");
            }
        }
        checks.addAll(session.queryList(
                UNIQUE_CONSTRAINTS,
                result -> formatAbort(UNIQUE_MESSAGE + result.getString(1)) + " FROM main." + table.getSqlName()
                        + " WHERE " + result.getString(2) + otherRowCondition,
                tableName));
        return checks.isEmpty() ? "SELECT 1" : String.join("; ", checks);
    }

    private static String formatAbort(String message) {
        return "SELECT RAISE(ABORT, " + SqliteSyntax.quoteLiteral(message) + ")";
    }

    private static String formatIsOtherRow(BoundTable table, String row) {
        return FUNCTION_NAME + "(" + table.getIndex() + ", " + row + ")";
    }

    private void createTrigger(BoundTable table, String event, String row, String condition, String body)
            throws SQLException {
        createTrigger(table, event, "CASE WHEN " + formatIsOtherRow(table, row) + " THEN " + condition + " END", body);
    }

    private void createTrigger(BoundTable table, String event, String condition, String body) throws SQLException {
        String name = "_slicerelay_guard_" + triggerNames.size();
        triggerNames.add(name);
        session.executeSql("CREATE TEMP TRIGGER " + name + " " + event + " ON main." + table.getSqlName() + " WHEN "
                + condition + " BEGIN " + body + "; END");
    }

    private static String formatRow(String alias, List<String> key) {
        return formatEach(key, "quote(" + alias + ".#)", " || ',' || ");
    }

    private static String formatChanged(List<String> columns) {
        return columns.isEmpty()
                ? "0"
                : "((" + formatEach(columns, "new.# COLLATE BINARY", ", ") + ") IS NOT ("
                        + formatEach(columns, "old.#", ", ") + "))";
    }

    /** Repeats {@code template} for each of {@code columns}, whose quoted name replaces {@code #}. */
    private static String formatEach(List<String> columns, String template, String delimiter) {
        return SqlText.joinEach(columns, delimiter, column -> template.replace("#", SqlText.quoteName(column)));
    }

    private static String replaceQuotes(String sql) {
        return QUOTES.matcher(sql).replaceAll(" ");
    }
}
