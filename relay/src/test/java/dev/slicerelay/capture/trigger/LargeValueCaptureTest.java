package dev.slicerelay.capture.trigger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates whose records omit unchanged large values. */
@ParameterizedClass
@ValueSource(strings = {"row", "statement"})
@Tag("postgres18")
class LargeValueCaptureTest {
    private static final String COUNT_PARTIAL_PACKS =
            "SELECT count(*) FROM slicerelay.journal WHERE new_row LIKE '%~(%'";

    private final Database database = TestFeed.createDatabase(PostgresServer.getShared(), """
            CREATE FUNCTION generate_text(seed integer) RETURNS text LANGUAGE sql
                RETURN (SELECT string_agg(md5(seed || '.' || n), '"') FROM generate_series(1, 200) n);
            CREATE TABLE item (unused text, document text, id integer PRIMARY KEY, stock integer, scan bytea, number numeric);
            ALTER TABLE item DROP unused;
            INSERT INTO item SELECT generate_text(id), id, 0, generate_text(-id)::bytea FROM generate_series(1, 8) id;""");
    private final String captureMode;
    private TestFeed feed;

    LargeValueCaptureTest(String captureMode) {
        this.captureMode = captureMode;
    }

    @BeforeEach
    void startFeed() throws SQLException {
        TestFeed.installRules(
                database, TestFeed.formatRules("item") + "tables: {item: {capture: " + captureMode + "}}");
        feed = TestFeed.start(database);
    }

    @AfterEach
    void closeFeed() {
        feed.close();
    }

    @Test
    void omitsOnlyUnchangedValuesOfRowsThatKeepTheirKey() {
        database.execute(
                "UPDATE item SET stock = 1 WHERE id = 1; UPDATE item SET stock = 2 WHERE id IN (2, 3); UPDATE item SET stock = stock; UPDATE item SET stock = 3 WHERE false");
        feed.assertCopies();
        assertThat(database.queryRows("SELECT regexp_split_to_table(new_row, '(?<=[)])(?=~)') FROM slicerelay.journal"))
                .containsExactlyInAnyOrder("~(,1,1,,)", "~(,2,2,,)", "~(,3,2,,)");
        long partialPackCount = database.queryLong(COUNT_PARTIAL_PACKS);

        database.execute("UPDATE item SET id = -id");
        feed.assertCopies();
        assertThat(database.queryLong(COUNT_PARTIAL_PACKS)).isEqualTo(partialPackCount);
    }

    @Test
    void sessionKeepsOmittingValuesAfterColumnIsAdded() throws SQLException {
        try (Connection writer = database.connect()) {
            for (int count = 0; count < 10; count++) {
                Sql.executeScript(writer, "UPDATE item SET stock = stock + 1 WHERE id = 1");
            }
            database.execute("ALTER TABLE item ADD added integer DEFAULT 7");
            feed.assertCopies();
            Sql.executeScript(writer, "UPDATE item SET added = 8 WHERE id = 1");
        }

        feed.assertCopies();
        assertThat(database.queryRows("SELECT new_row FROM slicerelay.journal")).contains("~(,1,10,,,8)");
    }

    @Test
    void copiesTableIfRecordOmitsColumnOfNewKey() throws SQLException {
        database.execute("""
                ALTER TABLE item ADD code text NOT NULL DEFAULT '';
                UPDATE item SET code = left(generate_text(id), 1200); CREATE UNIQUE INDEX item_code ON item (code)""");
        try (Connection writer = database.connect()) {
            Sql.executeScript(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            database.execute("ALTER TABLE item DROP CONSTRAINT item_pkey, ADD PRIMARY KEY USING INDEX item_code");
            feed.assertExact();
            feed.sink.drainCopies();
            Sql.executeScript(writer, "UPDATE item SET stock = 1 WHERE id = 1; COMMIT");
        }

        feed.assertCopies("item");
    }

    @Test
    void omitsValuesInPartitionOnlyIfItsTableHasTheKey() throws SQLException {
        database.execute("""
                CREATE TABLE keyed (id integer PRIMARY KEY, stock integer, document text) PARTITION BY RANGE (id);
                CREATE TABLE keyed_0 (document text, stock integer, id integer NOT NULL); ALTER TABLE keyed ATTACH PARTITION keyed_0 DEFAULT;
                CREATE TABLE keyless (LIKE keyed) PARTITION BY RANGE (id);
                CREATE TABLE keyless_0 PARTITION OF keyless (PRIMARY KEY (id)) DEFAULT;
                INSERT INTO keyed VALUES (1, 0, generate_text(1)); INSERT INTO keyless TABLE keyed""");
        feed.stopFeed();
        TestFeed.installRules(database, TestFeed.formatRules("keyed", "keyless"));

        database.execute("UPDATE keyed SET stock = 1; UPDATE keyless SET stock = 2");

        assertThat(database.queryRows("SELECT left(new_row, 7) FROM slicerelay.journal"))
                .containsExactlyInAnyOrder(
                        "~(,1,1)",
                        "(1,2,\""
                                + database.queryRows("SELECT left(document, 1) FROM keyless")
                                        .getFirst());
    }

    @Test
    void reducesAnyMixOfWholeAndPartialRecords() {
        RandomGenerator random = new SplittableRandom(1);
        List<String> statements = List.of(
                "UPDATE item SET stock = $2 WHERE id = $1",
                "UPDATE item SET stock = $2 WHERE id >= $1",
                "UPDATE item SET document = generate_text($2) WHERE id = $1",
                "UPDATE item SET document = nullif('$2', '0'), stock = NULL WHERE id = $1",
                "UPDATE item SET scan = generate_text($2)::bytea WHERE id <= $1",
                "UPDATE item SET id = $2 WHERE id = $1 AND NOT EXISTS (SELECT FROM item WHERE id = $2)",
                "DELETE FROM item WHERE id = $1",
                "INSERT INTO item VALUES (generate_text($2), $1, $2, generate_text($2)::bytea) ON CONFLICT (id) DO UPDATE SET stock = $2");
        for (int batch = 0; batch < 40; batch++) {
            StringBuilder script = new StringBuilder();
            for (int count = random.nextInt(1, 20); count > 0; count--) {
                script.append(statements
                                .get(random.nextInt(statements.size()))
                                .replace("$1", Integer.toString(random.nextInt(3)))
                                .replace("$2", Integer.toString(random.nextInt(3))))
                        .append(';');
            }
            database.execute(script.toString());
            feed.assertCopies();
        }
        assertThat(database.queryLong(COUNT_PARTIAL_PACKS)).isGreaterThan(40);
    }

    @Test
    void reducesManyRepetitionsOfTheSameImages() {
        database.execute("""
                DO $$ BEGIN FOR round IN 1..300 LOOP
                    UPDATE item SET stock = 1 WHERE id = 1; UPDATE item SET document = generate_text(0), scan = generate_text(0)::bytea WHERE id = 1;
                    UPDATE item SET stock = 0 WHERE id = 1; UPDATE item SET document = generate_text(1), scan = generate_text(1)::bytea WHERE id = 1;
                END LOOP; END $$""");

        feed.assertCopies();
    }

    @Test
    void keepsValuesThroughMigrationsThatTheWritersSnapshotLacks() throws SQLException {
        try (Connection writer = database.connect()) {
            for (String migration : List.of(
                    "ALTER TABLE item ADD added integer DEFAULT 7",
                    "ALTER TABLE item DROP number",
                    "ALTER TABLE item RENAME document TO spare; ALTER TABLE item RENAME scan TO document",
                    "ALTER TABLE item DROP CONSTRAINT item_pkey, ADD PRIMARY KEY (stock, id)")) {
                CompletableFuture<Boolean> resumed = feed.suspendFeed();
                Sql.executeScript(writer, "UPDATE item SET stock = stock + 1");
                Sql.executeScript(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
                database.execute(migration);
                Sql.executeScript(
                        writer, "UPDATE item SET stock = stock + 1; UPDATE item SET stock = 9 WHERE id = 1; COMMIT");
                resumed.complete(true);
                feed.assertExact();
                Sql.executeScript(writer, "UPDATE item SET stock = stock + 1");
                feed.assertExact();
            }
        }
    }
}
