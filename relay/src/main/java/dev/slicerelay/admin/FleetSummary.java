package dev.slicerelay.admin;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The totals of a {@link FleetStatus}. Lag and row counts omit revoked offices.
 *
 * @param relayCounts the number of relays in each state that has any
 * @param officeCounts the same for offices, worst state first
 */
public record FleetSummary(
        Map<RelayStatus.State, Long> relayCounts,
        Map<OfficeStatus.State, Long> officeCounts,
        long worstLagMillis,
        long parkedCount,
        long heldCount,
        long retainedCount) {
    static FleetSummary of(List<RelayStatus> relays, List<OfficeStatus> offices) {
        List<OfficeStatus> active = offices.stream()
                .filter(office -> office.state() != OfficeStatus.State.REVOKED)
                .toList();
        return new FleetSummary(
                relays.stream().collect(Collectors.groupingBy(RelayStatus::state, TreeMap::new, Collectors.counting())),
                offices.stream()
                        .collect(Collectors.groupingBy(OfficeStatus::state, TreeMap::new, Collectors.counting())),
                active.stream().mapToLong(OfficeStatus::lagMillis).max().orElse(0),
                active.stream().mapToLong(OfficeStatus::parkedCount).sum(),
                active.stream().mapToLong(OfficeStatus::heldCount).sum(),
                active.stream().mapToLong(OfficeStatus::retainedCount).sum());
    }
}
