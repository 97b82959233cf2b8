package dev.slicerelay.benchmark.peer;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.deploy.Options;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.finvale.Dataset;
import dev.slicerelay.finvale.Scale;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SortedSet;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;

/** The command line of {@code tools/benchmark peer}. */
@CommandLine.Command(
        name = "tools/benchmark",
        sortOptions = false,
        abbreviateSynopsis = true,
        mixinStandardHelpOptions = true,
        usageHelpWidth = 120,
        description = "Compares slicerelay with PostgreSQL logical replication. See docs/benchmarks.md.")
public final class PeerBenchmark implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(PeerBenchmark.class);
    private static final String RATE_POINTER = "/sustainableChangesPerSecond";
    private static final List<String> SUMMARY_POINTERS =
            List.of(RATE_POINTER, "/atPeerRate/centralCores", "/atPeerRate/lag/p99Millis", "/move/seconds");

    @CommandLine.Spec
    private CommandLine.Model.CommandSpec spec;

    @CommandLine.Mixin
    private Options options;

    @CommandLine.Option(
            names = "--rounds",
            paramLabel = "N",
            defaultValue = "3",
            description = "Alternating runs of each system, each round with the next seed. Default: ${DEFAULT-VALUE}.")
    private int roundCount;

    @CommandLine.Option(
            names = "--systems",
            paramLabel = "NAME",
            split = ",",
            defaultValue = "logical-replication,slicerelay-sqlite,slicerelay-postgresql",
            description = "Without logical-replication, --rate stands for its highest rate. Default: ${DEFAULT-VALUE}.")
    private SortedSet<Candidate> candidates;

    private final Map<Candidate, List<ObjectNode>> trials = new EnumMap<>(Candidate.class);

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new PeerBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        Scale scale = options.createScale();
        for (int round = 0; round < roundCount; round++) {
            runRound(new Dataset(new Scale(
                    scale.seed() + round,
                    scale.rowCount(),
                    scale.officeCount(),
                    scale.moveCount(),
                    scale.movedPriceCount(),
                    scale.gainerCount(),
                    scale.loserCount())));
            options.getLocations()
                    .writeResult(Figures.createObject()
                            .put("formatVersion", 1)
                            .putPOJO("scale", scale)
                            .put("relayCount", options.getRelayCount())
                            .putPOJO("trials", trials));
        }
        PrintWriter output = spec.commandLine().getOut();
        for (String pointer : SUMMARY_POINTERS) {
            trials.forEach((candidate, figures) -> output.println(pointer + " " + candidate + " "
                    + Figures.summarizeValues(figures.stream()
                            .mapToDouble(trial -> trial.at(pointer).asDouble()))));
        }
        output.flush();
        return 0;
    }

    private void runRound(Dataset dataset) throws Exception {
        for (Candidate candidate : candidates) {
            LOG.info("Running {} with seed {}", candidate, dataset.getScale().seed());
            int peerRate = getLatestRate(Candidate.LOGICAL_REPLICATION, options.getChangeRate());
            TrialRunner runner = candidate == Candidate.LOGICAL_REPLICATION
                    ? new TrialRunner(options, dataset, candidate, peerRate, OptionalInt.empty())
                    : new TrialRunner(
                            options,
                            dataset,
                            candidate,
                            getLatestRate(candidate, 4 * peerRate),
                            OptionalInt.of(peerRate));
            ObjectNode figures = runner.runTrial();
            trials.computeIfAbsent(candidate, _ -> new ArrayList<>()).add(figures);
        }
    }

    private int getLatestRate(Candidate candidate, int defaultRate) {
        List<ObjectNode> figures = trials.get(candidate);
        return figures == null
                ? defaultRate
                : figures.getLast().at(RATE_POINTER).asInt();
    }
}
