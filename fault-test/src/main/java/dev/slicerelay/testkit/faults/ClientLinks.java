package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.EdgeProcess;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.NodeProcess;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The links to relays and edges. Each pair of client and parent has its own proxy, so that either end can be cut off alone. */
final class ClientLinks {
    private final LocalCluster cluster;
    private final Map<NodeProcess, List<TcpProxy>> proxiesByParent = new LinkedHashMap<>();

    ClientLinks(LocalCluster cluster) {
        this.cluster = cluster;
    }

    static List<String> listAddresses(List<TcpProxy> proxies) {
        return proxies.stream().map(TcpProxy::getAddress).toList();
    }

    /** Starts the proxies of one new client. */
    List<TcpProxy> connectTo(List<? extends NodeProcess> parents) {
        List<TcpProxy> proxies = new ArrayList<>();
        for (NodeProcess parent : parents) {
            proxies.add(cluster.startProxy(
                    parent instanceof EdgeProcess edge ? edge.getPort() : ((RelayProcess) parent).getPort()));
            proxiesByParent.computeIfAbsent(parent, _ -> new ArrayList<>()).add(proxies.getLast());
        }
        return proxies;
    }

    /** Adds the faults that cut a parent off from all its clients. Call once every client has its proxies. */
    void addParentFaults(FaultRegistry registry) {
        proxiesByParent.forEach((parent, proxies) -> registry.addFaults(
                FaultCatalog.listLinkFaults(
                        parent instanceof EdgeProcess ? "edge downlink" : "relay link", parent.getName(), proxies),
                WarningScope.RELAY_OUTAGE));
    }
}
