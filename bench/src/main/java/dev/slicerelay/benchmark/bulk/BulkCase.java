package dev.slicerelay.benchmark.bulk;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.deploy.RunLocations;
import dev.slicerelay.benchmark.measure.Figures;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine;

/** One case of {@link BulkBenchmark}: a set-up, and rounds of measurements on one cluster, which must end with exact offices. */
abstract class BulkCase implements Callable<Integer> {
    @CommandLine.Spec
    private CommandLine.Model.CommandSpec spec;

    @CommandLine.Mixin
    private RunLocations locations = new RunLocations();

    @CommandLine.Option(
            names = "--rounds",
            paramLabel = "N",
            defaultValue = "3",
            description = "Repetitions. Default: ${DEFAULT-VALUE}.")
    private int roundCount;

    /** Creates the tables, and calls {@link BulkCluster#startNodes}. */
    abstract void setUp(BulkCluster cluster) throws Exception;

    /** Returns the figures of the round with the zero-based index {@code round}. */
    abstract ObjectNode measureRound(BulkCluster cluster, int round) throws Exception;

    /** Returns the JSON pointer of the main number in the figures of a round. */
    abstract String getMainFigure();

    @Override
    public final Integer call() throws Exception {
        if (roundCount < 1) {
            throw new CommandLine.ParameterException(
                    spec.commandLine(), "--rounds " + roundCount + " must be positive");
        }
        ObjectNode result = Figures.createObject().put("formatVersion", 1).put("case", spec.name());
        try (BulkCluster cluster = BulkCluster.create(locations)) {
            setUp(cluster);
            for (int round = 0; round < roundCount; round++) {
                result.withArrayProperty("rounds").add(measureRound(cluster, round));
            }
            cluster.verifyOffices();
        }
        ObjectNode summary = Figures.summarizeValues(result.get("rounds")
                .valueStream()
                .map(figures -> figures.requiredAt(getMainFigure()))
                .mapToDouble(JsonNode::asDouble));
        result.set("mainFigure", summary.put("pointer", getMainFigure()));
        PrintWriter output = spec.commandLine().getOut();
        output.println(locations.writeResult(result));
        output.println(spec.name() + " " + getMainFigure() + ", median: " + summary.get("median"));
        output.flush();
        return 0;
    }
}
