package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestOffice.Engine;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.testkit.Polling;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.aggregator.ArgumentsAccessor;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of type neither alters the values of parked, held and retained rows, nor damages the local rows around them. */
class OutdatedValueTest extends OfficeTestBase {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            numeric(10,2) | 19.99 | integer | 1999 | 19.99
            double precision | 0.1234567890123456 | numeric(10,2) | 12.35 | 0.123456789012345[56]9?
            numeric | 1.005 | numeric(10,2) | 1.01 | 1.005
            text | 19.99 | bigint | 1999 | 19.99
            integer | 5 | boolean | f | 5
            timestamp without time zone | 2024-02-29 23:30:00 | date | 2024-02-29 | 2024-02-29.23:30:00.*
            timestamp with time zone | 2024-02-29 23:30:00+00 | date | 2024-03-01 | 2024-02-29.23:30:00.*
            timestamp without time zone | 2024-02-29 23:30:00 | time without time zone | 23:30:00 | 2024-02-29.23:30:00.*
            time without time zone | 10:00:00.4 | time(0) without time zone | 10:00:00 | 10:00:00.40*
            interval | 1 day 02:00:00 | interval day | 2 days | 1 day 02:00:00
            interval | -100:00:00.4 | interval(0) | -100:00:00 | -100:00:00.4
            numeric[] | {1.005} | numeric(10,2)[] | {1.01} | .1.005.
            integer | 5 | interval | 5 days | 5
            integer | 20240102 | date | 1970-08-23 | 20240102
            """)
    void retainedRowKeepsAValueThatTheNewTypeWouldRound(
            String oldType, String oldValue, String newType, String newValue, String expectedPattern)
            throws SQLException {
        migrateTable("item: id integer; cost " + oldType, "item|1|" + oldValue, "item|2|" + oldValue);
        addNote();
        office.deliverChanges("-item|2");

        migrateTable("item: id bigint; price " + newType, "item|1|" + newValue);
        office.restartOffice();
        office.getDatabase().storeFreshness(Instant.now());
        office.deliverChanges("+item|3|" + newValue);

        assertThat(office.queryRows("SELECT price FROM item WHERE id = 2").getFirst())
                .matches(expectedPattern);
        assertThat(office.listExceptions()).containsExactly("RETAINED item|2");
        office.executeSql("DELETE FROM note");
        office.retryExceptions();
        office.getDatabase().storeFreshness(Instant.now());
        assertThat(office.reconcileRows("item|1|" + newValue, "item|3|" + newValue))
                .isZero();
        if (engine == Engine.POSTGRES) {
            assertThat(office.queryRows(
                            "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attname = 'price'"))
                    .containsExactly(newType);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            timestamp with time zone | 2020-01-01 15:00:00+00 | date                      | 2020-01-01 | size = DATE '2020-01-01'
            integer                  | -1                     | boolean                   | t          | size
            time without time zone   | 10:00:00.4             | time(0) without time zone | 10:00:00   | size > TIME '9:00'
            numeric(10,2)            | 19.99                  | integer                   | 20         | size / 3 = 6
            numeric(10,3)            | 9.999                  | money                     | $9.00      | size = '9'
            numeric[]                | {1.5}                  | integer[]                 | {2}        | size[1] = 2
            numeric                  | 0.123456789012         | real                      | 0.5        | size::text = '0.5'
            """)
    void columnGetsTheNewTypeOnceTheRetainedRowThatItWouldRoundLeaves(
            String oldType, String oldValue, String newType, String newValue, String condition) throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "each SQLite value has its own type");
        migrateTable("item: id integer; size " + oldType, "item|1|" + oldValue, "item|2|" + oldValue);
        addNote();

        migrateTable("item: id integer; size " + newType, "item|1|" + newValue);
        office.getDatabase().storeFreshness(Instant.now());
        assertThat(office.listExceptions()).contains("RETAINED item|2");
        office.executeSql("DELETE FROM note");
        office.retryExceptions();
        office.getDatabase().storeFreshness(Instant.now());
        office.retryExceptions();

        assertThat(office.queryRows("SELECT DISTINCT pg_typeof(size)::text FROM item"))
                .containsExactly(newType.replace("(0)", ""));
        office.executeSql("SET TimeZone = 'America/New_York'");
        assertThat(office.queryRows("SELECT id FROM item WHERE id = 1 AND " + condition))
                .containsExactly("1");
        assertThat(office.listExceptions()).isEmpty();
    }

    @Test
    void warnsOfARetainedTextThatBecameNullUntilItsRowLeaves() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "each SQLite value has its own type");
        migrateTable("item: id integer; size text", "item|1|1.50", "item|2|free");
        addNote();

        migrateTable("item: id integer; size money", "item|1|$1.50");
        office.restartOffice();

        assertThat(office.queryRows("SELECT id FROM item WHERE size IS NULL")).containsExactly("2");
        assertThat(office.getDatabase().getReport().warnings())
                .map(Warning::kind)
                .containsExactly(Warning.Kind.VALUE_NOT_CONVERTED);
        office.executeSql("DELETE FROM note");
        office.retryExceptions();
        Polling.waitUntil(
                "the warning has ended",
                Duration.ofMinutes(2),
                () -> office.getDatabase().getReport().warnings().isEmpty());
    }

    @Test
    void retainedAmountIsNotRoundedToMoney() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "each SQLite value has its own type");
        migrateTable("item: id integer; size numeric(10,3)", "item|1|1.500", "item|2|9.999");
        addNote();

        migrateTable("item: id integer; size money", "item|1|$1.50");
        office.getDatabase().storeFreshness(Instant.now());
        office.retryExceptions();
        office.deliverChanges("+item|3|$1,000.25");

        assertThat(office.queryRows(
                        "SELECT id FROM item WHERE CAST(size AS numeric) IN (1.5, 9.999, 1000.25) ORDER BY id"))
                .containsExactly("1", "2", "3");
    }

    @Test
    void parkedRowOfAnOwnTableIsRoundedOnlyToItsDeliveredValue() throws SQLException {
        office.executeSql("CREATE TABLE item (id integer PRIMARY KEY, cost "
                + (engine == Engine.SQLITE ? "real) STRICT" : "numeric(10,2))"));
        migrateTable("item: id integer; cost numeric(10,2)", "item|1|19.99", "item|2|19.99", "item|3|19.99");
        office.executeSql("ALTER TABLE item ADD checked integer CHECK (cost < 100)");
        office.addRefusal("item", "UPDATE", "old.id = 2");

        migrateTable("item: id integer; cost integer; size integer", "item|1|1999|1", "item|2|20|1", "item|3|19|1");

        assertThat(office.queryRows("SELECT cost FROM item WHERE id = 1")).containsExactly("19.99");
        assertThat(office.queryRows("SELECT cost FROM item WHERE id <> 1 ORDER BY id"))
                .containsExactly("20", "19");
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED item|1", "PARKED item|2");
    }

    @Test
    void strictColumnKeepsItsAffinityBesideARetainedValue() throws SQLException {
        assumeTrue(engine == Engine.SQLITE, "PostgreSQL has no STRICT tables");
        office.executeSql("CREATE TABLE item (id integer PRIMARY KEY, cost real) STRICT");
        migrateTable("item: id integer; cost numeric(10,2)", "item|1|19.99", "item|2|19.99");
        addNote();

        migrateTable("item: id integer; cost integer", "item|1|1999");

        assertThat(office.queryRows("SELECT cost FROM item ORDER BY id")).containsExactly("1999", "19.99");
        List<String> matches = office.queryRows("SELECT id FROM item WHERE cost = '1999'");

        assertThat(matches).containsExactly("1");
    }

    @Test
    void retainedRowKeepsItsValueWhenOthersCollideInALocalIndex() throws SQLException {
        migrateTable("item: id integer; cost numeric(10,2)", "item|1|0.10", "item|2|7.00", "item|3|0.20");
        addNote();
        office.executeSql("CREATE UNIQUE INDEX local_cost ON item (cost)");

        migrateTable("item: id integer; cost integer", "item|1|10", "item|3|20");

        assertThat(office.queryRows("SELECT id FROM item WHERE cost = 7")).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"item", "part"})
    void parkedRowWithoutAnEquivalentFiresNoDeleteTrigger(String table) throws SQLException {
        String part = "part: id integer; item_id integer > item.id";
        if (engine == Engine.SQLITE) {
            office.executeSql("CREATE TABLE item (id integer PRIMARY KEY, size text) STRICT");
        }
        office.setSchema(TestSchemas.parseSchema("item: id integer; size text", part));
        office.reconcileRows("item|1|large", "part|1|1");
        office.executeSql("CREATE TABLE note AS SELECT id FROM item");
        String body = "DELETE FROM note WHERE id = old.id;";
        String trigger = "CREATE TRIGGER cleanup AFTER DELETE ON " + table + " FOR EACH ROW ";
        office.executeSql(
                engine == Engine.SQLITE
                        ? trigger + "BEGIN " + body + " END"
                        : "CREATE FUNCTION delete_notes() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + body
                                + " RETURN NULL; END $$; " + trigger + "EXECUTE FUNCTION delete_notes()");
        office.addRefusal("item", "UPDATE", "true");

        office.setSchema(TestSchemas.parseSchema("item: id integer; size integer", part));
        office.reconcileRows("item|1|50", "part|1|1");

        assertThat(office.queryRows("SELECT size FROM item, part, note")).containsExactly("large");
        assertThat(office.listExceptions()).containsExactly("PARKED item|1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NO ACTION", "SET NULL"})
    void deferredTypeRequestsAnAuditIfItsValuesCannotBeConverted(String action) throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "SQLite defers no type");
        String prefix = "00000000-0000-0000-0000-00000000000";
        migrateTable("item: id integer; code text unique", "item|1|" + prefix + "A", "item|2|" + prefix + "B");
        office.executeSql(
                "CREATE TABLE note (code text REFERENCES item (code) ON UPDATE " + action + ")",
                "INSERT INTO note SELECT code FROM item WHERE id = 1");
        List<String> rows = List.of("item|1|" + prefix + "a", "item|2|" + prefix + "b");

        office.setSchema(TestSchemas.parseSchema("item: id integer; code uuid unique"));
        office.deliverChunks(office.computeDifference(rows));

        assertThat(office.queryRows("SELECT id FROM item JOIN note USING (code)"))
                .containsExactly("1");
        assertThat(office.getDatabase().getReport().auditRequested()).isTrue();
        office.reconcileRows(rows.toArray(String[]::new));
        assertThat(office.listExceptions()).containsExactly("RETAINED item|1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (code numeric UNIQUE REFERENCES item (code)) | numeric(10,2) | 0.10 | 0.20 | integer | 10    | 20
            (code numeric REFERENCES item (code))        | numeric(10,2) | 1.10 | 2.20 | integer | 110   | 220
            (code text REFERENCES item (code))           | text          | A7   | A8   | integer | 7     | 8
            (code text REFERENCES item (code))           | text          | 01   | 001  | integer | 2     | 3
            (code text REFERENCES item (code)) STRICT    | text          | a    | b    | bytea   | \\x61 | \\x62
            """)
    void localRowsKeepTheirValuesAndParentsIfTheyCannotBeConverted(ArgumentsAccessor values) throws SQLException {
        migrateTable(
                "item: id integer; code " + values.get(1) + " unique",
                "item|1|" + values.get(2),
                "item|2|" + values.get(3));
        String definition = "CREATE TABLE note " + values.get(0);
        office.executeSql(
                engine == Engine.SQLITE ? definition : definition.replace("STRICT", ""),
                "INSERT INTO note SELECT code FROM item");
        String query = "SELECT id, note.code FROM item JOIN note USING (code) ORDER BY id";
        List<String> expected = office.queryRows(query);

        office.setSchema(TestSchemas.parseSchema("item: id integer; code " + values.get(4) + " unique"));
        office.deliverChunks(office.computeDifference(List.of("item|1|" + values.get(5), "item|2|" + values.get(6))));
        office.deliverChanges("-item|1");

        assertThat(office.queryRows(query)).hasSize(2).isEqualTo(expected);
        assertThat(office.listExceptions()).contains("RETAINED item|1");
    }

    @Test
    void retainedRowKeepsAReferenceThatTheNewTypeWouldRound() throws SQLException {
        office.setSchema(TestSchemas.parseSchema(
                "tax: id integer; rate numeric(10,2) unique", "item: id integer; rate numeric(10,2) > tax.rate"));
        office.reconcileRows("tax|1|7.25", "item|2|7.25");
        addNote();

        office.setSchema(TestSchemas.parseSchema(
                "tax: id integer; rate integer unique", "item: id integer; rate integer > tax.rate"));
        office.reconcileRows("tax|1|725");

        String rate = office.queryRows("SELECT rate FROM item").getFirst();
        assertThat(rate).isEqualTo("7.25");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            numeric(10,2)               | 7.25                | integer | 725        | 7.25
            numeric(10,2)               | 7.25                | integer | 7          | 7
            timestamp without time zone | 2024-02-29 23:30:00 | date    | 2024-03-01 | 2024-02-29T23:30:00.000000
            timestamp without time zone | 2024-02-29 23:30:00 | date    | 2024-02-29 | 2024-02-29
            """)
    void retainedReferenceIsRoundedOnlyWithItsParent(
            String oldType, String oldValue, String newType, String newValue, String expected) throws SQLException {
        assumeTrue(engine == Engine.SQLITE, "a PostgreSQL column has one type");
        office.setSchema(TestSchemas.parseSchema(
                "tax: id integer; rate " + oldType + " unique", "item: id integer; rate " + oldType + " > tax.rate"));
        office.reconcileRows("tax|1|" + oldValue, "item|1|" + oldValue, "item|2|" + oldValue);
        addNote();
        String[] rows = {"tax|1|" + newValue, "item|1|" + newValue};

        office.setSchema(TestSchemas.parseSchema(
                "tax: id integer; rate " + newType + " unique", "item: id integer; rate " + newType + " > tax.rate"));
        office.reconcileRows(rows);
        office.retryExceptions();
        office.restartOffice();
        office.retryExceptions();

        assertThat(office.queryRows("SELECT rate FROM item JOIN tax USING (rate)"))
                .containsExactly(expected, expected);
        assertThat(office.reconcileRows(rows)).isZero();
        office.executeSql("DELETE FROM note");
        office.retryExceptions();
        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.queryRows("SELECT rate FROM item JOIN tax USING (rate)"))
                .containsExactly(newValue);
    }

    @Test
    void referencedTimestampsThatShareADateAreConvertedOrReported() throws SQLException {
        migrateTable(
                "item: id integer; due timestamp without time zone unique",
                "item|1|2024-02-29 09:00:00",
                "item|2|2024-02-29 10:00:00");
        office.executeSql(
                "CREATE TABLE note (due timestamp REFERENCES item (due))", "INSERT INTO note SELECT due FROM item");

        office.setSchema(TestSchemas.parseSchema("item: id integer; due date unique"));
        office.deliverChunks(office.computeDifference(List.of("item|1|2024-02-29")));
        if (office.getDatabase().getReport().auditRequested()) {
            office.reconcileRows("item|1|2024-02-29");
        }

        assertThat(office.listExceptions()).containsExactlyInAnyOrder("RETAINED item|1", "RETAINED item|2");
        assertThat(office.queryRows("SELECT id FROM item JOIN note USING (due)"))
                .containsExactlyInAnyOrder("1", "2");
        office.executeSql("DELETE FROM note");
        office.retryExceptions();
        office.getDatabase().storeFreshness(Instant.now());
        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.queryRows("SELECT id FROM item WHERE due = '2024-02-29'"))
                .containsExactly("1");
    }

    @ParameterizedTest
    @CsvSource({"due,true", "due,false", "id,true", "id,false"})
    void savedLocalReferenceFollowsTheTypeOfItsParent(String parentColumn, boolean keepsParent) throws SQLException {
        office.setSchema(TestSchemas.parseSchema("slot: id date; due date unique", "item: id integer"));
        office.reconcileRows("slot|2024-02-29|2024-02-29", "item|1");
        office.executeSql(
                "ALTER TABLE item ADD booked date REFERENCES slot (" + parentColumn + ")",
                "UPDATE item SET booked = '2024-02-29'");
        office.deliverChanges("-item|1");
        if (!keepsParent) {
            office.deliverChanges("-slot|2024-02-29");
        }

        office.setSchema(TestSchemas.parseSchema(
                "slot: id timestamp without time zone; due timestamp without time zone unique", "item: id integer"));
        office.setOrigins(true);
        office.reconcileRows("slot|2024-02-29 00:00:00|2024-02-29 00:00:00");
        office.deliverChanges("+item|1");

        assertThat(office.queryRows("SELECT item.id FROM item JOIN slot ON booked = slot." + parentColumn))
                .containsExactly("1");
    }

    private void addNote() throws SQLException {
        office.executeSql("CREATE TABLE note (id integer REFERENCES item)", "INSERT INTO note VALUES (2)");
    }

    private void migrateTable(String table, String... rows) {
        office.setSchema(TestSchemas.parseSchema(table));
        office.reconcileRows(rows);
    }
}
