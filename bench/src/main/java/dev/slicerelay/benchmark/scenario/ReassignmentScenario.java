package dev.slicerelay.benchmark.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.deploy.NodeControl;
import dev.slicerelay.benchmark.measure.DeliveryLog;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.benchmark.measure.Interval;
import dev.slicerelay.benchmark.measure.LagPlot;
import dev.slicerelay.benchmark.measure.MoveBreakdown;
import dev.slicerelay.benchmark.measure.Observations;
import dev.slicerelay.finvale.Move;
import dev.slicerelay.finvale.PeakLoad;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.finvale.Transaction.Commit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The main number: the time from a move's commit until the last involved office has durably applied it, at peak load. */
final class ReassignmentScenario {
    private static final Logger LOG = LoggerFactory.getLogger(ReassignmentScenario.class);

    private ReassignmentScenario() {}

    static Scenario.Evaluation runMoves(Workload workload) throws Exception {
        List<Scenario.Evaluation> evaluations = new ArrayList<>();
        for (Move move : workload.getDataset().getMoves()) {
            evaluations.add(
                    runMove(workload, move, "reassignment-" + move.list().id(), () -> {}));
        }
        return combineMoves(evaluations);
    }

    static Scenario.Evaluation combineMoves(List<Scenario.Evaluation> evaluations) {
        return observations -> {
            List<ObjectNode> moves = new ArrayList<>();
            for (Scenario.Evaluation evaluation : evaluations) {
                moves.add(evaluation.computeFigures(observations));
            }
            ObjectNode figures = Figures.createObject();
            figures.putArray("moves").addAll(moves);
            return figures.set(
                    "seconds",
                    Figures.summarizeValues(moves.stream()
                            .mapToDouble(move -> move.get("seconds").asDouble())));
        };
    }

    static Scenario.Evaluation runMove(Workload workload, Move move, String plotName, Figures.Step afterCommit)
            throws Exception {
        workload.prepareMove(move);
        try (PeakLoad _ = workload.startLoad(Workload.MAXIMUM_TRANSACTION_ROW_COUNT)) {
            if (workload.getOptions().getProfile().evictsFiles()) {
                workload.getNodeControl()
                        .applyAction(
                                NodeControl.Action.EVICT_DATABASE,
                                workload.getOptions().getProcessOffices());
            }
            LOG.info(
                    "Moving list {} in {} s",
                    move.list().id(),
                    workload.getOptions().getSeconds() / 6);
            long startMicros = workload.sleepForFraction(1 / 6.0).startMicros();
            long transactionStartMicros = Transaction.readClockMicros();
            Commit commit = workload.commitMove(move);
            afterCommit.run();
            workload.drainDeliveries();
            workload.sleepForFraction(1 / 6.0);
            Interval plotted = Interval.since(startMicros);
            return observations -> {
                ObjectNode figures = describeMove(observations, move, commit);
                long commitMicros = observations.getRecording().findCommitMicros(commit);
                figures.put("transactionSeconds", Figures.toSeconds(commitMicros - transactionStartMicros));
                List<LagPlot.Series> series = List.of(
                        observations
                                .measureLag(plotted, move.createOfficeFilter())
                                .createSeries("p99, gaining and losing offices", 99, commitMicros),
                        observations
                                .measureLag(plotted, move.createOfficeFilter().negate())
                                .createSeries("p99, uninvolved offices", 99, commitMicros));
                new LagPlot("Lag through a reassignment", "seconds after the reassignment's commit", series)
                        .writeFiles(workload.getOptions().getOutputDirectory(), plotName);
                return figures;
            };
        }
    }

    static ObjectNode describeMove(Observations observations, Move move, Commit commit) {
        Interval interval = observations.findPropagation(commit, commit.offices());
        long horizonMicros = observations.getRecording().findHorizon(commit).createdMicros();
        ObjectNode figures = Figures.createObject()
                .put("listId", move.list().id())
                .put("seconds", interval.toSeconds())
                .put("horizonSeconds", Figures.toSeconds(horizonMicros - interval.startMicros()));
        figures.set(
                "gainers", describeStages(observations.findDeliveries(commit, move.gainers()), interval.startMicros()));
        figures.set(
                "losers", describeStages(observations.findDeliveries(commit, move.losers()), interval.startMicros()));
        figures.set(
                "uninvolvedLag",
                observations
                        .measureLag(interval, move.createOfficeFilter().negate())
                        .toJson());
        figures.set("traffic", observations.describeTraffic(interval));
        figures.set("usage", observations.describeUsage(interval));
        figures.set("localWrites", observations.describeLocalWrites(interval));
        figures.set("officeWrites", observations.measureOutboxWrites(interval).toJson());
        observations.groupByMachine(commit.offices()).stream()
                .mapToDouble(
                        offices -> observations.findPropagation(commit, offices).toSeconds())
                .sorted()
                .forEach(figures.putArray("machineSeconds")::add);
        return figures.set("breakdown", new MoveBreakdown(observations, commit).toJson());
    }

    /** Describes when the deliveries began to arrive, how long they took from then, and when they were durable. */
    static ObjectNode describeStages(List<DeliveryLog.Entry> deliveries, long originMicros) {
        ObjectNode stages = Figures.createObject()
                .put(
                        "rowWriteCount",
                        deliveries.stream()
                                .mapToLong(DeliveryLog.Entry::rowCount)
                                .sum())
                .put(
                        "wireByteCount",
                        deliveries.stream()
                                .mapToLong(DeliveryLog.Entry::byteCount)
                                .sum());
        stages.set("beginSeconds", summarizeMicros(deliveries, entry -> entry.beginMicros() - originMicros));
        stages.set(
                "receivedSeconds",
                Figures.summarizeValues(deliveries.stream()
                        .map(DeliveryLog.Entry::receivedMicros)
                        .filter(Objects::nonNull)
                        .mapToDouble(micros -> Figures.toSeconds(micros - originMicros))));
        stages.set("applySeconds", summarizeMicros(deliveries, entry -> entry.commitMicros() - entry.beginMicros()));
        return stages.set("durableSeconds", summarizeMicros(deliveries, entry -> entry.commitMicros() - originMicros));
    }

    private static ObjectNode summarizeMicros(
            List<DeliveryLog.Entry> deliveries, ToLongFunction<DeliveryLog.Entry> micros) {
        return Figures.summarizeValues(deliveries.stream().mapToLong(micros).mapToDouble(Figures::toSeconds));
    }
}
