package dev.slicerelay.testkit.tills;

import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** What {@code slicerelay_outbox} shows of one write. A NULL {@code reason} or {@code result} is empty. */
record OutboxRow(String state, String reason, String result) {
    /** Returns the rows by serial number, in the outbox's order. */
    static SequencedMap<Long, OutboxRow> readAll(Connection connection) throws SQLException {
        SequencedMap<Long, OutboxRow> rows = new LinkedHashMap<>();
        Queries.forEachRow(
                connection,
                "SELECT write_id, state, coalesce(reason, ''), coalesce(CAST(result AS text), '') FROM slicerelay_outbox ORDER BY sequence",
                row -> rows.put(
                        TillWrite.parseSerial(row.getString(1)),
                        new OutboxRow(row.getString(2), row.getString(3), row.getString(4))));
        return rows;
    }

    boolean isPending() {
        return state.equals("pending");
    }

    boolean isApplied() {
        return state.equals("applied");
    }

    /** Returns the first word of the reason. */
    String getCause() {
        return reason.replaceFirst("(?s)[^a-z_].*", "");
    }
}
