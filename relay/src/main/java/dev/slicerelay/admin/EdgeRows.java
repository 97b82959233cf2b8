package dev.slicerelay.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.slicerelay.control.Digests;
import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.TableIds;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one connected edge in the source. Whoever controls the edge chooses its requests, so this stores only well-formed values
 * about the offices of its scope. It drops the others, because an office may have just left. The {@link EdgeStateWriter}'s thread owns it.
 */
final class EdgeRows {
    private static final Duration REFUSAL_LIFETIME = Duration.ofSeconds(30);
    private static final int MAX_REFUSAL_COUNT = 100;

    /** An edge's estimate of the source's clock lags, so only a step of that clock puts an honest time further ahead. */
    private static final long MAX_CLOCK_LEAD_MICROS = TimeUnit.SECONDS.toMicros(1);

    private final ConnectedEdge edge;
    private final SourceStateStore store;
    private final String centralRelay;
    private final Predicate<DeviceId> deviceCheck;

    /** When each device was last turned away. */
    private final Map<String, Long> refusalNanos = new TreeMap<>();

    private Set<String> officeIds;
    private @Nullable RelayReport report;
    private boolean running = true;
    private long controlBatchNumber;

    /** {@code deviceCheck} tells whether a device has had a token. */
    EdgeRows(ConnectedEdge edge, Connection connection, String centralRelay, Predicate<DeviceId> deviceCheck) {
        this.edge = edge;
        this.centralRelay = centralRelay;
        this.deviceCheck = deviceCheck;
        store = new SourceStateStore(connection, edge.formatName(), _ -> {});
        officeIds = edge.getOfficeIds();
    }

    ConnectedEdge getEdge() {
        return edge;
    }

    /** Returns the result of {@code request}, or throws a {@link RuntimeException} if it is malformed. */
    Object handleRequest(StateRequest request, SourceClock clock) throws SQLException {
        followScope();
        switch (request) {
            case StateRequest.TakeOver _ -> {
                StateStore.EarlierState earlier = store.takeOverState();
                return new StateStore.EarlierState(
                        earlier.offices().stream()
                                .filter(row -> isInScope(row.id()))
                                .toList(),
                        earlier.pageCounts());
            }
            case StateRequest.BeginSessions(Map<String, Position> positions) -> {
                return beginSessions(positions);
            }
            case StateRequest.StoreSessions(List<StateStore.SessionRow> rows) ->
                store.storeSessions(rows.stream()
                        .filter(row -> isInScope(row.key()))
                        .collect(Collectors.toMap(StateStore.SessionRow::key, row -> checkSession(row, clock)))
                        .values()
                        .stream()
                        .toList());
            case StateRequest.StorePages(List<StateStore.PageRows> pages) ->
                store.storePages(pages.stream()
                        .filter(page -> isInScope(page.key()))
                        .map(this::checkPage)
                        .toList());
            case StateRequest.StoreDeliveries(List<StateStore.DeliveryRow> rows) -> storeDeliveries(rows);
            case StateRequest.StoreRelay(RelayReport newReport, boolean isRunning) -> {
                report = requireNonNull(newReport);
                running = isRunning;
                storeReport();
            }
            case StateRequest.PauseForRemoval(StateStore.RefusedRemoval removal) -> {
                if (isInScope(removal.key())) {
                    store.pauseForRemoval(new StateStore.RefusedRemoval(
                            removal.key(),
                            removal.position(),
                            removal.targetHorizon(),
                            SessionReport.truncateText(removal.description()).replace('\0', ' ')));
                }
            }
            case StateRequest.AcknowledgeControl(long batchNumber) -> {
                controlBatchNumber = batchNumber;
                storeReport();
            }
        }
        return "";
    }

    /** Closes the sessions of the offices that have left the scope, which the edge can no longer report. */
    void followScope() throws SQLException {
        Set<String> current = edge.getOfficeIds();
        if (!current.equals(officeIds)) {
            Sql.executeUpdate(
                    store.connection(),
                    SourceStateStore.loadStatement("close-departed-sessions.sql"),
                    store.relay(),
                    current.toArray(String[]::new));
        }
        officeIds = current;
        if (refusalNanos.keySet().removeIf(this::isInScope)) {
            storeReport();
        }
    }

    void recordRefusal(String key) throws SQLException {
        if ((refusalNanos.size() < MAX_REFUSAL_COUNT || refusalNanos.containsKey(key))
                && refusalNanos.put(key, System.nanoTime()) == null) {
            storeReport();
        }
    }

    /** Marks the edge as down or, if it {@code isStopped}, as one that serves nobody. Another relay may have taken its row meanwhile. */
    void markDisconnected(boolean isStopped) throws SQLException {
        Sql.executeUpdate(
                store.connection(), SourceStateStore.loadStatement("disconnect-edge.sql"), isStopped, store.relay());
    }

    private boolean isInScope(String key) {
        DeviceId device = DeviceId.parseKey(key);
        return officeIds.contains(device.officeId()) && device.formatKey().equals(key) && deviceCheck.test(device);
    }

    /** A position from before an acceptance would mark its lineage as superseded, for the offices of every region. */
    private List<PublishedState.OfficeRow> beginSessions(Map<String, Position> positions) throws SQLException {
        long supersededMicros = Sql.queryLong(store.connection(), "SELECT slicerelay.get_superseded_micros()");
        return store.beginSessions(positions.entrySet().stream()
                .filter(entry -> isInScope(entry.getKey()))
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        entry -> entry.getValue().createdMicros() > supersededMicros
                                ? entry.getValue()
                                : Position.NONE)));
    }

    /** A delivery to a future horizon would hide the office's later ones, after it has left the scope too. */
    private void storeDeliveries(List<StateStore.DeliveryRow> rows) throws SQLException {
        long lastHorizon = Sql.queryLong(store.connection(), "SELECT max(number) FROM slicerelay.horizon");
        store.storeDeliveries(rows.stream()
                .filter(row -> isInScope(row.key()) && row.toHorizon() <= lastHorizon)
                .map(row -> new StateStore.DeliveryRow(
                        row.key(),
                        row.fromHorizon(),
                        row.toHorizon(),
                        row.report().applyLimits()))
                .toList());
    }

    /** A session from the future would hide the office's later ones. */
    private static StateStore.SessionRow checkSession(StateStore.SessionRow row, SourceClock clock) {
        long maxMicros = clock.toMicros(System.nanoTime()) + MAX_CLOCK_LEAD_MICROS;
        return new StateStore.SessionRow(
                row.key(),
                row.report().applyLimits(),
                row.connected(),
                row.interrupted(),
                Math.clamp(row.connectedMicros(), 0, maxMicros),
                Math.clamp(row.seenMicros(), 0, maxMicros));
    }

    /** All offices share the descriptions of schemas, so an edge's hashes are mapped to values that only its scope uses. */
    private StateStore.PageRows checkPage(StateStore.PageRows page) {
        Long schemaHash = page.schemaHash() == null
                ? null
                : Digests.computeHash((edge.getHolder() + "@" + page.schemaHash()).getBytes(UTF_8));
        TableIds tableIds = schemaHash == null ? null : page.tableIds();
        if (tableIds != null) {
            var _ = tableIds.mapNamesTo(tableIds);
        }
        return new StateStore.PageRows(
                page.key(),
                requireNonNull(page.listId()),
                Math.clamp(page.firstIndex(), 0, Integer.MAX_VALUE / 2),
                page.last(),
                page.parts().stream().map(EdgeRows::checkEntries).toList(),
                schemaHash,
                tableIds);
    }

    private static String checkEntries(String json) {
        return Json.formatValue(Stream.of(Json.parseValue(json, ExceptionEntry[].class))
                .map(entry -> new ExceptionEntry(
                        requireNonNull(entry.table()),
                        List.copyOf(entry.key()),
                        requireNonNull(entry.state()),
                        requireNonNull(entry.reason()),
                        requireNonNull(entry.blocker()),
                        requireNonNull(entry.effect())))
                .toList());
    }

    private void storeReport() throws SQLException {
        RelayReport latest = report;
        if (latest == null) {
            return;
        }
        // A malformed report must not fail the later requests.
        report = null;
        refusalNanos.values().removeIf(nanos -> System.nanoTime() - nanos > REFUSAL_LIFETIME.toNanos());
        long lagMillis = store.pollSource(latest.state().position().horizon()).relayLagMillis();
        store.storeRelay(
                latest.completeForEdge(
                        lagMillis,
                        new EdgeReport(
                                edge.getHolder(),
                                edge.getAddress(),
                                centralRelay,
                                requireNonNullElse(edge.getParentAddress(), centralRelay),
                                controlBatchNumber,
                                List.copyOf(refusalNanos.keySet()))),
                running);
        report = latest;
    }
}
