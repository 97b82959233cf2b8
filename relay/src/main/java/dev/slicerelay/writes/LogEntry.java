package dev.slicerelay.writes;

import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The decision on one write.
 *
 * @param isReused whether its device has also given its id to a write with other content
 * @param tableIds see {@link WritePlan.OperationResult}; empty unless it was applied
 */
record LogEntry(
        UUID key,
        long digest,
        long namesId,
        boolean isReused,
        String device,
        State state,
        @Nullable String reason,
        @Nullable String result,
        List<Long> tableIds) {
    enum State {
        APPLIED,
        REJECTED,
        DISCARDED;

        String getCode() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    LogEntry markReused() {
        return new LogEntry(key, digest, namesId, true, device, state, reason, result, tableIds);
    }

    LogEntry markDiscarded() {
        return new LogEntry(key, digest, namesId, isReused, device, State.DISCARDED, reason, null, List.of());
    }
}
