package dev.slicerelay.rules.catalog;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** The source's estimate of a captured table's rows, and of the bytes in their replicated columns. */
public record TableSize(long rowCount, long valueBytes) {
    /** Returns the size of each table of {@code schema}. It is only as accurate as the last {@code ANALYZE}. */
    public static List<TableSize> estimateSizes(Source source, Schema schema) throws SQLException {
        List<Integer> tableNumbers = new ArrayList<>();
        List<String> columnNames = new ArrayList<>();
        for (int table = 0; table < schema.tables().size(); table++) {
            for (Column column : schema.getTable(table).columns()) {
                tableNumbers.add(table + 1);
                columnNames.add(column.name());
            }
        }
        try (Connection connection = source.getConnection()) {
            return Sql.queryRows(
                    connection,
                    Sql.getResource(TableSize.class, "estimate-table-sizes.sql"),
                    row -> new TableSize(row.getLong(1), row.getLong(2)),
                    schema.tables().stream().map(Table::namespace).toArray(String[]::new),
                    schema.tables().stream().map(Table::name).toArray(String[]::new),
                    tableNumbers.toArray(Integer[]::new),
                    columnNames.toArray(String[]::new));
        }
    }
}
