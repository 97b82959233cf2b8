package dev.slicerelay.benchmark.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.benchmark.measure.Interval;
import dev.slicerelay.finvale.PeakLoad;
import dev.slicerelay.finvale.Transaction.Commit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Alters captured tables at peak load, and times how long offices then take to become current. */
final class SchemaChangeScenario {
    private static final Logger LOG = LoggerFactory.getLogger(SchemaChangeScenario.class);

    /** The sequence restores the original schema. A foreign key changes the key graph, so relays rebuild. */
    private static final List<String> STATEMENTS = List.of(
            "ALTER TABLE product ADD COLUMN origin_code text",
            "ALTER TABLE price ADD COLUMN tier_number integer NOT NULL DEFAULT 1",
            "ALTER TABLE product RENAME COLUMN origin_code TO origin_number",
            "ALTER TABLE product ALTER COLUMN origin_number TYPE integer USING origin_number::integer",
            "ALTER TABLE product DROP COLUMN origin_number",
            "ALTER TABLE price DROP COLUMN tier_number",
            "ALTER TABLE customer ADD COLUMN referrer_id bigint REFERENCES customer",
            "ALTER TABLE customer DROP COLUMN referrer_id");

    private SchemaChangeScenario() {}

    static Scenario.Evaluation runStatements(Workload workload) throws Exception {
        Map<String, Commit> nextCommits = new LinkedHashMap<>();
        try (PeakLoad _ = workload.startLoad(Workload.MAXIMUM_TRANSACTION_ROW_COUNT)) {
            for (String statement : STATEMENTS) {
                LOG.info("Running {}", statement);
                workload.getSource().execute(statement);
                nextCommits.put(statement, workload.drainDeliveries());
                workload.sleepForFraction(1 / 3.0);
            }
        }
        return observations -> {
            ObjectNode figures = Figures.createObject();
            nextCommits.forEach((statement, commit) -> {
                Interval interval = observations.findPropagation(
                        commit, workload.getOptions().getRunningOffices());
                figures.set(
                        statement,
                        LoadScenarios.describeLoad(observations, interval).put("seconds", interval.toSeconds()));
            });
            return figures;
        };
    }
}
