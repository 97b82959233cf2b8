package dev.slicerelay.admin;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.TableIds;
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
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends each request to a relay that can answer it, at the address that the relay has published. Thread-safe. */
public final class RelayCommands {
    private static final int MAX_OFFICE_ATTEMPT_COUNT = 3;
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final Source source;
    private final AdminClient client;
    private final FleetStatus fleet;

    public RelayCommands(Source source, FleetStatus fleet) throws SQLException {
        client = new AdminClient(new SecurityStore(source).readSettings());
        this.source = source;
        this.fleet = fleet;
    }

    /** Asks {@code officeId}, or every connected office if it is null, to retry. Returns the ids of those asked. */
    public List<String> retryParked(@Nullable String officeId) throws IOException {
        if (officeId != null) {
            return List.of(requestFromOffice(officeId, new CommandRequest.Retry(officeId), String[].class));
        }
        List<String> officeIds = new ArrayList<>();
        for (String relay : listReadyRelays()) {
            officeIds.addAll(List.of(requestValue(List.of(relay), new CommandRequest.Retry(officeId), String[].class)));
        }
        return officeIds;
    }

    public RowStatus explainRow(String officeId, String table, List<String> key) throws IOException {
        return requestValue(listReadyRelays(), new CommandRequest.Explain(officeId, table, key), RowStatus.class);
    }

    public RelayOperations.Verification verifyOffice(String officeId, boolean repair) throws IOException {
        return requestFromOffice(
                officeId, new CommandRequest.Verify(officeId, repair), RelayOperations.Verification.class);
    }

    /** See {@link RelayOperations#findLostRows}. It asks every running relay, since a refused office connects to any of them. */
    public List<RelayOperations.Difference> findLostRows(String officeId) throws IOException {
        List<Callable<List<RelayOperations.Difference>>> requests = new ArrayList<>();
        for (RelayStatus relay : fleet.relays()) {
            if (relay.state() == RelayStatus.State.READY || relay.state() == RelayStatus.State.NOT_READY) {
                requests.add(() -> {
                    List<RelayOperations.Difference> rows = new ArrayList<>();
                    sendRequest(
                            List.of(relay.address()),
                            new CommandRequest.FindLostRows(officeId),
                            part -> rows.addAll(List.of(Json.parseValue(part, RelayOperations.Difference[].class))));
                    return rows;
                });
            }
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
            throw new IOException("interrupted while comparing office " + officeId, e);
        }
    }

    public TableIds listTables() throws IOException {
        return requestValue(listReadyRelays(), new CommandRequest.ListTables(), TableIds.class);
    }

    /** See {@link RelayOperations#countLedgerRows}. */
    public Map<String, Long> countLedgerRows(String officeId, Position position) throws IOException {
        Map<String, Long> counts = new LinkedHashMap<>();
        for (CommandRequest.TableCount count : requestValue(
                listReadyRelays(),
                new CommandRequest.CountRows(officeId, position),
                CommandRequest.TableCount[].class)) {
            counts.put(count.table(), count.rowCount());
        }
        return counts;
    }

    /** See {@link RelayOperations#listLedgerKeys}. */
    public void listLedgerKeys(String officeId, Position position, String table, Consumer<List<String>> consumer)
            throws IOException {
        sendRequest(
                listReadyRelays(),
                new CommandRequest.ListKeys(officeId, position, table),
                part -> Stream.of(Json.parseValue(part, String[][].class))
                        .map(List::of)
                        .forEach(consumer));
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

    /** Sends {@code request} to the office's relay, and follows the office if it moves meanwhile. */
    private <T> T requestFromOffice(String officeId, CommandRequest request, Class<T> type) throws IOException {
        String relay = getConnectedRelay(fleet, officeId);
        for (int attempt = 1; ; attempt++) {
            try {
                return requestValue(List.of(relay), request, type);
            } catch (IOException e) {
                if (attempt == MAX_OFFICE_ATTEMPT_COUNT) {
                    throw e;
                }
                relay = getConnectedRelay(rereadFleet(), officeId);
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

    private static String getConnectedRelay(FleetStatus fleet, String officeId) throws IOException {
        OfficeStatus office = fleet.findOffice(officeId)
                .filter(OfficeStatus::running)
                .orElseThrow(() -> new IOException(
                        "office " + officeId + " is not connected to a relay; 'slicerelay status' shows its state"));
        if (office.state() == OfficeStatus.State.DUPLICATED) {
            throw new IOException("office " + officeId + " is duplicated: several processes use its id");
        } else if (office.state() == OfficeStatus.State.SUSPENDED) {
            throw new IOException(
                    "office " + officeId + " has only suspended tokens; 'slicerelay status' names the fix");
        } else if (!office.connected()) {
            throw new IOException("office " + officeId + " cannot apply deliveries: "
                    + (office.error().isEmpty() ? "'slicerelay status' shows why" : office.error()));
        }
        return Objects.requireNonNull(office.relay());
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
