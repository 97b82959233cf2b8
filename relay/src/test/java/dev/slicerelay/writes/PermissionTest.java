package dev.slicerelay.writes;

import static dev.slicerelay.writes.WriteFixture.SHOP_RULES;
import static dev.slicerelay.writes.WriteFixture.SHOP_SCHEMA;
import static dev.slicerelay.writes.WriteFixture.SHOP_SELECTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.writes.SliceHistory.Answer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PermissionTest {
    private static final String ORDER = "[{'insert': 'sales_order', 'values': {'customer_id': %s}}]";

    @RegisterExtension
    private final WriteFixture fixture = new WriteFixture();

    private final Database source = fixture.database;

    private static String formatOrder(int customerId) {
        return ORDER.replace("%s", String.valueOf(customerId));
    }

    private List<String> readAllRows() {
        return source.queryRows("""
                SELECT t::text FROM customer t UNION ALL SELECT t::text FROM stock t UNION ALL SELECT t::text FROM sales_order t
                UNION ALL SELECT t::text FROM order_line t UNION ALL SELECT t::text FROM till_event t
                UNION ALL SELECT t::text FROM product t ORDER BY 1""");
    }

    @Test
    void rejectsWhatTheRulesDoNotPermit() throws SQLException {
        fixture.install(SHOP_SCHEMA + "INSERT INTO sales_order VALUES (10, 1), (20, 2)", SHOP_RULES);
        List<String> before = readAllRows();

        Map.ofEntries(
                        Map.entry("{'insert': 'product', 'values': {'id': 9}}", "not_permitted"),
                        Map.entry("{'insert': 'slicerelay.receipt', 'values': {}}", "not_permitted"),
                        Map.entry("{'insert': '_slicerelay_receipt', 'values': {}}", "not_permitted"),
                        Map.entry("{'call': 'pg_sleep'}", "not_permitted"),
                        Map.entry("{'delete': 'customer', 'key': {'id': 1}}", "not_permitted"),
                        Map.entry("{'insert': 'customer', 'values': {'credit': 1}}", "not_permitted"),
                        Map.entry("{'insert': 'customer', 'values': {'branch_id': 2}}", "not_permitted"),
                        Map.entry("{'insert': 'customer', 'values': {'branch_id': null}}", "not_permitted"),
                        Map.entry("{'insert': 'till_event', 'values': {'branch_id': 2}}", "not_permitted"),
                        Map.entry("{'update': 'customer', 'key': {'id': 1}, 'set': {'branch_id': 2}}", "not_permitted"),
                        Map.entry("{'update': 'customer', 'key': {'id': 1}, 'set': {'id': 7}}", "not_permitted"),
                        Map.entry(
                                "{'update': 'customer', 'key': {'id': 1}, 'set': {'phone': ''}, 'expect': {'credit': null}}",
                                "not_permitted"),
                        Map.entry(
                                "{'insert': 'customer', 'values': {}}, {'insert': 'till_event', 'values': {'kind': {'from': 0, 'column': 'credit'}}}",
                                "not_permitted"),
                        Map.entry(
                                "{'update': 'stock', 'key': {'branch_id': 1, 'product_id': 1}, 'set': {'quantity': 0}}",
                                "not_permitted"),
                        Map.entry("{'update': 'stock', 'key': {'branch_id': 1}, 'add': {'quantity': 1}}", "malformed"),
                        Map.entry(
                                "{'update': 'stock', 'key': {'branch_id': 2, 'product_id': 1}, 'add': {'quantity': 1}}",
                                "not_selected"),
                        Map.entry("{'update': 'customer', 'key': {'id': 2}, 'set': {'branch_id': 1}}", "not_selected"),
                        Map.entry("{'delete': 'sales_order', 'key': {'id': 20}}", "not_selected"),
                        Map.entry(
                                "{'update': 'sales_order', 'key': {'id': 10}, 'set': {'customer_id': 2}}",
                                "forbidden_reference"),
                        Map.entry(
                                "{'insert': 'order_line', 'values': {'order_id': 20, 'product_id': 1, 'quantity': 1}}",
                                "forbidden_reference"),
                        Map.entry(
                                "{'insert': 'order_line', 'values': {'order_id': 10, 'product_id': 2, 'quantity': 1}}",
                                "forbidden_reference"))
                .forEach((operations, cause) -> assertThat(fixture.decideWrite("1", "[" + operations + "]"))
                        .as(operations)
                        .startsWith("rejected " + cause + ": "));

        assertThat(readAllRows()).isEqualTo(before);
    }

    @Test
    void foreignAndMissingRowsGetTheSameReason() throws SQLException {
        fixture.install(SHOP_SCHEMA, SHOP_RULES);

        for (String operations : List.of(
                ORDER,
                "[{'update': 'customer', 'key': {'id': %s}, 'set': {'email': ''}, 'expect': {'phone': '200'}}]",
                "[{'update': 'customer', 'key': {'id': %s}, 'set': {'email': ''}, 'expect': {'phone': '201'}}]")) {
            assertThat(fixture.decideWrite("1", operations.replace("%s", "2")))
                    .startsWith("rejected")
                    .isEqualTo(fixture.decideWrite("1", operations.replace("%s", "99")));
        }
    }

    @Test
    void initWithdrawsAPermissionAtOnce() throws SQLException {
        fixture.install(SHOP_SCHEMA, SHOP_RULES);
        assertThat(fixture.decideWrite("1", formatOrder(1))).startsWith("applied");

        fixture.installRules(SHOP_SELECTION);

        assertThat(fixture.decideWrite("1", formatOrder(1))).startsWith("rejected not_permitted");
    }

    @Test
    void sourceThatNeverHadWritesStoresNothing() throws SQLException {
        fixture.install(SHOP_SCHEMA, SHOP_SELECTION);

        assertThat(fixture.submitWrites("1", fixture.createWrite(formatOrder(1))))
                .failsWithin(WriteFixture.TIMEOUT);
        assertThat(source.queryLong("SELECT count(*) FROM slicerelay.write_log"))
                .isZero();
    }

    @Test
    void reassignmentThatCommitsFirstRejectsTheWrite() throws SQLException {
        fixture.install(SHOP_SCHEMA + "INSERT INTO sales_order VALUES (10, 1)", SHOP_RULES);
        OfficeWrite write =
                fixture.createWrite("[{'update': 'sales_order', 'key': {'id': 10}, 'set': {'note': 'late'}}]");
        try (Connection headOffice = fixture.beginTransaction("UPDATE customer SET branch_id = 2 WHERE id = 1")) {
            CompletableFuture<Void> result = fixture.submitWrites("1", write);
            fixture.awaitLockWait();
            headOffice.commit();
            WriteFixture.awaitResult(result);
        }

        assertThat(fixture.readReceipt(write)).startsWith("rejected not_selected");
    }

    @Test
    void reassignmentWaitsForAWriteThatHasPassedItsCheck() throws SQLException {
        fixture.install(SHOP_SCHEMA + """
                INSERT INTO sales_order VALUES (10, 1);
                CREATE SEQUENCE gate;
                CREATE FUNCTION wait_for_gate(office integer) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
                    -- Only the slow lane leaves time to look.
                    IF current_setting('statement_timeout') = '1min' THEN PERFORM setval('gate', 2); END IF;
                    WHILE (SELECT last_value FROM gate) < 3 LOOP PERFORM pg_sleep(0.01); END LOOP;
                END $$""", SHOP_RULES + "  - {function: wait_for_gate}");
        OfficeWrite write = fixture.createWrite(
                "[{'update': 'sales_order', 'key': {'id': 10}, 'set': {'note': 'first'}}, {'call': 'wait_for_gate'}]");
        CompletableFuture<Void> result = fixture.submitWrites("1", write);
        fixture.awaitCondition("SELECT last_value = 2 FROM gate");

        assertThat(source.queryRows("SELECT id FROM customer WHERE id = 1 FOR NO KEY UPDATE SKIP LOCKED"))
                .isEmpty();

        source.execute("SELECT setval('gate', 3)");
        WriteFixture.awaitResult(result);
        assertThat(fixture.readReceipt(write)).startsWith("applied");
    }

    @Test
    void insertMayNameARowThatQualifiedAtItsPositionAndThenItsOwnRow() throws SQLException {
        fixture.install(SHOP_SCHEMA, SHOP_RULES);
        fixture.history = (question, maySearch) -> {
            boolean wasHeld = question.position().equals(fixture.getPosition())
                    && question.key().containsValue("2");
            return maySearch ? wasHeld ? Answer.YES : Answer.NO : Answer.UNKNOWN;
        };
        String line = "[{'insert': 'order_line', 'values': {'order_id': 1, 'product_id': 1, 'quantity': 1}}]";

        assertThat(fixture.decideWrite("1", "[{'insert': 'sales_order', 'values': {'id': 1, 'customer_id': ' 02'}}]"))
                .startsWith("applied");
        assertThat(fixture.decideWrite("1", line)).startsWith("applied");
        assertThat(fixture.decideWrite("3", line)).startsWith("rejected forbidden_reference");
        assertThat(fixture.decideWrite("1", "[{'delete': 'sales_order', 'key': {'id': 1}}]"))
                .startsWith("rejected not_selected");
    }

    @Test
    void writeMayChangeTheRowThatItHasInsertedForAReassignedCustomer() throws SQLException {
        fixture.install(SHOP_SCHEMA + "INSERT INTO sales_order VALUES (20, 2)", SHOP_RULES);
        fixture.history = (_, _) -> Answer.YES;
        String operations = """
                [{'insert': 'sales_order', 'values': {'customer_id': 2}},
                 {'update': 'sales_order', 'key': {'id': KEY}, 'set': {'note': 'gift'}}]""";

        assertThat(fixture.decideWrite("1", operations.replace("KEY", "{'from': 0, 'column': 'id'}")))
                .startsWith("applied");
        assertThat(fixture.decideWrite("1", operations.replace("KEY", "20"))).startsWith("rejected not_selected");
        assertThat(source.queryRows("SELECT coalesce(note, '') FROM sales_order ORDER BY id"))
                .containsExactly("gift", "");
    }

    @Test
    void insertOfADeferredDuplicateGivesNoRightToTheOtherRow() throws SQLException {
        fixture.install("""
                CREATE TABLE branch (id integer PRIMARY KEY);
                CREATE TABLE note (id integer PRIMARY KEY DEFERRABLE, branch_id integer);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO note VALUES (1, 2)""", """
                offices: branch
                rules: [{table: note, office_column: branch_id}]
                writes: [{table: note, insert: true, delete: true}]
                """);

        assertThat(fixture.decideWrite(
                        "1", "[{'insert': 'note', 'values': {'id': 1}}, {'delete': 'note', 'key': {'id': 1}}]"))
                .startsWith("rejected");
        assertThat(source.queryRows("SELECT branch_id FROM note")).containsExactly("2");
    }

    @Test
    void referenceToTheOfficesTableIsTheOfficeColumnOfATableThatOnlyGoesUp() throws SQLException {
        fixture.install(
                SHOP_SCHEMA
                        + "CREATE TABLE request (sender integer REFERENCES branch, recipient integer REFERENCES branch)",
                SHOP_SELECTION.replace("rules:\n", "rules:\n  - {table: branch, all_offices: true}\n")
                        + "writes: [{table: till_event, insert: true}, {table: request, insert: true, office_column: sender}]");

        assertThat(fixture.decideWrite("1", "[{'insert': 'till_event', 'values': {'branch_id': 2}}]"))
                .startsWith("rejected not_permitted");
        assertThat(fixture.decideWrite(
                        "1",
                        "[{'insert': 'till_event', 'values': {}}, {'insert': 'request', 'values': {'recipient': 2}}]"))
                .startsWith("applied");
        assertThat(source.queryRows(
                        "SELECT branch_id::text FROM till_event UNION ALL SELECT request::text FROM request"))
                .containsExactly("1", "(1,2)");
    }

    @Test
    void keyThatTheOfficeHasDeletedIsNoLongerItsOwn() throws SQLException {
        fixture.install(SHOP_SCHEMA, SHOP_RULES);
        assertThat(fixture.decideWrite("1", """
                [{'insert': 'sales_order', 'values': {'id': 7, 'customer_id': 1}}, {'delete': 'sales_order', 'key': {'id': 7}}]""")).startsWith("applied");
        source.execute("INSERT INTO sales_order VALUES (7, 2)");

        assertThat(fixture.decideWrite(
                        "1", "[{'insert': 'order_line', 'values': {'order_id': 7, 'product_id': 1, 'quantity': 1}}]"))
                .startsWith("rejected forbidden_reference");
    }

    @Test
    void keyThatACascadeHasFreedIsNoLongerTheOfficesOwn() throws SQLException {
        fixture.install(
                SHOP_SCHEMA + """
                        ALTER TABLE sales_order DROP CONSTRAINT sales_order_customer_id_fkey,
                            ADD FOREIGN KEY (customer_id) REFERENCES customer ON DELETE CASCADE;
                        CREATE TABLE complaint (line_id integer REFERENCES order_line)""",
                SHOP_RULES + "  - {table: customer, delete: true}\n  - {table: complaint, insert: true}");
        assertThat(fixture.decideWrite("1", """
                [{'insert': 'sales_order', 'values': {'id': 7, 'customer_id': 1}},
                 {'insert': 'order_line', 'values': {'id': 8, 'order_id': 7, 'product_id': 1, 'quantity': 1}}]""")).startsWith("applied");
        assertThat(source.queryLong("SELECT count(*) FROM slicerelay.inserted_row"))
                .isEqualTo(2);

        assertThat(fixture.decideWrite("1", "[{'delete': 'customer', 'key': {'id': 1}}]"))
                .startsWith("applied");

        source.execute("INSERT INTO sales_order VALUES (7, 2); INSERT INTO order_line VALUES (8, 7, 2, 1)");
        assertThat(fixture.decideWrite("1", "[{'insert': 'complaint', 'values': {'line_id': 8}}]"))
                .startsWith("rejected forbidden_reference");
        assertThat(source.queryLong("SELECT count(*) FROM slicerelay.inserted_row"))
                .isZero();
    }

    @Test
    void neitherAReassignedOwnRowNorADefaultPullsAnotherOfficesRow() throws Exception {
        fixture.install(
                SHOP_SCHEMA + """
                        CREATE TABLE address (id integer PRIMARY KEY);
                        CREATE TABLE visit (id serial PRIMARY KEY, branch_id integer, customer_id integer DEFAULT 2 REFERENCES customer,
                            product_id integer DEFAULT 3 REFERENCES product, address_id integer REFERENCES address)""",
                SHOP_RULES.replace("rules:\n", "rules:\n  - {table: visit, office_column: branch_id}\n")
                        + "  - {table: visit, insert: true, update: [customer_id]}\n  - {table: address, insert: true}");
        assertThat(fixture.decideWrite(
                        "1",
                        "[{'insert': 'customer', 'values': {'id': 600}}, {'insert': 'address', 'values': {'id': 1}}]"))
                .startsWith("applied");
        source.execute("UPDATE customer SET branch_id = 2 WHERE id = 600");

        assertThat(fixture.decideWrite(
                        "1", "[{'insert': 'visit', 'values': {'id': 100, 'customer_id': 1, 'address_id': 1}}]"))
                .startsWith("applied");
        OfficeWrite order = fixture.createWrite(formatOrder(600));
        assertThat(fixture.decideWrites("1", order).getFirst()).startsWith("rejected unproven_reference");
        assertThat(fixture.retryWrite(order)).startsWith("applied");
        assertThat(fixture.decideWrite("2", "[{'insert': 'visit', 'values': {}}]"))
                .startsWith("applied");
        for (String operation : List.of(
                "{'insert': 'visit', 'values': {'customer_id': 600}}",
                "{'update': 'visit', 'key': {'id': 100}, 'set': {'customer_id': 600}}",
                "{'insert': 'visit', 'values': {}}")) {
            assertThat(fixture.decideWrite("1", "[" + operation + "]"))
                    .as(operation)
                    .startsWith("rejected forbidden_reference");
        }
    }

    @Test
    void retryAcceptsAnUnprovenReferenceButNeverADisprovenOne() throws Exception {
        fixture.install(SHOP_SCHEMA, SHOP_RULES);
        OfficeWrite disproven = fixture.createWrite(formatOrder(2));
        assertThat(fixture.decideWrites("1", disproven).getFirst()).startsWith("rejected forbidden_reference");
        fixture.history = SliceHistory.EMPTY;
        OfficeWrite unproven = fixture.createWrite(formatOrder(2));
        assertThat(fixture.decideWrites("1", unproven).getFirst()).startsWith("rejected unproven_reference");

        assertThat(fixture.retryWrite(unproven)).startsWith("applied");
        assertThat(fixture.retryWrite(disproven)).startsWith("rejected forbidden_reference");
        assertThat(fixture.retryWrite(disproven)).startsWith("rejected forbidden_reference");
    }

    @Test
    void followsRecursiveRulesFiltersAndParentRules() throws SQLException {
        fixture.install("""
                CREATE TABLE branch (id integer PRIMARY KEY);
                CREATE TABLE team (id integer PRIMARY KEY, parent_id integer REFERENCES team, is_open boolean DEFAULT true, name text);
                CREATE TABLE branch_team (branch_id integer REFERENCES branch, team_id integer REFERENCES team, PRIMARY KEY (branch_id, team_id));
                CREATE TABLE shift (id serial PRIMARY KEY, branch_id integer, team_id integer REFERENCES team);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO team VALUES (1, NULL), (2, 1), (3, 2), (4, 3), (5, 1), (8, 9), (9, 8);
                INSERT INTO team VALUES (6, 2, false), (7, 6, true);
                INSERT INTO branch_team VALUES (1, 2), (2, 5)""", """
                offices: branch
                rules:
                  - {table: branch_team, office_column: branch_id}
                  - {table: team, parent_of: branch_team}
                  - {table: team, child_of: team, where: is_open}
                writes:
                  - {table: team, update: [name], insert: true}
                  - {table: branch_team, insert: true}
                  - {table: shift, insert: true, office_column: branch_id}
                """);

        for (int team = 1; team <= 9; team++) {
            boolean isSelected = team >= 2 && team <= 4;
            assertThat(fixture.decideWrite(
                            "1", "[{'update': 'team', 'key': {'id': " + team + "}, 'set': {'name': 'x'}}]"))
                    .as("update of team %d", team)
                    .startsWith(isSelected ? "applied" : "rejected not_selected");
            assertThat(fixture.decideWrite("1", "[{'insert': 'shift', 'values': {'team_id': " + team + "}}]"))
                    .as("reference to team %d", team)
                    .startsWith(isSelected || team == 1 ? "applied" : "rejected forbidden_reference");
        }
        // Team 1 is only referenced. Selecting it would bring team 5.
        assertThat(fixture.decideWrite("1", "[{'insert': 'branch_team', 'values': {'team_id': 1}}]"))
                .startsWith("rejected forbidden_reference");
        assertThat(fixture.decideWrite("1", """
                [{'insert': 'team', 'values': {'id': 20, 'parent_id': 20}}, {'insert': 'branch_team', 'values': {'team_id': 20}}]""")).startsWith("applied");
    }

    @Test
    void declaredAndGeneratedReferencesPullNoForeignRow() throws SQLException {
        fixture.install(SHOP_SCHEMA + """
                CREATE TABLE note (id serial PRIMARY KEY, branch_id integer, kind text, subject_id integer, data jsonb,
                    product_id integer GENERATED ALWAYS AS ((data ->> 'product')::integer) STORED REFERENCES product);
                CREATE TABLE payment (id integer PRIMARY KEY, order_id bigint);
                INSERT INTO note (id, branch_id, kind, subject_id) VALUES (100, 1, 'other', 2);
                INSERT INTO payment VALUES (1, 77)""", """
                offices: branch
                rules:
                  - {table: customer, office_column: branch_id}
                  - {table: stock, office_column: branch_id}
                  - {table: note, office_column: branch_id}
                  - {table: sales_order, child_of: customer}
                  - {table: payment, child_of: sales_order}
                references:
                  - {table: note, columns: [subject_id], parent: customer, where: "kind = 'customer'"}
                  - {table: payment, columns: [order_id], parent: sales_order}
                writes:
                  - {table: note, insert: true, update: [kind]}
                  - {table: sales_order, insert: true}
                """);

        for (String operation : List.of(
                "{'insert': 'note', 'values': {'kind': 'customer', 'subject_id': 2}}",
                "{'insert': 'note', 'values': {'kind': 'customer', 'subject_id': 3}}",
                "{'update': 'note', 'key': {'id': 100}, 'set': {'kind': 'customer'}}",
                "{'insert': 'note', 'values': {'data': {'product': 2}}}",
                "{'insert': 'sales_order', 'values': {'id': 77, 'customer_id': 1}}")) {
            assertThat(fixture.decideWrite("1", "[" + operation + "]"))
                    .as(operation)
                    .matches("rejected \\w+_reference.*");
        }
        assertThat(fixture.decideWrite("1", """
                [{'insert': 'note', 'values': {'kind': 'other', 'subject_id': 2, 'data': {'product': 1}}},
                 {'insert': 'note', 'values': {'kind': 'customer', 'subject_id': 1}},
                 {'insert': 'sales_order', 'values': {'id': 78, 'customer_id': 1}}]""")).startsWith("applied");
    }

    @Test
    void cascadeChangesOnlySelectedRows() throws SQLException {
        fixture.install("""
                CREATE TABLE branch (id integer PRIMARY KEY);
                CREATE TABLE project (id integer PRIMARY KEY, branch_id integer);
                CREATE TABLE task (id integer PRIMARY KEY, branch_id integer, project_id integer REFERENCES project ON DELETE CASCADE);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO project VALUES (1, 1), (2, 1);
                INSERT INTO task VALUES (1, 1, 1), (2, 1, 2), (3, 2, 2)""", """
                offices: branch
                rules: [{table: project, office_column: branch_id}, {table: task, office_column: branch_id}]
                writes: [{table: project, delete: true}, {table: task, delete: true}]
                """);

        assertThat(fixture.decideWrite("1", "[{'delete': 'project', 'key': {'id': 1}}]"))
                .startsWith("applied");
        assertThat(fixture.decideWrite("1", "[{'delete': 'project', 'key': {'id': 2}}]"))
                .startsWith("rejected not_permitted");
        assertThat(source.queryRows("SELECT id FROM task ORDER BY id")).containsExactly("2", "3");

        source.execute("CREATE TABLE audit (task_id integer REFERENCES task ON DELETE SET NULL)");
        assertThat(fixture.decideWrite("1", "[{'delete': 'task', 'key': {'id': 2}}]"))
                .contains("has suspended the delete");
    }
}
