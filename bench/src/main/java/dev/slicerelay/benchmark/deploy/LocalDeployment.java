package dev.slicerelay.benchmark.deploy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.benchmark.measure.UsageMonitor;
import dev.slicerelay.finvale.Dataset;
import dev.slicerelay.finvale.Parallel;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Ports;
import dev.slicerelay.testkit.TcpProxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The relays, edges and offices of a run on one machine. */
public final class LocalDeployment implements NodeControl, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LocalDeployment.class);
    private static final Duration SLOW_LINK_ONE_WAY_DELAY = Duration.ofMillis(20);

    private final Product product;
    private final SourceHost sourceHost;
    private final List<Integer> processOffices;
    private final List<RelayHost> relays;
    private final Path relayDirectory;
    private final EdgeHost.Routes routes;
    private final EdgeHost edgeHost;
    private final OfficeHost officeHost;
    private final List<TcpProxy> proxies = new ArrayList<>();

    /** {@code sourceHost} must be prepared. */
    public LocalDeployment(
            Options options,
            Dataset dataset,
            Product product,
            SourceHost sourceHost,
            UsageMonitor monitor,
            Path relayDirectory,
            Path officeDirectory) {
        this.product = product;
        this.sourceHost = sourceHost;
        processOffices = options.getProcessOffices();
        relays = IntStream.rangeClosed(1, options.getRelayCount())
                .mapToObj(number -> new RelayHost(
                        product,
                        monitor,
                        "127.0.0.1:" + Ports.allocatePort(),
                        relayDirectory.resolve("relay-" + number)))
                .toList();
        this.relayDirectory = relayDirectory;
        routes = new EdgeHost.Routes(
                options.getRegionCount(),
                IntStream.range(0, options.getRegionCount() * options.getRegionEdgeCount())
                        .mapToObj(_ -> "127.0.0.1:" + Ports.allocatePort())
                        .toList());
        edgeHost = new EdgeHost(product, monitor, routes);
        officeHost = new OfficeHost(
                options,
                product,
                monitor,
                officeDirectory,
                options.getRunningOffices(),
                product.createTokens(dataset),
                routes);
    }

    public Product getProduct() {
        return product;
    }

    public List<RelayHost> getRelays() {
        return relays;
    }

    public OfficeHost getOfficeHost() {
        return officeHost;
    }

    /** Starts the relays, and then loads all offices. Returns the time of each step. */
    public ObjectNode startNodes() throws Exception {
        LOG.info("Starting {} relays", relays.size());
        ObjectNode times = Figures.createObject()
                .put(
                        "relayBuildSeconds",
                        Figures.measureSeconds(() -> Parallel.forEach(relays, relays.size(), RelayHost::startRelay)));
        times.set("relayAfterBuild", relays.getFirst().describeSize());
        LOG.info("The relays are ready: {}", times);
        for (int index = 0; index < routes.edgeAddresses().size(); index++) {
            edgeHost.startEdge(index, routes.edgeAddresses().get(index), getRelayAddresses(), relayDirectory);
        }
        return times.put("firstLoadSeconds", officeHost.loadOffices(getRelayAddresses()));
    }

    @Override
    public void applyAction(NodeControl.Action action, List<Integer> targetOffices) throws Exception {
        if (action == NodeControl.Action.RESTART_RELAYS) {
            restartRelays(product.getSource());
        } else {
            getRelays().getFirst().applyFirstRelayAction(action);
            edgeHost.applyAction(action);
            officeHost.applyAction(action, targetOffices, getRelayAddresses());
        }
    }

    /** Restarts the relays behind a proxy that adds {@code roundTrip} to their connections to the source. */
    public void delaySource(Duration roundTrip) throws Exception {
        TcpProxy proxy = startProxy(sourceHost.getServer().getPort());
        proxy.setDelay(roundTrip.dividedBy(2));
        restartRelays(proxy.routeDatabase(product.getSource()));
    }

    private void restartRelays(Database sourceRoute) throws Exception {
        Parallel.forEach(relays, relays.size(), relay -> relay.restartRelay(sourceRoute));
    }

    /** Starts offices on loopback if {@code megabitsPerSecond} is 0, and otherwise each on its own slow link. */
    public void startOffices(List<Integer> startedOffices, double megabitsPerSecond) throws Exception {
        List<String> addresses = getRelayAddresses();
        for (int index = 0; megabitsPerSecond > 0 && index < relays.size(); index++) {
            TcpProxy proxy = startProxy(relays.get(index).getProcess().getPort());
            proxy.setDelay(SLOW_LINK_ONE_WAY_DELAY);
            proxy.setBandwidth((long) (megabitsPerSecond * 1e6 / Byte.SIZE));
            addresses.set(index, proxy.getAddress());
        }
        officeHost.startOffices(startedOffices, addresses);
    }

    /** Restarts {@code relay} and the office processes so that all traffic of the relay crosses the returned proxies. */
    public List<TcpProxy> routeThroughProxies(RelayHost relay) throws Exception {
        TcpProxy sourceProxy = startProxy(sourceHost.getServer().getPort());
        TcpProxy officeProxy = startProxy(relay.getProcess().getPort());
        List<String> addresses = getRelayAddresses();
        addresses.set(relays.indexOf(relay), officeProxy.getAddress());
        restartWithRoutes(relay, sourceProxy.routeDatabase(product.getSource()), addresses);
        return List.of(sourceProxy, officeProxy);
    }

    public void routeDirectly(RelayHost relay) throws Exception {
        restartWithRoutes(relay, product.getSource(), getRelayAddresses());
    }

    private void restartWithRoutes(RelayHost relay, Database sourceRoute, List<String> relayAddresses)
            throws Exception {
        officeHost.stopOffices(processOffices);
        relay.restartRelay(sourceRoute);
        officeHost.startOffices(processOffices, relayAddresses);
    }

    private List<String> getRelayAddresses() {
        return relays.stream()
                .map(relay -> relay.getProcess().getAddress())
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private TcpProxy startProxy(int targetPort) {
        if (routes.regionCount() > 0) {
            throw new IllegalArgumentException("scenarios with slow or cut links require --regions 0");
        }
        proxies.add(TcpProxy.start(targetPort));
        return proxies.getLast();
    }

    @Override
    public void close() throws Exception {
        officeHost.close();
        proxies.forEach(TcpProxy::close);
    }
}
