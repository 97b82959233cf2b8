package dev.slicerelay.rules.compile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two compilations give an id to two objects only if one continues the other. */
class IdentitiesTest {
    private static final String ITEM_RULE = "- {table: item, all_offices: true}\n";
    private static final String UNIT_RULE = "- {table: unit, all_offices: true}\n";

    @AutoClose
    private final RulesFixture fixture = new RulesFixture();

    IdentitiesTest() throws SQLException {}

    @BeforeEach
    void createSchema() throws SQLException {
        fixture.resetSchema(
                "CREATE TABLE item (id int PRIMARY KEY, code text, name text); CREATE TABLE unit (id int PRIMARY KEY)");
    }

    @Test
    void newInstallationMatchesSwappedColumnByName() throws SQLException {
        String rules = "- {table: item, all_offices: true, where: code IS NULL}";
        Compilation installed = fixture.compileRules(rules);
        fixture.executeScript("ALTER TABLE item RENAME code TO old_code; ALTER TABLE item ADD code text");
        Schema swapped = RulesCompiler.compile(
                        fixture.getConnection(), RulesFixture.parseRules(rules), installed.bindings())
                .definition()
                .getOfficeSchema();

        SchemaDiff diff = SchemaDiff.between(
                swapped, fixture.compileRules(rules).definition().getOfficeSchema());

        assertThat(List.of(0, 1, 2, 3)).map(diff.getTable(0)::getPreviousColumn).containsExactly(0, 3, 2, 1);
    }

    @Test
    void adoptionMatchesTablesByNameAfterMoveHasSwappedObjectIds() throws SQLException {
        Schema installed =
                fixture.compileRules(ITEM_RULE + UNIT_RULE).definition().getOfficeSchema();
        fixture.executeScript(
                "ALTER TABLE item RENAME TO old_item; ALTER TABLE unit RENAME TO item; ALTER TABLE old_item RENAME TO unit");
        Schema adopted =
                fixture.compileRules(ITEM_RULE + UNIT_RULE).definition().getOfficeSchema();

        assertThat(SchemaDiff.between(installed, adopted).getNextIndex(installed.resolveTable("item")))
                .isEqualTo(adopted.resolveTable("item"));
    }

    @Test
    void tableKeepsItsIdWhileRulesDoNotReachIt() throws SQLException {
        Compilation installed = fixture.compileRules(ITEM_RULE);
        Compilation withoutItem = rebindRules(UNIT_RULE, installed);
        fixture.executeScript("ALTER TABLE item RENAME TO article; ALTER TABLE article ADD weight int");

        assertThat(getTableId(rebindRules(ITEM_RULE.replace("item", "article"), withoutItem)))
                .isEqualTo(getTableId(installed));
    }

    @Test
    void unreachedTableDoesNotFollowItsName() throws SQLException {
        Compilation withoutItem = rebindRules(UNIT_RULE, fixture.compileRules(ITEM_RULE));
        fixture.executeScript("DROP TABLE item; ALTER TABLE unit RENAME TO item");

        assertThat(getTableId(rebindRules(ITEM_RULE, withoutItem))).isEqualTo(getTableId(withoutItem));
    }

    private Compilation rebindRules(String rules, Compilation previous) throws SQLException {
        return RulesCompiler.rebind(fixture.getConnection(), RulesFixture.parseRules(rules), previous.bindings());
    }

    private static long getTableId(Compilation compilation) {
        return compilation.definition().schema().getTable(0).id();
    }
}
