package dev.slicerelay.benchmark.bulk;

import com.fasterxml.jackson.databind.node.ObjectNode;
import picocli.CommandLine;

@CommandLine.Command(
        name = "new-partition",
        description = "The delay of an unaffected office by one more partition of a captured table.")
final class NewPartitionCase extends BulkCase {
    @CommandLine.Option(
            names = "--partitions",
            paramLabel = "N",
            defaultValue = "3000",
            description = "Default: ${DEFAULT-VALUE}.")
    private int partitionCount;

    @Override
    void setUp(BulkCluster cluster) {
        cluster.getSource()
                .execute("CREATE TABLE sale (day int, id bigserial, branch_id int REFERENCES branch, cents int,"
                        + " PRIMARY KEY (day, id)) PARTITION BY LIST (day); CREATE INDEX ON sale (branch_id)");
        cluster.getSource()
                .execute(
                        "DO $$ BEGIN FOR day IN 1.." + partitionCount + " LOOP"
                                + " EXECUTE format('CREATE TABLE sale_%s PARTITION OF sale FOR VALUES IN (%1$s);"
                                + " INSERT INTO sale_%1$s (day, branch_id) SELECT %1$s, generate_series(2, 101)', day); COMMIT; END LOOP; END $$");
        cluster.startNodes("  - {table: sale, office_column: branch_id}\n");
    }

    @Override
    ObjectNode measureRound(BulkCluster cluster, int round) throws Exception {
        int day = partitionCount + 1 + round;
        ObjectNode figures =
                cluster.measureStatement("CREATE TABLE sale_" + day + " PARTITION OF sale FOR VALUES IN (" + day + ")");
        cluster.getSource().execute("INSERT INTO sale_" + day + " (day, branch_id) VALUES (" + day + ", 2)");
        return figures;
    }

    @Override
    String getMainFigure() {
        return "/delaySeconds";
    }
}
