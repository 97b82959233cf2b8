package dev.slicerelay.admin;

import dev.slicerelay.control.ControlLog;
import dev.slicerelay.control.ControlReplica;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/** Publishes the latest command that a relay's {@link ControlReplica} has saved. Only a saved pause outlasts a restore of the source. */
public final class SavedPauses implements StatePublisher.PollListener {
    private static final Duration SAVE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final ControlReplica replica;
    private long publishedRevision;

    public SavedPauses(ControlReplica replica) {
        this.replica = replica;
    }

    /** Waits up to a timeout until every running relay has saved the latest command. Returns whether any relay has. */
    public static boolean awaitRelays(Source source) throws SQLException, InterruptedException {
        record Progress(boolean hasAnySaved, boolean haveAllSaved) {}
        long startNanos = System.nanoTime();
        try (Connection connection = source.getConnection()) {
            String query = ControlLog.open(connection).expandQuery(PublishedState.loadQuery("read-saved-pauses.sql"));
            while (true) {
                Progress progress =
                        Sql.queryOneRow(connection, query, row -> new Progress(row.getBoolean(1), row.getBoolean(2)));
                if (progress.haveAllSaved() || System.nanoTime() - startNanos > SAVE_TIMEOUT.toNanos()) {
                    return progress.hasAnySaved();
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    @Override
    public void onPoll(Connection connection) throws SQLException {
        long revision = replica.getSavedPauseVersion();
        if (revision != publishedRevision
                && Sql.executeUpdate(
                                connection, Sql.getResource(SavedPauses.class, "store-pause-revision.sql"), revision)
                        > 0) {
            publishedRevision = revision;
        }
    }
}
