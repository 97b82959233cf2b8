package dev.slicerelay.rules.compile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.SelectionAnalysis;
import dev.slicerelay.rules.catalog.CatalogReader;
import dev.slicerelay.rules.query.MembershipSql;
import dev.slicerelay.rules.query.SliceQuery;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.oracle.SliceOracle;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class AllOfTest {
    /** The sum of {@code 1 << id} identifies a set of rows. */
    private static final String GRAPH_SCHEMA = """
            CREATE TABLE kind (id int PRIMARY KEY, branch_id int, flag int);
            CREATE TABLE node (id int PRIMARY KEY, branch_id int, flag int, parent_id int REFERENCES node, kind_id int);
            CREATE TABLE link (id int PRIMARY KEY, branch_id int, flag int, from_id int REFERENCES node, to_id int REFERENCES node);
            INSERT INTO branch VALUES (1), (2);
            """;

    private static final String REFERENCES = """
            references:
              - {table: node, columns: [kind_id], parent: kind, where: flag <> 3}
            """;

    private static final Map<String, List<String>> SELECTORS = Map.of(
            "kind", List.of("office_column: branch_id", "parent_of: node", "office_column: flag"),
            "node",
                    List.of(
                            "office_column: branch_id",
                            "child_of: kind",
                            "child_of: node",
                            "parent_of: node",
                            "parent_of: link, via: [from_id]",
                            "parent_of: link, via: [to_id]"),
            "link",
                    List.of(
                            "office_column: branch_id",
                            "all_offices: true",
                            "child_of: node, via: [from_id]",
                            "child_of: node, via: [to_id]"));

    @AutoClose
    private final RulesFixture fixture = new RulesFixture();

    AllOfTest() throws SQLException {
        fixture.resetSchema(GRAPH_SCHEMA);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            all_of: []                                        | must be a list of selectors
            all_of: {child_of: node}                          | must be a list of selectors
            all_of: [node]                                    | must be a mapping
            all_of: [{}]                                      | a selector of all_of needs exactly one of
            all_of: [{child_of: node, office_column: flag}]   | a selector of all_of needs exactly one of
            all_of: [{child_of: node, where: flag = 1}]       | put them beside all_of
            all_of: [{child_off: node}]                       | child_of
            all_of: [{child_of: node}], via: [from_id]          | needs child_of or parent_of
            all_of: [{child_of: node}], child_of: node        | needs exactly one of
            all_of: [{child_of: node}, {office_column: flag}] | select one with via
            all_of: [{office_column: flags}, {child_of: nod}] | flags
            """)
    void refusesBadSelectors(String selector, String message) {
        assertThatThrownBy(() ->
                        fixture.compileRules("- {table: node, all_offices: true}\n- {table: link, " + selector + "}"))
                .hasMessageContainingAll("line 4", message);
    }

    @Test
    void definitionIdIgnoresOrderNestingAndRepetition() throws SQLException {
        long expected = computeId("all_of: [{child_of: node}, {office_column: flag}]");

        assertThat(computeId("all_of: [{office_column: flag}, {all_of: [{child_of: node}, {office_column: flag}]}]"))
                .isEqualTo(expected);
        assertThat(computeId("all_of: [{child_of: node}, {all_offices: true}]"))
                .isEqualTo(computeId("child_of: node"))
                .isNotEqualTo(expected);
    }

    private long computeId(String selector) throws SQLException {
        return fixture.compileRules("- {table: node, " + selector + "}")
                .definition()
                .id();
    }

    @Test
    void nestedNamesFollowRenames() throws SQLException {
        String rules = """
                - {table: link, office_column: branch_id}
                - {table: node, all_of: [{parent_of: link, via: [to_id]}, {all_of: [{office_column: flag}]}]}
                """;
        Compilation compilation = fixture.compileRules(rules);
        fixture.executeScript(
                "ALTER TABLE link RENAME to_id TO end_id; ALTER TABLE link RENAME TO arc; ALTER TABLE node RENAME flag TO mark");

        RulesFile file = RulesFixture.parseRules(rules);
        assertThat(RulesCompiler.compile(fixture.getConnection(), file, compilation.bindings())
                        .definition()
                        .rules())
                .isEqualTo(compilation.definition().rules());
        assertThat(RulesRewriter.updateNames(fixture.getConnection(), file.getText(), compilation.bindings()))
                .isEqualTo(file.getText()
                        .replace("link", "arc")
                        .replace("to_id", "end_id")
                        .replace("flag", "mark"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "- {table: node, all_of: [{child_of: node}, {child_of: kind}]}",
                "- {table: link, all_of: [{child_of: node, via: [from_id]}, {child_of: node, via: [to_id]}]}\n- {table: node, child_of: node}"
            })
    void evaluatesDeepRecursion(String rule) throws SQLException {
        fixture.executeScript("""
                INSERT INTO kind VALUES (1, 1, 0), (2, 2, 0);
                INSERT INTO node SELECT id, CASE id WHEN 0 THEN 1 END, 0, nullif(id - 1, -1), 1 + id / 50 FROM generate_series(0, 59) id;
                INSERT INTO link SELECT id, NULL, 0, id, id / 2 FROM node""");

        assertQueriesMatchOracle("""
                - {table: kind, office_column: branch_id}
                - {table: link, office_column: branch_id}
                - {table: node, office_column: branch_id}
                - {table: node, parent_of: link, via: [to_id]}
                """ + rule + "\n");
    }

    @Test
    void queriesMatchOracleOnRandomRules() throws SQLException {
        Random random = new Random(1);
        fixture.executeScript("""
                SELECT setseed(0.5);
                INSERT INTO kind SELECT id, random() * 3, random() * 3 FROM generate_series(0, 9) id;
                INSERT INTO node SELECT id, random() * 3, random() * 3, random() * 39, random() * 10 FROM generate_series(0, 39) id;
                INSERT INTO link SELECT id, random() * 3, random() * 3, random() * 39, random() * 39 FROM generate_series(0, 59) id""");
        for (int trial = 0; trial < 40; trial++) {
            StringBuilder rules = new StringBuilder();
            for (String table : List.of("kind", "node", "link")) {
                List<String> selectors = requireNonNull(SELECTORS.get(table));
                rules.append("- {table: " + table + ", office_column: branch_id, where: flag < " + random.nextInt(4)
                        + "}\n");
                for (int count = random.nextInt(3); count > 0; count--) {
                    rules.append(random.ints(random.nextInt(1, 4), 0, selectors.size())
                            .mapToObj(index -> "{" + selectors.get(index) + "}")
                            .collect(Collectors.joining(
                                    ", ",
                                    "- {table: " + table + ", all_of: [",
                                    random.nextInt(3) == 0 ? "], where: flag = 0 OR flag > 1}\n" : "]}\n")));
                }
            }
            assertQueriesMatchOracle(rules.toString());
        }
    }

    /** Compares the slice that {@code verify} and {@code plan} compute, and the rows that the checks of writes accept. */
    private void assertQueriesMatchOracle(String rules) throws SQLException {
        Compilation compilation = fixture.compileRules(rules + REFERENCES);
        Definition definition = compilation.definition();
        Bindings bindings = Bindings.parseJson(compilation.bindings());
        Map<String, Long> expected = new SliceOracle(
                        fixture.getDatabase(),
                        RulesFixture.parseRules(rules + REFERENCES).getText())
                .sumOverSlice("1", "1::bigint << id");
        Connection connection = fixture.getConnection();
        SelectionAnalysis analysis = new SelectionAnalysis(definition);
        boolean isLinear = definition.rules().stream()
                .allMatch(rule -> analysis.listRecursiveLinks(rule).size() < 2);
        MembershipSql membership = new MembershipSql(
                definition,
                new Identities(CatalogReader.readCatalog(connection, bindings.createCatalogScope()), bindings)
                        .getCatalog());
        connection.setAutoCommit(false);
        try (SliceQuery slice = SliceQuery.evaluate(connection, definition, "1", 0)) {
            for (Table table : definition.listDeliveredTables()) {
                int index = definition.schema().tables().indexOf(table);
                List<String> fromClauses = new ArrayList<>(List.of(slice.getFromClause(index)));
                if (isLinear) {
                    fromClauses.add(SliceQuery.quoteTable(table) + " member WHERE "
                            + membership.formatInSlice(index, "member").replace("$1", "'1'"));
                }
                for (String fromClause : fromClauses) {
                    assertThat(Sql.queryLong(
                                    connection, "SELECT coalesce(sum(1::bigint << member.id), 0) FROM " + fromClause))
                            .as("%s%s", rules, fromClause)
                            .isEqualTo(expected.get(table.name()));
                }
            }
        } finally {
            connection.setAutoCommit(true);
        }
    }
}
