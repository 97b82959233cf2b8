package dev.slicerelay.console;

import dev.slicerelay.admin.OfficeStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the devices that have under half of the rows that they had within the last 30 to 60 minutes. Prometheus cannot, if a large fleet
 * exports no series for a healthy device. Not thread-safe.
 */
final class RowCountPeaks {
    private static final long PERIOD_NANOS = Duration.ofMinutes(30).toNanos();

    private Map<String, Long> previousPeaks = Map.of();
    private Map<String, Long> peaks = new HashMap<>();
    private long periodStartNanos;

    RowCountPeaks(long nowNanos) {
        periodStartNanos = nowNanos;
    }

    /** Records the present row counts, and returns the keys of the devices whose count has collapsed. */
    Set<String> findCollapsedKeys(List<OfficeStatus> offices, long nowNanos) {
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            previousPeaks = peaks;
            peaks = new HashMap<>();
            periodStartNanos = nowNanos;
        }
        return offices.stream()
                .filter(office -> office.state() != OfficeStatus.State.REVOKED
                        && 2 * office.rowCount() < updatePeak(office.formatKey(), office.rowCount()))
                .map(OfficeStatus::formatKey)
                .collect(Collectors.toSet());
    }

    private long updatePeak(String key, long rowCount) {
        return Math.max(peaks.merge(key, rowCount, Math::max), previousPeaks.getOrDefault(key, 0L));
    }
}
