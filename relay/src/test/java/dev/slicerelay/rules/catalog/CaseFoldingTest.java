package dev.slicerelay.rules.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.compile.RulesCompiler;
import dev.slicerelay.rules.compile.RulesFixture;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CaseFoldingTest {
    private static final int[] CHARACTERS =
            "aAiIıİßẞΣΣσςΑéÉǅKⒶ𐐀 .'1\u0301\u0307ʰ".codePoints().toArray();

    @ParameterizedTest
    @ValueSource(strings = {"LOCALE 'C'", "LOCALE 'C' LOCALE_PROVIDER icu ICU_LOCALE 'en'"})
    void equalsTheSourcesLowerFunction(String locale) throws SQLException {
        try (Connection connection = createDatabase(locale)) {
            UnaryOperator<String> folding = requireNonNull(compileRules(connection)
                            .getOfficesTable()
                            .columns()
                            .getFirst()
                            .caseFolding())
                    .createFunction();
            Random random = new Random(1);
            String[] texts = Stream.generate(() -> new String(
                            random.ints(5, 0, CHARACTERS.length)
                                    .map(index -> CHARACTERS[index])
                                    .toArray(),
                            0,
                            5))
                    .limit(5000)
                    .toArray(String[]::new);
            assertThat(Stream.of(texts).map(folding).toList())
                    .isEqualTo(Sql.queryRows(
                            connection, "SELECT lower(unnest(?))", row -> row.getString(1), (Object) texts));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"tr", "lt"})
    void refusesLocaleInWhichCombiningMarksChangeTheResult(String language) throws SQLException {
        try (Connection connection = createDatabase("LOCALE 'C' LOCALE_PROVIDER icu ICU_LOCALE '" + language + "'")) {
            assertThatThrownBy(() -> compileRules(connection)).hasMessageContaining("cannot be an office id");
        }
    }

    private static Connection createDatabase(String locale) throws SQLException {
        String name = "locale_" + Integer.toUnsignedString(locale.hashCode());
        PostgresServer.getShared()
                .getDatabase("postgres")
                .execute("CREATE DATABASE " + name + " TEMPLATE template0 ENCODING 'UTF8' " + locale);
        Database database = PostgresServer.getShared().getDatabase(name);
        database.execute("CREATE EXTENSION citext; CREATE TABLE branch (id citext PRIMARY KEY)");
        return database.connect();
    }

    private static Definition compileRules(Connection connection) throws SQLException {
        return RulesCompiler.rebind(connection, RulesFixture.parseRules("- {table: branch, office_column: id}"), null)
                .definition();
    }
}
