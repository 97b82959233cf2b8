package dev.slicerelay.testkit.oracle;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Reads everything in an office database under one snapshot, as an application would. It needs no source schema. */
public final class OfficeStateReader implements AutoCloseable {
    private final Connection connection;
    private final boolean isSqlite;
    private final Predicate<String> isSkippedTable;

    public OfficeStateReader(Database office) throws SQLException {
        this(office, _ -> false);
    }

    public OfficeStateReader(Database office, Predicate<String> isSkippedTable) throws SQLException {
        this.isSkippedTable = isSkippedTable;
        connection = SliceOracle.openSnapshot(office);
        isSqlite = office.isSqlite();
    }

    /** Returns the rows of every table except the office's own, in the form of {@link CanonicalRowFormatter}. */
    public List<String> readRows() throws SQLException {
        List<String> rows = new ArrayList<>();
        for (Map.Entry<String, String> table : (isSqlite ? listTables() : lockTables()).entrySet()) {
            CanonicalRowFormatter formatter = new CanonicalRowFormatter(table.getKey(), 1);
            Queries.forEachRow(
                    connection, "SELECT * FROM " + table.getValue(), result -> rows.add(formatter.formatRow(result)));
        }
        connection.rollback();
        return List.copyOf(CanonicalRowFormatter.numberDuplicates(rows));
    }

    /** PostgreSQL's ALTER TABLE ignores snapshots, so the tables are locked before the snapshot is taken. */
    private Map<String, String> lockTables() throws SQLException {
        Map<String, String> lockedTables = Map.of();
        for (Map<String, String> tables = listTables(); !tables.equals(lockedTables); tables = listTables()) {
            connection.rollback();
            // The timeout is below deadlock_timeout, so that this reader and not the office loses a deadlock.
            Queries.execute(
                    connection,
                    "SET LOCAL lock_timeout = '200ms'; LOCK " + String.join(", ", tables.values())
                            + " IN ACCESS SHARE MODE");
            lockedTables = tables;
        }
        return lockedTables;
    }

    /** Maps each table's name to its name in SQL. */
    private Map<String, String> listTables() throws SQLException {
        Map<String, String> tables = new TreeMap<>();
        if (isSqlite) {
            Queries.queryStrings(
                            connection,
                            "SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT GLOB 'sqlite_*'")
                    .forEach(name -> tables.put(name, Queries.quoteIdentifier(name)));
        } else {
            Relation.readAll(connection).forEach(relation -> tables.put(relation.name(), relation.sqlName()));
        }
        tables.keySet().removeIf(name -> name.startsWith("_slicerelay"));
        tables.keySet().removeIf(isSkippedTable);
        return tables;
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
