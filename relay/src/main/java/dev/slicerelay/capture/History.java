package dev.slicerelay.capture;

import dev.slicerelay.model.Position;
import java.util.Map;

/**
 * The horizons that the source has issued, including pruned ones.
 *
 * @param lastHorizons the last horizon of each epoch, and {@link Long#MAX_VALUE} for the current epoch
 * @param acceptedMicros when an operator last accepted this history as the replacement of all earlier ones, or 0
 */
public record History(Map<Long, Long> lastHorizons, long acceptedMicros) {
    public History {
        lastHorizons = Map.copyOf(lastHorizons);
    }

    public boolean containsPosition(Position position) {
        return position.horizon() <= lastHorizons.getOrDefault(position.epoch(), -1L);
    }

    /** Returns whether an office at {@code position} of another history may be reconciled with this one. */
    public boolean supersedesPosition(Position position) {
        return position.createdMicros() <= acceptedMicros;
    }
}
