package dev.slicerelay.capture.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A feed needs the lock of no table but one that it must read, and never two at once. */
class CopyLockTest {
    private final Database database = TestFeed.createDatabase(PostgresServer.getShared(), """
            CREATE TABLE first (id integer PRIMARY KEY, name text);
            CREATE TABLE second (id integer PRIMARY KEY);
            INSERT INTO first VALUES (0, 'a'), (1, 'b');
            INSERT INTO second VALUES (0);""");

    @BeforeEach
    void installRules() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("first", "second"));
    }

    @Test
    void lockedTableDelaysNeitherItsColumnChangesNorAnotherCopy() throws SQLException {
        try (TestFeed feed = TestFeed.start(database);
                Connection job = database.connect()) {
            feed.stopFeed();
            database.execute("""
                    ALTER TABLE first ADD amount integer DEFAULT 5; ALTER TABLE first RENAME name TO label;
                    UPDATE first SET amount = 6 WHERE id = 1; TRUNCATE second; INSERT INTO second VALUES (2)""");
            Sql.executeScript(job, "BEGIN; CLUSTER first USING first_pkey");
            feed.resumeFeed();
            feed.awaitConfirmation();
            assertThat(feed.getRows("first")).containsExactly("0|a|5", "1|b|6");
            assertThat(feed.getRows("second")).containsExactly("2");
            Sql.executeScript(job, "COMMIT");
            feed.assertCopies("second");
        }
    }

    @Test
    void observedVacuumNeedsNoLockAfterItsCommit() throws SQLException {
        database.execute("""
                CREATE FUNCTION await_lock(id integer) RETURNS integer IMMUTABLE LANGUAGE plpgsql
                AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN id; END';
                CREATE INDEX ON first (await_lock(id))""");
        try (TestFeed feed = new TestFeed(database, Duration.ofSeconds(24));
                Connection job = database.connect()) {
            feed.assertCopies("rebuild");
            Sql.executeScript(job, "SELECT pg_advisory_lock(1)");
            CompletableFuture<?> vacuum = CompletableFuture.runAsync(() -> database.execute("VACUUM FULL first"));
            TestFeed.waitUntil(() -> database.queryLong("SELECT count(relid) FROM pg_stat_progress_cluster") == 1);
            // The thread that renews the lease looks for vacuums more often.
            Set<String> leaseVersions = new HashSet<>();
            TestFeed.waitUntil(
                    () -> leaseVersions.addAll(database.queryRows("SELECT xmin FROM slicerelay.journal_lease"))
                            && leaseVersions.size() > 2);

            CompletableFuture<Boolean> resumed = feed.suspendFeed();
            try {
                Sql.executeScript(job, "SELECT pg_advisory_unlock(1)");
                vacuum.join();
                database.execute("INSERT INTO second VALUES (1)");
                Sql.executeScript(job, "BEGIN; TRUNCATE first");
            } finally {
                resumed.complete(true);
            }
            feed.awaitConfirmation();
            assertThat(feed.getRows("second")).hasSize(2);
            Sql.executeScript(job, "COMMIT");
            feed.assertCopies("first");
        }
    }

    @Test
    void openWriterDelaysOnlyTheReplacementOfTrigger() throws SQLException {
        try (TestFeed feed = TestFeed.start(database);
                Connection writer = database.connect()) {
            feed.stopFeed();
            database.execute("ALTER TABLE first ADD span interval");
            Sql.executeScript(
                    writer, "SET IntervalStyle = iso_8601; BEGIN; UPDATE first SET span = '1 day' WHERE id = 0");
            feed.resumeFeed();
            feed.assertCopies();
            database.execute("SET IntervalStyle = iso_8601; UPDATE first SET span = '2 days' WHERE id = 1");
            feed.assertCopies();
            Sql.executeScript(writer, "COMMIT");
            TestFeed.waitUntil(() -> database.queryLong("SELECT max(level) FROM slicerelay.capture_trigger") == 2);
            feed.assertCopies();
        }
    }

    @Test
    void loadsAndAdvancesWhileTwoJobsKeepTheirTablesLocked() throws SQLException {
        try (Connection firstJob = database.connect();
                Connection secondJob = database.connect()) {
            List<ReloadJob> jobs = List.of(new ReloadJob(firstJob, "first"), new ReloadJob(secondJob, "second"));
            try (TestFeed feed = new TestFeed(database, Duration.ofHours(1))) {
                awaitReloads(feed, jobs);
                for (ReloadJob job : jobs) {
                    job.commitAndRestart();
                }
                awaitReloads(feed, jobs);
                assertThat(feed.sink.drainCopies()).containsOnlyOnce("rebuild");
            }
        }
    }

    @Test
    void loadContinuesAfterMigrationThatLockedTable() throws SQLException {
        try (Connection migration = database.connect()) {
            Sql.executeScript(migration, "BEGIN; ALTER TABLE first ADD amount integer DEFAULT 5");
            try (TestFeed feed = new TestFeed(database, Duration.ofHours(1))) {
                assertThat(feed.awaitBlockedReason()).contains("first");
                Sql.executeScript(migration, "COMMIT");
                feed.assertCopies("rebuild", "first");
                assertThat(feed.getRows("first")).containsExactly("0|a|5", "1|b|5");
            }
        }
    }

    /** Ends a job's transaction only when the feed waits for it, until the feed has the committed rows of all jobs. */
    private void awaitReloads(TestFeed feed, List<ReloadJob> jobs) {
        TestFeed.waitUntil(() -> {
            for (ReloadJob job : jobs) {
                if (database.queryLong("SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = '" + job.table
                                + "'::regclass")
                        > 0) {
                    job.commitAndRestart();
                }
            }
            return !feed.sink.getCommits().isEmpty()
                    && jobs.stream().allMatch(job -> feed.getRows(job.table).size() == job.rowCount - 1);
        });
    }

    /** Truncates and reloads a table with one row more each time, and begins the next transaction at once. */
    private static final class ReloadJob {
        private final Connection connection;
        private final String table;
        private int rowCount = 10;

        ReloadJob(Connection connection, String table) throws SQLException {
            this.connection = connection;
            this.table = table;
            commitAndRestart();
        }

        void commitAndRestart() throws SQLException {
            Sql.executeScript(
                    connection,
                    "COMMIT; BEGIN; TRUNCATE " + table + "; INSERT INTO " + table + " SELECT generate_series(1, "
                            + ++rowCount + ")");
        }
    }
}
