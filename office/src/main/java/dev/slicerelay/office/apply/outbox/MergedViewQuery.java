package dev.slicerelay.office.apply.outbox;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ReceiptTable.WritableTable;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.dialect.OutboxStatements;
import dev.slicerelay.office.apply.dialect.OutboxStatements.Member;
import dev.slicerelay.office.apply.sql.SqlText;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the query of {@code TABLE_merged}: a table's rows with the pending writes on top.
 *
 * <p>It is a union of the rows that no pending operation names, and one folded row for each key that some do. A key's last insert
 * or delete decides whether the row exists. Each column has the last value that was assigned since, or else the stored one, plus
 * what was added after that. A key that the source has yet to generate is NULL, and the operation that generates it identifies the
 * row. No row is stored, so a receipt hides its write's operations in the transaction that delivers the real rows.
 *
 * <p>A condition on the view reaches the table's indexes. Each query also reads the keys of the table's pending operations, and folds
 * those that it may return. The steps are common table expressions, because the parser of SQLite before 3.46 overflows on deep nesting.
 */
final class MergedViewQuery {
    private static final String OFFICE_ID = "(SELECT office_id FROM _slicerelay_state)";

    /** Exceeds the number of operations in a write. */
    private static final int ORDER_FACTOR = 1 << 20;

    private final OutboxStatements statements;
    private final Table table;
    private final LocalTable local;
    private final WritableTable writable;
    private final Map<Long, @Nullable Table> earlierTables;

    /** {@code earlierTables} has the table, or null, by the names id of each earlier schema that a pending write may use. */
    MergedViewQuery(
            OutboxStatements statements,
            Table table,
            LocalTable local,
            WritableTable writable,
            Map<Long, @Nullable Table> earlierTables) {
        this.statements = statements;
        this.table = table;
        this.local = local;
        this.writable = writable;
        this.earlierTables = earlierTables;
    }

    String formatQuery() {
        return String.format(
                Locale.ROOT,
                """
                SELECT %1$s FROM %2$s t
                WHERE CASE WHEN (%3$s) IN (WITH %4$s SELECT %5$s FROM keyed) THEN 1 ELSE 0 END = 0
                UNION ALL
                SELECT %6$s
                FROM (WITH %4$s, %7$s) f
                LEFT JOIN %2$s t ON %8$s
                WHERE f.kind = 'insert' OR f.kind = 'update' AND %9$s IS NOT NULL""",
                joinColumns(index ->
                        statements.formatStoredColumn(getColumn(index), getLocal(index), formatTableColumn(index))),
                local.formatRowSource(),
                joinKeys(", ", this::formatTableColumn),
                formatKeyedOperations(),
                joinKeys(", ", index -> "key_" + index),
                joinColumns(index ->
                        statements.formatComputedColumn(getColumn(index), getLocal(index), formatValue(index))),
                formatFoldedRows(),
                joinKeys(
                        " AND ",
                        index -> formatTableColumn(index) + " "
                                + getLocal(index).equalityOperator() + " f.key_" + index),
                formatTableColumn(table.keyColumns().getFirst()));
    }

    /** Defines {@code keyed}: the pending operations on the table, each with its key in the columns {@code key_INDEX}. */
    private String formatKeyedOperations() {
        return String.format(
                Locale.ROOT,
                """
                pending AS (SELECT o.*, %s FROM slicerelay_outbox_operation o
                  WHERE o.table_name IN (%s, %s)
                    AND NOT EXISTS (SELECT 1 FROM _slicerelay_outbox_receipt r WHERE r.nonce = o.nonce)
                    AND (o.lost_micros IS NULL OR o.lost_micros <> (SELECT created_micros FROM _slicerelay_state))),
                resolved AS (SELECT o.*, %s FROM pending o),
                keyed AS (SELECT o.*, %s FROM resolved o)""",
                joinKeys(", ", this::formatKeyMember),
                formatName(Table::getDisplayName),
                formatName(version -> version.namespace() + "." + version.name()),
                joinKeys(", ", index -> statements.formatMemberValue(getKeyMember(index)) + " AS untyped_" + index),
                joinKeys(", ", index -> formatKey(index) + " AS key_" + index));
    }

    private String formatKeyMember(int index) {
        boolean isPlainName = Stream.concat(
                        Stream.of(table), earlierTables.values().stream().filter(Objects::nonNull))
                .allMatch(version -> getColumnName(version, index).matches("\\w+"));
        Member member = statements.formatMember(
                "CASE o.kind WHEN 'insert' THEN 'values' ELSE 'key' END", formatColumnName(index), isPlainName);
        return member.value() + " AS member_" + index + ", " + member.type() + " AS type_" + index;
    }

    private static Member getKeyMember(int index) {
        return new Member("o.member_" + index, "o.type_" + index);
    }

    private String formatKey(int index) {
        String untyped = "o.untyped_" + index;
        String value = formatConversion(index, untyped);
        if (value.indexOf(untyped) != value.lastIndexOf(untyped)) {
            // The database would copy the whole expression into each use.
            value = "(SELECT " + formatConversion(index, "value") + " FROM (SELECT " + untyped
                    + " AS value LIMIT 1) v)";
        }
        return statements.formatComputedColumn(
                getColumn(index),
                getLocal(index),
                isOfficeColumn(index) ? "coalesce(" + value + ", " + formatDefault(index) + ")" : value);
    }

    /** Returns a text that tells apart the rows whose keys are not known yet. */
    private String formatOrigin() {
        return joinKeys(
                " || ",
                index -> "CASE WHEN key_" + index + " IS NULL THEN coalesce("
                        + statements.formatReference(getKeyMember(index))
                        + ", o.write_id || ':' || o.operation_index || ':' || " + formatColumnName(index)
                        + ") ELSE '' END");
    }

    /**
     * Continues the definitions, and selects one row for each key. SQLite passes a condition on the key only into a query with one
     * window. Of the operations from {@code row_start} on, only the first can be no update, and {@code 'update'} sorts last.
     */
    private String formatFoldedRows() {
        return String.format(
                Locale.ROOT,
                """
                ordered AS (SELECT %1$s, %3$s AS origin, o.sequence * %4$s + o.operation_index AS step,
                    o.sequence, o.write_id, o.nonce, o.names_id, o.kind, o.operation FROM keyed o),
                started AS (SELECT o.*, max(CASE kind WHEN 'update' THEN 0 ELSE step END) OVER (PARTITION BY %1$s, origin) AS row_start
                  FROM ordered o),
                member AS (SELECT %1$s, origin, o.kind, o.step, s.is_added, CASE m.key %5$s END AS column_index, %6$s AS value
                  FROM started o CROSS JOIN (SELECT 0 AS is_added UNION ALL SELECT 1) s LEFT JOIN %7$s ON 1 = 1
                  WHERE o.step >= o.row_start AND (s.is_added = 0 OR o.kind = 'update')),
                assigned AS (SELECT m.*,
                    max(CASE is_added WHEN 1 THEN 0 ELSE step END) OVER (PARTITION BY %1$s, origin, column_index) AS column_start
                  FROM member m)
                SELECT %1$s, min(kind) AS kind%2$s FROM assigned GROUP BY %1$s, origin""",
                joinKeys(", ", index -> "key_" + index),
                SqlText.joinRange(table.columns().size(), "", this::formatAggregates),
                formatOrigin(),
                ORDER_FACTOR,
                SqlText.joinRange(
                        table.columns().size(), " ", index -> "WHEN " + formatColumnName(index) + " THEN " + index),
                statements.formatMemberValue(Member.CURRENT),
                statements.formatMembers(
                        "CASE WHEN s.is_added = 1 THEN 'add' WHEN o.kind = 'insert' THEN 'values' ELSE 'set' END"));
    }

    private String formatAggregates(int index) {
        if (isFixedKey(index)) {
            return "";
        }
        String condition = "(CASE WHEN column_index = " + index + " AND step >= column_start AND is_added = ";
        return ", max" + condition + "0 THEN 1 END) AS has_" + index + ", max" + condition
                + "0 THEN value END) AS value_" + index
                + (isNumber(index)
                        ? ", sum" + condition + "1 THEN " + statements.formatNumber("value") + " END) AS sum_" + index
                        : "");
    }

    private String formatValue(int index) {
        if (isFixedKey(index)) {
            return "f.key_" + index;
        }
        String assigned = "CASE WHEN f.has_" + index + " = 1 THEN " + formatConversion(index, "f.value_" + index)
                + " WHEN f.kind = 'insert' THEN " + formatDefault(index) + " ELSE " + formatTableColumn(index) + " END";
        return isNumber(index)
                ? "CASE WHEN f.sum_" + index + " IS NULL THEN " + assigned + " ELSE "
                        + statements.formatSum(getColumn(index), getLocal(index), assigned, "f.sum_" + index) + " END"
                : assigned;
    }

    /** A condition on such a column selects the operations to fold. */
    private boolean isFixedKey(int index) {
        return table.keyColumns().contains(index) && !writable.hasWritableKey();
    }

    private String formatDefault(int index) {
        return isOfficeColumn(index) ? formatConversion(index, OFFICE_ID) : "NULL";
    }

    private String formatConversion(int index, String value) {
        return statements.formatConversion(getColumn(index), getLocal(index), value);
    }

    private String formatColumnName(int index) {
        return formatName(version -> getColumnName(version, index));
    }

    private String getColumnName(Table version, int index) {
        return version.columns().stream()
                .filter(column -> column.id() == getColumn(index).id())
                .map(Column::name)
                .findAny()
                .orElse("");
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
        return Objects.equals(writable.officeColumnId(), getColumn(index).id());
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
