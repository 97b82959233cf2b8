package dev.slicerelay.rules.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.compile.ReferenceSuggester.Suggestion;
import dev.slicerelay.rules.compile.RulesFixture;
import dev.slicerelay.rules.plan.RulesPlan.ReferenceCost;
import dev.slicerelay.rules.plan.RulesPlan.RowCounts;
import dev.slicerelay.rules.query.SliceQuery;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class ReferencePlanTest {
    @AutoClose
    private final RulesFixture fixture = new RulesFixture();

    ReferencePlanTest() throws SQLException {}

    private RulesPlan createPlan(String rules) throws SQLException {
        return Planner.createPlan(
                fixture.getSource(),
                RulesFixture.parseRules(rules),
                fixture.compileRules(rules).definition(),
                null,
                List.of());
    }

    @Test
    void suggestsEntriesThatCompile() throws SQLException {
        fixture.resetSchema("""
                CREATE TABLE shop_addresses (id int PRIMARY KEY, country_id int);
                CREATE TABLE shop_countries (id int PRIMARY KEY, name text UNIQUE);
                CREATE TABLE shop_orders (id int PRIMARY KEY, branch_id int REFERENCES branch, bill_address_id int, external_id int, name text);
                CREATE TABLE shop_line_items (id int PRIMARY KEY, order_id int, product_sku text, category_id text);
                CREATE TABLE shop_products (id int PRIMARY KEY, sku text UNIQUE, category_id int, person_id int);
                CREATE TABLE shop_categories (id int PRIMARY KEY, parent_id int);
                CREATE TABLE people (person_id int PRIMARY KEY, seqno int, version text);
                CREATE TABLE script (seqno int PRIMARY KEY);
                CREATE TABLE schema_migrations (version text PRIMARY KEY);
                CREATE TABLE "Note: 1" (id int PRIMARY KEY, subject_type text, subject_id int, "lineItemId" int);
                INSERT INTO branch VALUES (1);
                INSERT INTO shop_orders VALUES (1, 1);
                INSERT INTO "Note: 1" VALUES (1, 'Shop::Order', 1), (2, 'App\\Models\\Order', 1), (3, 'Person', 1), (4, 'Unknown', 1)
                """);
        String rules = "  - {table: shop_orders, office_column: branch_id}\n";
        RulesPlan plan = createPlan(rules);
        assertThat(plan.tables()).hasSize(2);
        assertThat(plan.suggestions())
                .extracting(Suggestion::entry)
                .containsExactlyInAnyOrder(
                        "- {table: \"Note: 1\", columns: [subject_id], parent: shop_orders, where: \"subject_type IN ('App\\\\Models\\\\Order', 'Shop::Order')\"}",
                        "- {table: \"Note: 1\", columns: [subject_id], parent: people, where: \"subject_type = 'Person'\"}",
                        "- {table: \"Note: 1\", columns: [lineItemId], parent: shop_line_items}",
                        "- {table: shop_addresses, columns: [country_id], parent: shop_countries}",
                        "- {table: shop_categories, columns: [parent_id], parent: shop_categories}",
                        "- {table: shop_line_items, columns: [order_id], parent: shop_orders}",
                        "- {table: shop_line_items, columns: [product_sku], parent: shop_products, parent_columns: [sku]}",
                        "- {table: shop_orders, columns: [bill_address_id], parent: shop_addresses}",
                        "- {table: shop_products, columns: [category_id], parent: shop_categories}",
                        "- {table: shop_products, columns: [person_id], parent: people}");

        RulesPlan pasted = createPlan(rules + "  - {table: 'Note: 1', child_of: shop_orders}\nreferences:\n"
                + plan.suggestions().stream().map(Suggestion::entry).collect(Collectors.joining("\n")));
        assertThat(pasted.suggestions()).isEmpty();
        assertThat(pasted.offices().getFirst().tables()).hasSize(9).contains(new RowCounts("Note: 1", 2, 2, 0));
    }

    @Test
    void ranksReferencesByTheTablesThatTheyBring() throws SQLException {
        fixture.resetSchema("""
                CREATE TABLE menu (id int PRIMARY KEY);
                CREATE TABLE role (id int PRIMARY KEY, menu_id int REFERENCES menu);
                CREATE TABLE staff (id int PRIMARY KEY, role_id int REFERENCES role);
                CREATE TABLE orders (id int PRIMARY KEY, branch_id int, created_by int REFERENCES staff, updated_by int REFERENCES staff)
                """);
        assertThat(createPlan("- {table: orders, office_column: branch_id}").referenceCosts())
                .containsExactly(
                        new ReferenceCost("orders", List.of("created_by"), "staff", 3, 0, 3),
                        new ReferenceCost("orders", List.of("updated_by"), "staff", 3, 0, 3),
                        new ReferenceCost("staff", List.of("role_id"), "role", 2, 2, 2),
                        new ReferenceCost("role", List.of("menu_id"), "menu", 1, 1, 1));
    }

    @Test
    void listsNearestReferencesFirstAndNotesRulesThatSelectNothing() throws SQLException {
        fixture.resetSchema("""
                CREATE TABLE staff (id int PRIMARY KEY, created_by int REFERENCES staff, updated_by int REFERENCES staff);
                CREATE TABLE orders (id int PRIMARY KEY, branch_id int, created_by int REFERENCES staff);
                CREATE TABLE shift (id int PRIMARY KEY, staff_id int REFERENCES staff)
                """);
        List<RulesPlan.TablePlan> tables = createPlan(
                        "- {table: orders, office_column: branch_id}\n- {table: shift, child_of: staff}")
                .tables();
        assertThat(tables.getFirst().reasons()).hasSize(4);
        assertThat(tables.getFirst().abbreviateReasons())
                .containsExactly(
                        "referenced by orders via [created_by]",
                        "referenced by shift via [staff_id]",
                        "and 2 more references");
        assertThat(tables.getLast().abbreviateReasons().getLast())
                .contains("selects nothing, because staff has no rule");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "CREATE INDEX ON node (link_id); CREATE INDEX ON link (node_id)"})
    void deepRecursionNeedsFewStatements(String indexes) throws SQLException {
        fixture.resetSchema("""
                CREATE TABLE node (id int PRIMARY KEY, branch_id int, link_id int, is_linked boolean);
                CREATE TABLE link (id int PRIMARY KEY, node_id int REFERENCES node);
                INSERT INTO branch VALUES (1);
                INSERT INTO node SELECT id, (id = 1000)::int, id - 1, id <> 101 FROM generate_series(1, 3000) id;
                INSERT INTO link SELECT id, id FROM node;
                """ + indexes);
        Definition definition = fixture.compileRules("""
                - {table: node, office_column: branch_id}
                - {table: node, child_of: link}
                - {table: link, child_of: node, where: id <> 2500}
                references:
                - {table: node, columns: [link_id], parent: link, where: is_linked}
                """).definition();
        try (Connection connection = fixture.getSource().openConnection()) {
            connection.setAutoCommit(false);
            SliceQuery slice = SliceQuery.evaluate(connection, definition, "1", 0);
            assertThat(slice.getRowCount(definition.schema().resolveTable("node")))
                    .isEqualTo(2400);
            assertThat(slice.getRowCount(definition.schema().resolveTable("link")))
                    .isEqualTo(2399);
            long commandCount = Sql.queryLong(connection, "INSERT INTO public.branch VALUES (2) RETURNING cmin::text");
            assertThat(commandCount).isLessThan(500);
            connection.rollback();
        }
    }
}
