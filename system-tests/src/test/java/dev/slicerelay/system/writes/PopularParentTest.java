package dev.slicerelay.system.writes;

import static dev.slicerelay.system.writes.Tills.awaitOutcomes;
import static dev.slicerelay.system.writes.Tills.insertWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.RelayProcess;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** References to rows that are in a slice through few of their very many children. */
class PopularParentTest {
    /** Products 1 to 3 have 5,000 lines of office 2 each. Office 1 has the last line of products 1 and 2. */
    private static final String SCHEMA = """
            CREATE TABLE branch (id int PRIMARY KEY);
            CREATE TABLE product (id int PRIMARY KEY, code text NOT NULL UNIQUE);
            CREATE TABLE sale (id int PRIMARY KEY, branch_id int NOT NULL REFERENCES branch);
            CREATE TABLE sale_line (id serial PRIMARY KEY, sale_id int NOT NULL REFERENCES sale, product_id int REFERENCES product);
            CREATE TABLE review (branch_id int REFERENCES branch, product_code text REFERENCES product (code));
            CREATE INDEX ON sale_line (product_id);
            INSERT INTO branch VALUES (1), (2);
            INSERT INTO product VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd');
            INSERT INTO sale VALUES (1, 1), (2, 2);
            INSERT INTO sale_line SELECT -number, 2, 1 + number % 3 FROM generate_series(1, 15000) number;
            INSERT INTO sale_line (sale_id, product_id) VALUES (1, 1), (1, 2), (1, NULL);

            -- Keeps the most lines that one transaction has read. A sequence survives a rollback.
            CREATE SEQUENCE max_read_count MINVALUE 0 START 0;
            CREATE FUNCTION record_reads() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                PERFORM setval('max_read_count', greatest((SELECT last_value FROM max_read_count), seq_tup_read + idx_tup_fetch))
                FROM pg_stat_xact_user_tables WHERE relname = 'sale_line';
                RETURN NULL;
            END $$;
            CREATE TRIGGER record_reads AFTER INSERT OR UPDATE ON sale_line EXECUTE FUNCTION record_reads();
            CREATE TRIGGER record_reads AFTER INSERT ON review EXECUTE FUNCTION record_reads();
            ANALYZE""";

    private static final String RULES = """
            offices: branch
            rules:
              - {table: sale, office_column: branch_id}
              - {table: sale_line, child_of: sale}
            writes:
              - {table: sale_line, insert: true, update: [product_id]}
              - {table: review, insert: true}
            """;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private static String formatLine(int productId) {
        return "[{'insert': 'sale_line', 'values': {'sale_id': 1, 'product_id': " + productId + "}}]";
    }

    private static String formatChange(int productId) {
        return "[{'update': 'sale_line', 'key': {'id': 3}, 'set': {'product_id': " + productId + "}}]";
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "  - {table: product, parent_of: sale_line}\n"})
    void sourceReadsFewChildrenForOldPositionsAndUpdates(String productRule) {
        Database source = fixture.getSource();
        source.execute(SCHEMA);
        fixture.installRules(RULES.replace("writes:\n", productRule + "writes:\n"));
        RelayProcess relay = fixture.getCluster().startRelay();
        OfficeProcess office = fixture.getCluster().startOffice("1", DatabaseKind.SQLITE);
        Database local = office.getDatabase();
        fixture.awaitExactSlices();
        fixture.getCluster().startOffice("2", DatabaseKind.SQLITE);
        office.stop();
        insertWrite(local, "present", formatLine(1));
        insertWrite(local, "foreign", formatLine(3));
        insertWrite(local, "unused", formatLine(4));
        insertWrite(local, "update", formatChange(1));
        insertWrite(local, "foreign-update", formatChange(3));
        insertWrite(local, "past-update", formatChange(2));
        insertWrite(local, "unique-key", "[{'insert': 'review', 'values': {'product_code': 'a'}}]");
        insertWrite(local, "foreign-unique-key", "[{'insert': 'review', 'values': {'product_code': 'c'}}]");
        insertWrite(local, "past", formatLine(2));
        source.execute("DELETE FROM sale_line WHERE id IN (2, -1)");
        fixture.awaitExactSlices();
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        // After the restart, the position of the writes precedes the batches in memory.
        relay.stop();
        relay.start();
        office.start();

        assertThat(awaitOutcomes(local))
                .containsExactly(
                        "present applied",
                        "foreign forbidden_reference",
                        "unused forbidden_reference",
                        "update applied",
                        "foreign-update forbidden_reference",
                        "past-update forbidden_reference",
                        "unique-key applied",
                        "foreign-unique-key unproven_reference",
                        "past applied");
        fixture.awaitExactSlices();
        assertThat(source.queryLong("SELECT last_value FROM max_read_count")).isLessThan(5000);
    }
}
