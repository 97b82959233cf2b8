package dev.slicerelay.rules.compile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection that has often compiled a predicate compiles it again after a change of its enum. */
final class RecreatedEnumTest {
    private static final String RULES = "- {table: ticket, all_offices: true, where: \"status <> 'closed'\"}";

    /** Exceeds the number of executions after which the driver keeps a statement at the server. */
    private static final int COMPILATION_COUNT = 8;

    @ParameterizedTest
    @ValueSource(strings = {"""
                CREATE TYPE status_new AS ENUM ('open', 'closed');
                ALTER TABLE ticket ALTER status TYPE status_new USING status::text::status_new;
                DROP TYPE status; ALTER TYPE status_new RENAME TO status""", """
                ALTER TYPE status RENAME VALUE 'closed' TO 'archived'; ALTER TYPE status RENAME VALUE 'legacy' TO 'closed'"""})
    void constantDenotesCurrentLabel(String migration) throws SQLException {
        try (RulesFixture fixture = new RulesFixture()) {
            fixture.resetSchema(
                    "CREATE TYPE status AS ENUM ('open', 'legacy', 'closed'); CREATE TABLE ticket (id int PRIMARY KEY, status status)");
            for (int index = 0; index < COMPILATION_COUNT; index++) {
                fixture.compileRules(RULES);
            }
            fixture.getDatabase().execute(migration + "; INSERT INTO ticket VALUES (1, 'open'), (2, 'closed')");

            Definition definition = fixture.compileRules(RULES).definition();

            Rule rule = definition.rules().getFirst();
            assertThat(fixture.readRows(definition.schema(), rule.table()))
                    .map(requireNonNull(rule.filter()).createPredicate(0)::test)
                    .containsExactly(true, false);
        }
    }
}
