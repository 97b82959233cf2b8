package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.model.KeyDeclaration;
import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestOffice.Engine;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.testkit.Polling;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Changes of columns and keys at an office that has exceptions or local objects on them. */
class ColumnMigrationTest extends OfficeTestBase {
    /** The previous type and value, and the new type and value. */
    private static final List<String> CONVERSIONS = List.of(
            "numeric(10,2)|9.50|integer|10",
            "numeric(10,2)|9.50|double precision|9.5",
            "numeric(10,2)|9.50|text|9.50",
            "numeric|1.005|numeric(10,2)|1.01",
            "double precision|2.25|numeric|2.25",
            "double precision|3|text|3",
            "real|1.5|double precision|1.5",
            "text|9007199254740993|bigint|9007199254740993",
            "text|true|boolean|t",
            "text|2024-02-29|date|2024-02-29",
            "bigint|2|boolean|t",
            "boolean|t|bigint|1",
            "boolean|f|text|false",
            "bytea|\\x00ff|text|\\x00ff",
            "date|2024-02-29|timestamp without time zone|2024-02-29 00:00:00",
            "timestamp without time zone|2024-02-29 23:59:59.999999|date|2024-02-29",
            "timestamp without time zone|2024-02-29 10:00:00|time without time zone|10:00:00",
            "timestamp without time zone|2024-02-29 10:00:00.000001|timestamp with time zone|2024-02-29 10:00:00.000001+00",
            "timestamp with time zone|2024-02-29 10:00:00.5+00|text|2024-02-29 10:00:00.5+00");

    /** The indexes of the {@link #CONVERSIONS} that only a delivered value can confirm. */
    private static final List<Integer> ROUNDING_CONVERSIONS = List.of(0, 3, 10, 15, 16);

    @Test
    void convertsValuesOfParkedHeldAndRetainedRows() throws SQLException {
        String prefix = "item: id integer; parent_id integer > item.id";
        selectSchema(prefix + formatColumns(0));
        String previous = formatValues(1);
        office.reconcileRows("item|1|null" + previous, "item|2|null" + previous, "item|3|null" + previous);
        office.addRefusal("item", "UPDATE", "old.id = 1");
        addNote(3);
        String[] originals =
                office.queryRows("SELECT * FROM item WHERE id = 3").getFirst().split("\\|", -1);

        selectSchema(prefix + formatColumns(2));
        String values = formatValues(3);
        office.reconcileRows("item|1|4" + values, "item|2|9" + values, "item|4|null" + values);

        assertThat(office.listExceptions())
                .containsExactlyInAnyOrder("PARKED item|1", "HELD item|2", "RETAINED item|3");
        String delivered =
                office.queryRows("SELECT * FROM item WHERE id = 4").getFirst().substring(1);
        assertThat(office.queryRows("SELECT * FROM item WHERE id < 3 ORDER BY id"))
                .containsExactly("1" + delivered, "2" + delivered);
        String[] expected = ("3" + delivered).split("\\|", -1);
        for (int index : ROUNDING_CONVERSIONS) {
            expected[2 + index] = originals[2 + index];
        }
        assertThat(office.queryRows("SELECT * FROM item WHERE id = 3")).containsExactly(String.join("|", expected));
    }

    @Test
    void droppedColumnOfOwnTableIsNullDespiteItsDefaultAndGeneratedColumn() throws SQLException {
        office.executeSql(
                "CREATE TABLE item (id integer PRIMARY KEY, size integer NOT NULL DEFAULT 7, twice integer NOT NULL GENERATED ALWAYS AS (size * 2) STORED)",
                "CREATE VIEW report AS SELECT size FROM item");
        selectSchema("item: id integer; size integer");
        office.reconcileRows("item|1|5");
        selectSchema("item: id integer");

        office.reconcileRows("item|1", "item|2");

        assertThat(office.queryRows("SELECT size FROM report")).containsExactly("null", "null");
    }

    @Test
    void convertsOtherRowsWhenOneValueHasNoEquivalent() throws SQLException {
        selectSchema("item: id integer; size text");
        office.reconcileRows("item|1|7", "item|2|large", "item|3|9");
        addNote(1);

        selectSchema("item: id integer; size integer");
        office.reconcileRows("item|2|50", "item|3|null");

        assertThat(office.queryRows("SELECT * FROM item ORDER BY id")).containsExactly("1|7", "2|50", "3|null");
    }

    @Test
    void keepsValueThatHasNoEquivalentUntilItsRowChanges() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "SQLite keeps the value");
        String part = "part: id integer; item_id integer > item.id";
        office.setSchema(TestSchemas.parseSchema("item: id integer; size text", part));
        office.reconcileRows("item|1|small", "item|2|large", "item|3|null", "part|1|2");
        addNote(1);
        office.addRefusal("item", "UPDATE", "true");
        office.addRefusal("item", "INSERT", "true");
        office.setSchema(TestSchemas.parseSchema("item: id integer; size integer", part));

        office.reconcileRows("item|2|50", "item|3|9", "part|1|2");

        assertThat(office.queryRows("SELECT * FROM item ORDER BY id")).containsExactly("1|small", "2|large", "3|null");
        assertThat(office.listExceptions())
                .containsExactlyInAnyOrder("RETAINED item|1", "PARKED item|2", "PARKED item|3");
        office.restartOffice();
        office.getDatabase().storeFreshness(Instant.now());
        assertThat(office.getDatabase().getReport().warnings())
                .singleElement()
                .asString()
                .contains("Column size of table item");

        office.executeSql("DELETE FROM note");
        office.dropRefusal("item", "UPDATE");
        office.retryExceptions();
        office.getDatabase().storeFreshness(Instant.now());
        assertThat(office.queryRows("SELECT size + 1 FROM item, part ORDER BY 1"))
                .containsExactly("10", "51");
        Polling.waitUntil(
                "the warning has ended",
                Duration.ofMinutes(1),
                () -> office.getDatabase().getReport().warnings().isEmpty());
    }

    @Test
    void removesParkedRowWhoseValueHasNoEquivalent() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "SQLite keeps the value");
        String part = "part: id integer; item_id integer > item.id";
        office.setSchema(TestSchemas.parseSchema("item: id integer; size text", part));
        office.reconcileRows("item|2|large", "item|3|null", "part|1|2");
        office.addRefusal("item", "UPDATE", "true");
        office.addRefusal("item", "INSERT", "true");
        office.setSchema(TestSchemas.parseSchema("item: id integer; size integer", part));

        office.reconcileRows("item|2|50", "item|3|9", "part|1|2");

        assertThat(office.queryRows("SELECT * FROM item")).containsExactly("3|null");
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED item|2", "PARKED item|3", "HELD part|1");
        office.dropRefusal("item", "INSERT");
        office.retryExceptions();
        assertThat(office.queryRows("SELECT item.* FROM item, part ORDER BY 1")).containsExactly("2|50", "3|null");
    }

    @Test
    void convertsOutdatedUniqueValuesThatBecomeEqual() throws SQLException {
        selectSchema("item: id integer; size text unique");
        office.reconcileRows("item|1|7", "item|2|07");
        addNote(1);

        selectSchema("item: id integer; size integer unique");
        office.reconcileRows("item|2|8");

        assertThat(office.queryRows("SELECT * FROM item ORDER BY id")).containsExactly("1|7", "2|8");
    }

    @Test
    void convertsValueThatALocalCheckRefusesAfterRounding() throws SQLException {
        selectSchema("item: id integer; size numeric(10,2)");
        office.reconcileRows("item|1|0.25", "item|2|5.00");
        office.executeSql("ALTER TABLE item ADD COLUMN checked integer CHECK (size > 0)");
        addNote(2);

        selectSchema("item: id integer; size integer");
        office.reconcileRows("item|1|1", "item|3|0");

        assertThat(office.queryRows("SELECT id, size FROM item ORDER BY id")).containsExactly("1|1", "2|5");
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("RETAINED item|2", "PARKED item|3");
    }

    @Test
    void clearsExcludedColumnDespiteRefusingTriggerAndCheck() throws SQLException {
        selectSchema("item: id integer; cost integer");
        office.reconcileRows("item|1|5", "item|2|6");
        office.executeSql(
                "CREATE VIEW costs AS SELECT id, cost FROM item",
                "ALTER TABLE item ADD COLUMN checked integer CHECK (cost IS NOT NULL)");
        office.addRefusal("item", "UPDATE", "old.id = 1");

        selectSchema("item: id integer");
        office.reconcileRows("item|1");

        assertThat(office.queryRows("SELECT * FROM costs")).containsExactly("1|null");
    }

    @Test
    void showsViewTheColumnThatTakesTheNameOfADroppedOne() throws SQLException {
        selectSchema("item: id integer; cost integer; new_cost text");
        office.reconcileRows("item|1|5|five");
        office.executeSql("CREATE VIEW costs AS SELECT id, cost FROM item");

        selectSchema("item: id integer; cost#3 text");

        assertThat(office.reconcileRows("item|1|five")).isZero();
        assertThat(office.queryRows("SELECT * FROM costs, item")).containsExactly("1|five|1|five");
    }

    @Test
    void convertsTextKeyWithoutDeletingRows() throws SQLException {
        selectSchema("item: id text");
        office.reconcileRows("item|1", "item|2");
        office.addRefusal("item", "DELETE", "true");

        selectSchema("item: id bigint");

        assertThat(office.reconcileRows("item|1")).isEqualTo(1);
        assertThat(office.listExceptions()).containsExactly("PARKED item|2");
    }

    @Test
    void renamesDespiteBrokenView() throws SQLException {
        assumeTrue(engine == Engine.SQLITE, "PostgreSQL allows no broken view");
        selectSchema("item: id integer; cost integer");
        office.reconcileRows("item|1|5");
        office.executeSql("CREATE VIEW costs AS SELECT cost FROM item", "CREATE VIEW broken AS SELECT * FROM missing");

        selectSchema("article: id integer; price integer");

        assertThat(office.reconcileRows("article|1|5")).isZero();
        assertThat(office.queryRows("SELECT * FROM costs")).containsExactly("5");
    }

    @Test
    void movesLocalForeignKeyToCopyThatReplacesTheKey() throws SQLException {
        loadReferencedItems("item: id integer; wide_id bigint unique");
        selectSchema("item: id#2 bigint");
        office.reconcileRows("item|2");

        checkReferencedItem("id");
    }

    @Test
    void movesLocalForeignKeyBeforeThePreviousKeyIsDropped() throws SQLException {
        loadReferencedItems("item: id integer; wide_id bigint unique");
        selectSchema("item: id integer; wide_id bigint key");
        office.reconcileRows("item|null|2");
        selectSchema("item: wide_id#2 bigint");
        office.reconcileRows("item|2");

        checkReferencedItem("wide_id");
    }

    @Test
    void followsNameOfKeyWhoseCopyTheOfficeNeverReceived() throws SQLException {
        loadReferencedItems("item: id integer; size integer");
        selectSchema("item: old_id integer; size integer; id bigint key");
        office.setOrigins(true);
        office.reconcileRows("item|2|2|2");

        checkReferencedItem("id");
    }

    @Test
    void keepsReferencedValuesOfADroppedColumnWhoseNameIsReused() throws SQLException {
        selectSchema("item: id integer; code integer unique; new_code integer unique");
        office.reconcileRows("item|1|10|20", "item|2|20|10", "item|3|30|30");
        office.executeSql(
                "CREATE TABLE label (item_code integer REFERENCES item (code) ON DELETE CASCADE)",
                "INSERT INTO label VALUES (10)",
                "CREATE VIEW codes AS SELECT id, code FROM item");

        selectSchema("item: id integer; code#3 integer unique");
        office.reconcileRows("item|1|20", "item|2|10");

        assertThat(office.queryRows("SELECT * FROM codes ORDER BY id")).containsExactly("1|20", "2|10");
        assertThat(office.queryRows("SELECT code_retired FROM item ORDER BY id"))
                .containsExactly("10", "null");
        office.deliverChanges("-item|1", "-item|2");
        assertThat(office.listExceptions()).containsExactly("RETAINED item|1");
        assertThat(office.queryRows("SELECT * FROM label")).containsExactly("10");
    }

    @Test
    void localChildStaysWithItsRowWhenARenumberedKeyTakesTheName() throws SQLException {
        loadReferencedItems("item: id integer; new_id bigint");
        office.reconcileRows("item|1|2", "item|2|1");

        selectSchema("item: id#2 bigint");
        office.reconcileRows();

        assertThat(office.listExceptions()).containsExactly("RETAINED item|2");
        assertThat(office.queryRows("SELECT id, shelf FROM item JOIN note ON item_id = id_retired"))
                .containsExactly("2|s1");
    }

    @Test
    void keepsLocalForeignKeyOnPreviousKeyWithOtherValues() throws SQLException {
        loadReferencedItems("item: id integer; serial bigint unique");
        office.reconcileRows("item|1|2", "item|2|1");
        selectSchema("item: id integer; serial bigint key");
        office.reconcileRows("item|2|1");

        assertThat(office.listExceptions()).containsExactly("RETAINED item|2");
        assertThat(office.queryRows("SELECT shelf FROM item JOIN note ON item_id = id"))
                .containsExactly("s1");
    }

    @Test
    void localDataStaysWithItsRowWhenAKeyThatTheOfficeNeverReceivedRenumbersIt() throws SQLException {
        loadReferencedItems("item: id integer; size integer");
        office.addRefusal("item", "DELETE", "old.id = 2");
        selectSchema("article: old_id integer; size integer; id bigint key");

        office.reconcileRows("article|1|1|2", "article|2|2|3", "article|null|1|1");

        checkRenumberedRows("article");
        office.deliverChanges("-article|2");
        assertThat(office.listExceptions()).containsExactly("RETAINED article|2");
    }

    @Test
    void localDataStaysWithItsRowWhenAReceivedColumnRenumbersIt() throws SQLException {
        loadReferencedItems("item: id integer; new_id bigint");
        office.reconcileRows("item|1|2", "item|2|3");
        selectSchema("item: old_id integer; id bigint key");

        office.reconcileRows("item|1|2", "item|2|3", "item|null|1");

        checkRenumberedRows("item");
    }

    @Test
    void localValuesStaySavedWhenTheRowsAreDeclaredNew() throws SQLException {
        loadReferencedItems("item: id integer; size integer");
        selectSchema("item: id#3 bigint; size integer");

        office.declareKey(KeyDeclaration.Match.NONE);
        office.reconcileRows("item|1|9", "item|2|1", "item|3|2");

        assertThat(office.queryRows("SELECT shelf FROM item")).containsExactlyInAnyOrder("null", "null", "null", "s1");
        assertThat(office.listExceptions()).singleElement().asString().startsWith("RETAINED");
        assertThat(office.queryRows("SELECT size FROM item JOIN note ON item_id = id_retired"))
                .containsExactly("1");
        assertThat(office.queryRows("SELECT key_columns, value FROM _slicerelay_local_value"))
                .containsExactlyInAnyOrder("\"id~\"|s1", "\"id~\"|s2");
    }

    @Test
    void localValuesFollowAWiderCopyWithoutThePreviousKey() throws SQLException {
        loadReferencedItems("item: id integer; size integer");
        selectSchema("item: id#3 bigint; size integer");

        office.setOrigins(true);
        office.reconcileRows("item|1|1", "item|2|7", "item|3|2");

        assertThat(office.queryRows("SELECT shelf FROM item ORDER BY id")).containsExactly("s1", "s2", "null");
        assertThat(office.queryRows("SELECT * FROM _slicerelay_local_value")).isEmpty();
    }

    private void checkRenumberedRows(String table) throws SQLException {
        assertThat(office.queryRows("SELECT id, shelf, item_id FROM " + table + " LEFT JOIN note ON item_id = old_id"))
                .containsExactlyInAnyOrder("1|null|null", "2|s1|1", "3|s2|null");
    }

    @Test
    void savedValueDoesNotMatchARenumberedKeyOfTheSameName() throws SQLException {
        loadReferencedItems("item: id integer; new_id bigint");
        office.executeSql("DROP TABLE note");
        office.reconcileRows("item|1|7");
        selectSchema("item: id#2 bigint");

        office.reconcileRows("item|7", "item|2");

        assertThat(office.queryRows("SELECT id, shelf FROM item ORDER BY id")).containsExactly("2|null", "7|s1");
    }

    @Test
    void viewAndSavedValueFollowAWiderKeyThroughSeveralMigrations() throws SQLException {
        loadReferencedItems("item: id integer; wide_id bigint");
        office.executeSql("CREATE VIEW shelves AS SELECT id, shelf FROM item");
        selectSchema("item: old_id integer; wide_id bigint");
        office.reconcileRows("item|1|1");
        selectSchema("item: old_id integer; id bigint key");
        office.setOrigins(true);
        office.reconcileRows("item|1|1", "item|null|3");
        assertThat(office.queryRows("SELECT id FROM shelves ORDER BY id")).containsExactly("1", "3");

        selectSchema("item: id#2 bigint");

        office.reconcileRows("item|2");

        checkReferencedItem("id");
    }

    @Test
    void viewReturnsToItsColumnNameWhenTheSwappedColumnIsDropped() throws SQLException {
        selectSchema("item: id integer; cost integer; new_cost bigint");
        office.reconcileRows("item|1|5|500");
        office.executeSql("CREATE VIEW costs AS SELECT id, cost FROM item");
        selectSchema("item: id integer; old_cost integer; cost bigint");
        office.reconcileRows("item|1|5|500");
        office.executeSql("CREATE VIEW both_costs AS SELECT old_cost, cost FROM item");
        selectSchema("item: id integer; cost#3 bigint");

        assertThat(office.reconcileRows("item|1|500")).isZero();

        assertThat(office.queryRows("SELECT id, cost FROM costs")).containsExactly("1|500");
        assertThat(office.queryRows("SELECT * FROM both_costs")).containsExactly("null|500");
    }

    @Test
    void viewReadsTheColumnThatTakesItsNameAfterTheSwappedOneIsDropped() throws SQLException {
        selectSchema("item: id integer; cost integer; new_cost bigint");
        office.reconcileRows("item|1|5|500");
        office.executeSql("CREATE VIEW costs AS SELECT id, cost FROM item");
        selectSchema("item: id integer; old_cost integer; new_cost bigint");
        office.reconcileRows("item|1|5|500");
        selectSchema("item: id integer; new_cost#3 bigint");
        office.reconcileRows("item|1|500");
        selectSchema("item: id integer; cost#3 bigint");

        assertThat(office.reconcileRows("item|1|500")).isZero();

        assertThat(office.queryRows("SELECT id, cost FROM costs")).containsExactly("1|500");
    }

    private void loadReferencedItems(String table) throws SQLException {
        selectSchema(table);
        office.reconcileRows("item|1|1", "item|2|2");
        office.executeSql("ALTER TABLE item ADD COLUMN shelf text", "UPDATE item SET shelf = 's' || id");
        addNote(1);
    }

    private void checkReferencedItem(String keyColumn) throws SQLException {
        assertThat(office.listExceptions()).containsExactly("RETAINED item|1");
        assertThat(office.queryRows("SELECT shelf, item_id FROM item LEFT JOIN note ON item_id = " + keyColumn))
                .containsExactlyInAnyOrder("s1|1", "s2|null");
    }

    @Test
    void localChildrenSurviveANewKeyThatReplacesAllRows() throws SQLException {
        selectSchema("item: id integer");
        office.reconcileRows("item|1", "item|2");
        addNote(1);
        selectSchema("item: id integer; code text key");

        office.reconcileRows("item|1|a", "item|3|c");
        office.deliverChanges("-item|a", "-item|c");

        assertThat(office.queryRows("SELECT code FROM note JOIN item ON id = item_id"))
                .containsExactly("a");
        assertThat(office.listExceptions()).containsExactly("RETAINED item|a");
    }

    @Test
    void localChildOfARowThatLeavesDoesNotPreventANewKey() throws SQLException {
        selectSchema("item: id integer");
        office.reconcileRows("item|1", "item|2");
        addNote(1);

        selectSchema("item: id integer; flag boolean key");

        office.reconcileRows("item|2|t", "item|3|f");
        office.executeSql("INSERT INTO note VALUES (2, 2)");
        office.deliverChanges("-item|t");

        assertThat(office.queryRows("SELECT * FROM note")).containsExactly("1|1", "2|2");
        assertThat(office.listExceptions()).containsExactly("RETAINED item|t", "RETAINED item|formerly 1");
        assertThat(office.queryRows("SELECT count(*) FROM note JOIN item ON item.id = item_id"))
                .containsExactly("2");
        assertThat(office.getDatabase().getReport().warnings()).isEmpty();
    }

    @Test
    void droppedReferencedColumnDoesNotPreventANewKey() throws SQLException {
        loadReferencedItems("item: id integer; size integer");
        selectSchema("item: size#2 integer; code#3 text key");

        office.setOrigins(false, "2>b");
        office.reconcileRows("item|2|b");

        assertThat(office.queryRows("SELECT id, code, item_id FROM item LEFT JOIN note ON item_id = id"))
                .containsExactlyInAnyOrder("null|b|null", "1|null|1");
        assertThat(office.listExceptions()).containsExactly("RETAINED item|formerly 1");
    }

    @Test
    void retypedReferencedColumnDoesNotPreventANewKey() throws SQLException {
        loadReferencedItems("item: id integer; size integer");
        selectSchema("item: id double precision; size integer; code text key");

        office.setOrigins(false, "1>a");
        office.reconcileRows("item|1|1|a");

        assertThat(office.queryRows("SELECT code, item_id FROM item LEFT JOIN note ON item_id = id"))
                .containsExactly("a|1");
    }

    @Test
    void ownTablesWithAForeignKeyFollowANewKey() throws SQLException {
        office.executeSql(
                "CREATE TABLE item (id integer PRIMARY KEY)",
                "CREATE TABLE part (id integer PRIMARY KEY, item_id integer REFERENCES item ON DELETE CASCADE)");
        String part = "part: id integer; item_id integer > item.id";
        office.setSchema(TestSchemas.parseSchema("item: id integer", part));
        office.reconcileRows("item|1", "item|2", "item|3", "part|1|1", "part|2|2", "part|3|3");
        office.addRefusal("item", "INSERT", "new.id = 4");
        office.setSchema(TestSchemas.parseSchema("item: id integer unique; code text key", part));

        office.reconcileRows("item|1|a", "item|3|c", "item|4|d", "part|1|1", "part|3|3", "part|4|4");

        assertThat(office.queryRows("SELECT * FROM part")).containsExactlyInAnyOrder("1|1", "3|3");
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED item|d", "HELD part|4");
    }

    @Test
    void refusedParentKeepsItsCascadingChildThroughANewKey() throws SQLException {
        office.executeSql(
                "CREATE TABLE item (id integer PRIMARY KEY, size integer)",
                "CREATE TABLE part (id integer PRIMARY KEY, item_id integer REFERENCES item ON DELETE CASCADE)");
        String part = "part: id integer; item_id integer > item.id";
        office.setSchema(TestSchemas.parseSchema("item: id integer; size integer", part));
        office.reconcileRows("item|1|0", "item|2|0", "item|3|0", "part|1|1", "part|2|2", "part|3|3");
        office.addRefusal("item", "UPDATE", "new.id = 3");
        office.setSchema(TestSchemas.parseSchema("item: id integer unique; size integer; code text key", part));

        office.reconcileRows("item|1|9|a", "item|3|9|c", "part|1|1", "part|3|3");

        assertThat(office.queryRows("SELECT id, size, code FROM item")).containsExactlyInAnyOrder("1|9|a", "3|0|c");
        assertThat(office.queryRows("SELECT * FROM part")).containsExactlyInAnyOrder("1|1", "3|3");
        assertThat(office.listExceptions()).containsExactly("PARKED item|c");
    }

    private void addNote(int id) throws SQLException {
        office.executeSql(
                "CREATE TABLE note (item_id integer REFERENCES item (id) ON DELETE CASCADE, other_id integer REFERENCES item)",
                "INSERT INTO note VALUES (" + id + ", " + id + ")");
    }

    private void selectSchema(String table) {
        office.setSchema(TestSchemas.parseSchema(table));
    }

    private static String formatColumns(int field) {
        return IntStream.range(0, CONVERSIONS.size())
                .mapToObj(index ->
                        "; value" + index + " " + CONVERSIONS.get(index).split("\\|", -1)[field])
                .collect(Collectors.joining());
    }

    private static String formatValues(int field) {
        return CONVERSIONS.stream()
                .map(conversion -> "|" + conversion.split("\\|", -1)[field])
                .collect(Collectors.joining());
    }
}
