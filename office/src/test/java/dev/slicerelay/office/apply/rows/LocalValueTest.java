package dev.slicerelay.office.apply.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalValueTest extends OfficeTestBase {
    private static final String SELECT_SAVED = "SELECT * FROM _slicerelay_local_value";

    @ParameterizedTest
    @ValueSource(strings = {"checked", "direct", "bulk"})
    void savesValuesThatDifferFromTheDefaultAndRestoresThem(String mode) throws SQLException {
        String[] inserts = {"+product|1|a|Apple|null", "+product|2|b|Bean|null", "+product|3|c|Corn|null"};
        office.deliverChanges(inserts);
        office.deliverChanges();
        office.executeSql(
                "ALTER TABLE product ADD \"it's ?\\\" text",
                "ALTER TABLE product ADD value numeric(5,2) DEFAULT 5",
                "ALTER TABLE product ADD shelf varchar(9) NOT NULL DEFAULT 'o''clock'",
                "ALTER TABLE product ADD doubled bigint GENERATED ALWAYS AS (id * 2)"
                        + (engine == TestOffice.Engine.SQLITE ? "" : " STORED"),
                "UPDATE product SET \"it's ?\\\" = '007' WHERE id = 1",
                "UPDATE product SET value = NULL WHERE id = 2");
        List<String> expected = office.queryRows("SELECT * FROM product ORDER BY id");
        office.setLargeDeliveries(mode.equals("bulk"));
        if (!mode.equals("checked")) {
            auditOffice();
        }

        office.deliverChanges("-product|1", "-product|2", "-product|3");

        assertThat(office.queryRows("SELECT id FROM product")).isEmpty();
        assertThat(office.queryRows(SELECT_SAVED))
                .containsExactlyInAnyOrder("product|\"id\"|[\"1\"]|it's ?\\|007", "product|\"id\"|[\"2\"]|value|null");

        office.deliverChanges(inserts);

        assertThat(office.queryRows("SELECT * FROM product ORDER BY id")).isEqualTo(expected);
        assertThat(office.queryRows(SELECT_SAVED)).isEmpty();
    }

    @Test
    void restoresValuesOfAnyTypeUnderACompositeKeyAfterARestart() throws SQLException {
        office.setSchema(
                TestSchemas.parseSchema(
                        "item: a bytea key; b character(3) key; c timestamp with time zone key; d numeric(10,2) key; e text key"));
        String key = "item|\\x00ff|x  |2024-02-29 00:00:00+00|2.00|\"é\\";
        office.deliverChanges("+" + key);
        office.executeSql(
                "ALTER TABLE item ADD photo bytea",
                "ALTER TABLE item ADD ratio double precision",
                "ALTER TABLE item ADD document json",
                "UPDATE item SET ratio = 0.30000000000000004, document = '{\"a\":  1}', photo = "
                        + (engine == TestOffice.Engine.SQLITE ? "x'00ff01'" : "'\\x00ff01'"));
        office.deliverChanges("-" + key);
        office.restartOffice();
        office.deliverChanges("+" + key);

        assertThat(office.queryRows("SELECT length(photo), document FROM item WHERE ratio = 0.30000000000000004"))
                .containsExactly("3|{\"a\":  1}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"checked", "direct", "bulk"})
    void savesValuesOfRowsThatADeleteWouldCascadeTo(String mode) throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id bigint; parent bigint > item.id"));
        office.executeSql(
                "CREATE TABLE item (id bigint PRIMARY KEY, parent bigint REFERENCES item ON DELETE CASCADE DEFERRABLE, note text)");
        String[] inserts = {"+item|1|null", "+item|2|1", "+item|3|2"};
        office.deliverChanges(inserts);
        office.executeSql("UPDATE item SET note = 'n' || id");
        office.deliverChanges();
        office.setLargeDeliveries(mode.equals("bulk"));
        if (!mode.equals("checked")) {
            auditOffice();
        }

        office.deliverChanges("-item|1", "-item|2", "-item|3");
        assertThat(office.queryRows("SELECT id FROM item")).isEmpty();
        office.deliverChanges(inserts);

        assertThat(office.queryRows("SELECT note FROM item ORDER BY id")).containsExactly("n1", "n2", "n3");
    }

    @Test
    void savesTheValueOfADefaultThatVaries() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id bigint"));
        office.executeSql("CREATE TABLE item (id bigint PRIMARY KEY, received date DEFAULT CURRENT_DATE)");
        office.deliverChanges("+item|1");
        office.deliverChanges("-item|1");

        assertThat(office.queryRows("SELECT column_name FROM _slicerelay_local_value"))
                .containsExactly("received");
    }

    @Test
    void restoresValuesWhenAKeyUpdateIsReverted() throws SQLException {
        office.deliverChanges("+product|1|a|Apple|null", "+label|1|a");
        office.executeSql("ALTER TABLE product ADD note text", "UPDATE product SET note = 'mine'");
        office.deliverChanges("-product|1", "+product|2|a|Apple|null");
        assertThat(office.queryRows(SELECT_SAVED)).containsExactly("product|\"id\"|[\"1\"]|note|mine");

        office.deliverChanges("-product|2", "+product|1|a|Apple|null");

        assertThat(office.queryRows("SELECT id, note FROM product")).containsExactly("1|mine");
    }

    @Test
    void keepsARefusedValueSavedAndAppliesItsRow() throws SQLException {
        office.deliverChanges("+product|1|a|Apple|null", "+product|2|b|Bean|null", "+product|3|c|Corn|null");
        office.executeSql(
                "CREATE TABLE bin (id integer PRIMARY KEY)",
                "INSERT INTO bin VALUES (1), (2), (3)",
                "ALTER TABLE product ADD shelf integer",
                "ALTER TABLE product ADD bin_id integer REFERENCES bin DEFERRABLE INITIALLY DEFERRED",
                "CREATE UNIQUE INDEX product_shelf ON product (shelf)",
                "UPDATE product SET shelf = id, bin_id = id");
        office.deliverChanges("-product|1", "-product|2");
        office.executeSql("UPDATE product SET shelf = 1", "DELETE FROM bin WHERE id = 2");
        office.deliverChanges("+product|1|a|Apple|null", "+product|2|b|Bean|null");

        assertThat(office.queryRows("SELECT id, shelf, bin_id FROM product ORDER BY id"))
                .containsExactly("1|null|1", "2|2|null", "3|1|3");
        assertThat(office.queryRows("SELECT row_key, column_name, value FROM _slicerelay_local_value"))
                .containsExactlyInAnyOrder("[\"1\"]|shelf|1", "[\"2\"]|bin_id|2");
    }

    @Test
    void restoresValuesInALargeInsertIntoALargerTable() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("list: id bigint", "item: id bigint; list_id bigint > list.id"));
        office.deliverChanges("+list|1");
        office.deliverChanges(
                IntStream.range(0, 50_000).mapToObj(id -> "+item|" + id + "|1").toList());
        office.executeSql("ALTER TABLE item ADD note bigint", "UPDATE item SET note = id WHERE id < 10000");
        office.setExpectedRowCount(10_000);
        office.deliverChanges(
                IntStream.range(0, 10_000).mapToObj(id -> "-item|" + id).toList());
        office.deliverChanges(
                IntStream.range(0, 10_000).mapToObj(id -> "+item|" + id + "|1").toList());

        assertThat(office.queryRows("SELECT count(*) FROM item WHERE note = id"))
                .containsExactly("10000");
    }

    @Test
    void restoresValuesThatNoUpdateCanWrite() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id bigint"));
        office.executeSql("CREATE TABLE item (id bigint PRIMARY KEY, note text, number bigint "
                + (engine == TestOffice.Engine.SQLITE ? "DEFAULT (random()))" : "GENERATED ALWAYS AS IDENTITY)"));
        office.deliverChanges("+item|1", "+item|2");
        office.executeSql("UPDATE item SET note = 'mine' WHERE id = 2");
        List<String> expected = office.queryRows("SELECT * FROM item ORDER BY id");
        auditOffice();
        office.deliverChanges("-item|1", "-item|2");
        office.deliverChanges("+item|1", "+item|2");
        office.addRefusal("item", "UPDATE", "true");
        office.deliverChanges("-item|1", "-item|2");
        office.deliverChanges("+item|1", "+item|2");

        assertThat(office.queryRows("SELECT * FROM item ORDER BY id")).isEqualTo(expected);
        assertThat(office.queryRows(SELECT_SAVED)).isEmpty();
    }

    @Test
    void upgradesStateVersion1() throws SQLException {
        office.deliverChanges("+product|1|a|Apple|null", "+price|1|2|1.25");
        office.executeSql(
                "ALTER TABLE product ADD note text",
                "UPDATE product SET note = 'mine'",
                "DROP TABLE _slicerelay_local_value",
                "DROP TABLE _slicerelay_freshness",
                "DROP TABLE _slicerelay_orphan",
                "DROP TABLE _slicerelay_orphaned_table",
                "DROP TABLE _slicerelay_renamed_column",
                "ALTER TABLE _slicerelay_schema DROP COLUMN local_definition",
                "UPDATE _slicerelay_state SET format_version = 1");
        office.restartOffice();
        office.deliverChanges("-product|1");

        assertThat(office.queryRows("SELECT format_version, horizon FROM _slicerelay_state"))
                .containsExactly("3|2");
        assertThat(office.listExceptions()).containsExactly("HELD price|1");
        assertThat(office.queryRows(SELECT_SAVED)).hasSize(1);
    }
}
