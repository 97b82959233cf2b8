package dev.slicerelay.office;

import dev.slicerelay.model.Position;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A delivery, or a retry of parked, held or retained rows, that the office database has committed durably.
 *
 * @param tables the display names of the tables for which it had rows, that it migrated, or in which it applied parked, held or retained rows
 * @param rowCount the number of inserts, updates and deletes, including refused ones. For a listener, at least 1 if there are {@code tables}.
 * @param byteCount the size of its chunk payloads on the wire
 * @param beginTime when its first message arrived
 * @param receiveTime when its last chunk had been received, or {@code beginTime} if it has none
 */
public record AppliedDelivery(
        Position position,
        Set<String> tables,
        long rowCount,
        long byteCount,
        Instant beginTime,
        Instant commitTime,
        Instant receiveTime) {
    static AppliedDelivery forRetry(Position position, Map<String, Long> rowCounts, Instant commitTime) {
        long rowCount = rowCounts.values().stream().mapToLong(Long::longValue).sum();
        return new AppliedDelivery(position, rowCounts.keySet(), rowCount, 0, commitTime, commitTime, commitTime);
    }

    /** A listener takes a {@code rowCount} of 0 to mean that only the position has advanced. */
    AppliedDelivery withListenerRowCount() {
        return rowCount > 0 || tables.isEmpty()
                ? this
                : new AppliedDelivery(position, tables, 1, byteCount, beginTime, commitTime, receiveTime);
    }

    AppliedDelivery withAdditionalTables(Set<String> additionalTables) {
        if (additionalTables.isEmpty()) {
            return this;
        }
        Set<String> allTables =
                Stream.concat(tables.stream(), additionalTables.stream()).collect(Collectors.toUnmodifiableSet());
        return new AppliedDelivery(position, allTables, rowCount, byteCount, beginTime, commitTime, receiveTime);
    }
}
