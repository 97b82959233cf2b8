package dev.slicerelay.benchmark.bulk;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.testkit.Queries;
import picocli.CommandLine;

@CommandLine.Command(
        name = "chains",
        description =
                "The delay of an unaffected office by a new row at the end of each of 1,500 chains of references.")
final class ChainsCase extends BulkCase {
    @CommandLine.Option(
            names = "--length",
            paramLabel = "N",
            defaultValue = "2000",
            description = "Default: ${DEFAULT-VALUE}.")
    private int length;

    @Override
    void setUp(BulkCluster cluster) {
        cluster.getSource()
                .execute(Queries.loadResource(ChainsCase.class, "create-chains.sql")
                        .replace("{length}", Integer.toString(length)));
        cluster.startNodes("  - {table: revision, office_column: branch_id}\n");
    }

    @Override
    ObjectNode measureRound(BulkCluster cluster, int round) throws Exception {
        return cluster.measureStatement(
                "INSERT INTO revision SELECT id + 1500, id, branch_id FROM revision WHERE branch_id IS NOT NULL;"
                        + " UPDATE revision SET branch_id = NULL WHERE branch_id IS NOT NULL AND id <= "
                        + 1500L * (length + round));
    }

    @Override
    String getMainFigure() {
        return "/delaySeconds";
    }
}
