package dev.slicerelay.capture.trigger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.capture.RecordingSink;
import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.model.Position;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Row changes that the journal explains, so that no table is copied. */
class RowCaptureTest {
    private final Database database = TestFeed.createDatabase(PostgresServer.getShared(), """
            CREATE TABLE customer (id integer PRIMARY KEY, name text);
            CREATE TABLE invoice (id integer PRIMARY KEY DEFERRABLE INITIALLY DEFERRED,
                customer_id integer REFERENCES customer ON UPDATE CASCADE ON DELETE CASCADE,
                payer_id integer REFERENCES customer ON UPDATE SET NULL ON DELETE SET NULL,
                agent_id integer DEFAULT 3 REFERENCES customer ON UPDATE SET DEFAULT ON DELETE SET DEFAULT);
            INSERT INTO customer VALUES (1, 'a'), (2, 'b'), (3, 'c');
            INSERT INTO invoice VALUES (1, 1, 2, 2), (2, 2, 1, 1);""");

    private TestFeed startFeed() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("invoice"));
        return TestFeed.start(database);
    }

    @Test
    void keepsLargeRecordsOutOfToastUnderRowSecurity() throws SQLException {
        database.execute("ALTER TABLE customer ENABLE ROW LEVEL SECURITY");
        try (TestFeed feed = startFeed()) {
            // Around the TOAST threshold, the size of a part, and the limit of a buffered read.
            for (int digestCount : List.of(60, 108, 109, 70_000)) {
                String name = "(SELECT string_agg(md5(n::text), '😀') FROM generate_series(1, " + digestCount + ") n)";
                for (String statement : List.of(
                        "INSERT INTO customer SELECT id, id || " + name + " FROM generate_series(4, 5) id",
                        "UPDATE customer SET name = CASE id WHEN 4 THEN 'short' ELSE name || '!' END WHERE id > 3",
                        "DELETE FROM customer WHERE id > 3")) {
                    database.execute(statement);
                    feed.assertCopies();
                }
            }
        }
        assertThat(database.queryLong(
                        "SELECT sum(pg_relation_size(reltoastrelid)) FROM pg_class WHERE relname ~ '^journal_[0-9]$'"))
                .isZero();
    }

    @Test
    void followsEveryKindOfStatement() throws Exception {
        try (TestFeed feed = startFeed();
                Connection connection = database.connect()) {
            for (String statement : List.of(
                    "UPDATE invoice SET id = 3 - id",
                    "INSERT INTO invoice SELECT * FROM invoice; DELETE FROM invoice WHERE ctid IN (SELECT min(ctid) FROM invoice GROUP BY id)",
                    "UPDATE customer SET id = 10 WHERE id = 1",
                    "DELETE FROM customer WHERE id = 2; INSERT INTO customer VALUES (2, 'reused')",
                    "BEGIN; SAVEPOINT a; UPDATE customer SET name = 'kept'; SAVEPOINT b; DELETE FROM invoice; ROLLBACK TO b; COMMIT",
                    "INSERT INTO customer VALUES (2, 'x'), (4, 'y') ON CONFLICT (id) DO UPDATE SET name = excluded.name",
                    "MERGE INTO customer USING (VALUES (2), (4), (5)) s(k) ON id = k WHEN MATCHED AND k = 2 THEN DELETE"
                            + " WHEN MATCHED THEN UPDATE SET name = 'merged' WHEN NOT MATCHED THEN INSERT VALUES (k, NULL)",
                    "UPDATE customer SET name = name || '!'; UPDATE customer SET name = rtrim(name, '!')",
                    "INSERT INTO customer VALUES (6, ''), (7, E'\\\\N'), (8, E'\"a\",\\t(b)\\n\\r\\\\t \\b é😀'), (9, '\"')")) {
                database.execute(statement);
                feed.assertCopies();
            }
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY customer FROM STDIN", new StringReader("20\tcopied\n"));
            feed.assertCopies();
            assertThat(feed.getRows("customer")).contains("20|copied", "4|merged", "10|kept");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deliversOpenTransactionOnlyAfterItsCommit(boolean commits) throws Exception {
        TestFeed.installRules(database, TestFeed.formatRules("invoice"));
        try (TestFeed feed = new TestFeed(database, Duration.ofSeconds(1));
                Connection writer = database.connect()) {
            feed.assertCopies("rebuild");
            writer.setAutoCommit(false);
            Sql.executeUpdate(writer, "UPDATE customer SET name = 'late' WHERE id = 1");
            database.execute("UPDATE customer SET name = 'early' WHERE id = 2");
            feed.assertCopies();
            feed.markDurable();
            assertThat(feed.getRows("customer")).contains("1|a", "2|early");
            TestFeed.waitUntil(() -> database.queryLong("SELECT active_segment FROM slicerelay.journal_state") != 0
                    && database.queryLong("SELECT count(*) FROM slicerelay.horizon") == 1);
            feed.stopFeed();
            feed.resumeFeed();
            feed.assertCopies();
            Sql.executeUpdate(writer, commits ? "COMMIT" : "ROLLBACK");
            feed.assertCopies();
            assertThat(feed.getRows("customer")).contains(commits ? "1|late" : "1|a");
        }
    }

    @Test
    void followsNestedAndDeferredApplicationTriggers() throws Exception {
        database.execute("""
                CREATE FUNCTION append_suffix() RETURNS trigger LANGUAGE plpgsql AS
                    'BEGIN UPDATE customer SET name = name || TG_ARGV[0] WHERE id = NEW.id; RETURN NULL; END';
                CREATE TRIGGER a AFTER UPDATE ON customer FOR EACH ROW WHEN (length(NEW.name) < 3) EXECUTE FUNCTION append_suffix('n');
                CREATE CONSTRAINT TRIGGER z AFTER UPDATE ON customer INITIALLY DEFERRED
                    FOR EACH ROW WHEN (length(NEW.name) = 3) EXECUTE FUNCTION append_suffix('d')""");
        try (TestFeed feed = startFeed()) {
            database.execute("UPDATE customer SET name = 'x' WHERE id = 1");
            feed.assertCopies();
            assertThat(feed.getRows("customer")).contains("1|xnnd");
        }
    }

    @Test
    void capturesReplicaSessionsAndWritersWithoutPrivileges() throws Exception {
        String name = TestFeed.getName(database);
        Database superuser = PostgresServer.getShared().getDatabase(name);
        superuser.execute("CREATE ROLE w" + name + " LOGIN; GRANT ALL ON customer TO w" + name);
        database.execute(
                "ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO PUBLIC; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC");
        Database writer = PostgresServer.getShared().getDatabase(name, "w" + name);
        try (TestFeed feed = startFeed()) {
            superuser.execute(
                    "SET session_replication_role = replica; UPDATE customer SET name = 'replica' WHERE id = 1");
            writer.execute("UPDATE customer SET name = 'unprivileged' WHERE id = 2");
            feed.assertCopies();
            assertThatThrownBy(() -> writer.queryRows("TABLE slicerelay.journal"))
                    .hasMessageContaining("permission denied");
        }
    }

    @Test
    void imagesDoNotDependOnWriterSettings() throws Exception {
        database.execute("""
                CREATE TABLE basic (at timestamptz PRIMARY KEY, day date, local timestamp, ratio float8, small float4);
                CREATE TABLE extended (at timestamptz PRIMARY KEY, span interval, data bytea, period tstzrange, times timestamptz[])""");
        TestFeed.installRules(database, TestFeed.formatRules("basic", "extended"));
        try (TestFeed feed = TestFeed.start(database)) {
            // The JDBC driver refuses a session whose DateStyle is not ISO, so the settings are local to a function.
            database.execute("""
                    CREATE FUNCTION write_rows() RETURNS void LANGUAGE sql SET TimeZone = 'Asia/Kathmandu' SET DateStyle = 'German'
                    SET extra_float_digits = -5 SET IntervalStyle = iso_8601 SET bytea_output = escape AS $$
                        INSERT INTO basic SELECT at, at, at, pi(), pi()
                            FROM unnest('{2024-02-03 04:05:06.789Z, 1800-01-01Z, 0044-03-15 10:00Z BC, infinity}'::timestamptz[]) at;
                        INSERT INTO extended SELECT at, '1 day -2 hours', '\\x00ff41', tstzrange(at, NULL), ARRAY[at] FROM basic;
                    $$;
                    SELECT write_rows()""");
            feed.assertCopies();
            database.execute("""
                    SET TimeZone = 'America/St_Johns'; UPDATE basic SET ratio = 1; UPDATE extended SET data = '';
                    SET TimeZone = 'Asia/Tokyo'; UPDATE basic SET ratio = 2; DELETE FROM extended WHERE at < '2000-01-01'""");
            feed.assertCopies();
            assertThat(feed.getRows("basic")).hasSize(4);
        }
    }

    @Test
    void competingFeedsCommitTheSameWholeTransactions() throws Exception {
        database.execute(
                "CREATE TABLE account (id integer PRIMARY KEY, balance integer); INSERT INTO account SELECT generate_series(0, 39), 0");
        AtomicBoolean stopped = new AtomicBoolean();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<Integer>> writers = IntStream.range(0, 3)
                    .mapToObj(seed -> executor.submit(() -> transferAmounts(seed, stopped)))
                    .toList();
            try {
                TestFeed.installRules(database, TestFeed.formatRules("account"));
                try (TestFeed first = new TestFeed(database, Duration.ofSeconds(1));
                        TestFeed second = new TestFeed(database, Duration.ofSeconds(1))) {
                    TestFeed.waitUntil(() -> first.sink.getCommits().size() > 100
                            && second.sink.getCommits().size() > 100);
                    long nowNanos = System.nanoTime();
                    TestFeed.waitUntil(() -> first.sink.isCurrentAsOf(nowNanos) && second.sink.isCurrentAsOf(nowNanos));
                    stopped.set(true);
                    for (Future<Integer> writer : writers) {
                        assertThat(writer.get()).isPositive();
                    }
                    Map<Position, RecordingSink.Commit> commits = new HashMap<>();
                    for (TestFeed feed : List.of(first, second)) {
                        feed.assertExact();
                        for (RecordingSink.Commit commit : feed.sink.getCommits()) {
                            assertThat(commit.getRows("account").stream()
                                            .mapToInt(row -> Integer.parseInt(row.substring(row.indexOf('|') + 1)))
                                            .sum())
                                    .isZero();
                            assertThat(commits.computeIfAbsent(commit.position(), _ -> commit))
                                    .isEqualTo(commit);
                        }
                    }
                }
            } finally {
                stopped.set(true);
            }
        }
    }

    private int transferAmounts(int seed, AtomicBoolean stopped) throws SQLException {
        Random random = new Random(seed);
        int transferCount = 0;
        try (Connection connection = database.connect()) {
            for (; !stopped.get(); transferCount++) {
                Sql.executeUpdate(
                        connection,
                        "UPDATE account SET balance = balance - 1 WHERE id = ?; SELECT pg_sleep(?); UPDATE account SET balance = balance + 1 WHERE id = ?",
                        random.nextInt(20),
                        random.nextDouble(0.01),
                        20 + random.nextInt(20));
            }
        }
        return transferCount;
    }
}
