package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Polling;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Schema changes at a PostgreSQL office that has concurrent readers and local objects. */
class PostgresMigrationTest {
    private static final String ITEM = "item: id integer; name text";
    private static final String PART = "part: id integer; item_id integer > item.id; size text; color text; cost text";

    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(TestOffice.Engine.POSTGRES, directory);
        office.setSchema(TestSchemas.parseSchema(ITEM, PART));
        office.deliverChanges("+item|1|Apple", "+part|1|1|S|red|5");
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    /** The reader starts to wait after the office's only deadlock check, so a deadlock would abort the reader. */
    @ParameterizedTest
    @CsvSource({"item, part, text", "part, item, text", "tag, item, integer"})
    void doesNotDeadlockWithReaderOfSeveralTables(String firstTable, String secondTable, String nameType)
            throws SQLException {
        office.setSchema(TestSchemas.parseSchema(ITEM, PART, "tag: id integer"));
        office.deliverChanges();
        office.executeSql("BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE " + firstTable);
        office.setSchema(TestSchemas.parseSchema(
                ITEM.replace("text", nameType) + "; weight integer", PART + "; weight integer", "tag: id integer"));

        CompletableFuture<Void> migration = CompletableFuture.runAsync(() -> office.deliverChanges("~item|1|5|7"));
        Database database = new Database(office.getTarget());
        Polling.waitUntil(
                "the migration has waited for longer than deadlock_timeout",
                Duration.ofSeconds(30),
                () -> database.queryLong("SELECT count(*) FROM pg_locks WHERE waitstart < now() - interval '1.2 s'"
                                + " AND relation = '" + firstTable + "'::regclass")
                        > 0);

        assertThat(office.queryRows("SELECT id FROM " + secondTable)).containsExactly("1");
        office.executeSql("COMMIT");
        migration.join();
        assertThat(office.queryRows("TABLE item")).containsExactly("1|5|7");
    }

    @Test
    void doesNotDeadlockWithWriterOfAnUnchangedTable() throws SQLException {
        office.executeSql("ALTER TABLE item ADD shelf text");
        office.deliverChanges();
        office.executeSql("BEGIN", "UPDATE item SET shelf = 'top'");
        office.setSchema(TestSchemas.parseSchema(ITEM, PART + "; weight integer"));

        CompletableFuture<Void> migration = CompletableFuture.runAsync(() -> office.deliverChanges("~item|1|Pear"));
        Database database = new Database(office.getTarget());
        Polling.waitUntil(
                "the migration has waited for longer than deadlock_timeout",
                Duration.ofSeconds(30),
                () -> migration.isDone()
                        || database.queryLong(
                                        "SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid)"
                                                + " WHERE waitstart < now() - interval '1.2 s' AND datname = current_database()")
                                > 0);

        office.executeSql("TABLE part", "COMMIT");
        migration.join();
        assertThat(office.queryRows("TABLE item")).containsExactly("1|Pear|top");
    }

    @Test
    void migratesDespiteALongWriterOfAnUnchangedTable() throws SQLException {
        office.executeSql("BEGIN", "SELECT FROM item FOR KEY SHARE");
        office.setSchema(TestSchemas.parseSchema(ITEM, PART + "; weight integer"));

        office.deliverChanges("~part|1|1|S|red|5|7");

        assertThat(office.queryRows("SELECT weight FROM part")).containsExactly("7");
    }

    @ParameterizedTest
    @CsvSource({"SELECT", "SELECT (name)"})
    void keepsGrantsOfTableThatLeavesAndReturns(String privilege) throws SQLException {
        office.executeSql("GRANT " + privilege + " ON item TO PUBLIC");
        office.setSchema(TestSchemas.parseSchema("tag#3: id integer"));
        office.reconcileRows();
        assertThat(office.queryRows("TABLE item")).isEmpty();

        office.setSchema(TestSchemas.parseSchema(ITEM, PART));
        office.reconcileRows("item|1|Apple");

        assertThat(office.queryRows("SELECT has_column_privilege('public', 'item', 'name', 'SELECT')"))
                .containsExactly("t");
    }

    @Test
    void doesNotWaitForReaderOfUnchangedTable() throws SQLException {
        office.executeSql("BEGIN", "TABLE item");
        office.setSchema(TestSchemas.parseSchema("item: id integer; name text unique", PART + "; weight integer"));

        office.deliverChanges("~part|1|1|S|red|5|7");

        assertThat(office.queryRows("SELECT weight FROM part")).containsExactly("7");
    }

    @Test
    void clearsSeveralExcludedColumnsOfAChildTable() throws SQLException {
        office.executeSql("CREATE VIEW all_parts AS TABLE part");
        office.setSchema(TestSchemas.parseSchema(ITEM, "part: id integer; item_id integer > item.id"));

        assertThat(office.reconcileRows("item|1|Apple", "part|1|1")).isZero();

        assertThat(office.queryRows("TABLE all_parts")).containsExactly("1|1|null|null|null");
    }
}
