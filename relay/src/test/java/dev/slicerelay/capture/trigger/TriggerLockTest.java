package dev.slicerelay.capture.trigger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.capture.horizon.CatalogRecorder;
import dev.slicerelay.io.FileOperations;
import dev.slicerelay.source.RetryLimit;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Trigger changes get their table locks without failing a writer. */
class TriggerLockTest {
    private static final String DISABLE_AND_ENABLE =
            "ALTER TABLE item DISABLE TRIGGER USER; ALTER TABLE item ENABLE TRIGGER USER";

    private final Database database = TestFeed.createDatabase(PostgresServer.getShared(), """
            CREATE TABLE item (id integer PRIMARY KEY, version integer);
            CREATE TABLE sale (id integer PRIMARY KEY) PARTITION BY LIST (id);
            CREATE TABLE sale_1 PARTITION OF sale FOR VALUES IN (1);
            INSERT INTO item SELECT generate_series(0, 3), 0;""");
    private final ExecutorService executor = Executors.newCachedThreadPool();

    @AfterEach
    void closeExecutor() {
        executor.close();
    }

    @Test
    void restoresTriggerUnderContinuouslyOverlappingWriters() throws Exception {
        TestFeed.installRules(database, TestFeed.formatRules("item"));
        database.execute(DISABLE_AND_ENABLE);
        AtomicBoolean stopped = new AtomicBoolean();
        // Each of four writers commits once in 800 ms, 200 ms after the previous one, however long it was delayed.
        List<Future<?>> writers = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            String transaction = "UPDATE item SET version = version + 1 WHERE id = " + index
                    + "; SELECT pg_sleep(0.8 - (extract(epoch FROM clock_timestamp()) + 0.2 * " + index + ") % 0.8)";
            writers.add(executor.submit(() -> {
                while (!stopped.get()) {
                    database.execute(transaction);
                }
            }));
        }
        TestFeed.waitUntil(() -> database.queryLong("SELECT min(version) FROM item") > 0);
        try (TestFeed feed = new TestFeed(database, Duration.ofHours(1))) {
            long startNanos = System.nanoTime();
            TestFeed.waitUntil(() -> feed.sink.isCurrentAsOf(startNanos) || feed.sink.getBlockedReason() != null);
            assertThat(feed.sink.getBlockedReason()).isNull();
            stopped.set(true);
            for (Future<?> writer : writers) {
                writer.get();
            }
            feed.assertCopies("rebuild");
        } finally {
            stopped.set(true);
        }
    }

    @ParameterizedTest
    @CsvSource({"item, item, TRUNCATE item", "sale, sale_1, INSERT INTO sale VALUES (1)"})
    void writerThatNeedsAnotherLockIsNoDeadlockVictim(String table, String relation, String sql) throws Exception {

        TestFeed.installRules(database, TestFeed.formatRules("branch"));
        try (Connection writer = database.connect()) {
            Sql.executeScript(writer, "BEGIN; DELETE FROM " + relation);
            Future<?> attempt =
                    executor.submit(() -> database.execute("SELECT slicerelay.create_trigger('" + table + "', 3000)"));
            String waiterCount =
                    "SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = '" + relation + "'::regclass";
            TestFeed.waitUntil(() -> attempt.isDone() || database.queryLong(waiterCount) > 0);

            // The attempt's only deadlock check runs after one second, so the writer's check would find the cycle.
            assertThatCode(() -> Sql.executeScript(writer, "SELECT pg_sleep(1.1);" + sql + "; COMMIT"))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void readsLowestTimeoutOfConnectedWriters() throws SQLException {
        String name = TestFeed.getName(database);
        PostgresServer.getShared().getDatabase(name).execute("""
                CREATE ROLE writer_NAME LOGIN; ALTER ROLE writer_NAME SET lock_timeout = 80;
                ALTER DATABASE NAME SET statement_timeout = '2min'""".replace("NAME", name));
        String query = FileOperations.readResource(TriggerChange.class, "read-writer-timeout.sql");
        try (Source source = Source.open(database.jdbcUrl());
                Connection connection = source.openConnection();
                Connection _ = database.connect()) {
            assertThat(Sql.queryRows(connection, query, row -> row.getLong(1))).containsExactly(120_000L);
            try (Connection _ = PostgresServer.getShared()
                    .getDatabase(name, "writer_" + name)
                    .connect()) {
                assertThat(Sql.queryRows(connection, query, row -> row.getLong(1)))
                        .containsExactly(80L);
            }
        }
    }

    @Test
    void waitForOpenTransactionIsCancellable() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("item"));
        database.execute(DISABLE_AND_ENABLE);
        try (Connection writer = database.connect();
                Source source = Source.open(database.jdbcUrl())) {
            Sql.executeScript(writer, "BEGIN; DELETE FROM item");
            RetryLimit limit = new RetryLimit(Duration.ofMinutes(1), () -> {
                throw new CancellationException();
            });
            assertThatThrownBy(() -> CatalogRecorder.recordCatalog(source, limit))
                    .isInstanceOf(CancellationException.class);
        }
    }
}
