package dev.slicerelay.office;

import dev.slicerelay.model.Position;
import java.time.Instant;
import java.util.Set;

/**
 * A delivery that the office database has committed durably.
 *
 * @param tables the display names of the tables for which it had rows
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
        Instant receiveTime) {}
