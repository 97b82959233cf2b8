package dev.slicerelay.simulation;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.office.RelayProber;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.Message;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The relays as one office reaches them: each at its own address, all behind one round-robin load balancer, or behind one for each
 * scope that chooses at random. */
final class SimulatedNetwork implements RelayProber {
    private final Environment environment;
    private final Map<Endpoint, List<? extends SimulatedNode>> relaysByAddress = new LinkedHashMap<>();

    private final boolean isRotating;
    private int connectionCount;

    record Route(Endpoint address, SimulatedNode relay) {}

    SimulatedNetwork(Environment environment, List<? extends SimulatedNode> relays) {
        this.environment = environment;
        int layout = environment.random.nextInt(4);
        // Some nodes behind this address reject the office, so only a rotation reaches the others in a bounded time.
        isRotating = layout == 0;
        if (isRotating) {
            relaysByAddress.put(Endpoint.parse("balancer.invalid:7400"), relays);
        } else if (layout == 1) {
            relays.stream()
                    .collect(Collectors.groupingBy(
                            node -> node instanceof SimulatedEdge edge ? List.of(edge.scope) : List.of(),
                            LinkedHashMap::new,
                            Collectors.toList()))
                    .values()
                    .forEach(nodes -> relaysByAddress.put(
                            Endpoint.parse("balancer" + "x".repeat(relaysByAddress.size()) + ".invalid:7400"), nodes));
        } else {
            relays.forEach(relay -> relaysByAddress.put(Endpoint.parse(relay.name + ".invalid:7400"), List.of(relay)));
        }
    }

    List<Endpoint> listAddresses() {
        return List.copyOf(relaysByAddress.keySet());
    }

    /** Returns the first responsive relay that {@code condition} accepts. {@code sticky} precedes {@code candidates}. */
    Optional<Route> findRoute(List<Endpoint> candidates, @Nullable Endpoint sticky, Predicate<DeliveryHub> condition) {
        return Stream.concat(Stream.ofNullable(sticky), candidates.stream())
                .map(address -> new Route(address, chooseNode(address)))
                .filter(route -> route.relay().getInstance().process().isResponsive()
                        && condition.test(route.relay().getInstance().hub()))
                .findFirst();
    }

    private SimulatedNode chooseNode(Endpoint address) {
        List<? extends SimulatedNode> nodes = requireNonNull(relaysByAddress.get(address));
        return isRotating ? nodes.get(connectionCount++ % nodes.size()) : environment.chooseElement(nodes);
    }

    @Override
    public Future<Optional<Endpoint>> findReadyRelay(
            List<Endpoint> candidates, @Nullable Endpoint sticky, Message.Probe probe, int failedAttemptCount) {
        Optional<Endpoint> address = findRoute(
                        candidates,
                        sticky,
                        hub -> hub.hasBeenReady(Duration.ofMillis(probe.minReadyMillis()))
                                && hub.getAcceptedMicros() >= probe.minAcceptedMicros())
                .map(Route::address);
        CompletableFuture<Optional<Endpoint>> answer = new CompletableFuture<>();
        environment.queue.scheduleAt(environment.chooseDeadline(1, 1500), () -> answer.complete(address));
        return answer;
    }

    @Override
    public Future<Optional<Endpoint>> pollRelays(List<Endpoint> candidates, Message.Probe probe) {
        return findReadyRelay(candidates, null, probe, 0);
    }
}
