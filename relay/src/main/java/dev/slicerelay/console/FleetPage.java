package dev.slicerelay.console;

import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.OfficeStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What one page of the console shows of the fleet. Its size is bounded.
 *
 * @param status has the first warnings and edges, and no office
 * @param severityCounts of all devices that match the request
 * @param cells the first of those devices, for the grid
 * @param offices fewer of them, for the table
 */
record FleetPage(
        FleetStatus status,
        FleetSnapshot.Totals totals,
        int warningCount,
        int edgeCount,
        int matchCount,
        Map<ListedOffice.Severity, Long> severityCounts,
        List<Cell> cells,
        List<ListedOffice> offices) {
    private static final String REDACTED = "Sign in to see the message.";
    private static final int INITIAL_ROW_COUNT = 50;
    private static final int MAX_WARNING_COUNT = 10;

    record Cell(String name, ListedOffice.Severity severity, OfficeStatus.State state) {}

    /** The parameter {@code office} selects an office's devices, or else {@code search} some devices. {@code all} lengthens the tables. */
    static FleetPage fromRequest(FleetSnapshot snapshot, Request request, boolean isSignedIn) {
        List<ListedOffice> matches = request.findParameter("office")
                .map(snapshot::listDevices)
                .orElseGet(() ->
                        snapshot.searchOffices(request.findParameter("search").orElse(""), isSignedIn));
        int rowCount = request.findParameter("all")
                        .or(() -> request.findParameter("office"))
                        .isPresent()
                ? FleetSnapshot.MAX_LISTED_COUNT
                : INITIAL_ROW_COUNT;
        FleetStatus whole = snapshot.status();
        FleetStatus status = new FleetStatus(
                whole.summary(),
                whole.source(),
                whole.pendingDefinition(),
                whole.problems(),
                whole.warnings().stream().limit(MAX_WARNING_COUNT).toList(),
                whole.relays(),
                snapshot.edges().stream().limit(rowCount).toList(),
                List.of());
        return new FleetPage(
                isSignedIn ? status : status.redactMessages(REDACTED),
                snapshot.totals(),
                whole.warnings().size(),
                whole.edges().size(),
                matches.size(),
                matches.stream()
                        .collect(Collectors.groupingBy(ListedOffice::severity, TreeMap::new, Collectors.counting())),
                matches.stream()
                        .limit(FleetSnapshot.MAX_LISTED_COUNT)
                        .map(office -> new Cell(
                                office.name(),
                                office.severity(),
                                office.status().state()))
                        .toList(),
                matches.stream()
                        .limit(rowCount)
                        .map(office -> isSignedIn
                                ? office
                                : new ListedOffice(
                                        office.name(),
                                        office.severity(),
                                        office.status().redactMessages(REDACTED)))
                        .toList());
    }
}
