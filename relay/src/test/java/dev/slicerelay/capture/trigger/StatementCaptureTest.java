package dev.slicerelay.capture.trigger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.capture.TestFeed;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What statement triggers journal, and the changes that their transition tables miss or misattribute. */
@Tag("postgres18")
class StatementCaptureTest {
    private static final String COUNT_STATEMENT_TRIGGERS =
            "SELECT count(*) FROM slicerelay.own_trigger WHERE relation = 'item'::regclass AND operation IN ('insert', 'update', 'delete')";

    private final Database database = TestFeed.createDatabase(PostgresServer.getShared(), """
            CREATE TABLE item (id integer PRIMARY KEY, parent_id integer REFERENCES item ON DELETE CASCADE, image text);
            INSERT INTO item VALUES (1, NULL, 'a'), (2, 1, 'b'), (3, NULL, 'c');""");
    private TestFeed feed;

    @BeforeEach
    void startFeed() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatStatementRules("item"));
        feed = TestFeed.start(database);
    }

    @AfterEach
    void closeFeed() {
        feed.close();
    }

    private void assertChange(String sql, String... expectedCopies) {
        database.execute(sql);
        feed.assertCopies(expectedCopies);
    }

    @Test
    void capturesStatementsOfEverySize() {
        for (int rowCount : List.of(0, 1, 40, 255, 256, 257, 3_000)) {
            assertChange("INSERT INTO item SELECT 10 + n, NULL, repeat(')(\"', n % 5) FROM generate_series(1, "
                    + rowCount + ") n");
            assertChange(
                    "UPDATE item SET image = CASE WHEN id % 97 = 11 THEN repeat(md5(id::text), id % 1500) ELSE image END WHERE id > 10");
            assertChange("UPDATE item SET id = -id WHERE id > 10");
            assertChange("DELETE FROM item WHERE id < 0");
        }
    }

    @Test
    void capturesEveryShortestRow() throws SQLException {
        database.execute("CREATE TABLE tag (name text)");
        TestFeed.installRules(database, TestFeed.formatStatementRules("tag"));
        for (int rowCount : List.of(255, 256, 257)) {
            database.execute("INSERT INTO tag SELECT NULL FROM generate_series(1, " + rowCount + ")");
        }

        assertThat(database.queryLong("SELECT sum(length(new_row)) / length('()') FROM slicerelay.journal"))
                .isEqualTo(255 + 256 + 257);
    }

    @Test
    void packsRowsAndOmitsUpdatesThatChangeNothing() {
        String countTuples = "SELECT count(*) FROM slicerelay.journal";
        assertChange("INSERT INTO item SELECT generate_series(10, 5009)");
        long tupleCount = database.queryLong(countTuples);

        assertChange(
                "UPDATE item SET image = image; UPDATE item SET image = image WHERE id = 1; DELETE FROM item WHERE false");
        assertThat(database.queryLong(countTuples)).isEqualTo(tupleCount).isLessThan(50);
        assertChange("UPDATE item SET image = CASE id WHEN 77 THEN 'changed' ELSE image END");
        assertThat(database.queryRows("SELECT new_row FROM slicerelay.journal WHERE old_row IS NOT NULL"))
                .containsExactly("(77,,changed)");
    }

    @Test
    void failureToFormatRowsCausesCopyAndNoErrorOfTheWriter() {
        // The stored rows fit in work_mem, and their text does not.
        assertChange("INSERT INTO item SELECT id, NULL, repeat(md5(id::text), 2000) FROM generate_series(10, 29) id");
        PostgresServer.getShared().getDatabase(TestFeed.getName(database)).execute("""
                SET work_mem = '64kB'; SET temp_file_limit = 0;
                DELETE FROM item WHERE id >= 10;
                UPDATE item SET parent_id = 1 WHERE id = 3""");

        feed.assertCopies("item");
    }

    /** Before 15.16 and 18.2, PostgreSQL omits these rows from transition tables. */
    @Test
    void capturesMergeBesideOtherWritesOfItsTable() {
        assertChange("MERGE INTO item USING (VALUES (1)) s(k) ON id = k WHEN MATCHED THEN DELETE");
        assertChange("WITH first AS (INSERT INTO item VALUES (4))"
                + " MERGE INTO item USING (VALUES (5)) s(k) ON id = k WHEN NOT MATCHED THEN INSERT VALUES (k)");
    }

    @Test
    void ignoresRowsOfChildThatNoHorizonHasSeen() throws SQLException {
        try (Connection writer = database.connect()) {
            for (int count = 0; count < 10; count++) {
                Sql.executeScript(writer, "UPDATE item SET image = image || 'x'");
            }
            CompletableFuture<Boolean> resumed = feed.suspendFeed();
            database.execute(
                    "CREATE TABLE child () INHERITS (item); INSERT INTO child VALUES (3, NULL, 'child'), (9, NULL, 'child')");
            Sql.executeScript(
                    writer, "UPDATE item SET image = image || 'y'; DELETE FROM item WHERE id = 3 AND image = 'childy'");
            database.execute("DROP TABLE child; ANALYZE item");
            resumed.complete(true);
        }

        feed.assertCopies();
    }

    @Test
    void ignoresRowsOfChildThatIsNewerThanTheWritersSnapshot() throws SQLException {
        CompletableFuture<Boolean> resumed = feed.suspendFeed();
        try (Connection writer = database.connect()) {
            Sql.executeScript(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            database.execute("CREATE TABLE child () INHERITS (item)");
            Sql.executeScript(
                    writer, "INSERT INTO child VALUES (9); UPDATE item SET image = 'new'; DROP TABLE child; COMMIT");
        }
        resumed.complete(true);

        feed.assertCopies();
    }

    @Test
    void usesRowTriggerWhileTableHasChild() throws SQLException {
        assertThat(database.queryLong(COUNT_STATEMENT_TRIGGERS)).isEqualTo(3);
        try (Connection writer = database.connect()) {
            Sql.executeScript(
                    writer, "CREATE TEMPORARY TABLE scratch () INHERITS (item); INSERT INTO scratch VALUES (9)");
            TestFeed.waitUntil(() -> database.queryLong(COUNT_STATEMENT_TRIGGERS) == 0);
            Sql.executeScript(writer, "UPDATE item SET image = 'new'");
            feed.assertCopies();
            Sql.executeScript(writer, "DROP TABLE scratch; ANALYZE item");
        }

        TestFeed.waitUntil(() -> database.queryLong(COUNT_STATEMENT_TRIGGERS) == 3);
        assertChange("DELETE FROM item WHERE id = 1");
    }

    @Test
    void refusesParentUntilTheRulesReturnToRowTriggers() throws SQLException {
        database.execute("CREATE TABLE base (); CREATE TABLE whole (LIKE item) PARTITION BY RANGE (id)");
        for (String statement :
                List.of("ALTER TABLE item INHERIT base", "ALTER TABLE whole ATTACH PARTITION item DEFAULT")) {
            assertThatThrownBy(() -> database.execute(statement)).hasMessageContaining("prevents table \"item\"");
        }

        TestFeed.installRules(database, TestFeed.formatRules("item") + "tables: {item: {capture: row}}");
        assertChange("ALTER TABLE item INHERIT base; DELETE FROM base");
    }

    @Test
    void refusesInvalidEntries() {
        database.execute("CREATE TABLE other (id integer)");
        Map.of(
                        "item: {capture: bulk}", "\"capture\" must be row or statement, found \"bulk\"",
                        "other: {capture: statement}", "no rule reaches table other",
                        "itme: {capture: row}", "itme")
                .forEach((entry, message) -> assertThatThrownBy(() -> TestFeed.installRules(
                                database, TestFeed.formatRules("item") + "tables: {" + entry + "}"))
                        .hasMessageContaining(message));
    }

    @Test
    void usesRowTriggerWhileTableHasParent() throws SQLException {
        TestFeed.installRules(database, TestFeed.formatRules("item"));
        database.execute("CREATE TABLE base (image text); ALTER TABLE item INHERIT base");
        TestFeed.installRules(database, TestFeed.formatStatementRules("item"));
        assertChange("UPDATE base SET image = 'through parent'; ALTER TABLE item NO INHERIT base");

        TestFeed.waitUntil(() -> database.queryLong(COUNT_STATEMENT_TRIGGERS) == 3);
        assertChange("UPDATE item SET image = 'direct'");
    }

    @Test
    void givesStatementTriggersToTableThatReplacesAnother() {
        assertChange("""
                CREATE TABLE next (LIKE item INCLUDING ALL, FOREIGN KEY (parent_id) REFERENCES next); INSERT INTO next TABLE item;
                DROP TABLE item; ALTER TABLE next RENAME TO item""", "item");

        TestFeed.waitUntil(() -> database.queryLong(COUNT_STATEMENT_TRIGGERS) == 3);
        assertChange("UPDATE item SET image = 'new'");
    }

    @Test
    void repairsEachStatementTrigger() {
        for (String operation : List.of("insert", "update", "delete", "guard")) {
            String name = database.queryRows(
                            "SELECT name FROM slicerelay.own_trigger WHERE relation = 'item'::regclass AND operation = '"
                                    + operation + "'")
                    .getFirst();
            assertChange(
                    "DROP TRIGGER " + name + " ON item; INSERT INTO item SELECT max(id) + 1 FROM item;"
                            + " UPDATE item SET image = '" + operation
                            + "'; DELETE FROM item WHERE id = (SELECT min(id) FROM item)",
                    "item");
            assertThat(database.queryLong(COUNT_STATEMENT_TRIGGERS)).isEqualTo(3);
        }
    }

    @Test
    void runsNoCastOfTheRowType() {
        assertChange("""
                CREATE FUNCTION format_item(item) RETURNS text LANGUAGE sql AS $$ SELECT '(7,,cast)' $$;
                CREATE FUNCTION format_short(item) RETURNS varchar LANGUAGE sql AS $$ SELECT '(7,,cast)' $$;
                CREATE CAST (item AS text) WITH FUNCTION format_item(item); CREATE CAST (item AS varchar) WITH FUNCTION format_short(item);
                UPDATE item SET image = 'new'; INSERT INTO item SELECT generate_series(10, 400)""");
    }
}
