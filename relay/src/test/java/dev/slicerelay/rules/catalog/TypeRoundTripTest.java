package dev.slicerelay.rules.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.CopyText;
import dev.slicerelay.model.Schema;
import dev.slicerelay.rules.compile.RulesFixture;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Values that pass from PostgreSQL through images and back must keep their text. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class TypeRoundTripTest {
    @AutoClose
    private final RulesFixture fixture = new RulesFixture();

    TypeRoundTripTest() throws SQLException {}

    @ParameterizedTest
    @FieldSource("dev.slicerelay.rules.catalog.TypeSample#ALL")
    void preservesBoundaryValues(TypeSample sample) throws Exception {
        fixture.resetSchema(TypeSample.TYPE_DEFINITIONS + sample.formatTable("sample"));
        assertRoundTrip(sample.values().size() + 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"lo", "lo[]", "scan", "attachment"})
    void refusesLargeObjectsUnlessExcluded(String type) throws SQLException {
        fixture.resetSchema(
                "CREATE EXTENSION lo; CREATE DOMAIN scan AS lo; CREATE TYPE attachment AS (name text, data lo);"
                        + " CREATE TABLE sample (id oid PRIMARY KEY, image " + type + ")");
        String rule = "- {table: sample, all_offices: true}";
        assertThatThrownBy(() -> fixture.compileRules(rule))
                .hasMessageContainingAll("table sample", "column image", "type lo");
        assertThat(fixture.compileRules(rule + "\ntables: {sample: {exclude_columns: [image]}}")
                        .definition()
                        .schema()
                        .getTable(0)
                        .columns())
                .hasSize(1);
    }

    @Test
    void preservesRandomValues() throws Exception {
        fixture.resetSchema("""
                SELECT setseed(0.25);
                CREATE TABLE sample AS SELECT id,
                  ((random() - 0.5) * 10 ^ (random() * 19))::bigint AS a,
                  ((random() - 0.5) * 10 ^ (random() * 70 - 35))::real AS b,
                  (random() - 0.5) * 10 ^ (random() * 600 - 300) AS c,
                  ((random() - 0.5) * 10 ^ (random() * 15 - 4))::numeric(15, 4) AS d,
                  date '4714-11-24 BC' + (random() * 6e6)::int AS e,
                  time '00:00' + random() * interval '24 hours' AS f,
                  timestamp '4713-01-01 BC' + random() * interval '6000000 days' AS g,
                  timestamptz '4713-01-01 BC' + random() * interval '6000000 days' AS h,
                  chr(1 + (random() * 130)::int) || chr(1 + (random() * 50000)::int) AS i,
                  float8send(random()) AS j
                FROM generate_series(1, 5000) id;
                ALTER TABLE sample ADD PRIMARY KEY (id)
                """);
        assertRoundTrip(5000);
    }

    private void assertRoundTrip(int expectedRowCount) throws SQLException, IOException {
        Schema schema = fixture.compileRules("- {table: sample, all_offices: true}")
                .definition()
                .schema();
        ByteWriter lines = new ByteWriter();
        CopyText converter = CopyText.forRows(schema, 0);
        fixture.readRows(schema, 0).forEach(row -> converter.writeLine(row, lines));
        fixture.executeScript("CREATE TABLE result (LIKE sample)");
        fixture.getConnection()
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY public.result FROM STDIN", new ByteArrayInputStream(lines.toByteArray()));
        assertThat(fixture.queryTexts("SELECT t::text FROM public.result t ORDER BY id"))
                .hasSize(expectedRowCount)
                .isEqualTo(fixture.queryTexts("SELECT t::text FROM public.sample t ORDER BY id"));
    }
}
