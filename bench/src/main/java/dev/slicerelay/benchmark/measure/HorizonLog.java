package dev.slicerelay.benchmark.measure;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** A copy of the source's horizon table, from which relays prune old rows. Thread-safe. */
public final class HorizonLog {
    private static final String QUERY = """
            SELECT number, (extract(epoch FROM created_at) * 1e6)::bigint, pg_snapshot_xmax(snapshot)::text::bigint,
                ARRAY(SELECT pg_snapshot_xip(snapshot)::text::bigint)
            FROM slicerelay.horizon WHERE number > ? ORDER BY number""";

    /** Keeps the horizons that have not been read yet. */
    private static final String LEASE_STATEMENT = """
            INSERT INTO slicerelay.journal_lease VALUES ('benchmark', ?, now() + interval '1 minute')
            ON CONFLICT (reader) DO UPDATE SET horizon = excluded.horizon, expires_at = excluded.expires_at
            RETURNING horizon""";

    private final Database source;
    private final List<Entry> entries = new ArrayList<>();

    /** A horizon and its snapshot. */
    public record Entry(long number, long createdMicros, long xmax, List<Long> openTransactionIds) {
        boolean includesTransaction(long transactionId) {
            return transactionId < xmax && !openTransactionIds.contains(transactionId);
        }
    }

    public HorizonLog(Database source) {
        this.source = source;
    }

    public synchronized void readNewHorizons() throws SQLException {
        try (Connection connection = source.connect()) {
            entries.addAll(Queries.queryRows(
                    connection,
                    QUERY,
                    row -> new Entry(row.getLong(1), row.getLong(2), row.getLong(3), List.of((Long[])
                            row.getArray(4).getArray())),
                    entries.isEmpty() ? -1 : entries.getLast().number()));
            Queries.queryRows(
                    connection,
                    LEASE_STATEMENT,
                    row -> row.getLong(1),
                    entries.getLast().number());
        }
    }

    /** Returns the first horizon whose snapshot sees {@code transactionId}. */
    public synchronized Entry findHorizon(long transactionId) {
        return SortedLists.findFirst(entries, entry -> entry.includesTransaction(transactionId))
                .orElseThrow(() -> new IllegalStateException("no horizon includes transaction " + transactionId));
    }
}
