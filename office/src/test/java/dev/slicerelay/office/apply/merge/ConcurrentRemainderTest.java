package dev.slicerelay.office.apply.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.ConcurrentWriter;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An application writes while a merge runs triggers. Only a run under the write lock sends their new pages through the WAL, so its
 * length shows which run has committed.
 */
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class ConcurrentRemainderTest {
    private static final int REMOVED_COUNT = 1000;
    private static final int LOG_ROW_BYTES = 2000;

    private final TestOffice office;

    ConcurrentRemainderTest(@TempDir Path directory) throws SQLException {
        office = NumberedDeliveries.openOffice(directory.resolve("office.db"));
        office.deliverChanges(IntStream.range(0, 2 * REMOVED_COUNT)
                .mapToObj(id -> "+product|" + id + "|c" + id + "|name|null")
                .toList());
        office.executeSql(
                "CREATE TABLE sale (product_id INTEGER REFERENCES product (id), receipt BLOB)",
                "CREATE INDEX sale_product ON sale (product_id)",
                "INSERT INTO sale VALUES (7, NULL)",
                "CREATE TABLE removal (product_id INTEGER, note BLOB)");
    }

    @AfterEach
    void checkAndClose() throws SQLException {
        try (office) {
            assertThat(office.queryRows("PRAGMA integrity_check")).containsExactly("ok");
            assertThat(office.queryRows("PRAGMA foreign_key_check")).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "UPDATE product SET name = name WHERE 0;"})
    void salesOfRemainingAndRetainedRowsRepeatNothing(String triggerSql) throws SQLException {
        createTrigger(triggerSql);

        long walBytes = removeProducts("INSERT INTO sale VALUES (7, NULL), (1500, NULL)");

        assertRemovals(7);
        assertThat(walBytes).isLessThan(REMOVED_COUNT * LOG_ROW_BYTES / 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "UPDATE product SET name = name WHERE 0;"})
    void saleOfARemovedRowRetainsIt(String triggerSql) throws SQLException {
        createTrigger(triggerSql);

        removeProducts("INSERT INTO sale VALUES (8, NULL)");

        assertRemovals(7, 8);
    }

    @Test
    void triggerThatReadsTheSalesSeesANewOne() throws SQLException {
        createTrigger("SELECT RAISE(ABORT, 'sold') FROM sale WHERE product_id = old.id + 1000;");

        removeProducts("INSERT INTO sale VALUES (1009, NULL)");

        assertThat(office.listExceptions()).containsExactlyInAnyOrder("RETAINED product|7", "PARKED product|9");
    }

    @ParameterizedTest
    @ValueSource(strings = {"old.shelf", "OLD.\"Shelf\"", "old.aisle"})
    void deleteTriggerSeesANewLocalValue(String value) throws SQLException {
        office.executeSql(
                "ALTER TABLE product ADD shelf",
                "ALTER TABLE product ADD aisle AS (lower(shelf))",
                "CREATE TRIGGER record AFTER DELETE ON product BEGIN INSERT INTO removal VALUES (old.id, " + value
                        + "); END");

        removeProducts("UPDATE product SET shelf = 'a' WHERE id = 900");

        assertThat(office.queryRows("SELECT * FROM removal WHERE note NOTNULL")).containsExactly("900|a");
    }

    /** The trigger takes much longer than a merge may hold the lock, on any machine, because it generates 500 MB of random bytes. */
    @Test
    void slowTriggersAreRepeatedWithoutTheWriteLock() throws SQLException {
        createTrigger("SELECT length(hex(randomblob(500000)));");

        long walBytes = removeProducts("INSERT INTO removal VALUES (NULL, NULL)");

        assertRemovals(7);
        assertThat(office.queryRows("SELECT rowid FROM removal WHERE product_id ISNULL"))
                .containsExactly("1");
        assertThat(walBytes).isLessThan(REMOVED_COUNT * LOG_ROW_BYTES / 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "CREATE TABLE _litestream_seq (id INTEGER PRIMARY KEY, seq INTEGER)"})
    void applicationMayTakeAndFreeTheNewPagesOfTriggers(String statement) throws SQLException {
        createTrigger("");
        office.executeSql(statement, "CREATE TABLE draft (body)");

        removeProducts("INSERT INTO draft VALUES (randomblob(5000000));DELETE FROM draft");

        assertRemovals(7);
    }

    private void createTrigger(String sql) throws SQLException {
        office.executeSql("CREATE TRIGGER record AFTER DELETE ON product BEGIN " + sql
                + " INSERT INTO removal VALUES (old.id, zeroblob(" + LOG_ROW_BYTES + ")); END");
    }

    /** Runs {@code statements} unseen by the first run of the triggers, and returns the bytes that the WAL has afterwards. */
    private long removeProducts(String statements) throws SQLException {
        office.executeSql("PRAGMA wal_checkpoint(TRUNCATE)");
        List<String> batch = List.of(statements.split(";", -1));
        List<String> changes = IntStream.range(0, REMOVED_COUNT)
                .mapToObj(id -> "-product|" + id)
                .toList();
        ConcurrentWriter writer = ConcurrentWriter.deliverChunks(office, office.encodeChanges(changes), List.of(batch));
        assertThat(writer.listExecutedStatements()).isEqualTo(batch);
        return Long.parseLong(office.queryRows("PRAGMA wal_checkpoint(NOOP)")
                        .getFirst()
                        .split("\\|", -1)[1])
                * Long.parseLong(office.queryRows("PRAGMA page_size").getFirst());
    }

    private void assertRemovals(int... retainedIds) throws SQLException {
        List<String> expectedIds = new ArrayList<>(
                IntStream.range(0, REMOVED_COUNT).mapToObj(String::valueOf).toList());
        Arrays.stream(retainedIds).forEach(id -> expectedIds.remove(String.valueOf(id)));
        assertThat(office.listExceptions())
                .containsExactlyInAnyOrderElementsOf(Arrays.stream(retainedIds)
                        .mapToObj(id -> "RETAINED product|" + id)
                        .toList());
        assertThat(office.queryRows(
                        "SELECT product_id FROM removal WHERE note = zeroblob(" + LOG_ROW_BYTES + ") ORDER BY 1"))
                .isEqualTo(expectedIds);
    }
}
