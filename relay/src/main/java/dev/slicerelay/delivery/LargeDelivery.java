package dev.slicerelay.delivery;

import dev.slicerelay.protocol.ApplyReport;
import org.jspecify.annotations.Nullable;

/**
 * An acknowledged delivery of at least {@link ApplyReport#MIN_ROW_COUNT} rows. Its times are those of {@link System#nanoTime}.
 *
 * @param key a {@link SessionStatus#getKey}
 * @param idleNanos when the previous delivery ended or, for the first of a connection, when the office connected
 * @param beginNanos when Begin was sent on the last connection
 * @param queuedNanos how long it then waited for other transfers
 * @param apply null for an office of 0.3.0
 */
public record LargeDelivery(
        String key,
        long fromHorizon,
        long toHorizon,
        long rowCount,
        long byteCount,
        Kind kind,
        long idleNanos,
        long beginNanos,
        long queuedNanos,
        long commitNanos,
        long ackNanos,
        @Nullable ApplyReport apply) {
    /** What preceded the delivery's Begin. */
    public enum Kind {
        /** Another delivery on the same connection. */
        LATER,
        /** The office's connection. */
        FIRST,
        /** A part of the same delivery, on an earlier connection. */
        RESUMED,
        /** A comparison, or the request for a first load. */
        COMPARED
    }
}
