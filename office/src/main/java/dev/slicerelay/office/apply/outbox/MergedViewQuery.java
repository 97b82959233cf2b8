package dev.slicerelay.office.apply.outbox;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.dialect.OutboxStatements;
import dev.slicerelay.office.apply.sql.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Builds the query of {@code TABLE_merged}: a table's rows with the pending writes on top.
 *
 * <p>It is a union of the rows that no pending operation names, and one folded row for each key that some do. A key's last insert
 * or delete decides whether the row exists. Each column has the last value that was assigned since, or else the stored one, plus
 * what was added after that. A key that the source has yet to generate is NULL, and the operation that generates it identifies the
 * row. Nothing is stored, so a receipt hides its write's operations in the transaction that delivers the real rows.
 *
 * <p>A condition on the view reaches the table's indexes. Each query also reads all pending writes once for each part of the union.
 */
final class MergedViewQuery {
    private static final String OFFICE_ID = "(SELECT office_id FROM _slicerelay_state)";

    /** Exceeds the number of operations in a write. */
    private static final int ORDER_FACTOR = 1 << 20;

    private final OutboxStatements statements;
    private final Table table;
    private final LocalTable local;
    private final @Nullable Integer officeColumnId;
    private final Map<Long, @Nullable Table> earlierTables;

    /** {@code earlierTables} has the table, or null, by the names id of each earlier schema that a pending write may use. */
    MergedViewQuery(
            OutboxStatements statements,
            Table table,
            LocalTable local,
            @Nullable Integer officeColumnId,
            Map<Long, @Nullable Table> earlierTables) {
        this.statements = statements;
        this.table = table;
        this.local = local;
        this.officeColumnId = officeColumnId;
        this.earlierTables = earlierTables;
    }

    String formatQuery() {
        String storedKey = joinKeys(", ", this::formatTableColumn);
        return String.format(
                Locale.ROOT,
                """
                SELECT %s FROM %s t
                WHERE CASE WHEN (%s) IN (SELECT %s FROM (%s) o WHERE %s) THEN 1 ELSE 0 END = 0
                UNION ALL
                SELECT %s
                FROM (%s) f
                LEFT JOIN %s t ON %s
                WHERE f.kind = 'insert' OR f.kind = 'update' AND %s IS NOT NULL""",
                joinColumns(index ->
                        statements.formatStoredColumn(getColumn(index), getLocal(index), formatTableColumn(index))),
                local.formatRowSource(),
                storedKey,
                joinKeys(", ", index -> "key_" + index),
                formatOperations(),
                joinKeys(" AND ", index -> "key_" + index + " IS NOT NULL"),
                joinColumns(index ->
                        statements.formatComputedColumn(getColumn(index), getLocal(index), formatValue(index))),
                formatFoldedRows(),
                local.formatRowSource(),
                joinKeys(
                        " AND ",
                        index -> formatTableColumn(index) + " "
                                + getLocal(index).equalityOperator() + " f.key_" + index),
                formatTableColumn(table.keyColumns().getFirst()));
    }

    /** Returns the pending operations on the table, each with its key in the columns {@code key_INDEX}. */
    private String formatOperations() {
        return "SELECT o.*, " + joinKeys(", ", index -> formatKey(index) + " AS key_" + index)
                + " FROM _slicerelay_outbox_operation o WHERE o.kind IS NOT NULL AND o.table_name IN ("
                + formatName(Table::getDisplayName) + ", "
                + formatName(version -> version.namespace() + "." + version.name()) + ")";
    }

    private String formatKey(int index) {
        String value = "(SELECT " + formatConversion(index, "value") + " FROM (SELECT " + statements.formatMemberValue()
                + " AS value" + formatKeyMember(index) + ") v)";
        return statements.formatComputedColumn(
                getColumn(index),
                getLocal(index),
                isOfficeColumn(index) ? "coalesce(" + value + ", " + formatDefault(index) + ")" : value);
    }

    private String formatKeyMember(int index) {
        return " FROM " + statements.formatMembers("CASE o.kind WHEN 'insert' THEN 'values' ELSE 'key' END")
                + " WHERE m.key = " + formatColumnName(index) + " LIMIT 1";
    }

    /** Returns a text that tells apart the rows whose keys are not known yet. */
    private String formatOrigin() {
        return joinKeys(
                " || ",
                index -> "CASE WHEN key_" + index + " IS NULL THEN coalesce((SELECT " + statements.formatReference()
                        + formatKeyMember(index) + "), o.write_id || ':' || o.operation_index || ':' || "
                        + formatColumnName(index) + ") ELSE '' END");
    }

    private String formatFoldedRows() {
        String key = joinKeys(", ", index -> "key_" + index);
        List<String> aggregates = new ArrayList<>();
        for (int index = 0; index < table.columns().size(); index++) {
            String condition = "(CASE WHEN column_index = " + index + " AND step >= column_start AND is_added = ";
            if (!table.keyColumns().contains(index)) {
                aggregates.add(", max" + condition + "0 THEN 1 END) AS has_" + index);
                aggregates.add(", max" + condition + "0 THEN value END) AS value_" + index);
                if (isNumber(index)) {
                    aggregates.add(", sum" + condition + "1 THEN " + statements.formatNumber("value") + " END) AS sum_"
                            + index);
                }
            }
        }
        // Only the first remaining operation can be no update, and 'update' sorts last.
        return String.format(
                Locale.ROOT,
                """
                SELECT %1$s, min(kind) AS kind%2$s
                FROM (SELECT a.*, max(CASE kind WHEN 'update' THEN 0 ELSE step END) OVER (PARTITION BY %1$s, origin) AS row_start,
                  max(CASE is_added WHEN 1 THEN 0 ELSE step END) OVER (PARTITION BY %1$s, origin, column_index) AS column_start
                  FROM (SELECT %1$s, %3$s AS origin, o.kind, o.sequence * %4$s + o.operation_index AS step, s.is_added,
                    CASE m.key %5$s END AS column_index, %6$s AS value
                    FROM (%7$s) o CROSS JOIN (SELECT 0 AS is_added UNION ALL SELECT 1) s
                    LEFT JOIN %8$s ON 1 = 1
                    WHERE s.is_added = 0 OR o.kind = 'update') a) b
                WHERE step >= row_start
                GROUP BY %1$s, origin""",
                key,
                String.join("", aggregates),
                formatOrigin(),
                ORDER_FACTOR,
                SqlText.joinRange(
                        table.columns().size(), " ", index -> "WHEN " + formatColumnName(index) + " THEN " + index),
                statements.formatMemberValue(),
                formatOperations(),
                statements.formatMembers(
                        "CASE WHEN s.is_added = 1 THEN 'add' WHEN o.kind = 'insert' THEN 'values' ELSE 'set' END"));
    }

    private String formatValue(int index) {
        if (table.keyColumns().contains(index)) {
            return "f.key_" + index;
        }
        String assigned = "CASE WHEN f.has_" + index + " = 1 THEN " + formatConversion(index, "f.value_" + index)
                + " WHEN f.kind = 'insert' THEN " + formatDefault(index) + " ELSE " + formatTableColumn(index) + " END";
        return isNumber(index)
                ? "CASE WHEN f.sum_" + index + " IS NULL THEN " + assigned + " ELSE "
                        + statements.formatSum(getColumn(index), getLocal(index), assigned, "f.sum_" + index) + " END"
                : assigned;
    }

    private String formatDefault(int index) {
        return isOfficeColumn(index) ? formatConversion(index, OFFICE_ID) : "NULL";
    }

    private String formatConversion(int index, String value) {
        return statements.formatConversion(getColumn(index), getLocal(index), value);
    }

    private String formatColumnName(int index) {
        return formatName(version -> version.columns().stream()
                .filter(column -> column.id() == getColumn(index).id())
                .map(Column::name)
                .findAny()
                .orElse(""));
    }

    /** Returns the name that the write of the operation {@code o} uses. It is empty if that write's schema lacks the object. */
    private String formatName(Function<Table, String> getName) {
        String name = getName.apply(table);
        StringBuilder cases = new StringBuilder();
        earlierTables.forEach((namesId, earlier) -> {
            String earlierName = earlier == null ? "" : getName.apply(earlier);
            if (!earlierName.equals(name)) {
                cases.append(" WHEN ").append(namesId).append(" THEN ").append(statements.formatLiteral(earlierName));
            }
        });
        return cases.isEmpty()
                ? statements.formatLiteral(name)
                : "CASE o.names_id" + cases + " ELSE " + statements.formatLiteral(name) + " END";
    }

    private boolean isNumber(int index) {
        return switch (getColumn(index).kind()) {
            case INTEGER, REAL, DOUBLE, DECIMAL, NUMERIC, AMOUNT -> true;
            default -> false;
        };
    }

    private boolean isOfficeColumn(int index) {
        return Objects.equals(officeColumnId, getColumn(index).id());
    }

    private String formatTableColumn(int index) {
        return "t." + SqlText.quoteName(getColumn(index).name());
    }

    private Column getColumn(int index) {
        return table.columns().get(index);
    }

    private LocalColumn getLocal(int index) {
        return local.getColumn(getColumn(index).name());
    }

    private String joinKeys(String delimiter, Function<Integer, String> formatter) {
        return SqlText.joinEach(table.keyColumns(), delimiter, formatter);
    }

    private String joinColumns(IntFunction<String> formatter) {
        return SqlText.joinRange(table.columns().size(), ",\n", formatter);
    }
}
