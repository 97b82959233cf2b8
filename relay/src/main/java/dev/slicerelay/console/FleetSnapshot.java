package dev.slicerelay.console;

import dev.slicerelay.admin.EdgeStatus;
import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.OfficeStatus;
import dev.slicerelay.admin.RelayStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One reading of the fleet, with what all requests derive from it.
 *
 * @param offices worst first
 * @param edges those that are not ready first
 * @param collapsedKeys see {@link RowCountPeaks}
 */
record FleetSnapshot(
        FleetStatus status,
        List<ListedOffice> offices,
        List<EdgeStatus> edges,
        Totals totals,
        Set<String> collapsedKeys) {
    /** No response lists more devices or edges, so that its size does not follow the fleet's. */
    static final int MAX_LISTED_COUNT = 2_000;

    /**
     * Sums over the devices that are not revoked.
     *
     * @param versionCounts the number of devices by the release that last connected
     */
    record Totals(
            long deviceCount,
            long officeCount,
            long connectedCount,
            long pausedCount,
            long runningLagMillis,
            long pendingWrites,
            long rejectedWrites,
            Map<String, Long> versionCounts) {}

    static FleetSnapshot fromStatus(FleetStatus status, Set<String> collapsedKeys) {
        List<OfficeStatus> active = status.offices().stream()
                .filter(office -> office.state() != OfficeStatus.State.REVOKED)
                .toList();
        return new FleetSnapshot(
                status,
                status.offices().stream()
                        .map(ListedOffice::fromStatus)
                        .sorted(ListedOffice.WORST_FIRST)
                        .toList(),
                status.edges().stream()
                        .sorted(Comparator.comparing(edge -> edge.state() == RelayStatus.State.READY))
                        .toList(),
                new Totals(
                        active.size(),
                        active.stream().map(OfficeStatus::office).distinct().count(),
                        active.stream().filter(OfficeStatus::connected).count(),
                        active.stream()
                                .filter(office -> !office.pauseReason().isEmpty())
                                .count(),
                        active.stream()
                                .filter(OfficeStatus::running)
                                .mapToLong(OfficeStatus::lagMillis)
                                .max()
                                .orElse(0),
                        active.stream().mapToLong(OfficeStatus::pendingWrites).sum(),
                        active.stream().mapToLong(OfficeStatus::rejectedWrites).sum(),
                        active.stream()
                                .filter(office -> office.relay() != null)
                                .collect(Collectors.groupingBy(
                                        office -> Objects.requireNonNullElse(office.version(), "unknown"),
                                        TreeMap::new,
                                        Collectors.counting()))),
                collapsedKeys);
    }

    /** Returns every device of a small fleet, and the worst of those that need attention of a large one. */
    Stream<OfficeStatus> streamExportedOffices() {
        return offices.stream()
                .filter(office -> offices.size() <= MAX_LISTED_COUNT
                        || office.severity().compareTo(ListedOffice.Severity.GOOD) < 0
                        || office.status().repairedRowCount() > 0
                        || collapsedKeys.contains(office.status().formatKey()))
                .limit(MAX_LISTED_COUNT)
                .map(ListedOffice::status);
    }

    /** Returns the devices that match {@code text}, with those of exactly that id first. */
    List<ListedOffice> searchOffices(String text, boolean isSignedIn) {
        String query = text.strip().toLowerCase(Locale.ROOT);
        if (query.isEmpty()) {
            return offices;
        }
        String term = query.replace('_', ' ');
        // A number is an id, and "current" must not find an error that contains that word.
        boolean searchesDetails = !query.matches("\\d+")
                && Stream.of(ListedOffice.Severity.values()).noneMatch(severity -> severity.label.equals(term))
                && Stream.of(OfficeStatus.State.values())
                        .noneMatch(state -> ListedOffice.formatState(state).equals(term));
        return offices.stream()
                .filter(office -> office.name().toLowerCase(Locale.ROOT).contains(query)
                        || office.hasTerm(term)
                        || (searchesDetails && office.hasDetail(query, isSignedIn)))
                .sorted(Comparator.comparing(office -> !office.status().office().equalsIgnoreCase(query)
                        && !office.name().equalsIgnoreCase(query)))
                .toList();
    }

    /** Returns all devices of the office that has the device {@code name}, or the id. */
    List<ListedOffice> listDevices(String name) {
        String officeId = offices.stream()
                .filter(office -> office.name().equals(name))
                .map(office -> office.status().office())
                .findFirst()
                .orElse(name);
        return offices.stream()
                .filter(office -> office.status().office().equals(officeId))
                .toList();
    }
}
