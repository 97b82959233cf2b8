package dev.slicerelay.capture;

import dev.slicerelay.model.Position;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The horizons that the source has issued, including pruned ones.
 *
 * <p>The upper 32 bits of an epoch's id are its <em>lineage</em>. All epochs that descend from one acceptance share it, on whichever
 * server they begin. So a position alone shows whether its history had the latest acceptance, whatever the clocks were.
 *
 * @param lastHorizons the last horizon of each epoch, and {@link Long#MAX_VALUE} for the current epoch
 * @param acceptedMicros when an operator last accepted this history as the replacement of all others, or 0
 * @param supersededMicros the creation time up to which positions of an unknown lineage are superseded: {@code acceptedMicros}, or
 *     0 if the server has restarted since, which may have been a restore, or if its clock is known to have been behind that
 * @param supersededLineages those of the epochs that began before the acceptance, and the lost ones that it covers
 * @param laterLineages those of the other epochs. The source may have lost later positions at the end of each.
 */
public record History(
        Map<Long, Long> lastHorizons,
        long acceptedMicros,
        long supersededMicros,
        Set<Long> supersededLineages,
        Set<Long> laterLineages) {
    public History {
        lastHorizons = Map.copyOf(lastHorizons);
        supersededLineages = Set.copyOf(supersededLineages);
        laterLineages = Set.copyOf(laterLineages);
    }

    public History(Map<Long, Long> lastHorizons, long acceptedMicros) {
        this(lastHorizons, acceptedMicros, acceptedMicros, Set.of(), Set.of());
    }

    public static long getLineage(long epoch) {
        return epoch >> Integer.SIZE;
    }

    /** Returns the last position of each epoch, without its time. */
    public List<Position> listEpochEnds() {
        return lastHorizons.entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .map(epoch -> new Position(epoch.getKey(), epoch.getValue(), 0))
                .toList();
    }

    public boolean containsPosition(Position position) {
        return position.horizon() <= lastHorizons.getOrDefault(position.epoch(), -1L);
    }

    /**
     * Returns whether an office at {@code position} of another history may be reconciled with this one. Its lineage is unknown if
     * the source has lost the acceptance that began it, or if source schema 3 or 4 began its epoch, until
     * {@code Installation.recordLostLineages} stores it.
     */
    public boolean supersedesPosition(Position position) {
        return supersedesPosition(position, Long.MAX_VALUE);
    }

    /**
     * As {@link #supersedesPosition(Position)}, for a position whose own history was last accepted at {@code otherAcceptedMicros}
     * or earlier. That identifies a former primary of an unknown lineage, which issues positions after the acceptance.
     */
    public boolean supersedesPosition(Position position, long otherAcceptedMicros) {
        long lineage = getLineage(position.epoch());
        return position.equals(Position.NONE)
                || supersededLineages.contains(lineage)
                || (supersededMicros != 0
                        && !laterLineages.contains(lineage)
                        && (position.createdMicros() <= supersededMicros || otherAcceptedMicros < acceptedMicros));
    }
}
