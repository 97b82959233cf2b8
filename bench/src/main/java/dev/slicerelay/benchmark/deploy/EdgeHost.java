package dev.slicerelay.benchmark.deploy;

import dev.slicerelay.benchmark.measure.UsageMonitor;
import dev.slicerelay.finvale.Scale;
import dev.slicerelay.testkit.EdgeProcess;
import dev.slicerelay.testkit.FileTrees;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The edge processes of one machine, with default settings. Each region has the same number of edges. */
public final class EdgeHost {
    private static final String NAME_PREFIX = "edge-";

    private final Product product;
    private final Routes routes;
    private final Map<Integer, EdgeProcess> edgesByIndex = new TreeMap<>();

    /** The addresses of all edges, in the order of their regions. There are none if {@code regionCount} is 0. */
    public record Routes(int regionCount, List<String> edgeAddresses) {
        public Routes {
            if (regionCount == 0
                    ? !edgeAddresses.isEmpty()
                    : edgeAddresses.isEmpty() || edgeAddresses.size() % regionCount != 0) {
                throw new IllegalArgumentException("--edge-addresses has " + edgeAddresses.size()
                        + " addresses, which must be the same positive number for each of --regions " + regionCount);
            }
        }

        /** Returns the addresses that {@code office} follows: its region's edges, or else {@code relayAddresses}. */
        List<String> findParents(int office, List<String> relayAddresses) {
            if (regionCount == 0) {
                return relayAddresses;
            }
            int region = Scale.getRegion(office, regionCount);
            return edgeAddresses.subList((region - 1) * countRegionEdges(), region * countRegionEdges());
        }

        private int countRegionEdges() {
            return edgeAddresses.size() / regionCount;
        }
    }

    public EdgeHost(Product product, UsageMonitor monitor, Routes routes) {
        this.product = product;
        this.routes = routes;
        if (routes.regionCount() > 0) {
            monitor.addRole("edges", () -> product.streamPids(name -> name.startsWith(NAME_PREFIX)));
        }
    }

    /** Starts the edge at {@code index} of the addresses. It continues from any token and data in {@code parentDirectory}. */
    public EdgeProcess startEdge(int index, String listenAddress, List<String> relayAddresses, Path parentDirectory) {
        EdgeProcess edge = new EdgeProcess(
                product.getLauncher(),
                relayAddresses,
                listenAddress,
                parentDirectory.resolve(NAME_PREFIX + (index + 1)),
                product.getLogDirectory(),
                List.of("--advertise", routes.edgeAddresses().get(index)));
        if (!Files.exists(edge.getTokenFile())) {
            String region = Integer.toString(1 + index / routes.countRegionEdges());
            FileTrees.writeText(
                    edge.getTokenFile(),
                    product.runCommand("token", "create", "--region", region).requireSuccess());
        }
        edgesByIndex.put(index, edge);
        return product.startNode(edge);
    }

    /** Applies {@code action} to the edges of this machine, if it concerns them. */
    public void applyAction(NodeControl.Action action) {
        Optional<EdgeProcess> first = Optional.ofNullable(edgesByIndex.get(0));
        if (action == NodeControl.Action.KILL_FIRST_EDGE) {
            first.ifPresent(EdgeProcess::kill);
        } else if (action == NodeControl.Action.START_FIRST_EDGE) {
            first.ifPresent(EdgeProcess::start);
        } else if (action == NodeControl.Action.RESTART_EDGES) {
            edgesByIndex.values().forEach(EdgeProcess::kill);
            edgesByIndex.values().forEach(EdgeProcess::start);
        }
    }
}
