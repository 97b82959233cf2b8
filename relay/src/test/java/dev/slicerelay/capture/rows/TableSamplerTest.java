package dev.slicerelay.capture.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.install.Installer;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.rules.catalog.TableSize;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableSamplerTest {
    private static final String RULES = "{offices: branch, rules: [{table: sale, office_column: branch_id}]}";

    @Test
    void readsAdjacentRowsOfPartitionsAndSkipsLockedTables() throws SQLException {
        Database database = PostgresServer.getShared().createDatabase();
        database.execute("""
                CREATE TABLE branch (id integer PRIMARY KEY);
                CREATE TABLE sale (id integer PRIMARY KEY, branch_id integer REFERENCES branch, note text) PARTITION BY RANGE (id);
                CREATE TABLE first_sale PARTITION OF sale FOR VALUES FROM (0) TO (15000);
                CREATE TABLE other_sale PARTITION OF sale DEFAULT;
                INSERT INTO branch VALUES (1);
                INSERT INTO sale SELECT n, 1, md5(n::text) FROM generate_series(1, 30000) n;
                ANALYZE
                """);
        try (Source source = Source.open(database.jdbcUrl())) {
            Schema schema = new Installer(source)
                    .compileRules(RulesFile.parse(RULES))
                    .definition()
                    .schema();
            List<TableSize> sizes = TableSize.estimateSizes(source, schema);
            RowReader reader = new RowReader(schema.tables().getLast().columns());

            List<List<List<byte[]>>> samples = TableSampler.sampleTables(source, schema, sizes);

            assertThat(samples.getFirst()).isEmpty();
            assertThat(samples.getLast())
                    .hasSizeBetween(8, 12)
                    .allSatisfy(run -> assertThat(reader.wrap(run.getLast()).getLong(0)
                                    - reader.wrap(run.getFirst()).getLong(0))
                            .isEqualTo(TableSampler.RUN_ROW_COUNT - 1));
            try (Connection connection = database.connect()) {
                Sql.executeScript(connection, "BEGIN; LOCK TABLE sale");
                assertThat(TableSampler.sampleTables(source, schema, sizes)).allMatch(List::isEmpty);
            }
        }
    }
}
