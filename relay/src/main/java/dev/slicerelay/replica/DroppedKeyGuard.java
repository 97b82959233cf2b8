package dev.slicerelay.replica;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.model.Table;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a foreign key that the source has dropped from bringing rows to offices while its removal is pending. The source no longer
 * checks the referencing values, so a migration may have converted them, and they would then match unrelated parents. From the first
 * batch that adds or updates such a parent in a slice, no delivery begins until the active definition follows no dropped key.
 *
 * <p>It covers one store, and is owned by the capture thread.
 */
final class DroppedKeyGuard {
    private @Nullable DeliveryPolicy policy;
    private boolean isPausing;

    /** The store's first policy pauses if it has a dropped key, because the store's earlier batches were not checked. */
    void setPolicy(DeliveryPolicy next) {
        isPausing = !next.droppedKeyParentIds().isEmpty() && (isPausing || policy == null);
        policy = next;
    }

    boolean isPausing() {
        return isPausing;
    }

    DeliveryPolicy getPolicy() {
        return requireNonNull(policy);
    }

    /** Returns true if the batch of {@code horizon}, which no session may have seen, has begun the pause. */
    boolean checkBatch(Slices slices, ChangeSet changes, long horizon) {
        DeliveryPolicy current = policy;
        if (isPausing || current == null || current.droppedKeyParentIds().isEmpty()) {
            return false;
        }
        List<Table> tables = slices.getDefinition().schema().tables();
        // A change set describes neither the rows of a new office nor those of a table with a new key.
        isPausing = changes.getToggledSlots().length > 0
                || IntStream.range(0, tables.size())
                        .filter(table -> current.droppedKeyParentIds()
                                .contains(tables.get(table).id()))
                        .anyMatch(table -> slices.getLayoutHorizons(table).creation() == horizon
                                || hasRowForOffice(changes, slices.getTableId(table), slices.getSlotLimit()));
        return isPausing;
    }

    /** An update counts, because renumbered parents take the keys of other rows. */
    private static boolean hasRowForOffice(ChangeSet changes, int tableId, int slotLimit) {
        int fromEntry = changes.findEntry(0, ChangeSet.packRow(tableId, 0));
        int toEntry = changes.findEntry(fromEntry, ChangeSet.packRow(tableId + 1, 0));
        return fromEntry < toEntry
                && IntStream.range(0, slotLimit)
                        .anyMatch(slot -> !changes.readSelection(ChangeSet.Side.AFTER, slot, fromEntry, toEntry)
                                .isEmpty());
    }
}
