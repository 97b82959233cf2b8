package dev.slicerelay.benchmark.bulk;

import com.fasterxml.jackson.databind.node.ObjectNode;
import picocli.CommandLine;

@CommandLine.Command(
        name = "uncaptured-tables",
        description = "The delay of an unaffected office by a new column, beside many tables that no rule reaches.")
final class UncapturedTablesCase extends BulkCase {
    @CommandLine.Option(
            names = "--tables",
            paramLabel = "N",
            defaultValue = "30000",
            description = "Default: ${DEFAULT-VALUE}.")
    private int tableCount;

    @Override
    void setUp(BulkCluster cluster) {
        cluster.getSource()
                .execute("CREATE TABLE item (id int PRIMARY KEY, branch_id int REFERENCES branch);"
                        + " INSERT INTO item SELECT id, 2 FROM generate_series(1, 100) id; CREATE SCHEMA other");
        cluster.getSource()
                .execute(
                        "DO $$ BEGIN SET synchronous_commit = off; FOR number IN 1.." + tableCount + " LOOP"
                                + " EXECUTE format('CREATE TABLE other.table_%s (id int PRIMARY KEY, quantity int DEFAULT 1, created_on date,"
                                + " parent_id int REFERENCES other.table_%s)', number, greatest(1, number / 2)); COMMIT; END LOOP; END $$");
        cluster.getSource()
                .execute(
                        "VACUUM ANALYZE pg_class, pg_attribute, pg_constraint, pg_index, pg_trigger, pg_depend, pg_type, pg_attrdef");
        cluster.startNodes("  - {table: item, office_column: branch_id}\n");
    }

    @Override
    ObjectNode measureRound(BulkCluster cluster, int round) throws Exception {
        return cluster.measureStatement("ALTER TABLE item ADD added_" + round + " int");
    }

    @Override
    String getMainFigure() {
        return "/delaySeconds";
    }
}
