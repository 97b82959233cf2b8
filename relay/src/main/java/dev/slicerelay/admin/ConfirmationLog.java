package dev.slicerelay.admin;

import dev.slicerelay.delivery.ConfirmedPosition;
import dev.slicerelay.model.Position;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/** The last time at which each recent horizon included every committed change. Not thread-safe. */
final class ConfirmationLog {
    private static final int MAX_ENTRY_COUNT = 4096;

    private final NavigableMap<Long, ConfirmedPosition> confirmations = new TreeMap<>();

    void addConfirmation(ConfirmedPosition confirmation) {
        long horizon = confirmation.position().horizon();
        // Higher numbers belong to a history that the source has lost.
        confirmations.tailMap(horizon).clear();
        confirmations.put(horizon, confirmation);
        if (confirmations.size() > MAX_ENTRY_COUNT) {
            confirmations.pollFirstEntry();
        }
    }

    /** Returns a {@link System#nanoTime} before which no change committed that {@code position} lacks. */
    OptionalLong findConfirmedNanos(Position position) {
        Map.Entry<Long, ConfirmedPosition> entry = confirmations.floorEntry(position.horizon());
        return entry != null && entry.getValue().position().epoch() == position.epoch()
                ? OptionalLong.of(entry.getValue().asOfNanos())
                : OptionalLong.empty();
    }
}
