package dev.slicerelay.rules.compile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.syntax.RulesFile;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class RulesRewriterTest {
    private static final String RULES = """
            # A comment with a supplementary character: \uD835\uDD38
            offices: branch
            rules:
              - table: &price Price
                where: >
                  state <> 'void' AND label <> 'it''s "state"' AND id > -1
                  AND sold_at > now() - interval '1 day'

                office_column: branch_id # kept
              - {table: line, child_of: *price, via: price_id}
              - {table: product, parent_of: price, via: [product_id]}
            references:
              - {table: line, columns: code, parent: maker, parent_columns: [code], where: id > 0}
            tables:
              staff: {exclude: true}
              line: {include_columns: [id, price_id, code], max_removal_percent: 50}
              product: &secrets
                exclude_columns:
                  - cost
              maker: *secrets
              price: {exclude_columns: cost}
            """;

    @AutoClose
    private final RulesFixture fixture = new RulesFixture();

    private Compilation installed;

    RulesRewriterTest() throws SQLException {}

    @BeforeEach
    void installRules() throws SQLException {
        fixture.resetSchema("""
                CREATE TYPE state AS ENUM ('open', 'void');
                CREATE TABLE staff (id int PRIMARY KEY);
                CREATE TABLE maker (id int PRIMARY KEY, code int UNIQUE, cost int);
                CREATE TABLE product (id int PRIMARY KEY, cost int, tax int GENERATED ALWAYS AS (cost / 5) STORED);
                CREATE TABLE price (id int PRIMARY KEY, branch_id int, product_id int REFERENCES product,
                    staff_id int REFERENCES staff, state state, label text, sold_at timestamptz, cost int);
                CREATE TABLE line (id int PRIMARY KEY, price_id int REFERENCES price, code int, note text)""");
        installed = RulesCompiler.rebind(fixture.getConnection(), RulesFile.parse(RULES), null);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE branch RENAME TO shop; ALTER TABLE price RENAME TO \"a: b\"; ALTER TABLE staff RENAME TO person",
                "ALTER TABLE line RENAME TO item; ALTER TABLE item RENAME code TO maker_code; ALTER TABLE maker RENAME code TO number",
                "ALTER TABLE line RENAME price_id TO parent_id; ALTER TABLE price RENAME product_id TO item_id",
                "ALTER TABLE price RENAME branch_id TO shop_id; ALTER TABLE price RENAME state TO \"Order\"; ALTER TABLE line RENAME id TO number",
                "ALTER TYPE state RENAME VALUE 'void' TO 'won''t'",
                "CREATE SCHEMA archive; ALTER TABLE maker SET SCHEMA archive",
                "ALTER TABLE product RENAME cost TO expense",
                "ALTER TABLE maker RENAME cost TO expense; ALTER TABLE maker RENAME TO vendor",
                "ALTER TABLE product RENAME cost TO old_cost; ALTER TABLE product ADD cost int",
                "ALTER TABLE maker RENAME cost TO old_cost; ALTER TABLE maker ADD cost int",
                "ALTER TABLE price RENAME cost TO old_cost; ALTER TABLE price ADD cost int",
                "ALTER TABLE price RENAME TO offer; CREATE VIEW price AS TABLE offer"
            })
    void rewrittenFileCompilesToTheInstalledDefinition(String migration) throws SQLException {
        fixture.executeScript(migration);
        Compilation followed =
                RulesCompiler.compile(fixture.getConnection(), RulesFile.parse(RULES), installed.bindings());

        String text = rewriteRules(installed);

        assertThat(text).isNotEqualTo(RULES).contains("# A comment", " # kept").isEqualTo(rewriteRules(followed));
        Definition actual = RulesCompiler.rebind(fixture.getConnection(), RulesFile.parse(text), followed.bindings())
                .definition();
        // The name of a declared reference comes from the file's text.
        assertThat(actual.schema())
                .as(text)
                .usingRecursiveComparison()
                .ignoringFields("foreignKeys.name")
                .isEqualTo(followed.definition().schema());
        assertThat(listSignatures(actual)).isEqualTo(listSignatures(followed.definition()));
    }

    @Test
    void keepsTheTextUnlessAnObjectWasRenamed() throws SQLException {
        assertThat(rewriteRules(installed)).isEqualTo(RULES);
        fixture.executeScript("DROP TABLE line, maker; ALTER TABLE price DROP label, DROP cost");
        assertThat(rewriteRules(installed)).isEqualTo(RULES);
    }

    private static List<String> listSignatures(Definition definition) {
        return definition.rules().stream()
                .map(rule -> rule.table() + " " + rule.selector() + rule.getFilterSignature())
                .toList();
    }

    private String rewriteRules(Compilation compilation) throws SQLException {
        return RulesRewriter.updateNames(fixture.getConnection(), RULES, compilation.bindings());
    }
}
