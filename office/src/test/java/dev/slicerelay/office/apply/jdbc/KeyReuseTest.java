package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Local data never goes to a row that only has the placeholder or the former key of another. */
class KeyReuseTest extends KeyChangeTestBase {
    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "false, false"})
    void savedReferenceKeepsItsRenumberedParent(boolean isParentAbsent, boolean keepsName) throws SQLException {
        String part = "part: id integer";
        office.setSchema(TestSchemas.parseSchema("item: id integer; code text unique; size integer", part));
        office.reconcileRows("item|1|a|97", "item|2|b|98", "item|3|c|99", "part|1");
        office.executeSql(
                "ALTER TABLE part ADD COLUMN spare_id integer REFERENCES item (id)", "UPDATE part SET spare_id = 2");
        office.deliverChanges("-part|1");
        office.deliverChanges(isParentAbsent ? List.of("-item|2", "-item|3") : List.of());

        office.setKeyComparison(1, 4, false);
        office.setSchema(TestSchemas.parseSchema(
                "item: " + (keepsName ? "id" : "new_id") + "#4 integer; code#2 text unique; size#3 integer", part));
        if (isParentAbsent) {
            office.reconcileRows("item|1|a|97");
        }
        office.reconcileRows("item|1|a|97", "item|3|b|98", "item|2|c|99");
        office.deliverChanges("+part|1");

        String parentColumn = keepsName && !isParentAbsent ? "id_retired" : "id";
        assertThat(office.queryRows(
                        "SELECT spare_id, code FROM part LEFT JOIN item ON spare_id = item." + parentColumn))
                .containsExactly(isParentAbsent ? "null|null" : "2|b");
        assertThat(listSavedValues()).hasSize(isParentAbsent ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"id integer", "other#3 integer"})
    void placeholderMovesWhenAnotherRowHasItsKey(String firstColumn) throws SQLException {
        loadItems("id integer", "1", "2");
        addNote("id", "integer", "1), (2");
        migrateItems(firstColumn + "; number#2 smallint key");

        office.deliverChanges("+item|7|32767", "+item|8|32765");
        office.restartOffice();
        office.setLargeDeliveries(true);
        office.deliverChanges("+item|9|32764", "+item|10|32766");

        assertThat(office.queryRows("SELECT item_key, shelf FROM item JOIN note ON id = item_key WHERE number < 32764"))
                .containsExactlyInAnyOrder("1|s1", "2|s2");
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("RETAINED item|32763", "RETAINED item|32762");
        office.executeSql("UPDATE item SET shelf = 'latest' WHERE id = 1", "DELETE FROM note");
        office.retryExceptions();
        office.deliverChanges("+item|11|32763", "+item|12|32762");
        assertThat(office.queryRows("SELECT shelf FROM item")).hasSize(6).containsOnly("null");
        assertThat(listSavedValues()).anyMatch(entry -> entry.endsWith("|latest"));
    }

    @Test
    void movedPlaceholderAvoidsTheKeyOfAParkedRow() throws SQLException {
        loadItems("id integer", "1");
        addNote("id", "integer", "1");
        migrateItems("id integer; number smallint key");
        office.addRefusal("item", "INSERT", "true");

        office.deliverChanges("+item|8|32766");
        office.deliverChanges("+item|7|32767");
        office.dropRefusal("item", "INSERT");
        office.retryExceptions();

        assertShelves("id, number", "1|32765|s1", "7|32767|null", "8|32766|null");
    }

    @Test
    void returningRowsMayHaveEachOthersPlaceholders() throws SQLException {
        loadItems("id integer", "1", "2");
        addNote("id", "integer", "1), (2");
        migrateItems("id integer; number smallint key");
        List<String> keys = office.queryRows("SELECT number FROM item ORDER BY id");

        office.deliverChanges("+item|1|" + keys.getLast(), "+item|2|" + keys.getFirst());

        assertShelves("id", "1|s1", "2|s2");
        assertThat(office.listExceptions()).isEmpty();
    }
}
