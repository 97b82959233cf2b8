package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestOffice.Engine;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No change of a type stops deliveries, loses a local object, or shows a value that a row never had. */
class TypeChangeTest extends OfficeTestBase {
    /** The previous type, a value that the new type cannot hold, the new type and a value of that. */
    private static final List<List<String>> LOSSY_CHANGES = List.of(
            List.of("character varying(20)", "1234567890", "character varying(6)", "555"),
            List.of("character varying(20)[]", "{1234567890}", "character varying(6)[]", "{555}"),
            List.of("character(5)", "abcde", "character(3)", "abc"),
            List.of("bit(4)", "1011", "bit(2)", "10"),
            List.of("text", "A-3", "integer", "3"),
            List.of("text", "none", "uuid", "00000000-0000-0000-0000-000000000001"),
            List.of("text", "soon", "date", "2024-02-29"),
            List.of("text", "{", "jsonb", "[1]"),
            List.of("bigint", "5000000000", "integer", "7"),
            List.of("numeric", "123456789012.5", "numeric(10,2)", "1.25"));

    /** Types with a value each. */
    private static final List<List<String>> TYPES = List.of(
            List.of("integer", "7"),
            List.of("bigint", "5000000000"),
            List.of("boolean", "t"),
            List.of("double precision", "1.5"),
            List.of("numeric(10,2)", "9.25"),
            List.of("numeric", "1.005"),
            List.of("text", "large"),
            List.of("character varying(3)", "012"),
            List.of("character(5)", "abcde"),
            List.of("date", "2024-02-29"),
            List.of("time without time zone", "10:00:01"),
            List.of("timestamp with time zone", "2024-02-29 10:00:00+00"),
            List.of("bytea", "\\x00ff"),
            List.of("uuid", "00000000-0000-0000-0000-000000000001"),
            List.of("jsonb", "[1]"),
            List.of("integer[]", "{1,2}"));

    @Test
    void retainedRowKeepsValuesThatTheNewTypesCannotHold() throws SQLException {
        int count = LOSSY_CHANGES.size();
        selectSchema("item: id integer"
                + joinColumns(
                        count,
                        index -> "; value" + index + " "
                                + LOSSY_CHANGES.get(index).get(0)));
        office.reconcileRows("item|1"
                + joinColumns(count, index -> "|" + LOSSY_CHANGES.get(index).get(1)));
        office.executeSql("CREATE TABLE note (item_id integer REFERENCES item)", "INSERT INTO note VALUES (1)");
        String values =
                joinColumns(count, index -> "|" + LOSSY_CHANGES.get(index).get(3));

        selectSchema("item: id integer"
                + joinColumns(
                        count,
                        index -> "; value" + index + " "
                                + LOSSY_CHANGES.get(index).get(2)));
        office.reconcileRows("item|2" + values);

        assertThat(office.queryRows("SELECT * FROM item WHERE id = 1")
                        .getFirst()
                        .replace("012.50", "012.5"))
                .isEqualTo("1"
                        + joinColumns(
                                count, index -> "|" + LOSSY_CHANGES.get(index).get(1)));
        assertThat(office.listExceptions()).containsExactly("RETAINED item|1");
        office.executeSql("DELETE FROM note");
        finishConversions(office);
        assertThat(office.reconcileRows("item|2" + values)).isZero();
        if (engine == Engine.POSTGRES) {
            assertThat(
                            office.queryRows(
                                    "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'item'::regclass AND attnum > 1 ORDER BY attnum"))
                    .isEqualTo(
                            LOSSY_CHANGES.stream().map(change -> change.get(2)).toList());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changesEachTypeToEachOther(boolean isOwnTable) throws SQLException {
        int count = TYPES.size();
        if (isOwnTable) {
            office.executeSql("CREATE TABLE item (id integer PRIMARY KEY"
                    + joinColumns(
                            count,
                            index -> ", value" + index + " " + getOwnType(index) + " NOT NULL DEFAULT '"
                                    + TYPES.get(index).get(1) + "'")
                    + ")");
        }
        // Each step moves a column one type further than the step before, so all pairs occur.
        for (int step = 0; step < count; step++) {
            int offset = step * (step + 1) / 2;
            IntFunction<List<String>> getType = index -> TYPES.get((index + offset) % count);
            selectSchema("item: id integer"
                    + joinColumns(
                            count,
                            index -> "; value" + index + " "
                                    + getType.apply(index).get(0)));
            office.reconcileRows("item|1"
                    + joinColumns(count, index -> "|" + getType.apply(index).get(1)));

            assertThat(office.readEntries()).as("exceptions of step %d", step).isEmpty();
        }
    }

    /** SQLite's affinity for the source's type names would alter some values. */
    private String getOwnType(int index) {
        return engine == Engine.SQLITE ? "" : TYPES.get(index).getFirst();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE VIEW local AS SELECT id FROM item WHERE code LIKE '1%'",
                "CREATE MATERIALIZED VIEW local AS SELECT code FROM item",
                "CREATE POLICY local ON item USING (code LIKE '1%')",
                "ALTER TABLE item ADD CONSTRAINT local CHECK (code <> '')",
                "ALTER TABLE item ADD local text GENERATED ALWAYS AS (code || '!') STORED",
                "CREATE INDEX local ON item (lower(code))",
                "CREATE TABLE local (code text PRIMARY KEY); INSERT INTO local VALUES ('1'), ('A'), ('3'); ALTER TABLE item ADD FOREIGN KEY (code) REFERENCES local",
                "CREATE PUBLICATION local FOR TABLE item",
                "CREATE PUBLICATION local FOR TABLE tag"
            })
    void localObjectStopsNoDelivery(String definition) throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "SQLite records no dependencies");
        selectSchema("item: id integer; code text; size integer", "tag: id integer");
        office.reconcileRows("item|1|1|1", "item|2|A|2");
        office.executeSql(definition);

        selectSchema("item: id integer; code integer; size bigint", "tag: id integer");
        office.reconcileRows("item|1|1|1", "item|3|3|3");

        assertThat(office.queryRows("SELECT id, code FROM item ORDER BY id")).containsExactly("1|1", "3|3");
        assertThat(office.queryRows(
                        "SELECT relname FROM pg_class UNION SELECT polname FROM pg_policy UNION SELECT conname FROM pg_constraint"
                                + " UNION SELECT attname FROM pg_attribute UNION SELECT pubname FROM pg_publication"))
                .contains("local");
    }

    @Test
    void convertsBothEndsOfAJoinAndOfAnOwnForeignKey() throws SQLException {
        office.executeSql(
                "CREATE TABLE item (id text PRIMARY KEY)",
                "CREATE TABLE part (id integer PRIMARY KEY, item_id text REFERENCES item)",
                "CREATE VIEW parts AS SELECT part.id, item_id FROM part JOIN item ON item.id = item_id");
        selectSchema("item: id text", "part: id integer; item_id text > item.id");
        office.reconcileRows("item|1", "item|2", "part|1|1", "part|2|2");

        selectSchema("item: id bigint", "part: id integer; item_id bigint > item.id");
        office.reconcileRows("item|1", "item|3", "part|1|3");

        assertThat(office.queryRows("SELECT id, item_id + 1 FROM parts")).containsExactly("1|4");
    }

    @Test
    void viewOfAnotherRoleDefersOnlyItsColumn() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "SQLite has no roles");
        String role = "role_" + UUID.randomUUID().toString().substring(0, 8);
        office.executeSql("CREATE ROLE " + role + " LOGIN", "CREATE DATABASE " + role + " OWNER " + role);
        Database superuser = PostgresServer.getShared().getDatabase(role);
        try (TestOffice restricted = new TestOffice(
                engine, PostgresServer.getShared().getDatabase(role, role).jdbcUrl())) {
            restricted.setSchema(TestSchemas.parseSchema(
                    "item: id text; size integer; cost integer", "part: id integer; item_id text > item.id"));
            restricted.reconcileRows("item|1|1|1", "item|2|2|2", "part|1|1");
            superuser.execute("CREATE VIEW sizes AS SELECT id, size FROM item");

            restricted.setSchema(TestSchemas.parseSchema(
                    "item: id bigint; size date; cost bigint", "part: id integer; item_id bigint > item.id"));
            restricted.reconcileRows("item|1|2024-02-29|1", "item|3|null|5000000000", "part|1|3");

            assertThat(restricted.queryRows("SELECT item.*, item_id FROM item, part ORDER BY 1"))
                    .containsExactly("1|1|1|3", "3|null|5000000000|3");
            assertThat(restricted.listExceptions()).containsExactly("PARKED item|1");
            superuser.execute("DROP VIEW sizes");
            finishConversions(restricted);
            assertThat(restricted.queryRows("SELECT id + 1, size + 1 FROM item ORDER BY 1"))
                    .containsExactly("2|2024-03-01", "4|null");
            assertThat(
                            restricted.queryRows(
                                    "SELECT contype FROM pg_constraint WHERE contype IN ('c', 'f') AND conrelid IN ('item'::regclass, 'part'::regclass)"))
                    .containsExactly("f");
        }
    }

    @Test
    void columnThatAViewHasKeptReturnsWithAnotherType() throws SQLException {
        selectSchema("item: id integer; zip integer");
        office.reconcileRows("item|1|1067");
        office.executeSql("CREATE VIEW address AS SELECT zip FROM item");
        selectSchema("item: id integer");
        office.reconcileRows("item|1");

        selectSchema("item: id integer; zip#3 text");
        office.reconcileRows("item|1|01067");

        assertThat(office.queryRows("SELECT zip FROM address")).containsExactly("01067");
    }

    @ParameterizedTest
    @ValueSource(strings = {"item: id integer; name text; note text", "item: id integer; note text"})
    void localColumnKeepsItsValuesWhenAReplicatedOneTakesItsName(String table) throws SQLException {
        selectSchema("item: id integer; name text");
        office.reconcileRows("item|1|a", "item|2|b", "item|3|c");
        office.executeSql(
                "ALTER TABLE item ADD note text",
                "ALTER TABLE item ADD note_local text",
                "UPDATE item SET note = 'local ' || id",
                "CREATE VIEW notes AS SELECT id, note AS body FROM item");
        office.deliverChanges("-item|3");
        String values = table.contains("name") ? "|a|source" : "|source";

        selectSchema(table);
        office.reconcileRows("item|1" + values);
        office.reconcileRows("item|1" + values, "item|2" + values, "item|3" + values);

        assertThat(office.queryRows("SELECT note, note_local2, body FROM item JOIN notes USING (id) ORDER BY id"))
                .containsExactly("source|local 1|local 1", "source|local 2|local 2", "source|local 3|local 3");
    }

    @Test
    void writesToTheFormerNameOfALocalColumnAreKept() throws SQLException {
        selectSchema("item: id integer");
        office.reconcileRows("item|1", "item|2", "item|3");
        office.executeSql("ALTER TABLE item ADD note text", "UPDATE item SET note = 'before' WHERE id = 1");
        selectSchema("item: id integer; note integer");
        office.reconcileRows("item|1|5", "item|2|5", "item|3|5");

        office.executeSql("UPDATE item SET note = 7 WHERE id > 1", "UPDATE item SET note = note");
        office.deliverChanges("~item|1|6", "~item|2|6", "-item|3");
        selectSchema("item: id integer; note text");
        office.reconcileRows("item|1|a", "item|2|a", "item|3|a", "item|4|a");
        office.executeSql("UPDATE item SET note = 'after' WHERE id = 4");
        office.reconcileRows("item|1|a", "item|2|a", "item|3|a", "item|4|a");

        assertThat(office.queryRows("SELECT note, note_local FROM item ORDER BY id"))
                .containsExactly("a|before", "a|7", "a|7", "a|after");
    }

    /** Runs the periodic work of {@code target} until a provisional type has had time to end. */
    private static void finishConversions(TestOffice target) {
        for (int round = 0; round < 3; round++) {
            target.retryExceptions();
            target.getDatabase().storeFreshness(Instant.now());
        }
        target.deliverChanges();
    }

    private static String joinColumns(int count, IntFunction<String> formatColumn) {
        return IntStream.range(0, count).mapToObj(formatColumn).collect(Collectors.joining());
    }

    private void selectSchema(String... tables) {
        office.setSchema(TestSchemas.parseSchema(tables));
    }
}
