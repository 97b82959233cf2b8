package dev.slicerelay.benchmark.scenario;

import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;

/** The scenarios, by the names that {@code --scenarios} takes. */
public final class Scenarios implements Iterable<String> {
    public static final String MAIN_SCENARIO = "reassignment";

    private static final Map<String, Scenario> BY_NAME = new TreeMap<>(Map.ofEntries(
            Map.entry(MAIN_SCENARIO, ReassignmentScenario::runMoves),
            Map.entry("spooled-reassignment", OfficeScenarios::runSpooledMoves),
            Map.entry("restart", OfficeScenarios::restartNodes),
            Map.entry("local-indexes", OfficeScenarios::addLocalIndexes),
            Map.entry("local-trigger", OfficeScenarios::addLocalTrigger),
            Map.entry("undone-move", BulkScenarios::runUndoneMove),
            Map.entry("separate-assignments", BulkScenarios::runSeparateAssignments),
            Map.entry("many-lists", BulkScenarios::runManyLists),
            Map.entry("bulk-update", BulkScenarios::runBulkUpdate),
            Map.entry("source-latency", LoadScenarios::runWithSourceLatency),
            Map.entry("peak", LoadScenarios::runPeak),
            Map.entry("long-peak", LoadScenarios::runLongPeak),
            Map.entry("overload", LoadScenarios::runOverload),
            Map.entry("office-writes", LoadScenarios::runOfficeWrites),
            Map.entry("single-row", LoadScenarios::runSingleRowTransactions),
            Map.entry("long-transaction", LoadScenarios::runLongTransaction),
            Map.entry("customers", LoadScenarios::runCustomerMove),
            Map.entry("hot-product", LoadScenarios::runHotProduct),
            Map.entry("schema-changes", SchemaChangeScenario::runChanges),
            Map.entry("time-window", TimeWindowScenario::runExpiries),
            Map.entry("relay-kill", FailoverScenarios::runKill),
            Map.entry("relay-pause", FailoverScenarios::runPause),
            Map.entry("relay-cut", FailoverScenarios::runCut),
            Map.entry("relay-kill-in-move", FailoverScenarios::runKillDuringMove),
            Map.entry("relay-pause-in-change", FailoverScenarios::runPauseDuringChange),
            Map.entry("edge-kill", FailoverScenarios::runEdgeKill),
            Map.entry("edge-restart", FailoverScenarios::runEdgeRestart),
            Map.entry("relay-restart", CostScenarios::runRelayRestart),
            Map.entry("relay-throughput", CostScenarios::runRelayThroughput),
            Map.entry("relay-backlog", CostScenarios::runRelayBacklog),
            Map.entry("capture-cost", CostScenarios::runCaptureCost),
            Map.entry("price-bytes", CostScenarios::runPriceBytes),
            Map.entry("offline-office", CatchUpScenarios::runOfflineOffice),
            Map.entry("snapshot", CatchUpScenarios::runSnapshot)));

    public static Scenario findScenario(String name) {
        Scenario scenario = BY_NAME.get(name);
        if (scenario == null) {
            throw new IllegalArgumentException("unknown scenario " + name + "; expected one of " + BY_NAME.keySet());
        }
        return scenario;
    }

    @Override
    public Iterator<String> iterator() {
        return BY_NAME.keySet().iterator();
    }
}
