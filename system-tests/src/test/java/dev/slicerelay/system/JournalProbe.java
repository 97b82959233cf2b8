package dev.slicerelay.system;

import dev.slicerelay.testkit.Polling;
import java.util.List;

/** Observes the rotation of the journal, which no command shows, in the source's catalog. */
public final class JournalProbe {
    private static final String FILE_NODES = "SELECT relfilenode FROM pg_class WHERE relkind = 'r'"
            + " AND relnamespace = 'slicerelay'::regnamespace AND relname ~ '^journal_[0-9]' ORDER BY oid";
    private static final String ACTIVE_SEGMENT = "SELECT active_segment FROM slicerelay.journal_state";

    private JournalProbe() {}

    /** Commits {@code sql} repeatedly until writers have moved to another segment. */
    public static void awaitRotation(ClusterFixture fixture, String sql) {
        awaitChange(fixture, sql, ACTIVE_SEGMENT);
    }

    /** Commits {@code sql} repeatedly until every horizon that exists now is pruned and a segment is truncated. */
    public static void awaitTruncation(ClusterFixture fixture, String sql) {
        long latestHorizon = fixture.getSource().queryLong("SELECT max(number) FROM slicerelay.horizon");
        awaitChange(fixture, sql, "SELECT min(number) > " + latestHorizon + " FROM slicerelay.horizon");
        awaitChange(fixture, sql, FILE_NODES);
    }

    private static void awaitChange(ClusterFixture fixture, String sql, String query) {
        List<String> initialResult = fixture.getSource().queryRows(query);
        Polling.waitUntil("the result changes: " + query, ClusterFixture.TIMEOUT, () -> {
            fixture.commitSql(sql);
            return !fixture.getSource().queryRows(query).equals(initialResult);
        });
    }
}
