package dev.slicerelay.benchmark.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.deploy.NodeControl;
import dev.slicerelay.benchmark.deploy.NodeControl.Action;
import dev.slicerelay.benchmark.measure.DeliveryLog;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.benchmark.measure.Interval;
import dev.slicerelay.finvale.PeakLoad;
import dev.slicerelay.finvale.PriceList;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.finvale.Transaction.Commit;
import java.util.ArrayList;
import java.util.List;

/** Offices that start far behind or empty. Times include the start of the office process. */
final class CatchUpScenarios {
    private CatchUpScenarios() {}

    /** Offices miss 30 million updates of 2 million of their prices, and one gained and one lost list. */
    static Scenario.Evaluation runOfflineOffice(Workload workload) throws Exception {
        NodeControl control = workload.getNodeControl();
        List<Integer> allOffices = workload.getOptions().getRunningOffices();
        List<Integer> offlineOffices =
                allOffices.subList(0, workload.getOptions().getOfflineOfficeCount());
        workload.verifyRandomOffices(offlineOffices, 5);
        List<PriceList> updatedLists = workload.createLists(workload.scaleSize(2_000_000), offlineOffices);
        List<PriceList> lostLists = workload.createLists(1, offlineOffices);
        List<PriceList> otherLists = workload.createLists(1, List.of(allOffices.getLast()));
        workload.drainDeliveries();
        control.applyAction(Action.STOP, offlineOffices);
        int recordCount = workload.scaleSize(30_000_000);
        workload.commitTransaction(Transaction.createListReassignment(lostLists, List.of(), offlineOffices));
        double writeSeconds = Figures.measureSeconds(() -> workload.updatePrices(updatedLists, recordCount));
        workload.updatePrices(otherLists, workload.getOptions().getOtherRecordCount());
        workload.createLists(1, offlineOffices);
        if (workload.getOptions().getLinkSpeeds().size() > 1) {
            control.applyAction(Action.BACK_UP_DATABASE, offlineOffices);
        }
        List<Scenario.Evaluation> returns = new ArrayList<>();
        for (double megabitsPerSecond : workload.getOptions().getLinkSpeeds()) {
            if (!returns.isEmpty()) {
                control.applyAction(Action.STOP, offlineOffices);
                control.applyAction(Action.RESTORE_DATABASE, offlineOffices);
            }
            try (PeakLoad _ = workload.startLoad(Workload.MAXIMUM_TRANSACTION_ROW_COUNT)) {
                returns.add(timeStart(workload, offlineOffices, megabitsPerSecond));
            }
        }
        control.applyAction(Action.STOP, offlineOffices);
        control.applyAction(Action.START, offlineOffices);
        return observations -> {
            ObjectNode figures = Figures.createObject()
                    .put("officeCount", offlineOffices.size())
                    .put("recordCount", recordCount)
                    .put("otherRecordCount", workload.getOptions().getOtherRecordCount())
                    .put(
                            "distinctRowCount",
                            updatedLists.stream()
                                    .mapToLong(PriceList::priceCount)
                                    .sum())
                    .put("writeSeconds", writeSeconds);
            for (Scenario.Evaluation evaluation : returns) {
                figures.withArrayProperty("returns").add(evaluation.computeFigures(observations));
            }
            return figures;
        };
    }

    /** An office with more than 12 million rows in its slice starts with no database. */
    static Scenario.Evaluation runSnapshot(Workload workload) throws Exception {
        NodeControl control = workload.getNodeControl();
        List<Integer> offices = workload.getOptions().getRunningOffices().subList(1, 2);
        workload.verifyRandomOffices(offices, 1);
        control.applyAction(Action.STOP, offices);
        control.applyAction(Action.DELETE_DATABASE, offices);
        workload.createLists(workload.scaleSize(12_000_000), offices);
        return timeStart(workload, offices, 0);
    }

    private static Scenario.Evaluation timeStart(Workload workload, List<Integer> offices, double megabitsPerSecond)
            throws Exception {
        Commit lastMissed = workload.drainDeliveriesExcept(offices);
        long startMicros = Transaction.readClockMicros();
        if (megabitsPerSecond == 0) {
            workload.getNodeControl().applyAction(Action.START, offices);
        } else {
            workload.getDeployment().startOffices(offices, megabitsPerSecond);
        }
        workload.drainDeliveries();
        return observations -> {
            Interval interval = new Interval(
                    startMicros,
                    observations.findPropagation(lastMissed, offices).endMicros());
            List<DeliveryLog.Entry> deliveries = offices.stream()
                    .flatMap(office -> observations.getDeliveryLog(office).entries().stream())
                    .filter(entry -> entry.commitMicros() > startMicros && entry.commitMicros() <= interval.endMicros())
                    .toList();
            ObjectNode figures = Figures.createObject()
                    .put("linkMegabitsPerSecond", megabitsPerSecond)
                    .put("seconds", interval.toSeconds())
                    .put(
                            "rowsPerSecond",
                            Math.round(deliveries.stream()
                                            .mapToDouble(DeliveryLog.Entry::rowCount)
                                            .sum()
                                    / interval.toSeconds()));
            figures.set("deliveries", ReassignmentScenario.describeStages(deliveries, startMicros));
            figures.set(
                    "uninvolvedLag",
                    observations
                            .measureLag(interval, office -> !offices.contains(office))
                            .toJson());
            return figures.set("usage", observations.describeUsage(interval));
        };
    }
}
