package dev.slicerelay.rules.catalog;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the rows in which the expression of a virtual generated column fails, with a function in {@code functionSchema}. */
public record VirtualColumns(String functionSchema) {
    public static final VirtualColumns INSTALLED = new VirtualColumns("slicerelay");

    private static final String READ_NAMES = Sql.getResource(VirtualColumns.class, "read-virtual-columns.sql");
    private static final String BUILD_FAILURE_TEST = Sql.getResource(VirtualColumns.class, "build-failure-test.sql");

    /** Returns the statement that creates the function. */
    public String formatFunction() {
        return Sql.getResource(VirtualColumns.class, "find-failing-rows.sql").replace("{schema}", functionSchema);
    }

    /** Returns, for each of {@code columns} that fails in a row {@code member} of {@code fromClause}, an SQL condition for those rows. */
    public Map<Column, String> readFailureTests(Connection connection, List<Column> columns, String fromClause)
            throws SQLException {
        String query = String.format(Locale.ROOT, BUILD_FAILURE_TEST.replace("{schema}", functionSchema), fromClause);
        Map<Column, String> tests = new LinkedHashMap<>();
        for (Column column : columns) {
            Sql.queryFirstRow(connection, query, row -> row.getString(1), column.name())
                    .ifPresent(test -> tests.put(column, test));
        }
        return tests;
    }

    public static List<Column> readColumns(Connection connection, Table table) throws SQLException {
        List<String> names =
                Sql.queryRows(connection, READ_NAMES, row -> row.getString(1), table.namespace(), table.name());
        return table.columns().stream()
                .filter(column -> names.contains(column.name()))
                .toList();
    }

    /** Returns {@code value}, as NULL in the rows that satisfy {@code failureTest}. */
    public static String formatValue(String value, @Nullable String failureTest) {
        return failureTest == null ? value : "CASE WHEN NOT " + failureTest + " THEN " + value + " END";
    }
}
