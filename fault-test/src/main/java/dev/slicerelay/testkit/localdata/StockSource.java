package dev.slicerelay.testkit.localdata;

import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.localdata.StockModel.Clock;
import dev.slicerelay.testkit.localdata.StockModel.Row;
import dev.slicerelay.testkit.localdata.StockModel.RowKey;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The stock tables at the source, which follow the {@link StockModel} by statements of many rows. */
public final class StockSource {
    public static final String TABLE_PREFIX = "fault_test_stock_";

    private static final String CLOCK_QUERY = "SELECT version, has_refusals FROM fault_test_stock_clock";

    private final StockModel model;

    public StockSource(List<String> officeIds) {
        model = new StockModel(officeIds);
    }

    /** Creates the tables at version 0. {@code officeType} is the SQL type of an office's id. */
    public void createTables(Connection connection, String officeType) throws SQLException {
        Queries.execute(
                connection,
                Queries.loadResource(StockSource.class, "install.sql").replace(":office_type", officeType));
        writeNextVersion(connection, true);
    }

    /** Returns the {@code rules} for these tables, as YAML. */
    public static String readRules() {
        return Queries.loadResource(StockSource.class, "rules.yaml");
    }

    /** Returns the version of the source or an office. */
    public static long readVersion(Connection connection) throws SQLException {
        return readClock(connection, "").version();
    }

    static Clock readClock(Connection connection, String lockClause) throws SQLException {
        return Queries.queryRows(
                        connection, CLOCK_QUERY + lockClause, row -> new Clock(row.getLong(1), row.getInt(2) == 1))
                .getFirst();
    }

    /** Changes the rows to the next version, and does not commit. */
    public void writeNextVersion(Connection connection, boolean hasRefusals) throws SQLException {
        Clock clock = readClock(connection, " FOR UPDATE");
        Map<RowKey, Row> oldRows = model.computeRows(clock);
        Map<RowKey, Row> newRows = model.computeRows(new Clock(clock.version() + 1, hasRefusals));
        StringBuilder sql = new StringBuilder(
                "UPDATE fault_test_stock_clock SET version = version + 1, has_refusals = " + (hasRefusals ? 1 : 0));
        for (StockTable table : StockTable.values()) {
            String values = newRows.entrySet().stream()
                    .filter(row ->
                            row.getKey().table() == table && !row.getValue().equals(oldRows.get(row.getKey())))
                    .map(row -> formatValues(row.getKey(), row.getValue()))
                    .collect(Collectors.joining(", "));
            if (!values.isEmpty()) {
                sql.append("; INSERT INTO " + table.getSqlName() + " VALUES " + values
                        + " ON CONFLICT (id) DO UPDATE SET ("
                        + table.parentColumn + ", amount, label) = (excluded." + table.parentColumn
                        + ", excluded.amount, excluded.label)");
            }
        }
        // Only parts are ever deleted.
        sql.append(oldRows.keySet().stream()
                .filter(key -> !newRows.containsKey(key))
                .map(key -> Long.toString(key.id()))
                .collect(Collectors.joining(",", "; DELETE FROM fault_test_stock_part WHERE id = ANY('{", "}')")));
        Queries.execute(connection, sql.toString());
    }

    static String formatValues(RowKey key, Row row) {
        return "(" + key.id() + ", " + Queries.quoteLiteral(row.parentId()) + ", " + row.amount() + ", "
                + Queries.quoteLiteral(row.label()) + ")";
    }
}
