package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.sql.SqlText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The SQL and parameter layout of each statement that writes one table's rows, built on first use. Not thread-safe. */
final class TableStatements {
    /** Each statement copies the pages that it changes to its journal, so a larger one copies fewer pages twice. */
    private static final int PARAMETERS_PER_INSERT = 1024;

    private static final int PARAMETERS_PER_DELETE = 128;
    private static final int MAX_CACHED_UPDATE_COUNT = 32;
    private static final Pattern CONFLICT_CLAUSE = Pattern.compile("(?i)\\bON\\s+CONFLICT\\b");

    // No field references the BoundTable, which is the weak key of a cache of these instances.
    private final Table table;
    private final List<Column> boundColumns;
    private final String sqlName;
    private final List<Integer> writableColumns;
    private final String conflictPolicy;
    private final Map<String, Template> inserts = new HashMap<>();
    private final Map<List<Integer>, Template> updates = new HashMap<>();
    private @Nullable Template delete;

    /** A statement for one row, and its form for {@link #groupRowCount} rows. */
    static final class Template {
        final String sql;

        /** For each parameter of a row, the index of its value in the row. */
        final int[] indexes;

        /** For each parameter of a row, its column. */
        final Column[] columns;

        final int groupRowCount;
        final Supplier<String> groupSql;

        private Template(
                String sql,
                List<Column> rowColumns,
                List<Integer> indexes,
                int groupRowCount,
                Supplier<String> groupSql) {
            this.sql = sql;
            this.indexes = indexes.stream().mapToInt(Integer::intValue).toArray();
            this.groupRowCount = groupRowCount;
            this.groupSql = groupSql;
            columns = indexes.stream().map(rowColumns::get).toArray(Column[]::new);
        }
    }

    /**
     * A table's own ON CONFLICT clause is overridden, since REPLACE would delete other rows. The override also replaces the
     * policy of each statement in the table's triggers, so a table with triggers has a guard of {@link SqliteTriggerGuard} instead.
     */
    TableStatements(BoundTable bound, String sqlName) {
        table = bound.getTable();
        boundColumns = table.columns().stream()
                .map(column -> SqliteValueCodec.getBoundColumn(
                        column, bound.getLocal().getColumn(column.name()).type()))
                .toList();
        this.sqlName = sqlName;
        writableColumns = bound.getWritableColumns();
        conflictPolicy =
                hasConflictClause(bound.getLocal()) && !bound.getLocal().hasTriggers() ? " OR ABORT" : "";
    }

    /** Returns the text that follows the keyword INSERT or UPDATE. */
    String getConflictPolicy() {
        return conflictPolicy;
    }

    static boolean hasConflictClause(LocalTable table) {
        return CONFLICT_CLAUSE.matcher(table.definition()).find();
    }

    Template getInsert(boolean ignoresConflicts) {
        return inserts.computeIfAbsent(ignoresConflicts ? " OR IGNORE" : conflictPolicy, this::createInsert);
    }

    Template getUpdate(List<Integer> columns) {
        Template update = updates.get(columns);
        if (update == null) {
            if (updates.size() == MAX_CACHED_UPDATE_COUNT) {
                updates.clear();
            }
            update = createUpdate(columns);
            updates.put(List.copyOf(columns), update);
        }
        return update;
    }

    /** The rows of a delete are keys. Its form for a group does not match NULL. */
    Template getDelete() {
        if (delete == null) {
            List<Column> key = table.getColumns(table.keyColumns());
            String prefix = "DELETE FROM " + sqlName;
            delete = new Template(
                    prefix + formatKeyCondition(),
                    key,
                    BoundTable.listIndexes(key),
                    key.size() == 1 ? PARAMETERS_PER_DELETE : 1,
                    () -> prefix + " WHERE " + quoteColumn(table.keyColumns().getFirst()) + " IN "
                            + formatTuple(PARAMETERS_PER_DELETE));
        }
        return delete;
    }

    private Template createInsert(String policy) {
        String tuple = formatTuple(writableColumns.size());
        String sql = "INSERT" + policy + " INTO " + sqlName + " ("
                + SqlText.joinEach(writableColumns, ", ", this::quoteColumn) + ") VALUES " + tuple;
        int groupRowCount = Math.max(1, PARAMETERS_PER_INSERT / writableColumns.size());
        return new Template(
                sql, boundColumns, writableColumns, groupRowCount, () -> sql + ("," + tuple).repeat(groupRowCount - 1));
    }

    private Template createUpdate(List<Integer> columns) {
        String sql = "UPDATE" + conflictPolicy + " " + sqlName + " SET "
                + SqlText.joinEach(columns, ", ", column -> quoteColumn(column) + " = ?") + formatKeyCondition();
        List<Integer> indexes = new ArrayList<>(columns);
        indexes.addAll(table.keyColumns());
        return new Template(sql, boundColumns, indexes, 1, () -> sql);
    }

    /** IS also finds a hand-inserted row with NULL in its key. */
    private String formatKeyCondition() {
        return " WHERE " + SqlText.joinEach(table.keyColumns(), " AND ", column -> quoteColumn(column) + " IS ?");
    }

    private String quoteColumn(int column) {
        return SqlText.quoteName(table.columns().get(column).name());
    }

    private static String formatTuple(int parameterCount) {
        return "(?" + ",?".repeat(parameterCount - 1) + ")";
    }
}
