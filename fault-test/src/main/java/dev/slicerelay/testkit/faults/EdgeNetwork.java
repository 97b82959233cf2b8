package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.EdgeProcess;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.NodeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The edges of a run: two for region 1, one for region 2, and one for the first office, which follows those. The last two offices
 * stay in their regions, and the others move.
 */
final class EdgeNetwork {
    static final String REGION_COLUMN = "fault_test_region";

    /** Finds the offices table, its key and its region column, whatever steps have renamed. */
    private static final String OFFICES_TABLE =
            "FROM pg_attribute region JOIN pg_index ON indrelid = region.attrelid AND indisprimary"
                    + " JOIN pg_attribute key ON key.attrelid = indrelid AND key.attnum = indkey[0] WHERE region.attname = '"
                    + REGION_COLUMN + "'";

    private static final String VIOLATION_COUNTER = "edge disks in violation";
    private static final int FIXED_OFFICE_COUNT = 2;
    private static final Duration ERASURE_TIMEOUT = Duration.ofSeconds(60);

    private final LocalCluster cluster;
    private final FaultRegistry registry;
    private final List<String> officeIds;
    private final RegionCanaries canaries;
    private final Map<EdgeProcess, Integer> regionsByEdge = new LinkedHashMap<>();
    private final EdgeProcess officeEdge;

    /** Starts the edges. */
    EdgeNetwork(
            LocalCluster cluster,
            ClientLinks links,
            FaultRegistry registry,
            ScenarioWorkload workload,
            List<String> options) {
        this.cluster = cluster;
        this.registry = registry;
        officeIds = workload.getOfficeIds();
        canaries = new RegionCanaries(cluster.getSource());
        String[] arguments = options.toArray(String[]::new);
        for (int region : List.of(1, 1, 2)) {
            List<TcpProxy> proxies = links.connectTo(cluster.getRelays());
            EdgeProcess edge =
                    cluster.startRegionEdge(Integer.toString(region), ClientLinks.listAddresses(proxies), arguments);
            regionsByEdge.put(edge, region);
            addEdgeFaults(edge, proxies);
        }
        List<TcpProxy> proxies = links.connectTo(List.copyOf(regionsByEdge.keySet()));
        officeEdge = cluster.startOfficeEdge(officeIds.getFirst(), ClientLinks.listAddresses(proxies), arguments);
        addEdgeFaults(officeEdge, proxies);
        for (String officeId : officeIds.subList(0, officeIds.size() - FIXED_OFFICE_COUNT)) {
            registry.addFaults(
                    List.of(new InjectableFault(
                            "office region change",
                            "region of office " + officeId,
                            false,
                            _ -> changeRegion(workload, officeId),
                            () -> {})),
                    WarningScope.RELAY_OUTAGE);
        }
        // Each client of the regions' edges also names those of the other region.
        registry.allowedWarnings()
                .allowAlways(
                        node -> !(node instanceof RelayProcess) && !regionsByEdge.containsKey(node),
                        FaultWarnings.OUTSIDE_SCOPE);
    }

    private void addEdgeFaults(EdgeProcess edge, List<TcpProxy> parentProxies) {
        registry.addFaults(FaultCatalog.listProcessFaults("edge", edge), WarningScope.RELAY_OUTAGE);
        registry.addFaults(
                FaultCatalog.listDiskFaults("edge", edge, edge.getDataDirectory(), registry.allowedWarnings()),
                WarningScope.RELAY_OUTAGE);
        registry.addFaults(
                FaultCatalog.listLinkFaults("edge uplink", edge.getName(), parentProxies), WarningScope.RELAY_OUTAGE);
    }

    private static void changeRegion(ScenarioWorkload workload, String officeId) {
        workload.commitSql(
                "region change",
                "DO $$ BEGIN EXECUTE (SELECT format('UPDATE %s SET %2$I = 3 - %2$I WHERE %3$I::text = %4$L', indrelid::regclass, region.attname, key.attname, "
                        + Queries.quoteLiteral(officeId) + ") " + OFFICES_TABLE + "); END $$");
    }

    /** Returns whom the default device of an office follows: of every four, two only edges, one edges and a relay, and one only relays. */
    List<NodeProcess> listParents(int officeIndex) {
        Stream<NodeProcess> edges = regionsByEdge.keySet().stream().map(NodeProcess.class::cast);
        return switch (officeIndex % 4) {
            case 0, 1 -> edges.toList();
            case 2 ->
                Stream.concat(edges, Stream.of(cluster.getRelays().getFirst())).toList();
            default -> List.copyOf(cluster.getRelays());
        };
    }

    /** Returns whom a named device of the first office follows: its office's edge, and for all but the first device a relay too. */
    List<NodeProcess> listDeviceParents(int deviceIndex) {
        return deviceIndex == 0
                ? List.of(officeEdge)
                : List.of(officeEdge, cluster.getRelays().getLast());
    }

    /** Checks that no edge has, at this moment, the row of an office that it has never served. */
    void checkForeignRows(RunReport report) {
        for (EdgeProcess edge : cluster.getEdges()) {
            Set<String> found = canaries.findOffices(edge.getDataDirectory());
            found.removeIf(officeId -> mayHaveServed(edge, officeId));
            report.addCount("edge disks scanned", 1);
            if (!found.isEmpty()) {
                report.addCount(VIOLATION_COUNTER, 1);
                report.addFailure("The disk of " + edge.getName() + " has rows of the offices " + found
                        + ", which it has never served");
            }
        }
    }

    private boolean mayHaveServed(EdgeProcess edge, String officeId) {
        int index = officeIds.indexOf(officeId);
        Integer region = regionsByEdge.get(edge);
        return region == null ? index == 0 : index < officeIds.size() - FIXED_OFFICE_COUNT || region == 1 + index % 2;
    }

    /** Checks that each edge's disk comes to have the rows of exactly its current offices. Writes and faults must have ended. */
    void checkFinalDisks(RunReport report) {
        String query = cluster.getSource()
                .queryRows("SELECT format('SELECT %I, %I FROM %s', region.attname, key.attname, indrelid::regclass) "
                        + OFFICES_TABLE)
                .getFirst();
        List<String> rows = cluster.getSource().queryRows(query);
        Instant deadline = Instant.now().plus(ERASURE_TIMEOUT);
        for (EdgeProcess edge : cluster.getEdges()) {
            Set<String> expected = new TreeSet<>(officeIds);
            Integer region = regionsByEdge.get(edge);
            expected.removeIf(id -> region == null
                    ? !id.equals(officeIds.getFirst()) || rows.stream().noneMatch(row -> row.endsWith("|" + id))
                    : !rows.contains(region + "|" + id));
            Set<String> found = canaries.findOffices(edge.getDataDirectory());
            while (!found.equals(expected) && Instant.now().isBefore(deadline)) {
                Polling.sleep(Duration.ofSeconds(1));
                found = canaries.findOffices(edge.getDataDirectory());
            }
            if (!found.equals(expected)) {
                report.addCount(VIOLATION_COUNTER, 1);
                report.addFailure("The disk of " + edge.getName() + " has rows of the offices " + found
                        + ", instead of " + expected);
            }
        }
    }
}
