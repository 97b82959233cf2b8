package dev.slicerelay.rules.compile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.rules.catalog.SourceCurrency;
import dev.slicerelay.source.Source;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A relay replaces the currency that init read only if its own session sees the same setting. */
final class SourceCurrencyTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            false | DATABASE | DATABASE | true
            true  | ROLE     | DATABASE | true
            true  | DATABASE | ROLE     | true
            false | ROLE     | DATABASE | false
            false | DATABASE | ROLE     | false
            true  | CLIENT   | DATABASE | false
            true  | DATABASE | CLIENT   | false
            """)
    void followsOnlySharedSetting(
            boolean isSameRole, SourceCurrency.Scope initScope, SourceCurrency.Scope relayScope, boolean isFollowed)
            throws SQLException {
        try (RulesFixture fixture = new RulesFixture()) {
            String role = fixture.queryTexts("SELECT session_user").getFirst();
            if (relayScope == SourceCurrency.Scope.ROLE) {
                fixture.executeScript("ALTER ROLE CURRENT_USER IN DATABASE "
                        + fixture.queryTexts("SELECT current_database()").getFirst() + " SET lc_monetary = 'C'");
            }
            String bindings = Bindings.createEmpty(1, 0)
                    .withCurrency(0, new SourceCurrency.Origin(isSameRole ? role : "other", initScope))
                    .formatJson();
            String url = fixture.getDatabase().jdbcUrl();
            String options = relayScope == SourceCurrency.Scope.CLIENT
                    ? (url.contains("?") ? "&" : "?") + "options=-c%20lc_monetary%3DC"
                    : "";

            try (Source source = Source.open(url + options);
                    Connection session = source.openConnection()) {
                assertThat(Bindings.parseJson(Compilation.updateCurrency(session, bindings)
                                        .orElse(bindings))
                                .moneyFractionDigits())
                        .isEqualTo(isFollowed ? 2 : 0);
            }
        }
    }
}
