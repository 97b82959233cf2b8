package dev.slicerelay.capture.feed;

import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the size of the source tables whose rows are updated or deleted: horizons, leases, and relay and office states.
 * Not thread-safe.
 *
 * <p>A crash of the source resets autovacuum's counters and loses the free space map of an index, which then grows until
 * the next VACUUM. An open transaction makes heaps grow too. VACUUM shrinks no index, so a table that stays much larger
 * than its rows is rewritten.
 */
final class StateTableVacuum {
    private static final String READ_CUTOFF = Sql.getResource(StateTableVacuum.class, "read-vacuum-cutoff.sql");
    private static final String READ_TABLES = Sql.getResource(StateTableVacuum.class, "read-state-tables.sql");

    /** Spans several checkpoints, after each of which few horizons remain. */
    static final int OVERSIZED_COUNT_BEFORE_REWRITE = 8;

    /** For each table, how many consecutive runs have found it oversized. */
    private final Map<String, Integer> oversizedCounts = new HashMap<>();

    private String previousCutoffXid = "";

    private record Cutoff(String xid, boolean precedesHorizons) {}

    private record StateTable(String sqlName, boolean oversized) {}

    void vacuumTables(Connection connection) throws SQLException {
        Cutoff cutoff =
                Sql.queryOneRow(connection, READ_CUTOFF, row -> new Cutoff(row.getString(1), row.getBoolean(2)));
        boolean advanced = !cutoff.xid().equals(previousCutoffXid);
        // Behind one old snapshot, each scan would be longer than the last and reclaim nothing.
        if (!advanced && cutoff.precedesHorizons()) {
            return;
        }
        for (StateTable table :
                Sql.queryRows(connection, READ_TABLES, row -> new StateTable(row.getString(1), row.getBoolean(2)))) {
            int oversizedCount = table.oversized() ? oversizedCounts.getOrDefault(table.sqlName(), 0) + 1 : 0;
            oversizedCounts.put(table.sqlName(), oversizedCount);
            if (oversizedCount >= OVERSIZED_COUNT_BEFORE_REWRITE && !cutoff.precedesHorizons()) {
                Sql.executeScript(connection, "VACUUM (FULL, SKIP_LOCKED) " + table.sqlName());
            } else if (advanced) {
                Sql.executeScript(
                        connection, "VACUUM (SKIP_LOCKED, INDEX_CLEANUP on, TRUNCATE off) " + table.sqlName());
            }
        }
        previousCutoffXid = cutoff.xid();
    }
}
