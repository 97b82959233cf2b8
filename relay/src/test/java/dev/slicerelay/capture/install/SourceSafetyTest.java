package dev.slicerelay.capture.install;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.model.Position;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Capture neither fails nor blocks the source's writers, and recovers from what they write. */
class SourceSafetyTest {
    private static final String SCHEMA = """
            CREATE TABLE item (id integer PRIMARY KEY, name text);
            CREATE TABLE price (id integer PRIMARY KEY, amount integer);
            INSERT INTO item VALUES (1, 'a');
            INSERT INTO price VALUES (1, 1);""";

    private static final String REWRITE = "ALTER TABLE item ALTER name TYPE text USING name || '!'";

    private final Database database = TestFeed.createDatabase(PostgresServer.getShared(), SCHEMA);

    @BeforeEach
    void installRules() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("item", "price"));
    }

    /** Executes {@code ddl} while the feed is suspended in the copy that {@code cause} starts. */
    private void executeDuringCopy(TestFeed feed, String cause, String ddl) {
        CompletableFuture<Boolean> copying = new CompletableFuture<>();
        CompletableFuture<Boolean> resumed = new CompletableFuture<>();
        feed.sink.setRowHook(() -> {
            copying.complete(true);
            resumed.join();
        });
        try {
            database.execute(cause);
            TestFeed.waitUntil(copying::isDone);
            database.execute("SET lock_timeout = '20s'; " + ddl);
        } finally {
            resumed.complete(true);
        }
    }

    @Test
    void suspendedRebuildReleasesItsLocksToNextMigrationStep() {
        try (TestFeed feed = TestFeed.start(database)) {
            feed.sink.refusePreparations();
            executeDuringCopy(
                    feed, "ALTER TABLE item ALTER id TYPE bigint", "ALTER TABLE price ADD tax integer DEFAULT 7");
            feed.assertCopies("rebuild", "rebuild");
            assertThat(feed.getRows("price")).containsExactly("1|1|7");
        }
    }

    @Test
    void copyOfOneTableLocksNoOther() {
        try (TestFeed feed = TestFeed.start(database)) {
            executeDuringCopy(feed, REWRITE, "TRUNCATE price");
            feed.assertCopies("item", "price");
            executeDuringCopy(feed, REWRITE, "TRUNCATE item; INSERT INTO item VALUES (2, 'b')");
            feed.assertExact();
        }
    }

    @Test
    void interruptedCopyOfOneTableIsRepeatedWithoutRebuild() throws SQLException {
        try (TestFeed feed = TestFeed.start(database);
                Connection blocker = database.connect()) {
            feed.stopFeed();
            database.execute(
                    "ALTER TABLE item ADD weight integer DEFAULT random() * 9; INSERT INTO item VALUES (2, 'b'); UPDATE price SET amount = 2");
            // The planner of the copy's query waits for the lock on the index.
            Sql.executeScript(blocker, "BEGIN; REINDEX INDEX item_pkey");
            feed.resumeFeed();
            TestFeed.waitUntil(() -> !database.queryRows("""
                SELECT pg_cancel_backend(pid) FROM pg_stat_activity
                WHERE datname = current_database() AND wait_event_type = 'Lock' AND query LIKE 'COPY%item%'""").isEmpty());
            feed.awaitBlockedReason();
            Sql.executeScript(blocker, "ROLLBACK");
            feed.assertCopies("item");
        }
    }

    @Test
    void serializableWritersOfDifferentTablesDoNotConflict() throws SQLException {
        try (TestFeed feed = TestFeed.start(database);
                Connection first = database.connect();
                Connection second = database.connect()) {
            Sql.executeScript(first, "BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE item SET name = 'b'");
            Sql.executeScript(second, "BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE price SET amount = 2");
            feed.assertCopies();
            Sql.executeScript(first, "UPDATE item SET name = 'c'; COMMIT");
            Sql.executeScript(second, "UPDATE price SET amount = 3; COMMIT");
            feed.assertCopies();
        }
    }

    @Test
    void oversizedRowIsCopiedInsteadOfJournaled() throws SQLException {
        database.execute("ALTER TABLE item ADD scan bytea");
        TestFeed.installRules(database, TestFeed.formatRules("item") + "tables: {item: {exclude_columns: [scan]}}");
        try (TestFeed feed = TestFeed.start(database)) {
            database.execute("INSERT INTO item VALUES (2, 'b', convert_to(repeat('x', 65 << 20), 'UTF8'))");
            feed.assertCopies("item");
        }
    }

    @Test
    @Tag("postgres18")
    void writerWithOldSnapshotRecordsCurrentVirtualExpression() throws SQLException {
        Assumptions.assumeTrue(database.queryLong("SHOW server_version_num") >= 180_000);
        database.execute("ALTER TABLE price ADD gross integer GENERATED ALWAYS AS (amount * 2) VIRTUAL");
        try (TestFeed feed = TestFeed.start(database);
                Connection writer = database.connect()) {
            Sql.executeScript(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            database.execute("ALTER TABLE price ALTER gross SET EXPRESSION AS (amount * 3)");
            feed.assertCopies("price");
            Sql.executeScript(writer, "INSERT INTO price VALUES (2, 10); COMMIT");
            feed.assertExact();
        }
    }

    @Test
    @Tag("postgres18")
    void revertedVirtualExpressionCopiesTheTable() {
        Assumptions.assumeTrue(database.queryLong("SHOW server_version_num") >= 180_000);
        database.execute("ALTER TABLE price ADD gross integer GENERATED ALWAYS AS (amount * 2) VIRTUAL");
        try (TestFeed feed = TestFeed.start(database)) {
            database.execute("""
BEGIN;
ALTER TABLE price ALTER gross SET EXPRESSION AS (amount * 3);
INSERT INTO price VALUES (2, 10);
ALTER TABLE price ALTER gross SET EXPRESSION AS (amount * 2);
COMMIT""");
            feed.assertCopies("price");
        }
    }

    @Test
    void journalIsReclaimedWhileRulesAreInvalid() {
        try (TestFeed feed = new TestFeed(database, Duration.ofSeconds(1))) {
            feed.assertCopies("rebuild");
            Position position = feed.sink.getPosition();
            database.execute("ALTER TABLE item SET UNLOGGED; UPDATE price SET amount = 2");
            TestFeed.waitUntil(() -> database.queryLong("SELECT count(*) FROM slicerelay.journal") == 0);
            assertThat(feed.awaitBlockedReason()).contains("unlogged");
            assertThat(feed.sink.getPosition()).isEqualTo(position);

            database.execute("ALTER TABLE item SET LOGGED");
            feed.assertCopies("rebuild");
            assertThat(feed.sink.getHistory().containsPosition(position)).isTrue();
        }
    }
}
