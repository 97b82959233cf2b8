package dev.slicerelay.writes;

import static dev.slicerelay.writes.WriteFixture.GAPLESS_KEYS;
import static dev.slicerelay.writes.WriteFixture.SHOP_RULES;
import static dev.slicerelay.writes.WriteFixture.SHOP_SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.testkit.Database;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OperationTest {
    private static final String TYPE_RULES = """
            offices: branch
            rules: [{table: sample, office_column: branch_id}]
            writes: [{table: sample, insert: true, update: [label], add: [price, amount]}]
            """;

    @RegisterExtension
    private final WriteFixture fixture = new WriteFixture();

    private final Database source = fixture.database;

    @Test
    void appliesEveryKindOfOperation() throws SQLException {
        fixture.install(SHOP_SCHEMA + GAPLESS_KEYS, SHOP_RULES);

        assertThat(fixture.decideWrite("1", """
                [{'insert': 'sales_order', 'values': {'customer_id': 1}},
                 {'insert': 'order_line', 'values': {'order_id': {'from': 0, 'column': 'id'}, 'product_id': 1, 'quantity': 2.0}},
                 {'insert': 'ORDER_LINE', 'values': {'Order_Id': {'from': 1, 'column': 'order_id'}, 'product_id': '1', 'quantity': 3}},
                 {'update': 'stock', 'key': {'branch_id': 1, 'product_id': 1}, 'add': {'quantity': -2}},
                 {'update': 'public.customer', 'key': {'id': 1}, 'set': {'phone': '199'}, 'expect': {'phone': '100', 'email': null}},
                 {'delete': 'order_line', 'key': {'id': {'from': 2, 'column': 'id'}}},
                 {'call': 'cancel_order', 'arguments': {'order_id': {'from': 0, 'column': 'id'}}},
                 {'insert': 'till_event', 'values': {'kind': {'from': 6}}}]"""))
                .isEqualTo(
                        "applied [{'id':1},{'id':1,'order_id':1},{'id':2},{'branch_id':1,'product_id':1,'quantity':8},"
                                + "{'id':1},{},{'result':1},{'id':1}]");

        assertThat(source.queryRows("""
                SELECT t::text FROM sales_order t UNION ALL SELECT t::text FROM order_line t UNION ALL SELECT t::text FROM till_event t
                UNION ALL SELECT phone FROM customer WHERE id = 1"""))
                .containsExactly("(1,1,\"canceled by 1\",none)", "(1,1,1,2)", "(1,1,1)", "199");
    }

    @Test
    void failureRollsBackOnlyItsOwnWriteAndHidesTheServersText() throws Exception {
        fixture.install(SHOP_SCHEMA + GAPLESS_KEYS, SHOP_RULES);
        String order = "{'insert': 'sales_order', 'values': {'customer_id': 1, 'note': 'NOTE'}}";
        OfficeWrite failing = fixture.createWrite("[" + order.replace("NOTE", "second")
                + ", {'update': 'stock', 'key': {'branch_id': 1, 'product_id': 1}, 'add': {'quantity': -11}}]");

        assertThat(fixture.decideWrites(
                        "1",
                        fixture.createWrite("[" + order.replace("NOTE", "first") + "]"),
                        failing,
                        fixture.createWrite("[" + order.replace("NOTE", "third") + "]")))
                .containsExactly(
                        "applied [{'id':1}]",
                        "rejected source_error: operation 1: a check constraint is violated (SQLSTATE 23514, constraint stock_not_negative)",
                        "applied [{'id':2}]");
        assertThat(source.queryRows("SELECT note FROM sales_order ORDER BY id")).containsExactly("first", "third");
        assertThat(fixture.findRejectedWrite(failing).serverMessage()).contains("Failing row contains (1, 1, -1)");

        source.execute("UPDATE stock SET quantity = 11");
        assertThat(fixture.retryWrite(failing)).startsWith("applied");
        assertThat(fixture.listRejectedWrites()).isEmpty();
    }

    @Test
    void deferredConstraintRejectsOnlyTheWriteThatViolatesIt() throws SQLException {
        fixture.install(
                SHOP_SCHEMA + GAPLESS_KEYS
                        + "ALTER TABLE customer ADD CONSTRAINT one_email UNIQUE (email) DEFERRABLE INITIALLY DEFERRED",
                SHOP_RULES);
        String insert = "{'insert': 'customer', 'values': {'email': 'a'}}";

        assertThat(fixture.decideWrites(
                        "1",
                        fixture.createWrite("[" + insert + "]"),
                        fixture.createWrite("[" + insert + "]"),
                        fixture.createWrite(
                                "[" + insert + ", {'update': 'customer', 'key': {'id': 3}, 'set': {'email': 'b'}}]")))
                .map(receipt -> receipt.replaceFirst(" \\[.*", ""))
                .containsExactly(
                        "applied",
                        "rejected source_error: a unique constraint is violated (SQLSTATE 23505, constraint one_email)",
                        "applied");
    }

    @Test
    void takesValuesFromEarlierWritesOfTheDevice() throws SQLException {
        fixture.install(SHOP_SCHEMA, SHOP_RULES);
        String line = "[{'insert': 'order_line', 'values': {'order_id': {'from': 0, 'column': 'id', 'write_id': 'ID'},"
                + " 'product_id': 1, 'quantity': 1}}]";

        assertThat(fixture.decideWrites(
                        "1",
                        fixture.createWrite("good", "[{'insert': 'sales_order', 'values': {'customer_id': 1}}]"),
                        fixture.createWrite("bad", "[{'insert': 'sales_order', 'values': {}}]"),
                        fixture.createWrite(line.replace("ID", "good")),
                        fixture.createWrite(line.replace("ID", "bad")),
                        fixture.createWrite(line.replace("ID", "later")),
                        fixture.createWrite(line.replace("ID", "good").replace("'id'", "'note'"))))
                .satisfiesExactly(
                        receipt -> assertThat(receipt).startsWith("applied"),
                        receipt -> assertThat(receipt).contains("23502"),
                        receipt -> assertThat(receipt).startsWith("applied"),
                        receipt -> assertThat(receipt).contains("missing_input", "was rejected"),
                        receipt -> assertThat(receipt).contains("missing_input", "no earlier write"),
                        receipt -> assertThat(receipt).contains("missing_input", "has no 'note'"));

        OfficeWrite otherDevice = fixture.createWrite(line.replace("ID", "good"));
        WriteFixture.awaitResult(fixture.submitWrites(0, "1", "till-2", List.of(otherDevice)));
        assertThat(fixture.readReceipt(otherDevice)).contains("no earlier write of this device");
    }

    @Test
    void convertsAndComparesValuesInTheSourcesTypes() throws SQLException {
        fixture.install("""
                CREATE EXTENSION citext;
                CREATE TYPE mood AS ENUM ('calm', 'busy');
                CREATE DOMAIN known_mood AS mood NOT NULL;
                CREATE TABLE branch (id uuid PRIMARY KEY);
                CREATE TABLE sample (code citext PRIMARY KEY, branch_id uuid, label varchar(3), price numeric(30, 2), amount money, data bytea,
                    document json, tags text[], flag boolean, seen_at timestamptz, mood known_mood, place point, ratio real);
                INSERT INTO branch VALUES ('00000000-0000-0000-0000-00000000000a')""", TYPE_RULES);
        String office = "00000000-0000-0000-0000-00000000000a";
        String values = """
                'price': '1234567890123456789.5', 'amount': 1.5, 'data': '00fF', 'document': {'b': [1.10], 'from': 'x'}, 'tags': ['a,b', null],
                'flag': 1, 'seen_at': '2024-02-29T12:00:00.500000Z', 'mood': 'busy', 'place': '(1,2)', 'ratio': 0.1""";

        assertThat(fixture.decideWrite(office, "[{'insert': 'sample', 'values': {'code': 'Ab', " + values + "}}]"))
                .isEqualTo("applied [{'code':'Ab'}]");
        assertThat(fixture.decideWrite(
                        office,
                        "[{'update': 'sample', 'key': {'code': 'aB'}, 'add': {'price': 0.25, 'amount': '2'}, 'expect': {"
                                + values + "}}]"))
                .isEqualTo("applied [{'code':'Ab','price':'1234567890123456789.75','amount':'3.50'}]");
        assertThat(source.queryRows("SELECT concat_ws(' ', data, document, tags, flag) FROM sample"))
                .containsExactly("\\x00ff {\"b\":[1.10],\"from\":\"x\"} {\"a,b\",NULL} t");
        assertThat(fixture.decideWrite(
                        office, "[{'update': 'sample', 'key': {'code': 'ab'}, 'set': {'label': 'long'}}]"))
                .contains("SQLSTATE 22001");
        assertThat(
                        fixture.decideWrite(
                                office,
                                "[{'update': 'sample', 'key': {'code': 'ab'}, 'set': {'label': 'x'}, 'expect': {'flag': false}}]"))
                .startsWith("rejected expectation_failed: operation 0: column flag");
    }

    @Test
    void namesAndValuesStayData() throws SQLException {
        fixture.install("""
                CREATE TABLE branch (id text PRIMARY KEY);
                CREATE TABLE "odd; ""table"" %s ?" ("id $2 %L" text PRIMARY KEY, "office?" text, "--" text);
                INSERT INTO branch VALUES ('o''; %s')""", """
                offices: branch
                rules: [{table: 'odd; "table" %s ?', office_column: 'office?'}]
                writes: [{table: 'odd; "table" %s ?', insert: true}]
                """);
        String text = "\\u0027); DROP TABLE branch; -- %1$I \\\\ \\u0022 {,} $1 é😀";

        assertThat(fixture.decideWrite(
                        "o'; %s",
                        "[{'insert': 'odd; \\u0022table\\u0022 %s ?', 'values': {'id $2 %L': 'NULL', '--': '" + text
                                + "'}}]"))
                .startsWith("applied");
        assertThat(source.queryRows(
                        "SELECT concat_ws('|', \"id $2 %L\", \"office?\", \"--\") FROM \"odd; \"\"table\"\" %s ?\""))
                .containsExactly("NULL|o'; %s|'); DROP TABLE branch; -- %1$I \\ \" {,} $1 é😀");
        assertThat(fixture.decideWrite("o'; %s", "[{'insert': 'x\\u0000\\n\\u001b[2J', 'values': {}}]"))
                .endsWith("table 'x\\u0000\\u000a\\u001b[2J'");
        assertThat(fixture.decideWrites("o'; %s", fixture.createWrite("\0😀", "[\0")))
                .singleElement()
                .asString()
                .startsWith("rejected malformed");
    }

    @Test
    void enforcesTheLimitsAndAppliesTheLargestWrite() throws SQLException {
        fixture.install(SHOP_SCHEMA, SHOP_RULES);
        String event = "{'insert': 'till_event', 'values': {'kind': {'from': 0, 'column': 'kind'}}}";
        String largest = "[{'insert': 'till_event', 'values': {'kind': 'k'}},"
                + String.join(",", Collections.nCopies(OperationParser.MAX_OPERATION_COUNT - 1, event));
        OfficeWrite oversized = new OfficeWrite("big", -1, fixture.getPosition(), 0, "[", 1_000_001, null);

        assertThat(fixture.decideWrites(
                        "1",
                        oversized,
                        fixture.createWrite(largest + "," + event + "]"),
                        fixture.createWrite(largest + "]")))
                .satisfiesExactly(
                        receipt -> assertThat(receipt).contains("too_large", "1000001 bytes"),
                        receipt -> assertThat(receipt).contains("too_large", "10001 operations"),
                        receipt -> assertThat(receipt).startsWith("applied"));
        assertThat(source.queryLong("SELECT count(*) FROM till_event WHERE kind = 'k'"))
                .isEqualTo(10_000);
    }

    @Test
    void callsFunctionsOfEveryResultType() throws SQLException {
        fixture.install(
                SHOP_SCHEMA + """
                CREATE SCHEMA api;
                CREATE FUNCTION api.nothing(text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO till_event (branch_id) VALUES ($1::int); END $$;
                CREATE FUNCTION one(office bigint, OUT a integer) LANGUAGE sql AS 'SELECT 5';
                CREATE FUNCTION two(office integer, INOUT a integer, OUT b text) LANGUAGE sql AS 'SELECT a + 1, NULL::text';
                CREATE FUNCTION whole(office integer) RETURNS branch LANGUAGE sql AS 'SELECT * FROM branch WHERE id = office'""",
                WriteFixture.SHOP_SELECTION
                        + "writes: [{function: api.nothing}, {function: one}, {function: two}, {function: WHOLE}]");

        assertThat(fixture.decideWrite("2", """
                [{'call': 'api.nothing'}, {'call': 'one'}, {'call': 'two', 'arguments': {'a': {'from': 1, 'column': 'a'}}}, {'call': 'whole'}]"""))
                .isEqualTo("applied [{},{'a':5},{'a':6,'b':null},{'id':2,'name':null}]");
        assertThat(source.queryRows("SELECT branch_id FROM till_event")).containsExactly("2");
        assertThat(fixture.decideWrite("2", "[{'call': 'two', 'arguments': {'a': 1, 'office': 1}}]"))
                .contains("takes no argument 'office'");
        assertThat(fixture.decideWrite("2", "[{'call': 'two'}]")).contains("the argument a is missing");
    }
}
