package dev.slicerelay.benchmark.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.benchmark.measure.Interval;
import dev.slicerelay.benchmark.measure.Observations;
import dev.slicerelay.finvale.Dataset;
import dev.slicerelay.finvale.PeakLoad;
import dev.slicerelay.finvale.Transaction;
import dev.slicerelay.testkit.Queries;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Measures an idle source with and without a time window, and then rows that leave it at one instant under peak load. */
final class TimeWindowScenario {
    private static final String RULE =
            "  - {table: reservation, office_column: office_id, where: \"expires_at > now()\"}\n";
    private static final String WAL_POSITION_QUERY = "SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint";
    private static final List<Integer> OFFICE_ROW_COUNTS = List.of(300, 1500);

    /** An office whose id is a multiple of this number has no expiring row. */
    private static final int UNINVOLVED_OFFICE_STRIDE = 10;

    private TimeWindowScenario() {}

    static Scenario.Evaluation runExpiries(Workload workload) throws Exception {
        Map<String, Scenario.Evaluation> evaluations = new LinkedHashMap<>();
        evaluations.put("idle", measureIdleSource(workload));
        workload.getSource()
                .execute(
                        "CREATE TABLE reservation (id bigserial PRIMARY KEY, office_id bigint, expires_at timestamptz)");
        workload.getProduct().installRules(Dataset.readRules() + RULE);
        workload.drainDeliveries();
        evaluations.put("idleWithWindow", measureIdleSource(workload));
        for (int officeRowCount : OFFICE_ROW_COUNTS) {
            evaluations.put("expiryOf" + officeRowCount, runExpiry(workload, officeRowCount));
        }
        workload.getProduct().installRules(Dataset.readRules());
        workload.drainDeliveries();
        workload.getSource().execute("DROP TABLE reservation");
        return observations -> {
            ObjectNode figures = Figures.createObject();
            for (Map.Entry<String, Scenario.Evaluation> step : evaluations.entrySet()) {
                figures.set(step.getKey(), step.getValue().computeFigures(observations));
            }
            return figures;
        };
    }

    private static Scenario.Evaluation measureIdleSource(Workload workload) throws InterruptedException {
        workload.sleepForFraction(1 / 3.0);
        long startPosition = workload.getSource().queryLong(WAL_POSITION_QUERY);
        Interval interval = workload.sleepForFraction(1.5);
        long walBytes = workload.getSource().queryLong(WAL_POSITION_QUERY) - startPosition;
        return observations -> Figures.createObject()
                .put("walBytesPerSecond", Math.round(walBytes / interval.toSeconds()))
                .<ObjectNode>set("traffic", observations.describeTraffic(interval))
                .set("usage", observations.describeUsage(interval));
    }

    private static Scenario.Evaluation runExpiry(Workload workload, int officeRowCount) throws Exception {
        // The insert must reach every office before the warm-up.
        double leadSeconds = workload.getOptions().getSeconds() * (1.5 + officeRowCount / 600.0);
        long expiryMicros = Transaction.readClockMicros() + (long) (1e6 * leadSeconds);
        workload.getSource()
                .execute(Queries.loadResource(TimeWindowScenario.class, "insert-reservations.sql")
                        .replace("{expiry_micros}", Long.toString(expiryMicros))
                        .replace("{row_count}", Integer.toString(officeRowCount))
                        .replace("{stride}", Integer.toString(UNINVOLVED_OFFICE_STRIDE)));
        workload.drainDeliveries();
        try (PeakLoad _ = workload.startLoad(Workload.MAXIMUM_TRANSACTION_ROW_COUNT)) {
            long remainingMicros = expiryMicros - Transaction.readClockMicros();
            if (remainingMicros < 0) {
                throw new IllegalStateException("the rows expired before the end of the warm-up; raise --seconds");
            }
            TimeUnit.MICROSECONDS.sleep(remainingMicros);
            workload.sleepForFraction(2 / 3.0);
        }
        workload.drainDeliveries();
        List<Integer> offices = workload.getOptions().getRunningOffices().stream()
                .filter(office -> !isUninvolved(office))
                .toList();
        return observations -> describeExpiry(observations, offices, expiryMicros, officeRowCount);
    }

    private static ObjectNode describeExpiry(
            Observations observations, List<Integer> offices, long expiryMicros, int officeRowCount) {
        LongSummaryStatistics commitMicros = offices.stream()
                .mapToLong(office -> observations.getDeliveryLog(office).entries().stream()
                        .filter(entry -> entry.commitMicros() >= expiryMicros && entry.rowCount() >= officeRowCount)
                        .findFirst()
                        .orElseThrow(() -> new IllegalStateException("office " + office + " kept its expired rows"))
                        .commitMicros())
                .summaryStatistics();
        Interval interval = new Interval(expiryMicros, commitMicros.getMax());
        return LoadScenarios.describeLoad(observations, interval)
                .put("rowCount", offices.size() * officeRowCount)
                .put("seconds", interval.toSeconds())
                .set(
                        "uninvolvedLag",
                        observations
                                .measureLag(interval, TimeWindowScenario::isUninvolved)
                                .toJson());
    }

    private static boolean isUninvolved(int office) {
        return office % UNINVOLVED_OFFICE_STRIDE == 0;
    }
}
