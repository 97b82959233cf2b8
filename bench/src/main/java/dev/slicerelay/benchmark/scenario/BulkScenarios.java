package dev.slicerelay.benchmark.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.deploy.NodeControl.Action;
import dev.slicerelay.benchmark.deploy.RelayHost;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.benchmark.measure.Interval;
import dev.slicerelay.finvale.Move;
import dev.slicerelay.finvale.PriceList;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.finvale.Transaction.Commit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Large changes of other shapes than one move. They run without the peak load, so the relays' usage is theirs alone. */
final class BulkScenarios {
    private static final int SEPARATE_ASSIGNMENT_COUNT = 60;
    private static final List<Integer> MOVED_LIST_COUNTS = List.of(1, 2, 20);

    private BulkScenarios() {}

    /** The gainers and one uninvolved office are stopped during a move and its inverse, and start together. */
    static Scenario.Evaluation runUndoneMove(Workload workload) throws Exception {
        Move move = workload.getDataset().getMoves().getFirst();
        int uninvolvedOffice = workload.getOptions().getRunningOffices().stream()
                .filter(move.createOfficeFilter().negate()::test)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "undone-move requires more --offices than --gainers and --losers"));
        List<Integer> offices = new ArrayList<>(move.gainers());
        offices.add(uninvolvedOffice);
        workload.verifyRandomOffices(offices, 3);
        workload.prepareMove(move);
        workload.getNodeControl().applyAction(Action.STOP, offices);
        workload.commitMove(move);
        workload.drainDeliveriesExcept(offices);
        workload.commitMove(move.createInverse());
        Commit lastMissed = workload.drainDeliveriesExcept(offices);
        long startMicros = Transaction.readClockMicros();
        workload.getNodeControl().applyAction(Action.START, offices);
        return observations -> {
            Interval interval = new Interval(
                    startMicros,
                    observations.findPropagation(lastMissed, offices).endMicros());
            long uninvolvedMicros = observations
                    .findPropagation(lastMissed, List.of(uninvolvedOffice))
                    .endMicros();
            ObjectNode usage = observations.describeUsage(interval);
            double relayCores = usage.propertyStream()
                    .filter(role -> role.getKey().startsWith("relay-"))
                    .mapToDouble(role -> role.getValue().path("cores").asDouble())
                    .sum();
            return Figures.createObject()
                    .put("seconds", interval.toSeconds())
                    .put("uninvolvedSeconds", Figures.toSeconds(uninvolvedMicros - startMicros))
                    .put("relayCpuSeconds", Figures.roundValue(relayCores * interval.toSeconds()))
                    .set("usage", usage);
        };
    }

    /** Assigns a list to 60 offices, in a transaction each, and measures the first relay's size. */
    static Scenario.Evaluation runSeparateAssignments(Workload workload) throws Exception {
        RelayHost relay = workload.getDeployment().getRelays().getFirst();
        Move move = workload.getDataset().getMoves().getFirst();
        List<PriceList> lists = List.of(move.list());
        List<Integer> offices =
                move.gainers().stream().limit(SEPARATE_ASSIGNMENT_COUNT).toList();
        workload.prepareMove(move);
        ObjectNode before = relay.describeSize();
        for (int office : offices) {
            workload.commitTransaction(Transaction.createListReassignment(lists, List.of(office), List.of()));
            workload.drainDeliveries();
        }
        ObjectNode assigned = relay.describeSize();
        workload.commitTransaction(Transaction.createListReassignment(lists, List.of(), offices));
        workload.drainDeliveries();
        workload.sleepForFraction(1);
        ObjectNode unassigned = relay.describeSize();
        relay.restartRelay(workload.getSource());
        ObjectNode figures = Figures.createObject()
                .put("transactionCount", offices.size())
                .put("growthMib", computeGrowth(before, assigned))
                .put("remainingGrowthMib", computeGrowth(before, unassigned));
        figures.set("relayBefore", before);
        figures.set("relayAfterAssignments", assigned);
        figures.set("relayAfterRemoval", unassigned);
        figures.set("relayAfterRestart", relay.describeSize());
        return _ -> figures;
    }

    private static long computeGrowth(ObjectNode before, ObjectNode after) {
        return after.path("anonymousMib").asLong() - before.path("anonymousMib").asLong();
    }

    /** Moves 1, 2 and 20 full-size lists in one transaction each, and undoes each move but the last. */
    static Scenario.Evaluation runManyLists(Workload workload) throws Exception {
        Move template = workload.getDataset().getMoves().getFirst();
        workload.prepareMove(template);
        List<PriceList> allLists = workload.createLists(
                (long) MOVED_LIST_COUNTS.getLast() * template.list().priceCount(), template.losers());
        Move move = new Move(allLists.getFirst(), template.gainers(), template.losers());
        workload.verifyRandomOffices(move.gainers(), 1);
        workload.verifyRandomOffices(move.losers(), 1);
        List<Scenario.Evaluation> evaluations = new ArrayList<>();
        for (int listCount : MOVED_LIST_COUNTS) {
            List<PriceList> lists = allLists.subList(0, listCount);
            workload.drainDeliveries();
            Commit commit = workload.commitTransaction(
                    Transaction.createListReassignment(lists, move.gainers(), move.losers()));
            workload.drainDeliveries();
            evaluations.add(observations -> ReassignmentScenario.describeMove(observations, move, commit)
                    .put("listCount", listCount));
            if (listCount < allLists.size()) {
                workload.commitTransaction(Transaction.createListReassignment(lists, move.losers(), move.gainers()));
            }
        }
        return ReassignmentScenario.combineMoves(evaluations);
    }

    /** One transaction updates 3 million prices of one office, and the next changes a row of every office. */
    static Scenario.Evaluation runBulkUpdate(Workload workload) throws Exception {
        List<Integer> offices = workload.getOptions().getRunningOffices();
        List<Integer> holders = offices.subList(0, 1);
        workload.verifyRandomOffices(holders, 1);
        int rowCount = workload.scaleSize(3_000_000);
        PriceList firstList = workload.createLists(rowCount, holders).getFirst();
        workload.drainDeliveries();
        long[] priceIds = LongStream.range(firstList.firstPriceId(), firstList.firstPriceId() + rowCount)
                .toArray();
        Commit update = workload.commitTransaction(Transaction.createPriceUpdate(firstList, priceIds));
        Commit broadcast = workload.drainDeliveries();
        return observations -> {
            Interval interval = observations.findPropagation(update, holders);
            return Figures.createObject()
                    .put("rowCount", update.rowCount())
                    .put("seconds", interval.toSeconds())
                    .put(
                            "uninvolvedSeconds",
                            observations
                                    .findPropagation(broadcast, offices.subList(1, offices.size()))
                                    .toSeconds())
                    .set("usage", observations.describeUsage(interval));
        };
    }
}
