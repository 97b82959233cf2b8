package dev.slicerelay.office.apply.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.office.apply.strategy.StrategySelector;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What triggers see and do in a page merge, and which tables they cost their merge. */
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class TriggerMergeTest {
    private static final String CREATE_SEARCH =
            "CREATE VIRTUAL TABLE search USING fts5 (name, content = 'product', content_rowid = 'id')";

    private TestOffice office;

    @BeforeEach
    void loadShop(@TempDir Path directory) throws SQLException {
        office = new TestOffice(
                TestOffice.Engine.SQLITE, directory.resolve("office.db").toString(), 0);
        office.deliverChanges("+kind|1|tools|null", "+product|1|a|saw|1", "+product|2|b|axe|1", "+price|1|1|9.50");
        office.executeSql("CREATE TABLE log (entry)");
    }

    @AfterEach
    void closeOffice() throws SQLException {
        try (TestOffice closed = office) {
            assertThat(closed.queryRows("PRAGMA integrity_check")).containsExactly("ok");
            assertThat(closed.queryRows("PRAGMA foreign_key_check")).isEmpty();
        }
    }

    private void assertMerged(String... changes) {
        office.deliverChanges(changes);
        assertThat(office.findMergeWarning()).isEmpty();
    }

    private void assertTableNotMerged(String reason, String... changes) {
        office.deliverChanges(changes);
        assertThat(office.findMergeWarning().orElse("merged"))
                .startsWith("A table of")
                .contains(reason);
    }

    private List<String> readLog() throws SQLException {
        return office.queryRows("SELECT entry FROM log ORDER BY rowid");
    }

    @Test
    void triggersFireInTheirOrderWithTheLocalValuesOfTheRow() throws SQLException {
        office.executeSql(
                "ALTER TABLE product ADD shelf TEXT COLLATE NOCASE DEFAULT 'none'",
                "ALTER TABLE product ADD label AS (code || shelf)",
                "UPDATE product SET shelf = 'A' WHERE id = 2",
                "CREATE TRIGGER first AFTER INSERT ON product BEGIN INSERT INTO log VALUES ('after ' || new.label); END",
                "CREATE TRIGGER second BEFORE INSERT ON main.product BEGIN INSERT INTO log VALUES ('before ' || new.id); END",
                "CREATE TRIGGER \"on\" DELETE ON product WHEN old.shelf = 'a' BEGIN INSERT INTO log VALUES ('delete ' || old.id); END");

        assertMerged("+product|3|c|awl|1", "-product|2");
        assertMerged("+product|2|b|axe|1");

        assertThat(readLog()).containsExactly("before 3", "after cnone", "delete 2", "before 2", "after bA");
    }

    @Test
    void triggerSeesTheEarlierTablesChangedAndTheLaterOnesNot() throws SQLException {
        office.executeSql(
                "CREATE TRIGGER added AFTER INSERT ON product BEGIN INSERT INTO log SELECT name FROM kind WHERE id = new.kind_id; END",
                "CREATE TRIGGER removed AFTER DELETE ON price BEGIN INSERT INTO log SELECT name FROM product WHERE id = old.product_id; END",
                "CREATE TRIGGER position AFTER DELETE ON price BEGIN INSERT INTO log SELECT commit_count FROM _slicerelay_state; END");
        String commitCount =
                office.queryRows("SELECT commit_count FROM _slicerelay_state").getFirst();

        assertMerged("+kind|2|paint|null", "+product|3|c|red|2", "+product|4|d|blue|2", "-price|1", "-product|1");

        assertThat(readLog()).containsExactly("paint", "paint", commitCount, "saw");
    }

    @Test
    void triggerThatWritesItsOwnTableCostsOnlyThatTableItsMerge() throws SQLException {
        office.executeSql(
                "ALTER TABLE product ADD sort_key",
                "CREATE TRIGGER fill AFTER INSERT ON product BEGIN"
                        + " UPDATE product SET sort_key = upper(name) WHERE id = new.id;"
                        + " SELECT RAISE(ABORT, 'no files') WHERE new.name = 'file'; END");

        assertTableNotMerged(
                "table product has a trigger on INSERT",
                "+product|3|c|awl|1",
                "+product|4|d|file|1",
                "+price|2|3|1.00",
                "+price|3|4|1.00");

        assertThat(office.queryRows(
                        "SELECT p.sort_key FROM price r JOIN product p ON p.id = r.product_id WHERE r.id > 1"))
                .containsExactly("AWL");
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED product|4", "HELD price|3");
    }

    @Test
    void largeTableThatIsNotMergedKeepsItsRevertedRowsAcrossTransactions() throws SQLException {
        office.executeSql("CREATE TRIGGER limited BEFORE INSERT ON product BEGIN"
                + " SELECT RAISE(ABORT, 'no') FROM product WHERE id = new.id - 1 AND id = 77; END");
        List<String> changes = new ArrayList<>(List.of("+price|2|78|1.00", "+price|3|79|1.00"));
        IntStream.range(3, 3 + StrategySelector.MIN_BULK_ROW_COUNT)
                .forEach(id -> changes.add("+product|" + id + "|" + id + "|awl|1"));

        assertTableNotMerged("that uses table product", changes.toArray(String[]::new));

        assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED product|78", "HELD price|2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ABORT, 'no'", "FAIL, 'no'", "ROLLBACK, 'no'", "IGNORE"})
    void rowThatATriggerRefusesIsParkedWithoutAnyEffect(String action) throws SQLException {
        office.executeSql("CREATE TRIGGER limited BEFORE INSERT ON product BEGIN INSERT INTO log VALUES (new.id);"
                + " SELECT RAISE(" + action + ") WHERE new.id IN (50, 99); END");
        List<String> changes = IntStream.range(3, 100)
                .boxed()
                .flatMap(id ->
                        List.of("+product|" + id + "|" + id + "|awl|1", "+price|" + id + "|" + id + "|1.00").stream())
                .sorted(Comparator.reverseOrder())
                .toList();

        assertMerged(changes.toArray(String[]::new));

        assertThat(office.listExceptions())
                .containsExactlyInAnyOrder("PARKED product|50", "PARKED product|99", "HELD price|50", "HELD price|99");
        assertThat(office.queryRows("SELECT count(*), sum(entry IN (50, 99)) FROM log"))
                .containsExactly("95|0");
    }

    @Test
    void fullTextIndexWithExternalContentFollowsAllOperations() throws SQLException {
        String insert = "INSERT INTO search (rowid, name) VALUES (new.id, new.name);";
        String delete = "INSERT INTO search (search, rowid, name) VALUES ('delete', old.id, old.name);";
        office.executeSql(
                CREATE_SEARCH,
                "INSERT INTO search (search) VALUES ('rebuild')",
                "CREATE TRIGGER search_insert AFTER INSERT ON product BEGIN " + insert + " END",
                "CREATE TRIGGER search_update AFTER UPDATE ON product BEGIN " + delete + insert + " END",
                "CREATE TRIGGER search_delete AFTER DELETE ON product BEGIN " + delete + " END");

        assertMerged("+product|3|c|red axe|1", "+product|4|d|awl|1", "~product|1|a|red saw|1", "-product|2");

        assertThat(office.queryRows("SELECT rowid FROM search('red OR axe')")).containsExactlyInAnyOrder("1", "3");
        office.executeSql("INSERT INTO search (search, rank) VALUES ('integrity-check', 1)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEFORE DELETE ON product BEGIN DELETE FROM search WHERE rowid = old.id; END",
                "AFTER DELETE ON product BEGIN INSERT INTO search (search) VALUES ('re' || 'build'); END"
            })
    void fullTextIndexThatReadsItsContentCostsThatTableItsMerge(String trigger) throws SQLException {
        office.executeSql(
                CREATE_SEARCH,
                "INSERT INTO search (search) VALUES ('rebuild')",
                "CREATE TRIGGER search_delete " + trigger);

        assertTableNotMerged("that uses table product", "-price|1", "-product|1");

        assertThat(office.queryRows("SELECT rowid FROM search('saw OR axe')")).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rowid", "\"OID\"", "code"})
    void triggersSeeTheHiddenRowid(String column, @TempDir Path directory) throws SQLException {
        try (TestOffice other = new TestOffice(
                TestOffice.Engine.SQLITE, directory.resolve("other.db").toString(), 0)) {
            other.setSchema(TestSchemas.parseSchema("item: code text"));
            other.executeSql(
                    "CREATE TABLE item (code TEXT PRIMARY KEY)",
                    "CREATE TABLE copy (id)",
                    "CREATE TRIGGER added AFTER INSERT ON item BEGIN INSERT INTO copy VALUES (new." + column + "); END",
                    "CREATE TRIGGER removed AFTER DELETE ON item BEGIN DELETE FROM copy WHERE id = old." + column
                            + "; END");

            other.deliverChanges("+item|d", "+item|c");
            other.deliverChanges("+item|b", "+item|a");
            other.deliverChanges("-item|a", "-item|c");

            assertThat(other.findMergeWarning()).isEmpty();
            assertThat(other.queryRows("SELECT id FROM copy ORDER BY 1"))
                    .hasSize(2)
                    .isEqualTo(other.queryRows("SELECT " + column + " FROM item ORDER BY 1"));
        }
    }

    @Test
    void triggerCannotDeleteTheRowWithTheNegatedKey() throws SQLException {
        office.deliverChanges("+product|-2|c|awl|1");
        office.executeSql("CREATE TRIGGER clear AFTER UPDATE ON product BEGIN DELETE FROM product; END");

        office.deliverChanges("~product|-2|c|file|1");

        assertThat(office.queryRows("SELECT id FROM product ORDER BY id")).containsExactly("-2", "1", "2");
    }

    @Test
    void childThatATriggerAddsRetainsItsParent() throws SQLException {
        office.executeSql(
                "CREATE TABLE withdrawn (product_id INTEGER REFERENCES product)",
                "CREATE TRIGGER note AFTER DELETE ON price BEGIN INSERT INTO withdrawn VALUES (old.product_id); END");

        office.deliverChanges("-price|1", "-product|1", "-product|2");

        assertThat(office.listExceptions()).containsExactly("RETAINED product|1");
    }

    @Test
    void updateTriggerFiresOnlyForAChangedRow() throws SQLException {
        office.executeSql(
                "CREATE TRIGGER renamed AFTER UPDATE OF name ON product BEGIN INSERT INTO log VALUES (old.name || new.name); END");

        assertMerged("+product|1|a|jigsaw|1", "+product|2|b|axe|1", "+product|3|c|awl|1");

        assertThat(readLog()).containsExactly("sawjigsaw");
    }
}
