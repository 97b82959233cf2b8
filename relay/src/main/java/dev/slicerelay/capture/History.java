package dev.slicerelay.capture;

import dev.slicerelay.model.Position;
import java.util.Map;
import java.util.Set;

/**
 * The horizons that the source has issued, including pruned ones.
 *
 * @param lastHorizons the last horizon of each epoch, and {@link Long#MAX_VALUE} for the current epoch
 * @param acceptedMicros when an operator last accepted this history as the replacement of all others, or 0
 * @param supersededMicros the creation time up to which positions are superseded: {@code acceptedMicros}, or 0 once an epoch has
 *     ended since. The source may have lost later positions there, and a corrected clock gives those an earlier time.
 * @param supersededEpochs the epochs that had ended in this history at the acceptance
 */
public record History(
        Map<Long, Long> lastHorizons, long acceptedMicros, long supersededMicros, Set<Long> supersededEpochs) {
    public History {
        lastHorizons = Map.copyOf(lastHorizons);
        supersededEpochs = Set.copyOf(supersededEpochs);
    }

    public History(Map<Long, Long> lastHorizons, long acceptedMicros) {
        this(lastHorizons, acceptedMicros, acceptedMicros, Set.of());
    }

    public boolean containsPosition(Position position) {
        return position.horizon() <= lastHorizons.getOrDefault(position.epoch(), -1L);
    }

    /**
     * Returns whether an office at {@code position} of another history may be reconciled with this one. A former primary that
     * stays writable goes on issuing positions after the acceptance.
     */
    public boolean supersedesPosition(Position position) {
        return position.createdMicros() <= supersededMicros || supersededEpochs.contains(position.epoch());
    }

    /**
     * As {@link #supersedesPosition(Position)}, for a position whose own history was last accepted at {@code
     * otherAcceptedMicros}. That distinguishes two origins of an unknown epoch: a former primary that has restarted has an
     * earlier acceptance, and a promoted standby of this server has the same.
     */
    public boolean supersedesPosition(Position position, long otherAcceptedMicros) {
        return supersedesPosition(position)
                || (!lastHorizons.containsKey(position.epoch()) && otherAcceptedMicros < acceptedMicros);
    }
}
