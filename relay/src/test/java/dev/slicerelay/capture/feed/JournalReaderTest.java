package dev.slicerelay.capture.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.capture.JournalGapException;
import dev.slicerelay.capture.RecordingSink;
import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.capture.horizon.Horizon;
import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.model.Position;
import dev.slicerelay.source.Source;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads of a backlog with many groups of batches, of which all but the first are read on another thread. */
class JournalReaderTest {
    private static final int BATCH_COUNT = 30;
    private static final int ROW_COUNT = 100;

    private final Database database = TestFeed.createDatabase(
            PostgresServer.getShared(),
            "CREATE TABLE item (id integer PRIMARY KEY, version integer, payload text);"
                    + " INSERT INTO item SELECT generate_series(1, " + ROW_COUNT + "), 0, repeat('x', 1500)");

    @TempDir
    private Path directory;

    @BeforeEach
    void installRules() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("item"));
    }

    /** Batch n has about 300 kB. It deletes row n, adds a row, and sets each row's version to n. */
    private List<Position> writeBacklog(Source source) throws SQLException {
        List<Position> positions = new ArrayList<>();
        for (int version = 1; version <= BATCH_COUNT; version++) {
            database.execute("UPDATE item SET id = id + " + ROW_COUNT + " WHERE id = " + version
                    + "; UPDATE item SET version = " + version);
            positions.add(Horizons.appendHorizon(source));
        }
        return positions;
    }

    private void readBacklog(JournalReader.BatchConsumer consumer) throws SQLException, IOException {
        try (Source source = Source.open(database.jdbcUrl());
                Connection connection = source.openConnection()) {
            List<Position> positions = writeBacklog(source);
            List<Horizon> horizons = Horizons.readRange(
                    connection,
                    positions.getFirst().horizon() - 1,
                    positions.getLast().horizon());
            TestFeed.createJournalReader(source, connection, horizons.getFirst(), directory)
                    .readBatches(connection, horizons, consumer);
        }
    }

    @Test
    void commitsEachHorizonWithItsOwnRows() throws SQLException {
        try (TestFeed feed = TestFeed.start(database)) {
            feed.stopFeed();
            List<Position> positions = writeBacklog(feed.source);
            feed.resumeFeed();
            feed.assertCopies();

            List<RecordingSink.Commit> commits = feed.sink.getCommits();
            assertThat(commits.subList(1, commits.size()))
                    .map(RecordingSink.Commit::position)
                    .isEqualTo(positions);
            for (int version = 0; version <= BATCH_COUNT; version++) {
                String values = "|" + version + "|" + "x".repeat(1500);
                assertThat(commits.get(version).getRows("item"))
                        .isEqualTo(IntStream.rangeClosed(version + 1, version + ROW_COUNT)
                                .mapToObj(id -> id + values)
                                .sorted()
                                .toList());
            }
        }
    }

    @Test
    void refusesGroupThatIsReadAfterItsHorizonsArePruned() {
        List<JournalBatch> batches = new ArrayList<>();
        assertThatThrownBy(() -> readBacklog(batch -> {
                    batches.add(batch);
                    database.execute("DELETE FROM slicerelay.horizon");
                }))
                .isInstanceOf(JournalGapException.class);
        // A group has four batches, and the second may have been checked before the pruning.
        assertThat(batches.size()).isIn(4, 8);
    }

    @Test
    void consumerFailureEndsTheRead() {
        IOException failure = new IOException("disk is full");
        List<JournalBatch> batches = new ArrayList<>();
        assertThatThrownBy(() -> readBacklog(batch -> {
                    batches.add(batch);
                    if (batches.size() == 6) {
                        throw failure;
                    }
                }))
                .isSameAs(failure);
        assertThat(batches).hasSize(6);
    }

    @Test
    void lostConnectionInBacklogNeedsNoRebuild() throws SQLException {
        try (TestFeed feed = TestFeed.start(database)) {
            feed.stopFeed();
            List<Position> positions = writeBacklog(feed.source);
            AtomicInteger commitCount = new AtomicInteger();
            feed.sink.setCommitHook(() -> {
                if (commitCount.incrementAndGet() % 10 == 2) {
                    database.execute("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity"
                            + " WHERE usename = current_user AND application_name = 'slicerelay'");
                }
            });
            feed.resumeFeed();
            TestFeed.waitUntil(() -> feed.sink.getPosition().equals(positions.getLast()));

            List<RecordingSink.Commit> commits = feed.sink.getCommits();
            assertThat(commits.subList(1, commits.size()))
                    .map(RecordingSink.Commit::position)
                    .isEqualTo(positions);
            assertThat(feed.getRows("item")).hasSize(ROW_COUNT).allMatch(row -> row.contains("|" + BATCH_COUNT + "|"));
            assertThat(feed.sink.drainCopies()).isEmpty();
        }
    }
}
