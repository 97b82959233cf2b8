package dev.slicerelay.office.apply.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.testkit.KnownIssue;
import java.sql.SQLException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deliveries in which rows take over each other's unique values. */
class UniqueValueTest extends OfficeTestBase {
    private static final int ROW_COUNT = 900;

    @BeforeEach
    void setSchema() {
        office.setSchema(TestSchemas.parseSchema("item: id bigint; slot integer; code text"));
    }

    @Test
    void permutesValuesWhenTheCheckLeavesNoTemporaryValue() throws SQLException {
        createFullTable();
        office.executeSql(
                "CREATE TABLE note (item_id bigint REFERENCES item)",
                "INSERT INTO note VALUES (1)",
                "CREATE TABLE empty (item_id bigint REFERENCES item ON DELETE CASCADE)");

        for (IntFunction<Integer> slotOf : List.<IntFunction<Integer>>of(
                id -> id < 2 ? 1 - id : id,
                id -> (id + 1) % ROW_COUNT,
                id -> (ROW_COUNT - id) % ROW_COUNT,
                id -> id * 7 % ROW_COUNT)) {
            IntFunction<String> valuesOf = id -> slotOf.apply(id) + "|c" + slotOf.apply(slotOf.apply(id));
            deliverRows("~", valuesOf);

            assertThat(office.listExceptions()).isEmpty();
            assertThat(office.queryRows("SELECT slot, code FROM item WHERE shelf = id ORDER BY id"))
                    .isEqualTo(IntStream.range(0, ROW_COUNT).mapToObj(valuesOf).toList());
        }
        office.deliverChanges("~item|0|-1|c0");
        assertThat(office.listExceptions()).containsExactly("PARKED item|0");
    }

    @Test
    void appliesValidSwapsBesideInvalidOnesAndNeverCascades() throws SQLException {
        createFullTable();
        office.executeSql(
                "CREATE TABLE note (item_id bigint REFERENCES item ON DELETE CASCADE)", "INSERT INTO note VALUES (7)");
        office.deliverChanges(
                "~item|1|2|c1",
                "~item|2|1|c2",
                "~item|3|4|c3",
                "~item|4|3|c99",
                "~item|5|98|c5",
                "~item|6|7|c6",
                "~item|7|6|c7");

        assertThat(office.queryRows("SELECT id FROM item WHERE slot <> id ORDER BY id"))
                .isEqualTo(engine == TestOffice.Engine.SQLITE ? List.of("1", "2", "6", "7") : List.of("1", "2"));
        assertThat(office.listExceptions()).contains("PARKED item|3", "PARKED item|4", "PARKED item|5");
        assertThat(office.queryRows("SELECT * FROM note")).containsExactly("7");
    }

    @Test
    void shiftsValuesWhenATriggerRefusesEveryTemporaryValue() throws SQLException {
        deliverRows("+", id -> id + "|c");
        office.executeSql("CREATE UNIQUE INDEX item_slot ON item (slot)");
        office.addRefusal("item", "UPDATE", "new.slot IS DISTINCT FROM old.slot + 1");
        deliverRows("~", id -> (id + 1) + "|c");

        assertThat(office.queryRows("SELECT id FROM item WHERE slot = id + 1")).hasSize(ROW_COUNT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"(slot)", "(lower(code))", "(slot) WHERE code <> ''"})
    void parksAChainBehindOneConflictUntilThatIsResolved(String index) throws SQLException {
        deliverRows("+", id -> id + "|c" + id);
        office.deliverChanges("+item|-1|" + ROW_COUNT + "|c" + ROW_COUNT);
        office.executeSql("CREATE UNIQUE INDEX item_local ON item " + index);
        deliverRows("~", id -> (id + 1) + "|C" + (id + 1));
        office.retryExceptions();

        assertThat(office.getDatabase().getReport().parkedCount()).isEqualTo(ROW_COUNT);
        assertThat(office.queryRows("SELECT id FROM item WHERE slot = id AND code = 'c' || id"))
                .hasSize(ROW_COUNT);

        office.deliverChanges("-item|-1");
        office.retryExceptions();

        assertThat(office.queryRows("SELECT id FROM item WHERE slot = id + 1")).hasSize(ROW_COUNT);
    }

    @Test
    void retriesASwapUnderAnExclusionConstraintAmongManyExceptions() throws SQLException {
        assumeTrue(engine == TestOffice.Engine.POSTGRES);
        office.deliverChanges("+item|1|1|a", "+item|2|2|b", "+item|3|3|c", "+item|4|4|d");
        office.executeSql("ALTER TABLE item ADD EXCLUDE (slot WITH =), ADD CHECK (slot > 0)");
        office.deliverChanges(
                IntStream.range(10, 1100).mapToObj(id -> "+item|" + id + "|0|c").toList());
        office.deliverChanges("~item|1|2|a", "~item|3|4|c");
        office.deliverChanges("~item|2|1|b");

        office.retryExceptions();

        assertThat(office.queryRows("SELECT slot FROM item ORDER BY id")).containsExactly("2", "1", "3", "4");
    }

    @Test
    void swapsValuesOfAFullTableWithATrigger() throws SQLException {
        assumeTrue(engine == TestOffice.Engine.POSTGRES);
        createFullTable();
        office.addRefusal("item", "UPDATE", "false");

        office.deliverChanges("~item|1|2|c1", "~item|2|1|c2");
        office.retryExceptions();

        KnownIssue.expectFailure(
                "A PostgreSQL office parks a swap that leaves no temporary value",
                "[\"PARKED item|1\", \"PARKED item|2\"]",
                () -> assertThat(office.listExceptions()).isEmpty());
    }

    @Test
    void swapsValuesOfAnExpressionIndexWhileAnotherUniqueColumnChanges() throws SQLException {
        office.deliverChanges("+item|1|1|a", "+item|2|2|b");
        office.executeSql(
                "CREATE UNIQUE INDEX by_slot ON item (slot)", "CREATE UNIQUE INDEX by_code ON item (lower(code))");
        office.addRefusal("item", "UPDATE", "false");

        office.deliverChanges("~item|1|11|b", "~item|2|12|a");

        assertThat(office.queryRows("SELECT * FROM item ORDER BY id")).containsExactly("1|11|b", "2|12|a");
    }

    @Test
    void swapsValuesOnWhichAGeneratedColumnDepends() throws SQLException {
        office.executeSql("CREATE TABLE item (id bigint PRIMARY KEY, slot integer UNIQUE,"
                + " code text GENERATED ALWAYS AS (CAST(slot AS text)) STORED)");
        office.addRefusal("item", "UPDATE", "false");
        office.deliverChanges("+item|1|1|1", "+item|2|2|2");

        office.deliverChanges("~item|1|2|2", "~item|2|1|1");

        assertThat(office.queryRows("SELECT * FROM item ORDER BY id")).containsExactly("1|2|2", "2|1|1");
    }

    @Test
    void swapsRangesUnderAnExclusionConstraint() throws SQLException {
        assumeTrue(engine == TestOffice.Engine.POSTGRES);
        office.setSchema(TestSchemas.parseSchema("item: id bigint; slot daterange"));
        office.executeSql(
                "CREATE TABLE item (id bigint PRIMARY KEY, slot daterange NOT NULL, EXCLUDE USING gist (slot WITH &&))");
        office.deliverChanges("+item|1|[2024-01-01,2024-01-02)", "+item|2|[2024-01-02,2024-01-03)");

        office.deliverChanges("~item|2|[2024-01-01,2024-01-02)", "~item|1|[2024-01-02,2024-01-03)");

        assertThat(office.queryRows("SELECT id FROM item ORDER BY slot")).containsExactly("2", "1");
    }

    @Test
    void parksADeferredConflictAlthoughTwoForeignKeysHaveOneName() throws SQLException {
        assumeTrue(engine == TestOffice.Engine.POSTGRES);
        office.setSchema(TestSchemas.parseSchema("item: id bigint; parent_id bigint > item.id; slot integer"));
        office.executeSql(
                "CREATE TABLE item (id bigint PRIMARY KEY, parent_id bigint CONSTRAINT parent REFERENCES item DEFERRABLE, slot integer UNIQUE DEFERRABLE)",
                "CREATE TABLE note (item_id bigint CONSTRAINT parent REFERENCES item)");
        office.deliverChanges("+item|1|null|1");

        office.deliverChanges("+item|2|null|1", "+item|3|4|3", "+item|4|3|4");

        assertThat(office.listExceptions()).containsExactly("PARKED item|2");
    }

    private void createFullTable() throws SQLException {
        office.executeSql(
                "CREATE TABLE item (id bigint PRIMARY KEY, slot integer NOT NULL UNIQUE CHECK (slot >= 0 AND slot < "
                        + ROW_COUNT + "), code text NOT NULL UNIQUE, shelf bigint UNIQUE)");
        deliverRows("+", id -> id + "|c" + id);
        office.executeSql("UPDATE item SET shelf = id");
    }

    private void deliverRows(String operation, IntFunction<String> valuesOf) {
        office.deliverChanges(IntStream.range(0, ROW_COUNT)
                .mapToObj(id -> operation + "item|" + id + "|" + valuesOf.apply(id))
                .toList());
    }
}
