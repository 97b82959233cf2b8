package dev.slicerelay.rules.plan;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.catalog.SourceCurrency;
import dev.slicerelay.rules.query.SliceQuery;
import dev.slicerelay.source.LockWatchdog;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the source columns with a value that SQLite offices store rounded, with its digits in another column. It reads each table with an amount column once. */
final class LongAmounts {
    private static final String AGGREGATE = Sql.getResource(LongAmounts.class, "has-long-amount.sql");

    private LongAmounts() {}

    /** Returns each such column of {@code tables} as {@code table.column}. */
    static List<String> findColumns(Source source, List<Table> tables) throws SQLException {
        try (Connection connection = source.openConnection()) {
            connection.setNetworkTimeout(Runnable::run, 0);
            int fractionDigits = SourceCurrency.readFractionDigits(connection);
            connection.setAutoCommit(false);
            return LockWatchdog.runWatched(source, connection, LockWatchdog.DEFAULT_WAIT_LIMIT, _ -> {
                List<String> names = new ArrayList<>();
                for (Table table : tables) {
                    List<Column> columns = table.columns().stream()
                            .filter(column -> column.kind() == ValueKind.AMOUNT)
                            .toList();
                    names.addAll(scanReadableColumns(connection, table, columns, fractionDigits));
                }
                return names;
            });
        }
    }

    /** Skips a virtual column whose expression fails in some row. */
    private static List<String> scanReadableColumns(
            Connection connection, Table table, List<Column> columns, int fractionDigits) throws SQLException {
        try {
            List<String> names = scanTable(connection, table, columns, fractionDigits);
            connection.rollback();
            return names;
        } catch (SQLException e) {
            if (!Source.isDataError(e)) {
                throw e;
            }
            connection.rollback();
            List<String> names = new ArrayList<>();
            if (columns.size() > 1) {
                for (Column column : columns) {
                    names.addAll(scanReadableColumns(connection, table, List.of(column), fractionDigits));
                }
            }
            return names;
        }
    }

    private static List<String> scanTable(Connection connection, Table table, List<Column> columns, int fractionDigits)
            throws SQLException {
        if (columns.isEmpty()) {
            return List.of();
        }
        String query = columns.stream()
                .map(column -> AGGREGATE.replace("{value}", SourceCurrency.formatValue("t", column, fractionDigits)))
                .collect(Collectors.joining(", ", "SELECT ARRAY[", "] FROM " + SliceQuery.quoteTable(table) + " t"));
        Boolean[] results = Sql.queryOneRow(
                connection, query, row -> (Boolean[]) row.getArray(1).getArray());
        return IntStream.range(0, columns.size())
                .filter(index -> Boolean.TRUE.equals(results[index]))
                .mapToObj(index ->
                        table.getDisplayName() + "." + columns.get(index).name())
                .toList();
    }
}
