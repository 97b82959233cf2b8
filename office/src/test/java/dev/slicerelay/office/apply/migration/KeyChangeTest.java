package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.jdbc.KeyChangeTestBase;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Local values and children stay with their rows through a change of the key, or else stay saved. */
class KeyChangeTest extends KeyChangeTestBase {
    private static final String PART = "part: id integer; item_id integer > item.id";

    @Test
    void retainedRowThatLacksTheNewKeyAffectsNoOtherRow() throws SQLException {
        loadItems("id integer; code text unique", "1|a", "2|b");
        addNote("code", "text", "'a'");
        migrateItems("id integer; code text unique; serial bigint", "2|b|20");

        migrateItems("code#2 text unique; serial#3 bigint key", "b|20");

        assertShelves("code", "a|s1", "b|s2");
        assertThat(office.listExceptions()).singleElement().asString().startsWith("RETAINED");
        office.executeSql("DELETE FROM note");
        office.retryExceptions();
        office.deliverChanges("+item|a|10");
        assertShelves("serial", "10|null", "20|s2");
        assertThat(listSavedValues()).isNotEmpty().allMatch(entry -> entry.endsWith("|s1"));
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "inet",
                "cidr",
                "macaddr",
                "macaddr8",
                "interval",
                "jsonb",
                "int4range",
                "int8multirange",
                "numrange",
                "daterange",
                "tsrange",
                "tstzmultirange",
                "integer[]",
                "uuid[]",
                "bit(3)",
                "bit varying",
                "pg_lsn",
                "time with time zone"
            })
    void parentIsRetainedUnderAKeyTypeWithItsOwnSyntax(String type) throws SQLException {
        loadItems("id integer", "1", "2");
        addNote("id", "integer", "1), (2");

        migrateItems("id integer; address " + type + " key");

        assertShelves("id", "1|s1", "2|s2");
        office.executeSql("DELETE FROM note");
        office.retryExceptions();
        assertShelves("id");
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

    @ParameterizedTest
    @ValueSource(strings = {"id", "new_id"})
    void retainedRowThatLacksACopiedKeyKeepsItsKeyValue(String keyName) throws SQLException {
        loadItems("id integer; name text", "1|a", "2|b", "3|c", "4|d");
        addNote("id", "integer", "1), (4");
        migrateItems("id integer; name text; new_id bigint", "2|b|2");
        office.executeSql("DELETE FROM note WHERE item_key = 4");

        office.setOrigins(true);
        migrateItems(keyName + "#3 bigint; name#2 text", "2|b");

        assertShelves(keyName, "1|s1", "2|s2");
        office.deliverChanges("+item|1|a", "+item|3|c", "+item|4|d");
        assertShelves(keyName, "1|s1", "2|s2", "3|s3", "4|s4");
        assertThat(listSavedValues()).isEmpty();
        assertNewRowIsRetainedByNote("50|e");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id", "new_id"})
    void savedValuesDoNotFollowAKeyThatNoRelayHasCompared(String keyName) throws SQLException {
        loadItems("id integer; new_id bigint", "1|1", "2|3", "3|2");
        office.reconcileRows("item|1|1");

        migrateItems(keyName + "#2 bigint", "1");
        office.deliverChanges("+item|2");

        assertShelves(keyName, "1|s1", "2|null");
        assertThat(listSavedValues()).hasSize(2);
        assertThat(listWarningKinds()).containsExactly(Warning.Kind.LOCAL_VALUES_UNMATCHED);
    }

    @Test
    void foreignKeyStaysIfTheRelayHasFoundARenumberedRow() throws SQLException {
        loadItems("id integer", "1", "2");
        addNote("id", "integer", "1");

        office.setOrigins(false, "1>1", "2>2");
        migrateItems("id integer; serial integer key", "1|1", "2|2");
        office.deliverChanges("+item|50|3");
        office.executeSql("INSERT INTO note VALUES (50)");
        office.deliverChanges("-item|3");

        assertThat(office.listExceptions()).containsExactly("RETAINED item|3");
    }

    @Test
    void foreignKeyFollowsTheKeysNameIfNoReferencedRowIsRenumbered() throws SQLException {
        loadItems("id integer; code text unique", "1|a", "2|b");
        addNote("id", "integer", "1");

        office.setOrigins(false, "1>1", "2>7");
        migrateItems("id#3 bigint; code#2 text unique", "1|a", "7|b");

        assertShelves("id", "1|s1", "7|s2");
        assertNewRowIsRetainedByNote("50|c");
    }

    @Test
    void foreignKeyStaysWithAColumnThatStaysUnique() throws SQLException {
        loadItems("id integer", "1", "2");
        office.executeSql("CREATE TABLE note (item_key integer REFERENCES item)", "INSERT INTO note VALUES (1)");

        migrateItems("id integer unique; serial integer key", "1|1", "2|2");
        office.deliverChanges("+item|50|3");
        office.executeSql("INSERT INTO note VALUES (50)");
        office.deliverChanges("-item|3");

        assertThat(office.listExceptions()).containsExactly("RETAINED item|3");
    }

    @Test
    void violatedCheckClearsNoLocalValue() throws SQLException {
        assumeTrue(engine == TestOffice.Engine.POSTGRES, "SQLite has no NOT VALID constraints");
        loadItems("id integer; name text", "1|a", "2|b", "3|same", "4|same");
        office.executeSql("ALTER TABLE item ADD CONSTRAINT known CHECK (name = 'a') NOT VALID");

        office.setOrigins(true);
        migrateItems("id#3 bigint; name#2 text", "1|a", "2|b", "3|same", "4|same");
        office.deliverChanges("+item|5|e");

        assertShelves("id", "1|s1", "2|s2", "3|s3", "4|s4");
        assertThat(office.listExceptions()).containsExactly("PARKED item|5");
    }

    @ParameterizedTest
    @CsvSource({"false, integer", "true, integer", "false, integer unique", "true, integer unique"})
    void returningRowGetsItsKey(boolean isLarge, String previousKeyDefinition) throws SQLException {
        loadItems("id integer; name text", "1|a", "2|b");
        addNote("id", "integer", "1), (2");
        migrateItems("id " + previousKeyDefinition + "; name text; code text key");
        office.executeSql("UPDATE item SET shelf = 'latest' WHERE id = 1");
        office.setLargeDeliveries(isLarge);
        office.deliverChanges("+item|3|c|z");

        office.deliverChanges("+item|1|changed|x");
        office.restartOffice();
        office.deliverChanges("+item|2|b|y");

        assertShelves("code, name", "x|changed|latest", "y|b|s2", "z|c|null");
        assertThat(office.listExceptions()).isEmpty();
        assertThat(listSavedValues()).isEmpty();
        assertThat(office.queryRows("SELECT * FROM note")).containsExactlyInAnyOrder("1", "2");
        office.retryExceptions();
        assertHasPrimaryKey("code");
    }

    @Test
    void deletedRowWithoutAKeySavesItsLatestLocalValues() throws SQLException {
        loadItems("id integer", "1", "2");
        addNote("id", "integer", "1), (2");
        migrateItems("id integer unique; code text key");
        office.executeSql("UPDATE item SET shelf = CASE id WHEN 1 THEN 'latest' END", "DELETE FROM note");
        office.retryExceptions();
        assertShelves("code");

        office.deliverChanges("+item|1|a", "+item|2|b");

        assertShelves("code", "a|latest", "b|null");
        assertThat(listSavedValues()).isEmpty();
    }

    @Test
    void returningRowCompletesAKeyOfWhichAChildReferencesAPart() throws SQLException {
        loadItems("id integer", "1", "2");
        addNote("id", "integer", "1");
        migrateItems("id integer key; tenant integer key", "2|7");

        office.deliverChanges("+item|1|7");

        assertShelves("id, tenant", "1|7|s1", "2|7|s2");
        assertThat(office.listExceptions()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void childrenKeepTheirParentsThroughARenumbering(boolean hasOwnTables) throws SQLException {
        loadParts(hasOwnTables);
        office.executeSql("CREATE TABLE note (part_id integer REFERENCES part)", "INSERT INTO note VALUES (1), (2)");
        office.addRefusal("part", "UPDATE", "old.id = 3");
        office.deliverChanges("-part|1", "-item|1");

        office.setSchema(TestSchemas.parseSchema("item: id#3 integer; code#2 text unique", PART));
        office.setOrigins(false, "2>3", "3>4", "4>1");
        office.reconcileRows("item|3|b", "item|4|c", "item|1|d", "part|3|4", "part|4|1");

        // The office never learns the new key of item a, and its old one is now that of item d.
        assertThat(listPartCodes()).containsExactly("1|null", "2|b", "3|c", "4|d");
        assertThat(listSavedValues()).containsExactly("\"id\"|[\"1\"]|1");
        office.executeSql("DELETE FROM note");
        office.dropRefusal("part", "UPDATE");
        office.retryExceptions();
        assertThat(listPartCodes()).containsExactly("3|c", "4|d");
        assertThat(office.listExceptions()).isEmpty();
    }

    @Test
    void foreignKeyOfOwnTablesFollowsTheSourcesToAKeyOfAnotherType() throws SQLException {
        loadParts(true);

        office.setSchema(TestSchemas.parseSchema(
                "item: id#3 uuid; code#2 text unique", "part: id integer; item_id#3 uuid > item.id"));
        office.reconcileRows("item|" + UUID_PREFIX + "9|a", "part|1|" + UUID_PREFIX + 9);

        assertThat(listPartCodes()).containsExactly("1|a");
        assertThat(office.listExceptions()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void childrenKeepTheirParentsIfTheForeignKeyReturnsInALaterDelivery(boolean hasOwnTables) throws SQLException {
        loadParts(hasOwnTables);
        office.executeSql("CREATE TABLE note (part_id integer REFERENCES part)", "INSERT INTO note VALUES (1)");

        office.setOrigins(false, "1>2", "2>1", "3>9");
        for (String part : List.of("part: id integer; item_id integer", PART)) {
            office.setSchema(TestSchemas.parseSchema("item: id#3 integer; code#2 text unique", part));
            office.reconcileRows("item|2|a", "item|1|b", "item|9|c", "part|2|1", "part|3|9");
        }

        assertThat(listPartCodes()).containsExactly("1|a", "2|b", "3|c");
        assertThat(office.listExceptions()).containsExactly("RETAINED part|1");
    }

    @Test
    void invalidViewDoesNotStopARenumbering() throws SQLException {
        assumeTrue(engine == TestOffice.Engine.SQLITE, "PostgreSQL allows no invalid view");
        loadItems("id integer; code text unique", "1|a", "2|b", "3|c");
        addNote("id", "integer", "2), (3");
        office.executeSql("CREATE VIEW invalid AS SELECT * FROM missing");

        office.setOrigins(false, "1>1", "3>2");
        migrateItems("id#3 bigint; code#2 text unique", "1|a", "2|c");
        office.setOrigins(false, "1>2", "2>3");
        migrateItems("id#4 bigint; code#2 text unique", "2|a", "3|c");

        assertShelves("code", "a|s1", "b|s2", "c|s3");
        assertThat(office.queryRows("SELECT item_key, code FROM note JOIN item ON item_key = id_retired"))
                .containsExactlyInAnyOrder("2|b", "3|c");
    }

    @Test
    void textKeyKeepsItsTypeWhileAViewNeedsIt() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id text", "part: id integer; item_id text > item.id"));
        office.reconcileRows("item|A", "part|1|A");
        office.executeSql(
                "CREATE VIEW initials AS SELECT lower(id) FROM item", "CREATE INDEX item_initial ON item (lower(id))");

        office.setSchema(TestSchemas.parseSchema("item: id integer", PART));
        office.reconcileRows("item|1", "item|2", "part|1|1");
        office.deliverChanges("+item|3", "+part|3|3", "-part|1", "-item|1");

        assertThat(office.queryRows("SELECT * FROM initials")).containsExactlyInAnyOrder("2", "3");
        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.reconcileRows("item|2", "item|3", "part|3|3")).isZero();
    }

    private void loadParts(boolean hasOwnTables) throws SQLException {
        if (hasOwnTables) {
            office.executeSql(
                    "CREATE TABLE item (id integer PRIMARY KEY, code text)",
                    "CREATE TABLE part (id integer PRIMARY KEY, item_id integer REFERENCES item ON DELETE CASCADE)");
        }
        office.setSchema(TestSchemas.parseSchema("item: id integer; code text unique", PART));
        office.reconcileRows(
                "item|1|a", "item|2|b", "item|3|c", "item|4|d", "part|1|1", "part|2|2", "part|3|3", "part|4|4");
    }

    private List<String> listPartCodes() throws SQLException {
        return office.queryRows("SELECT part.id, code FROM part LEFT JOIN item ON item.id = item_id ORDER BY 1");
    }

    /** Requires that the foreign key of {@link #addNote} references the key, which is 50 in {@code row}. */
    private void assertNewRowIsRetainedByNote(String row) throws SQLException {
        office.deliverChanges("+item|" + row);
        office.executeSql("INSERT INTO note VALUES (50)");
        office.deliverChanges("-item|50");
        assertThat(office.listExceptions()).containsExactly("RETAINED item|50");
    }

    private List<Warning.Kind> listWarningKinds() {
        return office.getDatabase().getReport().warnings().stream()
                .map(Warning::kind)
                .toList();
    }
}
