package dev.slicerelay.benchmark.bulk;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.testkit.Queries;
import picocli.CommandLine;

@CommandLine.Command(
        name = "tree",
        description = "The delay of an unaffected office by changes of a tree that a recursive rule selects.")
final class TreeCase extends BulkCase {
    @CommandLine.Option(
            names = "--nodes",
            paramLabel = "N",
            defaultValue = "3000000",
            description = "At least 156. Default: ${DEFAULT-VALUE}.")
    private int nodeCount;

    @Override
    void setUp(BulkCluster cluster) {
        cluster.getSource()
                .execute(Queries.loadResource(TreeCase.class, "create-tree.sql")
                        .replace("{nodes}", Integer.toString(nodeCount)));
        cluster.startNodes("""
                  - {table: assignment, office_column: branch_id}
                  - {table: node, parent_of: assignment}
                  - {table: node, child_of: node}
                """);
    }

    @Override
    ObjectNode measureRound(BulkCluster cluster, int round) throws Exception {
        ObjectNode figures = Figures.createObject();
        figures.set("rootGain", cluster.measureStatement("INSERT INTO assignment VALUES (1500, 1)"));
        figures.set(
                "subtreeMove",
                cluster.measureStatement("UPDATE node SET parent_id = " + (round % 2 == 0 ? 3 : 1) + " WHERE id = 2"));
        figures.set("rootLoss", cluster.measureStatement("DELETE FROM assignment WHERE branch_id = 1500"));
        return figures;
    }

    @Override
    String getMainFigure() {
        return "/rootLoss/delaySeconds";
    }
}
