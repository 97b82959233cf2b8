package dev.slicerelay.writes;

import static dev.slicerelay.io.Statements.quoteIdentifier;
import static dev.slicerelay.rules.WriteRules.ROW_ALIAS;

import dev.slicerelay.ledger.proof.FreedKey;
import dev.slicerelay.rules.WriteRules;
import dev.slicerelay.rules.WriteRules.WritableColumn;
import dev.slicerelay.rules.WriteRules.WritableTable;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Ends offices' claims to the keys that any statement has freed, so that the next row with such a key is not their own. */
final class OwnRowRecords {
    private static final int MAX_KEY_COUNT = 20_000;

    private OwnRowRecords() {}

    /** Deletes the records of the first keys of {@code queue} from {@code slicerelay.inserted_row}, and then removes those keys. */
    static void deleteRecords(Connection connection, WriteRules rules, Queue<FreedKey> queue) throws SQLException {
        List<FreedKey> keys = queue.stream().limit(MAX_KEY_COUNT).toList();
        Map<Long, List<FreedKey>> keysByTable = keys.stream().collect(Collectors.groupingBy(FreedKey::tableId));
        for (WritableTable table : rules.tables()) {
            List<FreedKey> tableKeys = keysByTable.getOrDefault(table.id(), List.of()).stream()
                    .filter(key -> key.values().keySet().equals(Set.copyOf(table.keyColumnIds())))
                    .toList();
            if (table.keyTextSql() != null && !tableKeys.isEmpty()) {
                deleteRecords(connection, table, tableKeys);
            }
        }
        keys.forEach(_ -> queue.remove());
    }

    private static void deleteRecords(Connection connection, WritableTable table, List<FreedKey> keys)
            throws SQLException {
        List<WritableColumn> columns = table.keyColumnIds().stream()
                .flatMap(columnId -> table.findColumn(columnId).stream())
                .toList();
        // An office may have inserted the key again since.
        String sql =
                "SELECT set_config('lock_timeout', '20ms', true); DELETE FROM slicerelay.inserted_row own USING (SELECT "
                        + joinColumns(
                                columns,
                                ", ",
                                column -> "%1$s::" + column.type().name().replace("%", "%%") + " AS %1$s")
                        + " FROM ROWS FROM (" + joinColumns(columns, ", ", _ -> "unnest(?::text[])") + ") freed("
                        + joinColumns(columns, ", ", _ -> "%s") + ")) " + ROW_ALIAS + " WHERE own.table_id = "
                        + table.id()
                        + " AND own.row_key = " + table.keyTextSql() + " COLLATE \"C\" AND NOT EXISTS (SELECT FROM "
                        + table.sqlName() + " present WHERE "
                        + joinColumns(
                                columns,
                                " AND ",
                                column -> "present.%1$s"
                                        + column.type().comparisonCast().replace("%", "%%") + " "
                                        + column.type().equality() + " " + ROW_ALIAS + ".%1$s")
                        + " AND " + WriteRules.formatOwnVersionTest("present") + " OFFSET 0)";
        try {
            Sql.executeUpdate(
                    connection,
                    sql,
                    columns.stream()
                            .map(column -> keys.stream()
                                    .map(key -> key.values().get(column.id()))
                                    .toArray(String[]::new))
                            .toArray());
        } catch (SQLException e) {
            // A key of an earlier type would fail again.
            if (!Source.isDataError(e)) {
                throw e;
            }
        }
    }

    /** Fills each column's template with its quoted name. */
    private static String joinColumns(
            List<WritableColumn> columns, String separator, Function<WritableColumn, String> template) {
        return columns.stream()
                .map(column -> String.format(Locale.ROOT, template.apply(column), quoteIdentifier(column.name())))
                .collect(Collectors.joining(separator));
    }
}
