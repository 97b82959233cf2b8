package dev.slicerelay.office.apply.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.testkit.KnownIssue;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Referenced values pass between rows under an office's own foreign keys, which cannot be deferred. */
class ReferenceTransferTest extends OfficeTestBase {
    private static final String CASCADE = "ON DELETE CASCADE ON UPDATE CASCADE";
    static final List<String> OPTIONS = List.of(
            "",
            CASCADE,
            CASCADE + " DEFERRABLE INITIALLY DEFERRED",
            "ON DELETE CASCADE",
            "ON DELETE SET NULL ON UPDATE SET NULL",
            "ON DELETE RESTRICT ON UPDATE RESTRICT");
    private List<String> tableNames = List.of("team", "staff", "room", "desk", "budget");

    @ParameterizedTest
    @FieldSource("OPTIONS")
    void swapsShiftsAndMergesValues(String options) throws SQLException {
        createTables(options);
        assertReconciles("team|1|10", "team|2|20", "staff|1|10", "staff|2|20");
        assertReconciles("team|1|20", "team|2|10", "staff|1|20", "staff|2|10");
        assertReconciles("team|1|10", "team|2|20", "staff|1|20", "staff|2|10");
        assertReconciles("team|1|30", "team|2|10", "staff|1|10", "staff|2|30");
        assertReconciles("team|2|30", "staff|1|30", "staff|2|30");
        assertReconciles("team|3|30", "staff|1|30", "staff|2|30");
    }

    @Test
    void cascadesNoValueToTheChildOfASuccessor() throws SQLException {
        createTables(CASCADE);
        assertReconciles("team|1|10", "team|2|20", "staff|1|10");
        assertReconciles("team|1|30", "team|2|10", "staff|1|10");
    }

    @Test
    void cascadesNoTemporaryValue() throws SQLException {
        createTables(CASCADE);
        assertReconciles("team|1|10", "team|2|20");
        assertReconciles("team|1|20", "team|2|10", "staff|1|10");
    }

    @Test
    void swapsValuesThatAreTheKeyOfAChildWithALocalColumn() throws SQLException {
        createTables(CASCADE);
        assertReconciles("team|1|10", "team|2|20", "budget|10|5");
        office.executeSql("ALTER TABLE budget ADD shelf text", "UPDATE budget SET shelf = 'a'");

        office.deliverChanges("~team|1|20", "~team|2|10");
        office.retryExceptions();

        assertThat(office.queryRows("SELECT * FROM budget")).containsExactly("10|5|a");
        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.queryRows("SELECT * FROM _slicerelay_local_value")).isEmpty();
    }

    @Test
    void swapKeepsEachLocalValueOfReinsertedChildren() throws SQLException {
        createTables(CASCADE);
        assertReconciles("team|1|10", "team|2|20", "budget|10|5", "budget|20|6");
        office.executeSql(
                "ALTER TABLE budget ADD shelf text",
                "ALTER TABLE budget ADD size integer DEFAULT 1",
                "UPDATE budget SET shelf = 'a', size = NULL WHERE code = 10",
                "CREATE UNIQUE INDEX by_shelf ON budget (shelf)",
                "CREATE TABLE note (shelf text REFERENCES budget (shelf) " + CASCADE + ")",
                "INSERT INTO note VALUES ('a')");

        office.deliverChanges("~team|1|20", "~team|2|10");
        assertThat(office.queryRows("SELECT shelf FROM note JOIN budget USING (shelf)"))
                .containsExactly("a");

        office.executeSql("DELETE FROM note");
        office.retryExceptions();
        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.queryRows("SELECT * FROM budget ORDER BY code"))
                .containsExactly("10|5|a|null", "20|6|null|1");
    }

    @Test
    void swapOverwritesNoSavedValue() throws SQLException {
        createTables(CASCADE);
        assertReconciles("team|1|10", "team|2|20", "budget|10|5");
        office.executeSql(
                "ALTER TABLE budget ADD shelf text",
                "UPDATE budget SET shelf = 'a'",
                "INSERT INTO _slicerelay_local_value (table_name, key_columns, row_key, column_name, value)"
                        + " VALUES ('budget', '\"code\"', '[\"10\"]', 'shelf', 'refused earlier')");

        office.deliverChanges("~team|1|20", "~team|2|10");

        assertThat(office.queryRows("SELECT shelf, value FROM budget, _slicerelay_local_value"))
                .containsExactly("a|refused earlier");
    }

    @Test
    void swapsValuesThatAreTheKeyOfAChildWithATrigger() throws SQLException {
        createTables(CASCADE);
        assertReconciles("team|1|10", "team|2|20", "budget|10|5");
        office.addRefusal("budget", "DELETE", "false");

        office.deliverChanges("~team|1|20", "~team|2|10");
        office.retryExceptions();

        KnownIssue.expectFailure(
                "A swap of referenced values stays retained",
                "RETAINED team|1",
                () -> assertThat(office.listExceptions()).isEmpty());
    }

    @Test
    void keepsLocalDataOfChildren() throws SQLException {
        createTables(CASCADE);
        assertReconciles("team|1|10", "team|2|20", "staff|1|10", "budget|10|5");
        office.executeSql(
                "ALTER TABLE staff ADD shelf text",
                "UPDATE staff SET shelf = 'a'",
                "CREATE TABLE note (staff_id bigint REFERENCES staff " + CASCADE + ", code integer REFERENCES budget "
                        + CASCADE + ")",
                "INSERT INTO note VALUES (1, 10)");

        office.deliverChanges("~team|1|20", "~team|2|10");
        assertThat(office.queryRows("SELECT * FROM staff, note")).containsExactly("1|10|a|1|10");

        office.executeSql("UPDATE note SET code = NULL");
        office.retryExceptions();
        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.queryRows("SELECT * FROM staff, note")).containsExactly("1|10|a|1|null");
    }

    @ParameterizedTest
    @FieldSource("OPTIONS")
    void followsRandomStates(String options) throws SQLException {
        createTables(options);
        Random random = new Random(1);
        for (int round = 0; round < 25; round++) {
            List<Integer> codes = new ArrayList<>(List.of(1, 2, 3, 4, 5));
            List<Integer> roomIds = new ArrayList<>(codes);
            Collections.shuffle(codes, random);
            Collections.shuffle(roomIds, random);
            List<String> rows = new ArrayList<>();
            int[] teamIds = random.ints(5, 0, 4).distinct().toArray();
            for (int id : teamIds) {
                rows.add("team|" + id + "|" + codes.get(id));
                rows.add("staff|" + id + "|" + codes.get(teamIds[random.nextInt(teamIds.length)]));
                if (random.nextBoolean()) {
                    rows.add("room|" + roomIds.get(id) + "|" + codes.get(id));
                    if (random.nextBoolean()) {
                        rows.add("desk|" + id + "|" + codes.get(id) + "|" + teamIds[random.nextInt(teamIds.length)]);
                    }
                }
                if (random.nextInt(3) == 0) {
                    rows.add("budget|" + codes.get(id) + "|" + random.nextInt(2));
                }
            }
            assertReconciles(rows.toArray(String[]::new));
        }
    }

    @ParameterizedTest
    @FieldSource("OPTIONS")
    void followsRandomStatesOfATableThatReferencesItself(String options) throws SQLException {
        tableNames = List.of("team");
        office.setSchema(TestSchemas.parseSchema("team: id bigint; code text unique; parent_code text > team.code"));
        office.executeSql(
                "CREATE TABLE team (id bigint PRIMARY KEY, code text NOT NULL UNIQUE, parent_code text REFERENCES team (code) "
                        + options + ")");
        assertReconciles("team|1|c1|null");
        assertReconciles("team|1|c2|c1", "team|2|c1|null");
        Random random = new Random(1);
        for (int round = 0; round < 25; round++) {
            List<String> codes = new ArrayList<>(List.of("c1", "c2", "c3", "c4", "c5"));
            Collections.shuffle(codes, random);
            List<Integer> ids = random.ints(5, 0, 4).distinct().boxed().toList();
            assertReconciles(ids.stream()
                    .map(id -> "team|" + id + "|" + codes.get(id) + "|"
                            + (random.nextInt(3) == 0 ? "null" : codes.get(ids.get(random.nextInt(ids.size())))))
                    .toArray(String[]::new));
        }
    }

    private void createTables(String options) throws SQLException {
        office.setSchema(TestSchemas.parseSchema(
                "team: id bigint; code integer unique",
                "staff: id bigint; code integer > team.code",
                "room: id bigint; code integer unique > team.code",
                "desk: id bigint; code integer > room.code; team_id bigint > team.id",
                "budget: code integer > team.code; amount integer"));
        String reference = " REFERENCES team (code) " + options;
        office.executeSql(
                "CREATE TABLE team (id bigint PRIMARY KEY, code integer UNIQUE)",
                "CREATE TABLE staff (id bigint PRIMARY KEY, code integer" + reference + ")",
                "CREATE TABLE room (id bigint PRIMARY KEY, code integer NOT NULL UNIQUE" + reference + ")",
                "CREATE TABLE desk (id bigint PRIMARY KEY, code integer NOT NULL REFERENCES room (code) " + options
                        + ", team_id bigint REFERENCES team " + options + ")",
                "CREATE TABLE budget (code int PRIMARY KEY" + reference + ", amount integer)");
    }

    private void assertReconciles(String... rows) throws SQLException {
        List<String> previous = readRows();
        office.reconcileRows(rows);
        assertThat(readRows())
                .as(
                        "from %s to %s, with %s",
                        previous, List.of(rows), office.queryRows("SELECT label, reason FROM _slicerelay_exception"))
                .containsExactlyInAnyOrder(rows);
        assertThat(office.listExceptions()).isEmpty();
    }

    private List<String> readRows() throws SQLException {
        List<String> rows = new ArrayList<>();
        for (String table : tableNames) {
            rows.addAll(office.queryRows("SELECT '" + table + "', * FROM " + table));
        }
        return rows;
    }
}
