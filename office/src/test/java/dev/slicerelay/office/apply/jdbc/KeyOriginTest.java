package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.KeyDeclaration;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the relay's origins, a common key or a declaration identify a row across a change of the key. */
class KeyOriginTest extends KeyChangeTestBase {
    private static final String LINE = "line: item_id bigint key > item.id; number integer key; label text";

    @ParameterizedTest
    @ValueSource(strings = {"id#3 bigint", "id#3 text", "new_id#3 text"})
    void identicalRowsFollowACopy(String key) throws SQLException {
        loadItems("id integer; name text", "1|same", "2|same", "3|same");
        office.deliverChanges("-item|3");

        office.setOrigins(true);
        migrateItems(key + "; name#2 text", "1|same", "2|same");
        office.deliverChanges("+item|3|same");

        assertShelves(key.replaceFirst("#.*", ""), "1|s1", "2|s2", "3|s3");
        assertThat(listSavedValues()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"COPY, 1|s1, 2|s2", "COLUMNS, 1|s2, 2|s1", "NONE, 1|null, 2|null"})
    void officeWaitsForADeclarationIfNothingIdentifiesItsLocalData(
            KeyDeclaration.Match match, String first, String second) throws SQLException {
        loadItems("id integer; code text unique", "1|a", "2|b");
        String columns = "id#3 bigint; code#2 text unique";

        assertThatThrownBy(() -> migrateItems(columns, "1|b", "2|a"))
                .hasMessageContaining("slicerelay declare key item --copy");
        office.setOrigins(false, "?>1", "?>2");
        assertThatThrownBy(() -> migrateItems(columns, "1|b", "2|a"))
                .hasMessageContaining("slicerelay declare key item");
        assertShelves("code", "a|s1", "b|s2");
        office.declareKey(match, match == KeyDeclaration.Match.COLUMNS ? new Integer[] {1} : new Integer[0]);
        migrateItems(columns, "1|b", "2|a");

        assertShelves("id", first, second);
        assertThat(listSavedValues()).hasSize(match == KeyDeclaration.Match.NONE ? 2 : 0);
        assertHasPrimaryKey("id");
    }

    @Test
    void unidentifiedRowsWithoutLocalDataNeedNoDeclaration() throws SQLException {
        loadItems("id integer; name text", "1|a", "2|same", "3|same");
        office.executeSql("UPDATE item SET shelf = NULL WHERE id > 1");

        office.setOrigins(false, "1>7", "?>8", "?>9");
        migrateItems("id#3 bigint; name#2 text", "7|a", "8|same", "9|same");

        assertShelves("id", "7|s1", "8|null", "9|null");
    }

    @Test
    void retainedRowShowsNoKeyAndPassesNothingToARowWithItsFormerKey() throws SQLException {
        loadItems("id integer; code text", "1|a", "2|b");
        addNote("id", "integer", "1");

        office.setOrigins(false, "2>2");
        migrateItems("id#3 bigint; code#2 text", "2|b");
        office.restartOffice();
        office.deliverChanges("+item|1|a");

        assertShelves("id, code", "null|a|s1", "1|a|null", "2|b|s2");
        assertThat(office.queryRows("SELECT shelf FROM item JOIN note ON item_key = id_retired"))
                .containsExactly("s1");
        assertThat(office.listExceptions()).containsExactly("RETAINED item|formerly 1");
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(1);
        office.executeSql("DELETE FROM note");
        office.retryExceptions();
        assertShelves("id", "1|null", "2|s2");
        assertThat(office.getDatabase().getReport().rowCount()).isZero();
        assertHasPrimaryKey("id");
    }

    @Test
    void localChildFollowsAKeyThatGainsATimeOfDay() throws SQLException {
        loadItems("id date; name text", "2024-02-28|a", "2024-02-29|b");
        addNote("id", "date", "'2024-02-29'");

        office.setOrigins(true);
        migrateItems("id timestamp without time zone; name text", "2024-02-28 00:00:00|a");

        assertShelves("name", "a|s2024-02-28", "b|s2024-02-29");
        assertThat(office.queryRows("SELECT name FROM item JOIN note ON item_key = id"))
                .containsExactly("b");
        assertThat(office.readParentColumn("note")).isEqualTo("id");
    }

    @Test
    void everyValueOfTheNewKeyMayBeInUse() throws SQLException {
        loadItems("id integer", "1", "2", "3");
        addNote("id", "integer", "1");

        migrateItems("id integer; flag boolean key", "2|t", "3|f");

        assertShelves("id", "1|s1", "2|s2", "3|s3");
        assertThat(office.queryRows("SELECT id FROM item JOIN note ON item_key = id WHERE flag IS NULL"))
                .containsExactly("1");
    }

    @Test
    void narrowerKeyRemovesTheRowsThatShareItsValue() throws SQLException {
        loadItems("id integer key; revision integer key; name text", "1|1|old", "1|2|new", "2|1|b");
        office.executeSql("UPDATE item SET shelf = name");

        migrateItems("id integer; revision integer; name text", "1|2|new", "2|1|b");

        assertShelves("id", "1|new", "2|b");
        assertHasPrimaryKey("id");
    }

    @ParameterizedTest
    @CsvSource({"bigint, 2, 1", "text, 2, 1", "numeric, 2, 3", "uuid, " + UUID_PREFIX + "1, " + UUID_PREFIX + "2"})
    void localDataFollowsAKeyThatAChangeOfTypeRenumbers(String type, String firstKey, String secondKey)
            throws SQLException {
        loadItems("id integer; name text", "1|a", "2|b");
        addNote("id", "integer", "1");

        office.setOrigins(false, "1>" + firstKey, "2>" + secondKey);
        migrateItems("id " + type + "; name text", firstKey + "|a", secondKey + "|b");

        assertShelves("name", "a|s1", "b|s2");
        assertThat(office.queryRows("SELECT name FROM item JOIN note ON item_key = " + office.readParentColumn("note")))
                .containsExactly("a");
        assertThat(office.listExceptions()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"COPY, a|s2, b|s1", "COLUMNS, a|s1, b|s2", "NONE, a|null, b|null"})
    void unexplainedRewriteOfAKeyWaitsForADeclaration(KeyDeclaration.Match match, String first, String second)
            throws SQLException {
        loadItems("id integer; name text", "1|a", "2|b");

        office.setOrigins(false, "?>1", "?>2");
        assertThatThrownBy(() -> migrateItems("id bigint; name text", "2|a", "1|b"))
                .hasMessageContaining("slicerelay declare key item");
        office.setOrigins(false, "?>1", "?>2");
        office.declareKey(match, match == KeyDeclaration.Match.COLUMNS ? new Integer[] {1} : new Integer[0]);
        migrateItems("id bigint; name text", "2|a", "1|b");

        assertShelves("name", first, second);
    }

    @Test
    void retainedKeyIsNotRounded() throws SQLException {
        loadItems("id numeric(10,2); name text", "7.25|a", "8.50|b");
        addNote("id", "numeric(10,2)", "7.25");

        office.setOrigins(false, "8.50>850");
        migrateItems("id integer; name text", "850|b");

        assertThat(office.queryRows("SELECT id, name FROM item")).containsExactlyInAnyOrder("null|a", "850|b");
        assertThat(office.queryRows("SELECT name FROM item JOIN note ON item_key = id_retired"))
                .containsExactly("a");
    }

    @Test
    void foreignKeyStaysWithAColumnThatEqualsTheNewKeyByCoincidence() throws SQLException {
        loadItems("id integer", "1", "2");
        addNote("id", "integer", "1");
        office.setOrigins(true);
        migrateItems("id integer; serial integer key", "1|1", "2|2");

        office.deliverChanges("+item|50|3");
        office.executeSql("INSERT INTO note VALUES (50)");
        office.deliverChanges("-item|3");

        assertThat(office.listExceptions()).containsExactly("RETAINED item|3");
    }

    @Test
    void reusedUniqueValueGetsNoLocalValue() throws SQLException {
        loadItems("id integer; number bigint unique", "1|1", "2|3", "3|2");
        office.setOrigins(false, "1>a", "2>b");
        migrateItems("code#3 text; number#2 bigint unique", "a|1", "b|3");

        office.deliverChanges("+item|unrelated|2");

        assertShelves("code", "a|s1", "b|s2", "unrelated|null");
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "false, false"})
    void savedReferenceKeepsItsRenumberedParent(boolean isParentAbsent, boolean keepsName) throws SQLException {
        String part = "part: id integer";
        office.setSchema(TestSchemas.parseSchema("item: id integer; code text", part));
        office.reconcileRows("item|1|a", "item|2|b", "item|3|c", "part|1");
        office.executeSql(
                "ALTER TABLE part ADD COLUMN spare_id integer REFERENCES item (id)", "UPDATE part SET spare_id = 2");
        office.deliverChanges("-part|1");
        office.deliverChanges(isParentAbsent ? List.of("-item|2", "-item|3") : List.of());

        office.setSchema(
                TestSchemas.parseSchema("item: " + (keepsName ? "id" : "new_id") + "#4 integer; code#2 text", part));
        office.setOrigins(false, "1>1", "2>3", "3>2");
        if (isParentAbsent) {
            office.reconcileRows("item|1|a");
        }
        office.reconcileRows("item|1|a", "item|3|b", "item|2|c");
        office.deliverChanges("+part|1");

        assertThat(office.queryRows("SELECT spare_id, code FROM part LEFT JOIN item ON spare_id = item."
                        + office.readParentColumn("part")))
                .containsExactly(isParentAbsent ? "null|null" : "2|b");
        assertThat(listSavedValues()).hasSize(isParentAbsent ? 1 : 0);
    }

    @Test
    void placeholderOfAnEarlierReleaseStaysUntilNothingRetainsIt() throws SQLException {
        loadItems("id text", "a", "~removed-0");
        addNote("id", "text", "'~removed-0'");
        office.deliverChanges("-item|~removed-0");
        office.editByHand(
                "CREATE TABLE _slicerelay_placeholder (table_id bigint, row_key bytea, column_ids text, generated_index integer)");
        office.editByHand(
                "INSERT INTO _slicerelay_local_value VALUES ('item', '\"id~placeholder\"', '[\"~removed-1\"]', 'shelf', 'old')");

        office.restartOffice();
        migrateItems("id text; size integer", "a|1");

        assertShelves("id", "a|sa", "~removed-0|s~removed-0");
        office.executeSql("DELETE FROM note");
        office.retryExceptions();
        assertShelves("id", "a|sa");
        assertThat(office.queryRows("SELECT value FROM _slicerelay_local_value"))
                .containsExactlyInAnyOrder("old", "s~removed-0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retainedChildWhoseKeyHasTheReferenceKeepsItsParent(boolean leavesEarlier) throws SQLException {
        loadLines();
        office.deliverChanges(leavesEarlier ? List.of("-line|1|1") : List.of());

        office.setOrigins(false, "1>2", "2>1");
        office.setOrigins(1, true, List.of("2|1>1|1"));
        office.setSchema(TestSchemas.parseSchema("item: id#3 bigint; name#2 text", LINE));
        office.reconcileRows("item|2|a", "item|1|b", "line|1|1|of b");

        assertThat(
                        office.queryRows(
                                "SELECT name, label, body FROM item JOIN line ON id = item_id JOIN note USING (item_id, number)"))
                .containsExactlyInAnyOrder("a|of a|of a", "b|of b|of b");
        assertThat(office.listExceptions()).singleElement().asString().startsWith("RETAINED line|2");
    }

    @Test
    void retainedChildWhoseKeyWouldNameAnotherParentStopsTheDelivery() throws SQLException {
        loadLines();
        office.deliverChanges("-line|1|1", "-item|1");
        office.setSchema(TestSchemas.parseSchema("item: id#3 bigint; name#2 text", LINE));

        office.setOrigins(false, "2>1");
        assertThatThrownBy(() -> office.reconcileRows("item|1|b")).hasMessageContaining("local rows retain line(");
        office.executeSql("DELETE FROM note");
        office.setOrigins(false, "2>1");
        office.reconcileRows("item|1|b");

        assertThat(office.listExceptions()).isEmpty();
    }

    private void loadLines() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id bigint; name text", LINE));
        office.reconcileRows("item|1|a", "item|2|b", "line|1|1|of a", "line|2|1|of b");
        office.executeSql(
                "CREATE TABLE note (item_id bigint, number integer, body text, FOREIGN KEY (item_id, number) REFERENCES line (item_id, number))",
                "INSERT INTO note SELECT * FROM line");
    }
}
