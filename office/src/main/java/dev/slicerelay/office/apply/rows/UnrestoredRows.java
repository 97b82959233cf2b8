package dev.slicerelay.office.apply.rows;

import java.sql.SQLException;
import java.util.List;

/** The rows that the current transaction has inserted without one of their saved local values, in the database of {@code pending}. */
record UnrestoredRows(PendingChanges pending) {
    private static final int MAX_BATCH_ROWS = 1024;

    void addRow(int table, byte[] key) throws SQLException {
        pending.getSession().executeUpdate("INSERT OR IGNORE INTO unrestored_row VALUES (?, ?)", table, key);
    }

    /** Removes some rows of one table, and returns their keys as deletes. The list is empty if no row remains. */
    List<Change> pollKeys() throws SQLException {
        if (!pending.isInTransaction()) {
            return List.of();
        }
        return pending.getSession()
                .queryList(
                        "DELETE FROM unrestored_row WHERE (table_index, row_key) IN (SELECT * FROM unrestored_row"
                                + " WHERE table_index = (SELECT min(table_index) FROM unrestored_row) LIMIT ?) RETURNING *",
                        result -> new Change(result.getInt(1), result.getBytes(2), null),
                        MAX_BATCH_ROWS);
    }
}
