package dev.slicerelay.rules.compile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Init gets an edited predicate after its label was renamed, and its column became text and was renamed. */
final class EditedPredicateTest {
    @AutoClose
    private final RulesFixture fixture = new RulesFixture();

    private String bindings;

    EditedPredicateTest() throws SQLException {}

    @BeforeEach
    void migrateSchema() throws SQLException {
        fixture.resetSchema("""
                CREATE TYPE tier AS ENUM ('open', 'hidden');
                CREATE TABLE sale (id int PRIMARY KEY, tier tier);
                INSERT INTO sale VALUES (1, 'open'), (2, 'hidden')""");
        String rules = formatRules("tier <> 'hidden'");
        bindings = fixture.compileRules(rules).bindings();
        fixture.executeScript("""
                ALTER TYPE tier RENAME VALUE 'hidden' TO 'private';
                ALTER TABLE sale ALTER tier TYPE text;
                ALTER TABLE sale RENAME tier TO level""");
        bindings = RulesCompiler.compile(fixture.getConnection(), RulesFixture.parseRules(rules), bindings)
                .bindings();
    }

    @ParameterizedTest
    @ValueSource(strings = {"level <> 'hidden'", "id > 0 AND level NOT IN ('draft', 'hidden')"})
    void refusesFormerName(String predicate) {
        assertThatThrownBy(() -> runInit(predicate)).hasMessageContainingAll("label was renamed", "'private'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"level <> 'private'", "level NOT IN ('hidden', 'private')", "level = 'open'"})
    void acceptsOtherPredicates(String predicate) throws SQLException {
        String sql = requireNonNull(
                        runInit(predicate).definition().rules().getFirst().filter())
                .sql();

        assertThat(fixture.queryTexts("SELECT id FROM public.sale WHERE " + sql))
                .containsExactly("1");
    }

    private Compilation runInit(String predicate) throws SQLException {
        return RulesCompiler.rebind(fixture.getConnection(), RulesFixture.parseRules(formatRules(predicate)), bindings);
    }

    private static String formatRules(String predicate) {
        return "- {table: sale, all_offices: true, where: \"" + predicate + "\"}\n";
    }
}
