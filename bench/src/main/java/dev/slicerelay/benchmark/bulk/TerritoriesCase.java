package dev.slicerelay.benchmark.bulk;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.testkit.Queries;
import picocli.CommandLine;

@CommandLine.Command(
        name = "territories",
        description = "The delay of an unaffected office by the move of a list, and of 30%% and 80%% of the customers.")
final class TerritoriesCase extends BulkCase {
    private static final String RULES = """
              - {table: customer, office_column: branch_id}
              - {table: sales_order, child_of: customer}
              - {table: order_line, child_of: sales_order}
              - {table: list_assignment, office_column: branch_id}
              - {table: price_list, parent_of: list_assignment}
              - {table: price, child_of: price_list}
            """;

    @CommandLine.Option(
            names = "--customers",
            paramLabel = "N",
            defaultValue = "2500000",
            description = "Each has 20 more rows. Default: ${DEFAULT-VALUE}.")
    private int customerCount;

    @CommandLine.Option(
            names = "--self-references",
            description = "One product and one order in a thousand reference another.")
    private boolean hasSelfReferences;

    @Override
    void setUp(BulkCluster cluster) {
        cluster.getSource()
                .execute(Queries.loadResource(TerritoriesCase.class, "create-wholesale.sql")
                        .replace("{customers}", Integer.toString(customerCount)));
        if (hasSelfReferences) {
            cluster.getSource()
                    .execute("ALTER TABLE product ADD FOREIGN KEY (replaced_by) REFERENCES product;"
                            + " ALTER TABLE sales_order ADD FOREIGN KEY (replaced_by) REFERENCES sales_order");
        }
        cluster.startNodes(RULES);
    }

    @Override
    ObjectNode measureRound(BulkCluster cluster, int round) throws Exception {
        ObjectNode figures = Figures.createObject();
        figures.set(
                "listGain", cluster.measureStatement("INSERT INTO list_assignment SELECT generate_series(3, 202), 0"));
        figures.set("listLoss", cluster.measureStatement("DELETE FROM list_assignment WHERE list_id = 0"));
        for (int percent : new int[] {30, 80}) {
            figures.set(
                    "customers" + percent,
                    cluster.measureStatement(
                            "UPDATE customer SET branch_id = 2 + (branch_id + 7) % 1499 WHERE id % 100 < " + percent));
        }
        return figures;
    }

    @Override
    String getMainFigure() {
        return "/customers80/delaySeconds";
    }
}
