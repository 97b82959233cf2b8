package dev.slicerelay.admin;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.TableIds;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.security.SecurityStore;
import dev.slicerelay.source.Source;
import dev.slicerelay.transport.AdminClient;
import java.io.IOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends each request to a relay that can answer it, at the address that the relay has published. Thread-safe. */
public final class RelayCommands {
    private static final int MAX_OFFICE_ATTEMPT_COUNT = 3;
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final Source source;
    private final AdminClient client;
    private final FleetStatus fleet;

    /** The relay that takes a request, and the name of the edge that it passes it to, if any. */
    private record Route(String relay, @Nullable String edge) {
        static Route toEdge(EdgeStatus edge) {
            return new Route(edge.centralRelay(), edge.name());
        }
    }

    public RelayCommands(Source source, FleetStatus fleet) throws SQLException {
        client = new AdminClient(new SecurityStore(source).readSettings());
        this.source = source;
        this.fleet = fleet;
    }

    /** Asks the device with {@code key}, or every connected one if it is null, to retry. Returns the keys of those asked. */
    public List<String> retryParked(@Nullable String key) throws IOException {
        if (key != null) {
            return List.of(requestFromOffice(key, edge -> new CommandRequest.Retry(key, edge), String[].class));
        }
        List<Route> routes = new ArrayList<>(
                listReadyRelays().stream().map(relay -> new Route(relay, null)).toList());
        fleet.edges().stream()
                .filter(edge -> edge.officeCount() > 0)
                .map(Route::toEdge)
                .forEach(routes::add);
        List<String> keys = new ArrayList<>();
        for (Route route : routes) {
            keys.addAll(List.of(
                    requestValue(List.of(route.relay), new CommandRequest.Retry(null, route.edge), String[].class)));
        }
        return keys;
    }

    public RowStatus explainRow(String key, String table, List<String> rowKey) throws IOException {
        return requestValue(listReadyRelays(), new CommandRequest.Explain(key, table, rowKey), RowStatus.class);
    }

    public RelayOperations.Verification verifyOffice(String key, boolean repair) throws IOException {
        return requestFromOffice(
                key, edge -> new CommandRequest.Verify(key, repair, edge), RelayOperations.Verification.class);
    }

    /** See {@link SessionHost#findLostRows}. It asks every running relay and edge that may serve the office, since a refused office connects to any of them. */
    public List<RelayOperations.Difference> findLostRows(String key) throws IOException {
        List<Callable<List<RelayOperations.Difference>>> requests = new ArrayList<>();
        for (Route route : listPossibleRoutes(key)) {
            requests.add(() -> {
                List<RelayOperations.Difference> rows = new ArrayList<>();
                sendRequest(
                        List.of(route.relay),
                        new CommandRequest.FindLostRows(key, route.edge),
                        part -> rows.addAll(List.of(Json.parseValue(part, RelayOperations.Difference[].class))));
                return rows;
            });
        }
        if (requests.isEmpty()) {
            throw new IOException("this command needs a running relay, and there is none");
        }
        // An interrupt closes the socket of a virtual thread, which ends the other requests.
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            return executor.invokeAny(requests);
        } catch (ExecutionException e) {
            throw new IOException(Objects.requireNonNull(e.getCause()).getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while comparing office " + DeviceId.parseKey(key), e);
        }
    }

    public TableIds listTables() throws IOException {
        return requestValue(listReadyRelays(), new CommandRequest.ListTables(), TableIds.class);
    }

    /** See {@link RelayOperations#countLedgerRows}. */
    public Map<String, Long> countLedgerRows(String key, Position position) throws IOException {
        Map<String, Long> counts = new LinkedHashMap<>();
        for (CommandRequest.TableCount count : requestValue(
                listReadyRelays(), new CommandRequest.CountRows(key, position), CommandRequest.TableCount[].class)) {
            counts.put(count.table(), count.rowCount());
        }
        return counts;
    }

    /** See {@link RelayOperations#listLedgerKeys}. */
    public void listLedgerKeys(String key, Position position, String table, Consumer<List<String>> consumer)
            throws IOException {
        sendRequest(
                listReadyRelays(),
                new CommandRequest.ListKeys(key, position, table),
                part -> Stream.of(Json.parseValue(part, String[][].class))
                        .map(List::of)
                        .forEach(consumer));
    }

    private List<Route> listPossibleRoutes(String key) {
        Set<RelayStatus.State> running = Set.of(RelayStatus.State.READY, RelayStatus.State.NOT_READY);
        String officeId = DeviceId.parseKey(key).officeId();
        return Stream.concat(
                        fleet.relays().stream()
                                .filter(relay -> running.contains(relay.state()))
                                .map(relay -> new Route(relay.address(), null)),
                        fleet.edges().stream()
                                .filter(edge -> running.contains(edge.state())
                                        && (edge.region() != null || officeId.equals(edge.office())))
                                .map(Route::toEdge))
                .toList();
    }

    private List<String> listReadyRelays() throws IOException {
        List<String> relays = fleet.relays().stream()
                .filter(relay -> relay.state() == RelayStatus.State.READY)
                .map(RelayStatus::address)
                .toList();
        if (relays.isEmpty()) {
            throw new IOException("this command needs a ready relay, and there is none; 'slicerelay status' shows why");
        }
        return relays;
    }

    /** Sends the {@code request} for the office's edge, or for null, to the office's relay, and follows the office if it moves meanwhile. */
    private <T> T requestFromOffice(String key, Function<@Nullable String, CommandRequest> request, Class<T> type)
            throws IOException {
        Route route = getRoute(fleet, key);
        for (int attempt = 1; ; attempt++) {
            try {
                return requestValue(List.of(route.relay), request.apply(route.edge), type);
            } catch (IOException e) {
                if (attempt == MAX_OFFICE_ATTEMPT_COUNT) {
                    throw e;
                }
                route = getRoute(rereadFleet(), key);
            }
        }
    }

    private FleetStatus rereadFleet() throws IOException {
        try {
            Thread.sleep(RETRY_DELAY);
            return FleetStatus.readAfterHandovers(source);
        } catch (SQLException e) {
            throw new IOException(e.getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while locating an office", e);
        }
    }

    private static Route getRoute(FleetStatus fleet, String key) throws IOException {
        DeviceId device = DeviceId.parseKey(key);
        OfficeStatus office = fleet.findOffice(key)
                .filter(OfficeStatus::running)
                .orElseThrow(() -> new IOException(
                        "office " + device + " is not connected to a relay; 'slicerelay status' shows its state"));
        if (office.state() == OfficeStatus.State.DUPLICATED) {
            throw new IOException("office " + device + " is duplicated: several processes use its id");
        } else if (office.state() == OfficeStatus.State.SUSPENDED) {
            throw new IOException("office " + device + " has only suspended tokens; 'slicerelay status' names the fix");
        } else if (!office.connected()) {
            throw new IOException("office " + device + " cannot apply deliveries: "
                    + (office.error().isEmpty() ? "'slicerelay status' shows why" : office.error()));
        }
        return fleet.findEdge(office)
                .map(Route::toEdge)
                .orElseGet(() -> new Route(Objects.requireNonNull(office.relay()), null));
    }

    private <T> T requestValue(List<String> relays, CommandRequest request, Class<T> type) throws IOException {
        StringBuilder answer = new StringBuilder();
        sendRequest(relays, request, answer::append);
        return Json.parseValue(answer.toString(), type);
    }

    /** Tries {@code relays} in order until one starts to answer. */
    private void sendRequest(List<String> relays, CommandRequest request, Consumer<String> parts) throws IOException {
        StringJoiner failures = new StringJoiner("; ");
        AtomicBoolean answered = new AtomicBoolean();
        for (int index = 0; index < relays.size() && !answered.get(); index++) {
            String relay = relays.get(index);
            try {
                client.sendRequest(
                        Endpoint.parse(relay), Json.formatValue(request), parts.andThen(_ -> answered.set(true)));
                return;
            } catch (SocketException | SocketTimeoutException | UnknownHostException e) {
                failures.add("cannot reach relay " + relay + " (" + e.getMessage()
                        + "); if that address is wrong, start the relay with --advertise");
            } catch (IOException e) {
                failures.add("relay " + relay + ": " + e.getMessage());
            }
        }
        throw new IOException(failures.toString());
    }
}
