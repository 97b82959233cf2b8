package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Warning;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Local values and children stay with their rows through a change of the key, or else stay saved. */
class KeyChangeTest extends OfficeTestBase {
    private static final String UUID_PREFIX = "00000000-0000-0000-0000-00000000000";

    @Test
    void retainedRowThatLacksTheNewKeyAffectsNoOtherRow() throws SQLException {
        loadItems("id integer; code text unique", "1|a", "2|b");
        addNote("code", "text", "'a'");
        migrateItems("id integer; code text unique; serial bigint", "2|b|20");

        migrateItems("code#2 text unique; serial#3 bigint key", "b|20");

        assertShelves("code", "a|s1", "b|s2");
        assertThat(office.listExceptions()).singleElement().asString().startsWith("RETAINED");
        assertThat(listWarningKinds()).isEmpty();

        office.executeSql("DELETE FROM note");
        office.retryExceptions();
        office.deliverChanges("+item|a|10");
        assertShelves("serial", "10|s1", "20|s2");
    }

    @Test
    void parkedRowFollowsTheRenumberedKeyThatItNeverStored() throws SQLException {
        loadItems("id integer; size integer", "1|0", "2|0", "3|0");
        office.addRefusal("item", "UPDATE", "new.size = 9");
        migrateItems("id integer; size integer; new_id bigint", "1|9|2", "2|0|3", "3|0|4");

        migrateItems("id#3 bigint; size#2 integer", "2|9", "3|0", "4|0");

        assertShelves("id, size", "2|0|s1", "3|0|s2", "4|0|s3");
        assertThat(office.listExceptions()).containsExactly("PARKED item|2");
    }

    @Test
    void heldRowFollowsItsLatestValueOfTheNewKey() throws SQLException {
        loadItems("id integer; parent_id integer > item.id; new_id bigint", "1|null|5", "2|null|6");
        office.reconcileRows("item|1|9|7", "item|2|null|8");
        assertThat(office.listExceptions()).containsExactly("HELD item|1");

        migrateItems("parent_id#2 integer; new_id#3 bigint key", "9|7", "null|8", "8|5");

        assertShelves("new_id", "5|null", "7|s1", "8|s2");
    }

    @Test
    void previousKeyOverridesOutdatedValuesOfTheNewKey() throws SQLException {
        loadItems("id integer; name text; new_id bigint", "1|a|1", "2|b|2", "3|c|3");

        migrateItems("old_id integer; name text; id bigint key", "1|a|2", "2|b|1", "3|c|3");

        assertShelves("id, old_id", "1|2|s2", "2|1|s1", "3|3|s3");
    }

    @Test
    void previousKeyOverridesSwappedUniqueValues() throws SQLException {
        loadItems("id integer; code text unique", "1|a", "2|b");

        migrateItems("id integer; code text unique; serial bigint key", "1|b|10", "2|a|20");

        assertShelves("serial", "10|s1", "20|s2");
    }

    @Test
    void fewRenumberedRowsKeepTheirValuesIfTwoColumnsIdentifyThem() throws SQLException {
        loadItems("id integer; name text; code text", "1|a|x", "2|b|y", "3|c|z", "4|d|u", "5|e|v");

        migrateItems("id#4 integer; name#2 text; code#3 text", "1|a|x", "2|b|changed", "3|c|z", "5|d|u", "4|e|v");

        assertShelves("name", "a|s1", "b|s2", "c|s3", "d|s4", "e|s5");
        assertThat(listSavedValues()).isEmpty();
    }

    @Test
    void valuesOfIndistinguishableRowsStaySavedUnderAReplacedKey() throws SQLException {
        loadItems("id integer; name text", "1|a", "2|b", "3|same", "4|same");
        addNote("id", "integer", "3");

        migrateItems("id#3 bigint; name#2 text", "1|a", "2|b", "3|same", "4|same");

        assertShelves("id", "1|s1", "2|s2", "3|null", "4|null");
        assertThat(listSavedValues()).containsExactlyInAnyOrder("\"id~\"|[\"3\"]|s3", "\"id~\"|[\"4\"]|s4");
        assertThat(listWarningKinds()).containsExactly(Warning.Kind.LOCAL_VALUES_UNMATCHED);
        office.executeSql("INSERT INTO note VALUES (1)");
        assertThat(office.listExceptions()).isEmpty();
    }

    @Test
    void rowWithALocalChildIsRetainedWhenItLeavesWithANewKey() throws SQLException {
        loadItems("id integer; name text", "1|a", "2|b", "3|c");
        addNote("id", "integer", "1");

        migrateItems("id integer unique; name text; uid uuid key", "2|b|" + UUID_PREFIX + 2);
        office.restartOffice();

        assertThat(office.queryRows("SELECT name, shelf FROM item JOIN note ON id = item_key"))
                .containsExactly("a|s1");
        assertThat(office.listExceptions()).singleElement().asString().startsWith("RETAINED");
        assertThat(listWarningKinds()).isEmpty();
        office.deliverChanges("+item|3|c|" + UUID_PREFIX + 3);
        assertShelves("id", "1|s1", "2|s2", "3|s3");
        assertThat(listSavedValues()).containsExactly("\"id\"|[\"1\"]|s1");
    }

    @Test
    void rowsOfAnyKeyTypeCanBeRetained() throws SQLException {
        loadItems("id integer", "1", "2");
        office.addRefusal("item", "DELETE", "true");
        List<String> types = List.of(
                "smallint",
                "boolean",
                "real",
                "double precision",
                "numeric(10,2)",
                "numeric",
                "date",
                "time without time zone",
                "timestamp without time zone",
                "timestamp with time zone",
                "character(3)",
                "character varying(2)",
                "bytea",
                "text");

        migrateItems("id integer"
                + String.join(
                        "",
                        IntStream.range(0, types.size())
                                .mapToObj(index -> "; part" + index + " " + types.get(index) + " key")
                                .toList()));

        assertShelves("id", "1|s1", "2|s2");
        office.dropRefusal("item", "DELETE");
        office.retryExceptions();
        assertShelves("id");
    }

    @Test
    void extendedKeyGivesLocalValuesToTheUnchangedRow() throws SQLException {
        loadItems("id integer; name text", "1|a", "2|b");

        migrateItems("id integer key; name text; revision integer key", "1|new|1", "1|a|2", "2|c|1");

        assertShelves("id, revision", "1|1|null", "1|2|s1", "2|1|s2");
    }

    @Test
    void emptyTableDoesNotShowThatANewKeyIsACopy() throws SQLException {
        loadItems("id integer; new_id bigint", "1|2", "2|1");
        office.reconcileRows();

        migrateItems("id#2 bigint", "1", "2");

        assertShelves("id", "1|null", "2|null");
        assertThat(listSavedValues()).containsExactlyInAnyOrder("\"id~\"|[\"1\"]|s1", "\"id~\"|[\"2\"]|s2");
    }

    @Test
    void emptyTableDoesNotShowThatADroppedColumnEqualsTheKey() throws SQLException {
        loadItems("id integer; new_id bigint", "1|2", "2|1");
        office.reconcileRows();

        migrateItems("new_id#2 bigint", "1", "2");

        assertShelves("new_id", "1|null", "2|null");
        assertThat(listWarningKinds()).containsExactly(Warning.Kind.LOCAL_VALUES_UNMATCHED);
    }

    @Test
    void rowsWithoutAKeyKeepLocalValuesWhenAColumnChangesTheirHashes() throws SQLException {
        String key = "_slicerelay_key#0 bytea key";
        loadItems("id integer; " + key, "1|\\x01", "1|\\x02", "2|\\x03");

        migrateItems("id integer; size integer; " + key, "1|7|\\x11", "1|7|\\x12", "2|7|\\x13");
        assertShelves("id", "1|s1", "1|s1", "2|s2");

        migrateItems("id integer; size integer; serial integer key", "1|7|10", "1|7|20", "2|7|30");
        assertShelves("serial", "10|s1", "20|s1", "30|s2");
    }

    private void loadItems(String columns, String... rows) throws SQLException {
        migrateItems(columns, rows);
        office.executeSql("ALTER TABLE item ADD COLUMN shelf text", "UPDATE item SET shelf = 's' || id");
    }

    private void migrateItems(String columns, String... rows) {
        office.setSchema(TestSchemas.parseSchema("item: " + columns));
        office.reconcileRows(Stream.of(rows).map(row -> "item|" + row).toArray(String[]::new));
    }

    private void addNote(String column, String type, String value) throws SQLException {
        office.executeSql(
                "CREATE TABLE note (item_key " + type + " REFERENCES item (" + column + ") ON DELETE CASCADE)",
                "INSERT INTO note VALUES (" + value + ")");
    }

    private void assertShelves(String columns, String... expectedRows) throws SQLException {
        assertThat(office.queryRows("SELECT " + columns + ", shelf FROM item")).containsExactlyInAnyOrder(expectedRows);
    }

    private List<String> listSavedValues() throws SQLException {
        return office.queryRows("SELECT key_columns, row_key, value FROM _slicerelay_local_value");
    }

    private List<Warning.Kind> listWarningKinds() {
        return office.getDatabase().getReport().warnings().stream()
                .map(Warning::kind)
                .toList();
    }
}
