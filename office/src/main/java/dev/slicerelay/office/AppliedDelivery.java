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
 * @param tables the display names of the tables for which it had rows, or in which it applied parked, held or retained ones
 * @param rowCount the number of inserts, updates and deletes, including refused ones; may be 0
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

    AppliedDelivery withAdditionalTables(Set<String> additionalTables) {
        if (additionalTables.isEmpty()) {
            return this;
        }
        Set<String> allTables =
                Stream.concat(tables.stream(), additionalTables.stream()).collect(Collectors.toUnmodifiableSet());
        return new AppliedDelivery(position, allTables, rowCount, byteCount, beginTime, commitTime, receiveTime);
    }
}
