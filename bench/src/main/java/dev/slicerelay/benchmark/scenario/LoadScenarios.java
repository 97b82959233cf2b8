package dev.slicerelay.benchmark.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.deploy.NodeControl;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.benchmark.measure.Interval;
import dev.slicerelay.benchmark.measure.LagPlot;
import dev.slicerelay.benchmark.measure.LagStatistics;
import dev.slicerelay.benchmark.measure.Observations;
import dev.slicerelay.finvale.PeakLoad;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.finvale.Transaction.Commit;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Lag and resource use under the open-loop load. */
final class LoadScenarios {
    /** With the default of 30 seconds, the transaction stays open for 10 minutes. */
    private static final int LONG_TRANSACTION_INTERVAL_COUNT = 20;

    private static final int LONG_PEAK_INTERVAL_COUNT = 6;
    private static final List<Integer> OVERLOAD_FACTORS = List.of(2, 4, 1);
    private static final int HOT_PRODUCT_UPDATE_COUNT = 10;
    private static final Duration SOURCE_ROUND_TRIP = Duration.ofMillis(80);

    private LoadScenarios() {}

    static Scenario.Evaluation runPeak(Workload workload) throws Exception {
        return runLoad(workload, Workload.MAXIMUM_TRANSACTION_ROW_COUNT, "peak");
    }

    /** Leaves time for faults that are injected from outside. */
    static Scenario.Evaluation runLongPeak(Workload workload) throws Exception {
        try (PeakLoad _ = workload.startLoad(Workload.MAXIMUM_TRANSACTION_ROW_COUNT)) {
            return measureLoad(workload, workload.sleepForFraction(LONG_PEAK_INTERVAL_COUNT), "long-peak");
        }
    }

    /** Offers multiples of the peak rate, and then the peak rate again. */
    static Scenario.Evaluation runOverload(Workload workload) throws Exception {
        List<Scenario.Evaluation> steps = new ArrayList<>();
        for (int factor : OVERLOAD_FACTORS) {
            try (PeakLoad _ = workload.startLoad(Workload.MAXIMUM_TRANSACTION_ROW_COUNT, factor)) {
                Interval interval = workload.sleepForFraction(1 / 2.0);
                steps.add(observations -> describeLoad(observations, interval).put("rateFactor", factor));
            }
        }
        return observations -> {
            ObjectNode figures = Figures.createObject();
            for (Scenario.Evaluation step : steps) {
                figures.withArrayProperty("steps").add(step.computeFigures(observations));
            }
            return figures;
        };
    }

    static Scenario.Evaluation runSingleRowTransactions(Workload workload) throws Exception {
        return runLoad(workload, 1, "single-row");
    }

    /** Offices make all changes, and head office none. */
    static Scenario.Evaluation runOfficeWrites(Workload workload) throws Exception {
        List<Integer> offices = workload.getOptions().getProcessOffices();
        workload.getProduct().permitWrites();
        workload.drainDeliveries();
        workload.getNodeControl().applyAction(NodeControl.Action.START_OUTBOX_WRITER, offices);
        workload.sleepForFraction(1 / 3.0);
        Interval interval = workload.sleepForFraction(1);
        workload.getNodeControl().applyAction(NodeControl.Action.STOP_OUTBOX_WRITER, offices);
        return observations -> {
            ObjectNode figures = Figures.createObject();
            figures.set(
                    "officeWrites", observations.measureOutboxWrites(interval).toJson());
            return figures.set("usage", observations.describeUsage(interval));
        };
    }

    static Scenario.Evaluation runWithSourceLatency(Workload workload) throws Exception {
        workload.getDeployment().delaySource(SOURCE_ROUND_TRIP);
        workload.drainDeliveries();
        Scenario.Evaluation evaluation = runLoad(workload, Workload.MAXIMUM_TRANSACTION_ROW_COUNT, "source-latency");
        workload.drainDeliveries();
        workload.getNodeControl().applyAction(NodeControl.Action.RESTART_RELAYS, List.of());
        return evaluation;
    }

    private static Scenario.Evaluation runLoad(Workload workload, int maximumRowCount, String plotName)
            throws Exception {
        try (PeakLoad _ = workload.startLoad(maximumRowCount)) {
            return measureLoad(workload, workload.sleepForFraction(1), plotName);
        }
    }

    private static Scenario.Evaluation measureLoad(Workload workload, Interval interval, String plotName) {
        return observations -> {
            new LagPlot("Lag at peak load", "seconds", createSeries(observations, interval, interval.startMicros()))
                    .writeFiles(workload.getOptions().getOutputDirectory(), plotName);
            return describeLoad(observations, interval).put("startMicros", interval.startMicros());
        };
    }

    static Scenario.Evaluation runLongTransaction(Workload workload) throws Exception {
        try (PeakLoad _ = workload.startLoad(Workload.MAXIMUM_TRANSACTION_ROW_COUNT);
                Connection connection = workload.getSource().connect();
                Statement statement = connection.createStatement()) {
            Interval before = workload.sleepForFraction(1);
            connection.setAutoCommit(false);
            statement.execute("UPDATE customer_note SET written_at = now() WHERE id = 1");
            workload.sleepForFraction(LONG_TRANSACTION_INTERVAL_COUNT - 1);
            Interval last = workload.sleepForFraction(1);
            connection.commit();
            return observations -> {
                ObjectNode figures = Figures.createObject()
                        .put("openSeconds", Figures.toSeconds(last.endMicros() - before.endMicros()));
                figures.set("beforeTransaction", describeLoad(observations, before));
                return figures.set("endOfTransaction", describeLoad(observations, last));
            };
        }
    }

    /** Moves 10,000 customers from all over the fleet, with everything below them, to one office. */
    static Scenario.Evaluation runCustomerMove(Workload workload) throws Exception {
        int gainer = 1;
        long customerCount = workload.getDataset().getRowCount("customer");
        long[] customerIds = new SplittableRandom()
                .longs(1, customerCount + 1)
                .distinct()
                .limit(Math.min(customerCount, workload.scaleSize(10_000)))
                .toArray();
        workload.verifyRandomOffices(List.of(gainer), 1);
        try (PeakLoad _ = workload.startLoad(Workload.MAXIMUM_TRANSACTION_ROW_COUNT)) {
            Commit commit = workload.commitTransaction(Transaction.createCustomerReassignment(customerIds, gainer));
            workload.drainDeliveries();
            return observations -> {
                Interval interval = observations.findPropagation(commit, commit.offices());
                ObjectNode figures = Figures.createObject()
                        .put("customerCount", customerIds.length)
                        .put("seconds", interval.toSeconds());
                figures.set(
                        "deliveries",
                        ReassignmentScenario.describeStages(
                                observations.findDeliveries(commit, commit.offices()), interval.startMicros()));
                return figures.set(
                        "lagWithoutGainer",
                        observations
                                .measureLag(interval, office -> office != gainer)
                                .toJson());
            };
        }
    }

    /** Gives the product that the load orders most often a million more order lines, and updates it under load. */
    static Scenario.Evaluation runHotProduct(Workload workload) throws Exception {
        int childCount = workload.scaleSize(1_000_000);
        long productId = workload.getSource()
                .queryLong(
                        "SELECT mode() WITHIN GROUP (ORDER BY product_id) FROM order_line WHERE id BETWEEN 1 AND 100000");
        // Negative ids do not collide with those that the load creates.
        workload.getSource()
                .execute("INSERT INTO order_line SELECT (SELECT min(id) FROM order_line) - n, 1 + floor(random() * "
                        + workload.getDataset().getRowCount("sales_order") + "), " + productId
                        + ", 1 + random() * 24, random() * 300, now() FROM generate_series(1, " + childCount
                        + ") AS n");
        workload.drainDeliveries();
        try (PeakLoad _ = workload.startLoad(Workload.MAXIMUM_TRANSACTION_ROW_COUNT)) {
            long startMicros = Transaction.readClockMicros();
            List<Commit> updates = new ArrayList<>();
            for (int index = 0; index < HOT_PRODUCT_UPDATE_COUNT; index++) {
                updates.add(workload.commitTransaction(Transaction.createProductUpdate(new long[] {productId})));
                workload.sleepForFraction(1.0 / HOT_PRODUCT_UPDATE_COUNT);
            }
            Interval interval = Interval.since(startMicros);
            return observations -> describeLoad(observations, interval)
                    .put("addedChildCount", childCount)
                    .set(
                            "productUpdateSeconds",
                            Figures.summarizeValues(updates.stream()
                                    .mapToDouble(update -> observations
                                            .findPropagation(
                                                    update,
                                                    workload.getOptions().getRunningOffices())
                                            .toSeconds())));
        }
    }

    static List<LagPlot.Series> createSeries(Observations observations, Interval interval, long originMicros) {
        LagStatistics lag = observations.measureLag(interval, _ -> true);
        return List.of(
                lag.createSeries("median", 50, originMicros),
                lag.createSeries("p99", 99, originMicros),
                lag.createSeries("maximum", 100, originMicros));
    }

    static ObjectNode describeLoad(Observations observations, Interval interval) {
        ObjectNode figures = Figures.createObject();
        figures.set("lag", observations.measureLag(interval, _ -> true).toJson());
        figures.set("traffic", observations.describeTraffic(interval));
        figures.set("localWrites", observations.describeLocalWrites(interval));
        figures.set("officeWrites", observations.measureOutboxWrites(interval).toJson());
        return figures.set("usage", observations.describeUsage(interval));
    }
}
