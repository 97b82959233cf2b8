package dev.slicerelay.office.apply.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.KeyChangeTestBase;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An update of a key carries the row's local values and children along. */
class KeyUpdateTest extends KeyChangeTestBase {
    @ParameterizedTest
    @ValueSource(strings = {"NO ACTION", "RESTRICT", "CASCADE", "SET NULL"})
    void localValuesAndDescendantsFollowUnderAnyAction(String action) throws SQLException {
        loadItems("id integer; code text unique", "1|a", "2|b");
        String reference = " REFERENCES item ON UPDATE " + action;
        office.executeSql(
                "CREATE UNIQUE INDEX shelves ON item (shelf)",
                "CREATE TABLE note (item_id integer" + reference + ", number integer, other_id integer" + reference
                        + ", PRIMARY KEY (item_id, number))",
                "CREATE TABLE reply (item_id integer, number integer, FOREIGN KEY (item_id, number) REFERENCES note)",
                "INSERT INTO note VALUES (1, 1, 1), (2, 1, 1)",
                "INSERT INTO reply VALUES (1, 1)");
        office.setLargeDeliveries(true);

        office.setOrigins(true, "1>7");
        office.deliverChanges("-item|1", "+item|7|a");

        assertShelves("id", "7|s1", "2|s2");
        assertThat(office.queryRows("SELECT * FROM note")).containsExactlyInAnyOrder("7|1|7", "2|1|7");
        assertThat(office.queryRows("SELECT * FROM reply")).containsExactly("7|1");
        assertThat(office.listExceptions()).isEmpty();
        assertThat(listSavedValues()).isEmpty();
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(2);
    }

    /** The shifted keys overlap the old ones, one new key has saved values, and a trigger may refuse one row of a batch. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void manyKeysAreUpdatedTogether(boolean hasRefusal) throws SQLException {
        int rowCount = 700;
        int offset = 600;
        loadItems(
                "id integer; name text",
                IntStream.concat(IntStream.range(0, rowCount), IntStream.of(1000))
                        .mapToObj(id -> id + "|n" + id)
                        .toArray(String[]::new));
        office.deliverChanges("-item|1000");
        String type = engine == TestOffice.Engine.SQLITE ? "text" : "bigint";
        office.executeSql(
                "CREATE TABLE note (item_id " + type + " REFERENCES item, label text, PRIMARY KEY (item_id, label))",
                "CREATE TABLE reply (item_id " + type + ", label text, FOREIGN KEY (item_id, label) REFERENCES note)",
                "INSERT INTO note SELECT id, name FROM item",
                "INSERT INTO reply SELECT * FROM note");
        if (hasRefusal) {
            office.addRefusal("item", "UPDATE", "old.id = 650 AND old.name = 'n650'");
        }

        office.setOrigins(
                0,
                true,
                IntStream.range(0, rowCount)
                        .mapToObj(id -> id + ">" + (id + offset))
                        .toList());
        office.reconcileRows(IntStream.range(0, rowCount)
                .mapToObj(id -> "item|" + (id + offset) + "|n" + id)
                .toArray(String[]::new));

        assertThat(office.queryRows("SELECT 1 FROM item JOIN reply ON id = CAST(item_id AS integer)"
                        + " WHERE label = name AND shelf = 's' || (id - " + offset + ")"))
                .hasSize(rowCount);
        assertThat(listSavedValues()).containsExactly("\"id~\"|[\"1000\"]|s1000");
        assertThat(office.listExceptions()).isEmpty();
    }

    @Test
    void rowWithoutAKeyKeepsItsLocalValues() throws SQLException {
        loadItems("id integer; _slicerelay_key#0 bytea key", "5|\\x01", "6|\\x02");

        office.setOrigins(true, "\\x01>\\x03");
        office.deliverChanges("-item|\\x01", "+item|4|\\x03");

        assertShelves("id", "4|s5", "6|s6");
    }

    @Test
    void valuesOfARowWhoseKeyAnotherTakesStaySaved() throws SQLException {
        loadItems("id integer; name text", "1|a", "2|b", "3|c");
        addNote("id", "integer", "2");

        office.setOrigins(true, "2>1", ">3");
        office.deliverChanges("-item|2", "~item|1|b", "~item|3|new");

        assertShelves("id, name", "1|b|s2", "3|new|null");
        assertThat(office.queryRows("SELECT * FROM note")).containsExactly("1");
        assertThat(listSavedValues()).containsExactlyInAnyOrder("\"id~\"|[\"1\"]|s1", "\"id~\"|[\"3\"]|s3");
    }

    @Test
    void savedValuesOfAParkedRowFollow() throws SQLException {
        loadItems("id integer", "1");
        office.deliverChanges("-item|1");
        office.addRefusal("item", "INSERT", "new.id = 1");
        office.deliverChanges("+item|1");

        office.setOrigins(true, "1>2");
        office.deliverChanges("-item|1", "+item|2");

        assertShelves("id", "2|s1");
        assertThat(office.listExceptions()).isEmpty();
    }

    @Test
    void rowThatATriggerRefusesIsParkedUnderItsNewKey() throws SQLException {
        loadItems("id integer; name text", "1|a");
        addNote("id", "integer", "1");
        office.addRefusal("item", "UPDATE", "true");

        office.setOrigins(true, "1>2");
        office.deliverChanges("-item|1", "+item|2|b");

        assertShelves("id, name", "2|a|s1");
        assertThat(office.queryRows("SELECT * FROM note")).containsExactly("2");
        assertThat(office.listExceptions()).containsExactly("PARKED item|2");
    }

    @Test
    void retainedChildFollowsItsParent() throws SQLException {
        office.setSchema(
                TestSchemas.parseSchema("item: id integer", "part: item_id integer key > item.id; number integer key"));
        office.reconcileRows("item|1", "part|1|1");
        office.executeSql(
                "CREATE TABLE note (item_id integer, number integer, FOREIGN KEY (item_id, number) REFERENCES part)",
                "INSERT INTO note VALUES (1, 1)");
        office.deliverChanges("-part|1|1");

        office.setOrigins(true, "1>2");
        office.deliverChanges("-item|1", "+item|2");

        assertThat(office.queryRows("SELECT * FROM note")).containsExactly("2|1");
        assertThat(office.listExceptions()).containsExactly("RETAINED part|2|1");
        assertThat(office.reconcileRows("item|2")).isZero();
    }

    /** Items exchange and shift their keys. A part has its item's key in its own, and a label keeps its value while items move. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void randomPermutationsKeepAllLocalData(int seed) throws SQLException {
        Random random = new Random(seed);
        if (seed % 2 == 0) {
            office.executeSql(
                    "CREATE TABLE item (id integer PRIMARY KEY, name text, parent_id integer REFERENCES item)",
                    "CREATE TABLE part (item_id integer REFERENCES item ON UPDATE CASCADE, number integer, name text, PRIMARY KEY (item_id, number))");
        }
        office.setSchema(TestSchemas.parseSchema(
                "item: id integer; name text; parent_id integer > item.id",
                "part: item_id integer key > item.id; number integer key; name text",
                "label: id integer; item_id integer > item.id"));
        List<Integer> keys = List.of(0, 1, 2, 3, 4, 5);
        office.reconcileRows(formatRows(keys));
        office.executeSql(
                "ALTER TABLE item ADD shelf text",
                "ALTER TABLE part ADD shelf text",
                "UPDATE item SET shelf = name",
                "UPDATE part SET shelf = name",
                "CREATE TABLE note (item_id integer REFERENCES item, name text)",
                "INSERT INTO note SELECT id, name FROM item");

        for (int step = 0; step < 8; step++) {
            List<Integer> values = new ArrayList<>(IntStream.range(0, 8).boxed().toList());
            Collections.shuffle(values, random);
            List<Integer> previous = keys;
            List<Integer> next = values.subList(0, keys.size());
            List<Integer> moved = IntStream.range(0, keys.size())
                    .filter(item -> !previous.get(item).equals(next.get(item)))
                    .boxed()
                    .toList();
            office.setOrigins(
                    0,
                    true,
                    moved.stream()
                            .map(item -> previous.get(item) + ">" + next.get(item))
                            .toList());
            office.setOrigins(
                    1,
                    true,
                    moved.stream()
                            .map(item -> previous.get(item) + "|1>" + next.get(item) + "|1")
                            .toList());
            office.reconcileRows(formatRows(next));
            keys = next;

            assertThat(office.listExceptions()).isEmpty();
            assertThat(
                            office.queryRows(
                                    "SELECT 1 FROM item JOIN note ON item_id = id WHERE note.name = item.name AND shelf = item.name"))
                    .hasSize(keys.size());
            assertThat(office.queryRows("SELECT 1 FROM part WHERE shelf = name"))
                    .hasSize(keys.size());
            assertThat(listSavedValues()).isEmpty();
        }
    }

    private static String[] formatRows(List<Integer> keys) {
        return Stream.concat(
                        IntStream.range(0, keys.size())
                                .boxed()
                                .flatMap(item -> Stream.of(
                                        "item|" + keys.get(item) + "|item" + item + "|" + keys.get(item / 2),
                                        "part|" + keys.get(item) + "|1|part" + item)),
                        Stream.of("label|1|" + Collections.min(keys)))
                .toArray(String[]::new);
    }
}
