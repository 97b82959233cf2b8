package dev.slicerelay.capture.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.capture.JournalGapException;
import dev.slicerelay.capture.RecordingSink;
import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.capture.horizon.Horizon;
import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.capture.horizon.PinnedHorizon;
import dev.slicerelay.capture.rows.RowStream;
import dev.slicerelay.capture.status.SourceStatus;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import dev.slicerelay.source.StatementPipeline;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.TcpProxy;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Horizons, their retention and the status that they give. */
class JournalTest {
    private final Database database = TestFeed.createDatabase(
            PostgresServer.getShared(),
            "CREATE TABLE item (id integer PRIMARY KEY, version integer); INSERT INTO item VALUES (1, 0)");

    @BeforeEach
    void installRules() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("item"));
    }

    private void awaitEmptyJournal(TestFeed feed) {
        TestFeed.waitUntil(() -> {
            feed.markDurable();
            return database.queryLong("SELECT count(*) FROM slicerelay.journal") == 0;
        });
    }

    @Test
    void stoppedReaderPinsJournalUntilItsLeaseExpires() {
        try (TestFeed stopped = TestFeed.start(database);
                TestFeed live = new TestFeed(database, Duration.ofSeconds(1))) {
            stopped.stopFeed();
            database.execute("UPDATE item SET version = 1");
            TestFeed.waitUntil(() -> database.queryLong("SELECT active_segment FROM slicerelay.journal_state") == 1);
            database.execute("INSERT INTO item VALUES (2, 0)");
            TestFeed.waitUntil(() -> database.queryLong("SELECT active_segment FROM slicerelay.journal_state") == 2);
            stopped.resumeFeed();
            stopped.assertCopies();

            stopped.stopFeed();
            database.execute(
                    "UPDATE item SET version = 2; UPDATE slicerelay.journal_lease SET expires_at = now() WHERE expires_at > now() + '1 minute'");
            awaitEmptyJournal(live);
            assertThat(database.queryLong("SELECT count(*) FROM slicerelay.horizon"))
                    .isOne();
            stopped.resumeFeed();
            stopped.assertCopies("rebuild");
        }
    }

    @Test
    void readOfTruncatedBatchIsRefused(@TempDir Path directory) throws SQLException {
        try (Source source = Source.open(database.jdbcUrl());
                Connection connection = source.openConnection()) {
            database.execute("UPDATE item SET version = 1");
            List<Horizon> horizons = Horizons.readRange(
                    connection, 1, Horizons.appendHorizon(source).horizon());
            JournalReader reader = TestFeed.createJournalReader(source, connection, horizons.getFirst(), directory);
            try (TestFeed live = new TestFeed(database, Duration.ofSeconds(1))) {
                awaitEmptyJournal(live);
            }
            List<JournalBatch> batches = new ArrayList<>();
            assertThatThrownBy(() -> reader.readBatches(connection, horizons, batches::add))
                    .isInstanceOf(JournalGapException.class);
            assertThat(batches).isEmpty();
        }
    }

    @Test
    void copiesSeveralPageRangesAndReadsBacklogOfLargeBatches() throws SQLException {
        database.execute("""
                ALTER TABLE item ADD payload text, SET (fillfactor = 25);
                INSERT INTO item SELECT id, 0, repeat(md5(id::text), 30) FROM generate_series(2, 10000) id""");
        try (TestFeed feed = TestFeed.start(database)) {
            feed.stopFeed();
            List<Position> positions = new ArrayList<>(List.of(feed.sink.getPosition()));
            for (String statement :
                    List.of("UPDATE item SET version = 1", "SELECT", "DELETE FROM item WHERE id > 10")) {
                database.execute(statement);
                positions.add(Horizons.appendHorizon(feed.source));
            }
            feed.resumeFeed();
            feed.assertCopies();
            assertThat(feed.sink.getCommits())
                    .map(RecordingSink.Commit::position)
                    .isEqualTo(positions);
        }
    }

    @Test
    void scansLargeBatchBetweenSmallOnesWithoutTheRecordsOfOtherBatches() throws Exception {
        database.execute("ALTER TABLE item ADD payload text");
        try (TestFeed feed = TestFeed.start(database);
                Connection open = feed.source.openConnection()) {
            feed.stopFeed();
            List<Position> positions = new ArrayList<>(List.of(feed.sink.getPosition()));
            database.execute("INSERT INTO item VALUES (-1, 0)");
            positions.add(Horizons.appendHorizon(feed.source));
            open.setAutoCommit(false);
            Sql.executeScript(open, "UPDATE public.item SET version = 7 WHERE id = -1");
            database.execute("""
                    INSERT INTO item SELECT id, 0, (SELECT string_agg(md5(id || '.' || n), '') FROM generate_series(1, 15) n)
                    FROM generate_series(2, 20000) id;
                    DELETE FROM item WHERE id > 1 AND id % 10000 <> 0""");
            positions.add(Horizons.appendHorizon(feed.source));
            open.setAutoCommit(true);
            positions.add(Horizons.appendHorizon(feed.source));

            List<Horizon> horizons = JournalPrefix.queryPrefix(
                            open, positions.getFirst().horizon())
                    .horizons();
            assertThat(JournalScan.findLargeBatch(open, horizons)).contains(2);
            AtomicInteger recordCount = new AtomicInteger();
            new JournalScan(
                            horizons.get(1),
                            horizons.get(2),
                            (_, tuples) -> tuples.forEach(tuple ->
                                    recordCount.addAndGet(tuple.splitPack().size())))
                    .scanTuples(feed.source, open);
            assertThat(recordCount).hasValue(19_999 + 19_997);

            feed.resumeFeed();
            feed.assertCopies();
            assertThat(feed.getRows("item")).hasSize(4);
            assertThat(feed.sink.getCommits())
                    .map(RecordingSink.Commit::position)
                    .isEqualTo(positions);
        }
    }

    @Test
    void readsBatchWhoseTransactionIdsSpanSeveralBlocks() {
        try (TestFeed feed = TestFeed.start(database)) {
            feed.stopFeed();
            database.execute("DO 'BEGIN FOR id IN 2..2500 LOOP INSERT INTO item VALUES (id, 0);"
                    + " UPDATE item SET version = version + 1 WHERE item.id = 1; COMMIT; END LOOP; END'");
            feed.resumeFeed();
            feed.assertCopies();
            assertThat(feed.getRows("item")).hasSize(2500).contains("1|2499");
        }
    }

    @Test
    void readsBatchesAtTheLimitsOfThePreparedQuery() {
        database.execute("ALTER TABLE item ADD payload text");
        int tupleCount = JournalPrefix.MAX_TUPLE_COUNT;
        try (TestFeed feed = TestFeed.start(database)) {
            for (String statement : List.of(
                    "INSERT INTO item SELECT -generate_series(1, " + tupleCount + ")",
                    "UPDATE item SET version = 1",
                    "UPDATE item SET version = 2; INSERT INTO item VALUES (2)",
                    "UPDATE item SET payload = repeat('é', " + JournalPrefix.MAX_BYTES / 3 + ") WHERE id > 0")) {
                database.execute(statement);
                feed.assertCopies();
            }
        }
    }

    @Test
    void appendsAndReadsHorizonInOneRoundTrip() throws SQLException {
        try (TcpProxy proxy = TcpProxy.start(PostgresServer.getShared().getPort());
                Source source = Source.open(proxy.routeDatabase(database).jdbcUrl());
                Connection connection = source.openConnection()) {
            long horizon = Horizons.appendHorizon(source).horizon();
            proxy.setDelay(Duration.ofMillis(20));
            long startCount = proxy.getRoundTripCount();
            // The driver prepares a statement on the server at its fifth execution.
            int pollCount = 20;
            for (int version = 1; version <= pollCount; version++) {
                database.execute("UPDATE item SET version = " + version);
                try (StatementPipeline pipeline = new StatementPipeline(connection)) {
                    Horizons.addPoll(pipeline, "", Duration.ZERO, Duration.ZERO);
                    JournalPrefix.addStatements(pipeline, horizon++);
                    assertThat(Horizons.readPoll(pipeline).latestHorizon()).isEqualTo(horizon);
                    JournalPrefix prefix = JournalPrefix.readResults(pipeline);
                    assertThat(prefix.batchCount()).isOne();
                    assertThat(prefix.tuples()).hasSize(1);
                }
            }
            assertThat(proxy.getRoundTripCount() - startCount).isLessThan(pollCount * 3 / 2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "DELETE FROM slicerelay.horizon; SELECT slicerelay.mark_segment(0)"})
    void prefixHasNoBatchThatIsTruncatedDuringItsRead(String pruning) throws Exception {
        try (Source source = Source.open(database.jdbcUrl());
                Connection reader = source.openConnection();
                ExecutorService executor = Executors.newSingleThreadExecutor();
                Connection truncator = source.openConnection()) {
            long horizon = Horizons.appendHorizon(source).horizon();
            database.execute("UPDATE item SET version = 1");
            Horizons.appendHorizon(source);
            Sql.executeScript(truncator, "BEGIN; TRUNCATE slicerelay.journal_0;" + pruning);
            Future<JournalPrefix> prefix = executor.submit(() -> JournalPrefix.queryPrefix(reader, horizon));
            TestFeed.waitUntil(() -> database.queryLong(
                            "SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = 'slicerelay.journal_0'::regclass")
                    > 0);
            Sql.executeScript(truncator, "COMMIT");

            assertThat(prefix.get().horizons()).isEmpty();
            assertThat(prefix.get().batchCount()).isZero();
        }
    }

    @Test
    void pinsHorizonOverSlowLinkWhileFeedAppends() throws Exception {
        AtomicBoolean stopped = new AtomicBoolean();
        int port = PostgresServer.getShared().getPort();
        try (TestFeed feed = TestFeed.start(database);
                ExecutorService executor = Executors.newSingleThreadExecutor();
                TcpProxy proxy = TcpProxy.start(port);
                Source proxiedSource = Source.open(proxy.routeDatabase(database).jdbcUrl())) {
            Future<?> writer = executor.submit(() -> {
                while (!stopped.get()) {
                    database.execute(
                            "DO 'BEGIN FOR i IN 1..200 LOOP UPDATE item SET version = i; COMMIT; PERFORM pg_sleep(0.002); END LOOP; END'");
                }
            });
            proxy.setDelay(Duration.ofMillis(25));
            try {
                Position position = PinnedHorizon.runPinned(proxiedSource, PinnedHorizon::getPosition);
                TestFeed.waitUntil(() -> feed.sink.getPosition().horizon() > position.horizon());
                assertThat(feed.sink.getCommits())
                        .map(RecordingSink.Commit::position)
                        .contains(position);
            } finally {
                stopped.set(true);
            }
            writer.get();
            feed.assertCopies();
        }
    }

    @Test
    void uncapturedWritesCreateNoHorizon() {
        try (TestFeed feed = TestFeed.start(database)) {
            Position position = feed.sink.getPosition();
            database.execute("CREATE TABLE unrelated AS SELECT 1");
            database.execute("BEGIN; UPDATE item SET version = 1; ROLLBACK");
            feed.assertCopies();
            assertThat(database.queryLong("SELECT max(number) FROM slicerelay.horizon"))
                    .isEqualTo(position.horizon());
        }
    }

    @Test
    void rebuildsAfterSinkFailure() {
        try (TestFeed feed = TestFeed.start(database)) {
            feed.sink.setCommitHook(() -> {
                throw new IllegalStateException("disk is full");
            });
            database.execute("UPDATE item SET version = 1");
            assertThat(feed.awaitBlockedReason()).contains("disk is full");
            feed.sink.setCommitHook(() -> {});
            feed.assertExact();
            assertThat(feed.sink.drainCopies()).containsOnly("rebuild");
        }
    }

    @Test
    void pinnedHorizonHasTheRowsThatFeedsCommitThere() throws SQLException {
        try (TestFeed feed = TestFeed.start(database)) {
            database.execute("UPDATE item SET version = 1");
            Position position = PinnedHorizon.runPinned(feed.source, pinned -> {
                database.execute("UPDATE item SET version = 2");
                feed.assertCopies();
                RowReader reader = new RowReader(
                        pinned.getDefinition().schema().getTable(0).columns());
                List<Long> versions = new ArrayList<>();
                RowStream.streamRows(
                        pinned.getConnection(),
                        pinned.getDefinition().schema(),
                        0,
                        Column::name,
                        "public.item member WHERE true",
                        "",
                        image -> versions.add(reader.wrap(image).getLong(1)));
                assertThat(versions).containsExactly(1L);

                assertThatThrownBy(() -> database.execute("SET lock_timeout = 10; TRUNCATE item"))
                        .hasMessageContaining("lock timeout");
                return pinned.getPosition();
            });
            assertThat(feed.sink.getCommits())
                    .filteredOn(commit -> commit.position().equals(position))
                    .flatMap(commit -> commit.getRows("item"))
                    .containsExactly("1|1");
        }
    }

    @Test
    void statusNeedsNoRelay() throws SQLException {
        try (Source source = Source.open(database.jdbcUrl());
                Connection writer = database.connect()) {
            SourceStatus empty = SourceStatus.read(source);
            assertThat(empty.pendingChanges()).isFalse();
            assertThat(empty.journalAge()).isZero();
            database.execute("INSERT INTO item SELECT generate_series(2, 10000), 0");
            writer.setAutoCommit(false);
            int pid = Sql.queryRows(
                            writer, "DELETE FROM item WHERE id = 1 RETURNING pg_backend_pid()", row -> row.getInt(1))
                    .getFirst();
            SourceStatus status = SourceStatus.read(source);
            assertThat(status.pendingChanges()).isTrue();
            assertThat(status.journalBytes()).isGreaterThan(empty.journalBytes());
            assertThat(status.journalAge()).isPositive();
            assertThat(requireNonNull(status.oldestTransaction()).pid()).isEqualTo(pid);
            assertThat(status.blockedReason()).isNull();
            assertThat(Horizons.appendHorizon(source).horizon())
                    .isEqualTo(status.latestHorizon().horizon() + 1);
            assertThat(SourceStatus.read(source).pendingChanges()).isFalse();
        }
    }
}
