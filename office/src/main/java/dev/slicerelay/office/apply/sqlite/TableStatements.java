package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sqlite.values.AmountPart;
import dev.slicerelay.office.apply.sqlite.values.DigitsFunctions;
import dev.slicerelay.office.apply.sqlite.values.SqliteValueCodec;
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
    private final List<AmountPart> columnParts;
    private final String sqlName;
    private final List<Integer> writableColumns;
    private final String conflictPolicy;
    private final Map<String, Template> inserts = new HashMap<>();
    private final Map<List<Integer>, Template> updates = new HashMap<>();
    private @Nullable Template delete;

    /** The part of the row's value at {@code index} that one parameter binds. */
    private record Parameter(int index, AmountPart part) {}

    /** A statement for one row, and its form for {@link #groupRowCount} rows. */
    static final class Template {
        final String sql;

        /** For each parameter of a row, the index of its value in the row. */
        final int[] indexes;

        /** For each parameter of a row, its column. */
        final Column[] columns;

        /** For each parameter of a row, the part of the value that it binds. */
        final AmountPart[] parts;

        final int groupRowCount;
        final Supplier<String> groupSql;

        private Template(
                String sql,
                List<Column> rowColumns,
                List<Parameter> parameters,
                int groupRowCount,
                Supplier<String> groupSql) {
            this.sql = sql;
            indexes = parameters.stream().mapToInt(Parameter::index).toArray();
            parts = parameters.stream().map(Parameter::part).toArray(AmountPart[]::new);
            this.groupRowCount = groupRowCount;
            this.groupSql = groupSql;
            columns = parameters.stream()
                    .map(parameter -> rowColumns.get(parameter.index))
                    .toArray(Column[]::new);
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
        columnParts = table.columns().stream()
                .map(column -> AmountPart.forColumn(bound.getLocal(), column))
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
                    BoundTable.listIndexes(key).stream()
                            .map(index -> new Parameter(index, AmountPart.WHOLE))
                            .toList(),
                    key.size() == 1 ? PARAMETERS_PER_DELETE : 1,
                    () -> prefix + " WHERE " + quoteColumn(table.keyColumns().getFirst()) + " IN "
                            + formatTuple(PARAMETERS_PER_DELETE));
        }
        return delete;
    }

    /** Returns an INSERT up to its FROM clause, which must supply the replicated columns. */
    String formatInsertSelect(Map<String, String> expressionsByLocalColumn) {
        List<Parameter> parameters = listParameters(writableColumns);
        String values = SqlText.joinEach(parameters, ", ", parameter -> switch (parameter.part) {
            case WHOLE -> quoteColumn(parameter.index);
            case NUMBER -> DigitsFunctions.formatNumber(quoteColumn(parameter.index));
            case DIGITS -> DigitsFunctions.formatDigits(quoteColumn(parameter.index));
        });
        return "INSERT" + conflictPolicy + " INTO " + sqlName + " ("
                + SqlText.joinEach(parameters, ", ", this::quoteTarget) + ", "
                + SqlText.quoteNames(List.copyOf(expressionsByLocalColumn.keySet())) + ") SELECT " + values + ", "
                + String.join(", ", expressionsByLocalColumn.values());
    }

    private Template createInsert(String policy) {
        List<Parameter> parameters = listParameters(writableColumns);
        String tuple = formatTuple(parameters.size());
        String sql = "INSERT" + policy + " INTO " + sqlName + " ("
                + SqlText.joinEach(parameters, ", ", this::quoteTarget) + ") VALUES " + tuple;
        int groupRowCount = Math.max(1, PARAMETERS_PER_INSERT / parameters.size());
        return new Template(
                sql, boundColumns, parameters, groupRowCount, () -> sql + ("," + tuple).repeat(groupRowCount - 1));
    }

    private Template createUpdate(List<Integer> columns) {
        List<Parameter> parameters = listParameters(columns);
        String sql = "UPDATE" + conflictPolicy + " " + sqlName + " SET "
                + SqlText.joinEach(parameters, ", ", parameter -> quoteTarget(parameter) + " = ?")
                + formatKeyCondition();
        parameters.addAll(listParameters(table.keyColumns()));
        return new Template(sql, boundColumns, parameters, 1, () -> sql);
    }

    private List<Parameter> listParameters(List<Integer> columns) {
        List<Parameter> parameters = new ArrayList<>();
        for (int column : columns) {
            parameters.add(new Parameter(column, columnParts.get(column)));
            if (columnParts.get(column) == AmountPart.NUMBER) {
                parameters.add(new Parameter(column, AmountPart.DIGITS));
            }
        }
        return parameters;
    }

    private String quoteTarget(Parameter parameter) {
        return parameter.part == AmountPart.DIGITS
                ? DigitsFunctions.quoteDigitsColumn(
                        table.columns().get(parameter.index).name())
                : quoteColumn(parameter.index);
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
