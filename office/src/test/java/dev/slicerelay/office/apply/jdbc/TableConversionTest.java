package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.strategy.SizeThresholds;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that is stored in key order, as by an earlier release, gets arrival order in place. */
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class TableConversionTest {
    private static final int ROW_COUNT = 2000;
    private static final SizeThresholds THRESHOLDS = new SizeThresholds(500, 1000);
    private static final String SELECT_ITEMS = "SELECT * FROM item ORDER BY id";

    private final TestOffice office;

    TableConversionTest(@TempDir Path directory) throws SQLException {
        office = new TestOffice(
                TestOffice.Engine.SQLITE,
                directory.resolve("office.db").toString(),
                new SizeThresholds(500, Long.MAX_VALUE));
    }

    @AfterEach
    void checkAndCloseOffice() throws SQLException {
        try (office) {
            assertThat(office.queryRows("PRAGMA integrity_check")).containsExactly("ok");
            assertThat(office.queryRows("PRAGMA foreign_key_check")).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"bigint", "uuid", "text"})
    void keepsRowsAndLocalObjects(String keyType) throws SQLException {
        IntFunction<Object> keys =
                number -> keyType.equals("uuid") ? new UUID(number * 0x9E3779B97F4A7C15L, 1) : 3 * number;
        office.setSchema(TestSchemas.parseSchema("item: name text; id " + keyType + " key; code text unique"));
        deliverRows(row -> "+item|" + "x".repeat(row % 100 == 0 ? 9000 : 9) + "|" + keys.apply(row) + "|c" + row);
        office.executeSql(
                "ALTER TABLE item ADD COLUMN shelf TEXT DEFAULT 'none'",
                "UPDATE item SET shelf = 'A12' WHERE code = 'c7'",
                "CREATE INDEX item_shelf ON item (shelf, name)",
                "CREATE TABLE note (item_id REFERENCES item ON DELETE CASCADE)",
                "INSERT INTO note SELECT id FROM item WHERE code = 'c8'",
                "CREATE TRIGGER forget AFTER DELETE ON item BEGIN DELETE FROM note; END",
                "CREATE VIEW shelved AS SELECT code FROM item WHERE shelf <> 'none'",
                "ANALYZE");
        List<String> rows = office.queryRows(SELECT_ITEMS);

        convertTables();

        assertThat(hasArrivalOrder()).isTrue();
        assertThat(office.queryRows(SELECT_ITEMS)).isEqualTo(rows);
        assertThat(office.queryRows(
                        "SELECT code FROM shelved UNION ALL SELECT code FROM note JOIN item ON id = item_id"))
                .containsExactly("c7", "c8");
        deliverRows(row -> "+item|new|" + keys.apply(ROW_COUNT + row) + "|d" + row);
        assertThat(office.queryRows("SELECT count(*) FROM item")).containsExactly("4000");
        assertThat(office.findMergeWarning()).isEmpty();
    }

    @Test
    void keepsRowidsAndRequestsNoAudit() throws SQLException {
        loadItems();
        office.executeSql("CREATE TABLE sale (receipt)");
        assertThat(office.getDatabase().getReport().auditRequested()).isFalse();

        convertTables();
        office.executeSql("INSERT INTO sale VALUES (1)");

        assertThat(hasArrivalOrder()).isTrue();
        assertThat(office.queryRows("SELECT count(*) FROM item WHERE rowid = id"))
                .containsExactly("2000");
        assertThat(office.getDatabase().getReport().auditRequested()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE VIRTUAL TABLE search USING fts5(name, content=item)",
                "CREATE VIEW numbered AS SELECT rowid FROM item",
                "ALTER TABLE item ADD COLUMN initial AS (substr(name, 1, 1))"
            })
    void leavesATableThatALocalObjectNeedsInKeyOrder(String statement) throws SQLException {
        loadItems();
        office.executeSql(statement);

        convertTables();

        assertThat(hasArrivalOrder()).isFalse();
    }

    @Test
    void convertsATableWithAnExpressionIndex() throws SQLException {
        loadItems();
        office.executeSql("CREATE INDEX item_length ON item (length(name)) WHERE id % 2 = 0");

        convertTables();

        assertThat(hasArrivalOrder()).isTrue();
        assertThat(office.queryRows("PRAGMA integrity_check")).containsExactly("ok");
    }

    @Test
    void convertsATableWhoseFullTextIndexUsesItsKey() throws SQLException {
        loadItems();
        office.executeSql(
                "CREATE VIRTUAL TABLE search USING fts5(name, content=item, content_rowid=id)",
                "INSERT INTO search (search) VALUES ('rebuild')",
                "CREATE TRIGGER index_item AFTER UPDATE ON item BEGIN"
                        + " INSERT INTO search (search, rowid, name) VALUES ('delete', old.id, old.name);"
                        + " INSERT INTO search (rowid, name) VALUES (new.id, new.name); END",
                "CREATE VIEW hit AS SELECT i.* FROM search s JOIN item i ON i.id = s.rowid");

        convertTables();
        office.executeSql("UPDATE item SET name = name WHERE rowid % 7 = 0");

        assertThat(hasArrivalOrder()).isTrue();
        office.executeSql("INSERT INTO search (search, rank) VALUES ('integrity-check', 1)");
    }

    @Test
    void convertsATableBesideAProgramThatShipsTheWal() throws SQLException {
        loadItems();
        office.executeSql("CREATE TABLE _litestream_seq (id)");

        convertTables();

        assertThat(hasArrivalOrder()).isTrue();
        assertThat(office.queryRows("PRAGMA integrity_check")).containsExactly("ok");
    }

    @Test
    void leavesATableOfTheApplication() throws SQLException {
        office.executeSql("CREATE TABLE item (id INTEGER PRIMARY KEY, name TEXT)");
        loadItems();

        convertTables();

        assertThat(hasArrivalOrder()).isFalse();
    }

    @Test
    void officeWithoutPageMergesConvertsNothing() throws SQLException {
        loadItems();

        office.restartOffice(new SizeThresholds(OfficeDatabases.NO_PAGE_MERGE, 1000));
        office.getDatabase().storeFreshness(Instant.now());

        assertThat(hasArrivalOrder()).isFalse();
    }

    @Test
    void leavesATableWithConsecutiveKeys() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id bigint; name text"));
        deliverRows(row -> "+item|" + row + "|name");

        convertTables();

        assertThat(hasArrivalOrder()).isFalse();
    }

    @Test
    void letsAnApplicationWriteItsOwnTablesMeanwhile() throws SQLException {
        loadItems();
        office.executeSql("CREATE TABLE sale (receipt)");

        List<String> executed = convertBeside("INSERT INTO sale VALUES (zeroblob(900000))");

        assertThat(executed).isNotEmpty();
        assertThat(hasArrivalOrder()).isTrue();
        assertThat(office.queryRows("SELECT length(receipt) FROM sale")).containsExactly("900000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'b'", "printf('%.*c', 9000, 'a') || 'b'", "printf('%.*c', 9001, 'b')"})
    void yieldsToAnApplicationThatWritesTheTable(String value) throws SQLException {
        loadItems();
        office.executeSql(
                "ALTER TABLE item ADD COLUMN shelf", "UPDATE item SET shelf = printf('%.*c', 9001, 'a') WHERE id = 30");

        assertThat(convertBeside("UPDATE item SET shelf = " + value + " WHERE id = 30"))
                .isNotEmpty();

        assertThat(hasArrivalOrder()).isFalse();
        convertTables();
        assertThat(hasArrivalOrder()).isTrue();
        assertThat(office.queryRows("SELECT id FROM item WHERE shelf = " + value))
                .containsExactly("30");
    }

    private void loadItems() {
        office.setSchema(TestSchemas.parseSchema("item: id bigint; name text"));
        deliverRows(row -> "+item|" + 3 * row + "|name" + row);
    }

    private void deliverRows(IntFunction<String> changes) {
        office.setExpectedRowCount(ROW_COUNT);
        office.deliverChanges(IntStream.range(0, ROW_COUNT).mapToObj(changes).toList());
    }

    private void convertTables() {
        office.restartOffice(THRESHOLDS);
        office.getDatabase().storeFreshness(Instant.now());
    }

    private List<String> convertBeside(String statement) throws SQLException {
        office.restartOffice(THRESHOLDS);
        return ConcurrentWriter.runBeside(
                        office,
                        List.of(List.of(statement)),
                        _ -> office.getDatabase().storeFreshness(Instant.now()))
                .listExecutedStatements();
    }

    private boolean hasArrivalOrder() throws SQLException {
        return !office.queryRows("SELECT 1 FROM sqlite_schema WHERE name = 'sqlite_autoindex_item_1'")
                .isEmpty();
    }
}
