package dev.slicerelay.rules.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.ReferenceKey;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.compile.RulesFixture;
import dev.slicerelay.rules.query.SliceQuery;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares {@link ReferenceKey} and {@link SliceQuery} with the children that PostgreSQL's own cascade deletes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class KeyEqualityTest {
    private static final String RULES = "- {table: parent, office_column: id}\n- {table: child, child_of: parent}";
    private static final Set<String> FLOAT_TYPES = Set.of("real", "double precision");
    private static final Set<String> INTEGER_TYPES = Set.of("smallint", "integer", "bigint");

    @AutoClose
    private final RulesFixture fixture = new RulesFixture();

    KeyEqualityTest() throws SQLException {}

    /** Returns the pairs of child and parent types between which PostgreSQL permits a foreign key. */
    static Stream<Arguments> listTypePairs() {
        return TypeSample.ALL.stream()
                .flatMap(child -> TypeSample.ALL.stream()
                        .filter(parent ->
                                parent.category().equals(child.category()) && getCastRank(child) <= getCastRank(parent))
                        .filter(parent ->
                                !(child.type().equals("name") && parent.type().startsWith("character")))
                        .map(parent -> Arguments.of(child, parent)));
    }

    private static int getCastRank(TypeSample sample) {
        if (INTEGER_TYPES.contains(sample.type())) {
            return 0;
        }
        return FLOAT_TYPES.contains(sample.type()) ? 2 : 1;
    }

    private static boolean isRefusalExpected(String child, String parent) {
        return switch (parent) {
            case "interval", "jsonb" -> true;
            case "real", "date", "timestamp" -> !child.equals(parent);
            case "double precision" -> !Set.of(parent, "smallint", "integer").contains(child);
            case "numeric", "numeric(30, 10)" ->
                Set.of("numeric(12, 6)", "numeric(3, -2)", "numeric(3, 30)").contains(child);
            default -> false;
        };
    }

    @ParameterizedTest(name = "{0} references {1}")
    @MethodSource("listTypePairs")
    void matchesForeignKeyEquality(TypeSample child, TypeSample parent) throws SQLException {
        createTables(child, parent);
        if (isRefusalExpected(child.type(), parent.type())) {
            assertThatThrownBy(() -> fixture.compileRules(RULES))
                    .hasMessageContainingAll("child_value_fkey", "cannot be replicated exactly", "both columns");
            return;
        }
        Definition definition = fixture.compileRules(RULES).definition();
        Schema schema = definition.schema();
        ReferenceKey encoder =
                ReferenceKey.forForeignKey(schema, schema.foreignKeys().getFirst());
        List<Row> children = fixture.readRows(schema, 1);
        assertThat(children).hasSizeGreaterThan(1);
        Connection connection = fixture.getConnection();
        connection.setAutoCommit(false);
        try {
            for (Row parentRow : fixture.readRows(schema, 0)) {
                String parentId = Long.toString(parentRow.getLong(0));
                List<String> expected = findCascadedIds(parentId);
                byte[] key = encoder.encodeParent(parentRow);
                assertThat(children.stream()
                                .filter(row -> key != null && Arrays.equals(key, encoder.encodeChild(row)))
                                .map(row -> Long.toString(row.getLong(0))))
                        .as("ReferenceKey from %s to %s, parent %s", child, parent, parentId)
                        .containsExactlyInAnyOrderElementsOf(expected);
                if (key != null && encoder.isParentKey()) {
                    assertThat(key).isEqualTo(RowWriter.encodeKey(schema.getTable(0), parentRow));
                }
                // The values at these indexes differ only in trailing spaces.
                if (parent.category().equals("string") && Set.of("2", "3").contains(parentId)) {
                    try (SliceQuery slice = SliceQuery.evaluate(connection, definition, parentId, 0)) {
                        assertThat(fixture.queryTexts("SELECT member.id FROM " + slice.getFromClause(1)))
                                .as("SliceQuery from %s to %s, parent %s", child, parent, parentId)
                                .containsExactlyInAnyOrderElementsOf(expected);
                    }
                }
            }
        } finally {
            connection.rollback();
            connection.setAutoCommit(true);
        }
    }

    private List<String> findCascadedIds(String parentId) throws SQLException {
        List<String> ids = new ArrayList<>(fixture.queryTexts("SELECT id FROM public.child"));
        fixture.executeScript("DELETE FROM parent WHERE id = " + parentId);
        ids.removeAll(fixture.queryTexts("SELECT id FROM public.child"));
        fixture.getConnection().rollback();
        return ids;
    }

    private void createTables(TypeSample child, TypeSample parent) throws SQLException {
        fixture.resetSchema(TypeSample.TYPE_DEFINITIONS + child.formatTable("child_sample")
                + parent.formatTable("parent_sample") + """
                INSERT INTO branch SELECT id FROM parent_sample;
                CREATE TABLE parent (LIKE parent_sample, PRIMARY KEY (value));
                CREATE TABLE child (LIKE child_sample, PRIMARY KEY (id), FOREIGN KEY (value) REFERENCES parent ON DELETE CASCADE);
                INSERT INTO parent SELECT * FROM parent_sample WHERE value IS NOT NULL ON CONFLICT DO NOTHING;
                DO $$ DECLARE sample record; BEGIN
                  FOR sample IN TABLE child_sample LOOP
                    BEGIN
                      INSERT INTO child VALUES (sample.id, sample.value);
                    EXCEPTION WHEN foreign_key_violation THEN NULL;
                    END;
                  END LOOP;
                END $$
                """);
    }
}
