package dev.slicerelay.benchmark.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.benchmark.measure.Interval;
import dev.slicerelay.benchmark.measure.Observations;
import dev.slicerelay.benchmark.measure.PeriodicTask;
import dev.slicerelay.finvale.PeakLoad;
import dev.slicerelay.finvale.Transaction;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs migrations, rule changes and table maintenance at peak load, and measures how each affects deliveries. */
final class SchemaChangeScenario {
    private static final Logger LOG = LoggerFactory.getLogger(SchemaChangeScenario.class);

    /** Broadcasts are the only commits while a statement's lock blocks every client of the load. */
    private static final Duration BROADCAST_INTERVAL = Duration.ofMillis(250);

    /** {@code propagation} lasts from the end of {@code statement} until {@code wait} has succeeded for every office. */
    private record Timing(Interval statement, Interval propagation) {
        ObjectNode describeEffects(Observations observations) {
            Interval whole = new Interval(statement.startMicros(), propagation.endMicros());
            return LoadScenarios.describeLoad(observations, whole)
                    .put("statementSeconds", statement.toSeconds())
                    .put("exactSeconds", propagation.toSeconds())
                    .put("relayDelaySeconds", Figures.toSeconds(observations.measureRelayDelayMicros(whole)))
                    .put("reconnectCount", observations.countConnections(whole));
        }
    }

    private SchemaChangeScenario() {}

    static Scenario.Evaluation runChanges(Workload workload) throws Exception {
        List<SchemaChange> changes = SchemaChange.listChanges(workload);
        if (changes.isEmpty()) {
            throw new IllegalArgumentException(
                    "--schema-changes " + workload.getOptions().getSchemaChanges() + " matches no change");
        }
        if (changes.stream().anyMatch(SchemaChange::needsPartitionedTable)) {
            SchemaChange.createPartitionedTable(workload);
        }
        Map<String, Timing> timings = new LinkedHashMap<>();
        for (SchemaChange change : changes) {
            timings.put(change.getName(), runChange(workload, change));
        }
        workload.getSource().execute("DROP TABLE IF EXISTS till_sale");
        return observations -> {
            ObjectNode figures = Figures.createObject();
            timings.forEach((name, timing) ->
                    figures.withObjectProperty("changes").set(name, timing.describeEffects(observations)));
            return figures;
        };
    }

    /** Each change has its own load, so that the transactions which queued behind one lock do not burden the next change. */
    private static Timing runChange(Workload workload, SchemaChange change) throws Exception {
        try (PeakLoad _ = workload.startLoad(Workload.MAXIMUM_TRANSACTION_ROW_COUNT);
                PeriodicTask _ = new PeriodicTask(
                        () -> workload.commitTransaction(Transaction.createBroadcast()),
                        Duration.ZERO,
                        BROADCAST_INTERVAL)) {
            long startMicros = Transaction.readClockMicros();
            change.step().run();
            Interval statement = Interval.since(startMicros);
            workload.drainDeliveries();
            Interval propagation = Interval.since(statement.endMicros());
            LOG.info(
                    "{}: statement {} s, exact after {} s",
                    change.getName(),
                    statement.toSeconds(),
                    propagation.toSeconds());
            return new Timing(statement, propagation);
        }
    }
}
