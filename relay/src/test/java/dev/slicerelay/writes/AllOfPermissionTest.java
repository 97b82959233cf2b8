package dev.slicerelay.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class AllOfPermissionTest {
    /** Product 3 is in the slice of office 1, but only as a referenced row. */
    private static final String SCHEMA = """
            CREATE TABLE branch (id integer PRIMARY KEY);
            CREATE TABLE price_list (id integer PRIMARY KEY, branch_id integer);
            CREATE TABLE product (id integer PRIMARY KEY, branch_id integer, successor_id integer REFERENCES product);
            CREATE TABLE price (id integer PRIMARY KEY, list_id integer REFERENCES price_list, product_id integer REFERENCES product, amount integer);
            CREATE TABLE supplier (id integer PRIMARY KEY, list_id integer REFERENCES price_list);
            CREATE TABLE remark (id integer PRIMARY KEY, branch_id integer, product_id integer REFERENCES product, supplier_id integer REFERENCES supplier);
            INSERT INTO branch VALUES (1), (2);
            INSERT INTO price_list VALUES (1, 1), (2, 2);
            INSERT INTO product VALUES (1, 1, 3), (2, 2, NULL), (3, 2, NULL);
            INSERT INTO price VALUES (11, 1, 1), (12, 1, 2), (13, 1, 3), (21, 2, 1);
            INSERT INTO supplier VALUES (1, 1), (2, 1);
            INSERT INTO remark VALUES (1, 1, 1, 1);
            """;

    private static final String SELECTION = """
            offices: branch
            rules:
              - {table: price_list, office_column: branch_id}
              - {table: product, office_column: branch_id}
              - {table: price, all_of: [{child_of: price_list}, {child_of: product}]}
              - {table: remark, all_of: [{office_column: branch_id}, {child_of: product}]}
              - {table: supplier, all_of: [{parent_of: remark}, {child_of: price_list}]}
            """;

    private static final String WRITES = """
            writes:
              - {table: price, insert: true, update: [amount, product_id], delete: true}
              - {table: remark, insert: true}
            """;

    @RegisterExtension
    private final WriteFixture fixture = new WriteFixture();

    @Test
    void updatesOnlyRowsThatEverySelectorSelects() throws SQLException {
        fixture.install(SCHEMA, SELECTION + WRITES);

        for (int id : new int[] {12, 13, 21}) {
            assertThat(decide("'update': 'price', 'key': {'id': " + id + "}, 'set': {'amount': 1}"))
                    .startsWith("rejected not_selected");
            assertThat(decide("'delete': 'price', 'key': {'id': " + id + "}")).startsWith("rejected not_selected");
        }
        assertThat(decide("'update': 'price', 'key': {'id': 11}, 'set': {'amount': 1}"))
                .startsWith("applied");
        assertThat(fixture.database.queryRows("SELECT id FROM price WHERE amount = 1"))
                .containsExactly("11");
    }

    @Test
    void referenceOfNestedSelectorMustNameSelectedRow() throws SQLException {
        fixture.install(SCHEMA, SELECTION + WRITES);

        for (String operation : new String[] {
            "'insert': 'price', 'values': {'id': 5, 'list_id': 2, 'product_id': 1}",
            "'insert': 'price', 'values': {'id': 5, 'list_id': 1, 'product_id': 3}",
            "'update': 'price', 'key': {'id': 11}, 'set': {'product_id': 3}",
            "'insert': 'remark', 'values': {'id': 5, 'product_id': 1, 'supplier_id': 2}"
        }) {
            assertThat(decide(operation)).as(operation).startsWith("rejected forbidden_reference");
        }
        assertThat(decide("'insert': 'remark', 'values': {'id': 5, 'product_id': 1, 'branch_id': 2}"))
                .startsWith("rejected not_permitted");
        assertThat(decide("'insert': 'price', 'values': {'id': 5, 'list_id': 1, 'product_id': 1}"))
                .startsWith("applied");
        assertThat(decide("'insert': 'remark', 'values': {'id': 5, 'product_id': 1, 'supplier_id': 1}"))
                .startsWith("applied");
        assertThat(fixture.database.queryRows("SELECT branch_id FROM remark WHERE id = 5"))
                .containsExactly("1");
    }

    @Test
    void initRefusesWritesThatDependOnTwoRecursiveSelectors() throws SQLException {
        String rules = SELECTION + "  - {table: product, all_of: [{child_of: product}, {parent_of: product}]}\n";
        fixture.install(SCHEMA, rules);

        assertThatThrownBy(() -> fixture.installRules(rules + WRITES))
                .hasMessageContainingAll("line 8", "2 selectors of its all_of depend on table product");
    }

    private String decide(String operation) {
        return fixture.decideWrite("1", "[{" + operation + "}]");
    }
}
