package dev.slicerelay.replica;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.model.Table;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a foreign key that the source has dropped from bringing rows to offices while its removal is pending. The source no longer
 * checks the referencing values, so a migration may have converted them, and they would then match unrelated parents. From the first
 * batch that adds or updates such a parent in a slice, no delivery to that office begins until the active definition follows no dropped key.
 *
 * <p>It covers one store, and is owned by the capture thread.
 */
final class DroppedKeyGuard {
    private @Nullable DeliveryPolicy policy;
    private boolean isPausingAll;

    /** Replaced, and never changed, because sessions read it. */
    private BitSet pausedSlots = new BitSet();

    /** The store's first policy pauses all offices if it has a dropped key, because the store's earlier batches were not checked. */
    void setPolicy(DeliveryPolicy next) {
        boolean hasDroppedKey = !next.droppedKeyParentIds().isEmpty();
        isPausingAll = hasDroppedKey && (isPausingAll || policy == null);
        pausedSlots = hasDroppedKey ? pausedSlots : new BitSet();
        policy = next;
    }

    boolean isPausing() {
        return isPausingAll || !pausedSlots.isEmpty();
    }

    /** Returns a test for the ids of the paused offices, or null if there is none. */
    @Nullable
    Predicate<String> findPausedOffices(Slices slices) {
        if (isPausingAll) {
            return _ -> true;
        }
        BitSet slots = pausedSlots;
        return slots.isEmpty()
                ? null
                : officeId -> {
                    int slot = slices.findOfficeSlot(officeId);
                    return slot != Slices.NOT_FOUND && slots.get(slot);
                };
    }

    DeliveryPolicy getPolicy() {
        return requireNonNull(policy);
    }

    /** Returns true if the batch of {@code horizon}, which no session may have seen, has paused another office. */
    boolean checkBatch(Slices slices, ChangeSet changes, long horizon) {
        DeliveryPolicy current = policy;
        if (isPausingAll || current == null || current.droppedKeyParentIds().isEmpty()) {
            return false;
        }
        // A change set describes neither the rows of a new office nor those of a table with a new key.
        BitSet slots = new BitSet();
        IntStream.of(changes.getToggledSlots()).forEach(slots::set);
        List<Table> tables = slices.getDefinition().schema().tables();
        for (int table = 0; table < tables.size(); table++) {
            if (current.droppedKeyParentIds().contains(tables.get(table).id())) {
                isPausingAll |= slices.getLayoutHorizons(table).creation() == horizon;
                addReceivingSlots(changes, slices.getTableId(table), slices.getSlotLimit(), slots);
            }
        }
        slots.or(pausedSlots);
        boolean isExtended = !slots.equals(pausedSlots);
        pausedSlots = slots;
        return isExtended || isPausingAll;
    }

    /** An update counts, because renumbered parents take the keys of other rows. */
    private static void addReceivingSlots(ChangeSet changes, int tableId, int slotLimit, BitSet slots) {
        int fromEntry = changes.findEntry(0, ChangeSet.packRow(tableId, 0));
        int toEntry = changes.findEntry(fromEntry, ChangeSet.packRow(tableId + 1, 0));
        if (fromEntry < toEntry) {
            IntStream.range(0, slotLimit)
                    .filter(slot -> !changes.readSelection(ChangeSet.Side.AFTER, slot, fromEntry, toEntry)
                            .isEmpty())
                    .forEach(slots::set);
        }
    }
}
