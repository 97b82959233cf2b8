package dev.slicerelay.benchmark.floor;

import dev.slicerelay.finvale.TableDefinition;
import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The rows of one table that a price list needs, in key order and as SQLite stores them. The first value is the key. */
record TableRows(String table, List<Object[]> rows) {
    private static final int ROWS_PER_STATEMENT = 128;

    /** Reads the list, its prices and the catalog rows that they reference, parents first. */
    static List<TableRows> readClosure(Connection office, int listId) throws SQLException {
        List<TableRows> tables = new ArrayList<>();
        addClosure(office, "price", "price_list_id = " + listId, tables);
        return tables;
    }

    private static void addClosure(Connection office, String table, String condition, List<TableRows> tables)
            throws SQLException {
        for (TableDefinition.Reference reference :
                TableDefinition.findTable(table).getReferences()) {
            if (TableDefinition.findTable(reference.parent()).group() != TableDefinition.Group.REFERENCE) {
                String parentIds = "SELECT " + reference.getName() + " FROM " + table + " WHERE " + condition;
                addClosure(office, reference.parent(), "id IN (" + parentIds + ")", tables);
            }
        }
        String query = "SELECT * FROM " + table + " WHERE " + condition + " ORDER BY id";
        tables.add(new TableRows(table, Queries.queryRows(office, query, TableRows::readValues)));
    }

    private static Object[] readValues(ResultSet row) throws SQLException {
        Object[] values = new Object[row.getMetaData().getColumnCount()];
        for (int index = 0; index < values.length; index++) {
            values[index] = row.getObject(index + 1);
        }
        return values;
    }

    TableRows findAbsentRows(Connection office) throws SQLException {
        Set<Long> ids = new HashSet<>(Queries.queryRows(office, "SELECT id FROM " + table, row -> row.getLong(1)));
        return new TableRows(
                table,
                rows.stream()
                        .filter(row -> !ids.contains(((Number) row[0]).longValue()))
                        .toList());
    }

    /** Drops the table's indexes if {@code rows} exceed half of its row count, and returns their definitions. */
    List<String> dropIndexesIfLarge(Connection office) throws SQLException {
        // The limit keeps the count's cost proportional to the change.
        String countQuery = "SELECT count(*) FROM (SELECT 1 FROM " + table + " LIMIT " + 2 * rows.size() + ")";
        if (Queries.queryRows(office, countQuery, row -> row.getInt(1)).getFirst() >= 2 * rows.size()) {
            return List.of();
        }
        String indexes = " FROM sqlite_schema WHERE type = 'index' AND sql IS NOT NULL AND tbl_name = '" + table + "'";
        List<String> definitions = Queries.queryStrings(office, "SELECT sql" + indexes);
        for (String name : Queries.queryStrings(office, "SELECT name" + indexes)) {
            Queries.execute(office, "DROP INDEX " + Queries.quoteIdentifier(name));
        }
        return definitions;
    }

    void insertRows(Connection office) throws SQLException {
        int columnCount = 1 + TableDefinition.findTable(table).columns().size();
        executeInBatches(
                office, "INSERT INTO " + table + " VALUES %s", "(?" + ",?".repeat(columnCount - 1) + ")", columnCount);
    }

    void deleteRows(Connection office) throws SQLException {
        executeInBatches(office, "DELETE FROM " + table + " WHERE id IN (%s)", "?", 1);
    }

    /** Deletes the rows that nothing but a list assignment references, and returns them. */
    TableRows deleteUnreferencedRows(Connection office) throws SQLException {
        String conditions = TableDefinition.ALL.stream()
                .filter(child -> child.group() != TableDefinition.Group.HEAD_OFFICE
                        && !child.name().equals("office_price_list"))
                .filter(child -> child.getReferences().stream()
                        .anyMatch(reference -> reference.parent().equals(table)))
                .map(child -> " AND NOT EXISTS (SELECT 1 FROM " + child.name() + " WHERE " + table + "_id = " + table
                        + ".id)")
                .collect(Collectors.joining());
        executeInBatches(office, "DELETE FROM " + table + " WHERE id IN (%s)" + conditions, "?", 1);
        return findAbsentRows(office);
    }

    private void executeInBatches(Connection office, String template, String tuple, int valueCount)
            throws SQLException {
        int batchedRowCount = rows.size() - rows.size() % ROWS_PER_STATEMENT;
        String tuples = tuple + ("," + tuple).repeat(ROWS_PER_STATEMENT - 1);
        executeRange(office, template.replace("%s", tuples), rows.subList(0, batchedRowCount), valueCount);
        executeRange(office, template.replace("%s", tuple), rows.subList(batchedRowCount, rows.size()), valueCount);
    }

    private static void executeRange(Connection office, String sql, List<Object[]> range, int valueCount)
            throws SQLException {
        try (PreparedStatement statement = office.prepareStatement(sql)) {
            int parameterCount = statement.getParameterMetaData().getParameterCount();
            int parameterIndex = 0;
            for (Object[] row : range) {
                for (int index = 0; index < valueCount; index++) {
                    statement.setObject(++parameterIndex, row[index]);
                }
                if (parameterIndex == parameterCount) {
                    statement.executeUpdate();
                    parameterIndex = 0;
                }
            }
        }
    }
}
