package dev.slicerelay.capture;

import dev.slicerelay.model.Position;
import java.util.Map;
import java.util.Set;

/**
 * The horizons that the source has issued, including pruned ones.
 *
 * @param lastHorizons the last horizon of each epoch, and {@link Long#MAX_VALUE} for the current epoch
 * @param acceptedMicros when an operator last accepted this history as the replacement of all others, or 0
 * @param supersededMicros the creation time up to which positions are superseded: {@code acceptedMicros}, or 0 if the source's
 *     clock is known to have been behind that since
 * @param supersededEpochs the epochs that had ended in this history at the acceptance
 * @param laterEndedEpochs the epochs that have ended since. The source may have lost later positions at each such end.
 */
public record History(
        Map<Long, Long> lastHorizons,
        long acceptedMicros,
        long supersededMicros,
        Set<Long> supersededEpochs,
        Set<Long> laterEndedEpochs) {
    public History {
        lastHorizons = Map.copyOf(lastHorizons);
        supersededEpochs = Set.copyOf(supersededEpochs);
        laterEndedEpochs = Set.copyOf(laterEndedEpochs);
    }

    public History(Map<Long, Long> lastHorizons, long acceptedMicros) {
        this(lastHorizons, acceptedMicros, acceptedMicros, Set.of(), Set.of());
    }

    public boolean containsPosition(Position position) {
        return position.horizon() <= lastHorizons.getOrDefault(position.epoch(), -1L);
    }

    /**
     * Returns whether an office at {@code position} of another history may be reconciled with this one. A former primary that
     * stays writable goes on issuing positions after the acceptance.
     */
    public boolean supersedesPosition(Position position) {
        return isSupersededByEpoch(position)
                || (position.createdMicros() <= supersededMicros && !laterEndedEpochs.contains(position.epoch()));
    }

    private boolean isSupersededByEpoch(Position position) {
        return position.equals(Position.NONE) || supersededEpochs.contains(position.epoch());
    }

    /**
     * As {@link #supersedesPosition(Position)}, for a position whose own history was last accepted at {@code
     * otherAcceptedMicros}. That distinguishes two origins of an unknown epoch: a former primary that has restarted has an
     * earlier acceptance, and a promoted standby of this server has the same.
     */
    public boolean supersedesPosition(Position position, long otherAcceptedMicros) {
        if (otherAcceptedMicros == acceptedMicros && !laterEndedEpochs.isEmpty()) {
            return isSupersededByEpoch(position);
        }
        return supersedesPosition(position)
                || (!lastHorizons.containsKey(position.epoch()) && otherAcceptedMicros < acceptedMicros);
    }
}
