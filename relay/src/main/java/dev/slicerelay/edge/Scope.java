package dev.slicerelay.edge;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.closure.AssignedOffices;
import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.closure.TableStore;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.store.sets.SetProjection;
import dev.slicerelay.store.sets.SlotMapping;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The offices of one edge, with the slot of each at the parent and at the edge. The parent allocates the edge's slots. One thread
 * uses it, and only its projection has state.
 */
final class Scope {
    private final TableStore store;
    private final AssignedOffices offices;
    private final SlotMapping mapping;
    private final SetProjection projection;

    /** The instances against which this scope is known to be complete. */
    private @Nullable Set<String> checkedIds;

    private @Nullable Map<String, Integer> checkedSlots;

    private Scope(TableStore store, AssignedOffices offices, Map<Integer, Integer> targetsBySlot) {
        this.store = store;
        this.offices = offices;
        mapping = new SlotMapping(targetsBySlot);
        projection = store.getSets().createProjection(mapping);
    }

    /** Returns the scope that an edge reports. It must be {@linkplain #retainOffices reduced} before any row is read for it. */
    static Scope fromOffices(TableStore store, AssignedOffices offices) {
        Map<Integer, Integer> targetsBySlot = new HashMap<>();
        offices.getSlots().forEach((id, target) -> targetsBySlot.put(store.findOfficeSlot(id), target));
        targetsBySlot.remove(Slices.NOT_FOUND);
        return new Scope(store, offices, targetsBySlot);
    }

    AssignedOffices getOffices() {
        return offices;
    }

    SlotMapping getMapping() {
        return mapping;
    }

    SetProjection getProjection() {
        return projection;
    }

    /** Returns whether the edge has exactly those of {@code officeIds} that the parent serves, each under its present slot. */
    boolean matchesOffices(Set<String> officeIds) {
        return retainOffices(officeIds, new BitSet()).addOffices(officeIds).equals(this);
    }

    @SuppressWarnings("ReferenceEquality") // Both are replaced when they change.
    private boolean isChecked(Set<String> officeIds) {
        return officeIds == checkedIds && store.getOfficeSlots() == checkedSlots;
    }

    /**
     * Returns this scope without the offices that are not in {@code officeIds}, that have lost their slot at the parent, or whose
     * slot there is in {@code toggledSlots}. It returns this instance if there are none.
     */
    Scope retainOffices(Set<String> officeIds, BitSet toggledSlots) {
        if (isChecked(officeIds) && !toggledSlots.intersects(mapping.getSlots())) {
            return this;
        }
        Map<String, Integer> parentSlots = store.getOfficeSlots();
        Map<String, Integer> slotsById = new HashMap<>();
        Map<Integer, Integer> targetsBySlot = new HashMap<>();
        offices.getAllSlots().forEach((id, target) -> {
            int slot = parentSlots.getOrDefault(id, Slices.NOT_FOUND);
            if (officeIds.contains(id)
                    && isMapped(id, parentSlots)
                    && (slot == Slices.NOT_FOUND || !toggledSlots.get(slot))) {
                slotsById.put(id, target);
                targetsBySlot.put(slot, target);
            }
        });
        targetsBySlot.remove(Slices.NOT_FOUND);
        return slotsById.size() == offices.getAllSlots().size()
                ? this
                : new Scope(
                        store,
                        new AssignedOffices(slotsById, offices.getSlotLimit(), store.getOfficeIdFolding()),
                        targetsBySlot);
    }

    /** Returns this scope with a new slot for each of {@code officeIds} that it lacks, or this instance. It follows {@link #retainOffices}. */
    Scope addOffices(Set<String> officeIds) {
        if (isChecked(officeIds)) {
            return this;
        }
        Map<String, Integer> parentSlots = store.getOfficeSlots();
        Map<String, Integer> slotsById = new HashMap<>(offices.getAllSlots());
        Map<Integer, Integer> targetsBySlot = new HashMap<>();
        mapping.getSlots().stream().forEach(slot -> targetsBySlot.put(slot, mapping.findTarget(slot)));
        int slotLimit = offices.getSlotLimit();
        List<String> addedIds = officeIds.stream()
                .filter(id -> !offices.getAllSlots().containsKey(id) && store.servesOffice(id))
                .sorted(Comparator.<String>comparingInt(id -> parentSlots.getOrDefault(id, Slices.NOT_FOUND))
                        .thenComparing(id -> id))
                .toList();
        for (String id : addedIds) {
            int slot = parentSlots.getOrDefault(id, Slices.NOT_FOUND);
            if (slot == Slices.NOT_FOUND) {
                slotsById.put(id, Slices.NOT_FOUND);
            } else if (targetsBySlot.putIfAbsent(slot, slotLimit) == null) {
                slotsById.put(id, slotLimit++);
            }
        }
        Scope extended = slotsById.size() == offices.getAllSlots().size()
                ? this
                : new Scope(
                        store, new AssignedOffices(slotsById, slotLimit, store.getOfficeIdFolding()), targetsBySlot);
        // A batch that is being committed may have replaced the slots since the reduction.
        if (extended.offices.getAllSlots().keySet().stream().allMatch(id -> extended.isMapped(id, parentSlots))) {
            extended.checkedIds = officeIds;
            extended.checkedSlots = parentSlots;
        }
        return extended;
    }

    private boolean isMapped(String id, Map<String, Integer> parentSlots) {
        Integer slot = parentSlots.get(id);
        int target = offices.getAllSlots().getOrDefault(id, Slices.NOT_FOUND);
        return store.servesOffice(id)
                && (slot == null ? target == Slices.NOT_FOUND : target >= 0 && mapping.findTarget(slot) == target);
    }

    /** Returns false only if the batch changes nothing for these offices. It reads masks only for a single office. */
    boolean mayHaveChanges(ChangeSet changes) {
        BitSet slots = mapping.getSlots();
        return changes.getToggledSlots().length > 0
                || (changes.size() > 0
                        && (offices.getSlots().size() > 1 || changes.countEntries(slots.nextSetBit(0)) > 0));
    }

    /** Returns {@code policy} without the pauses of other offices. */
    DeliveryPolicy restrictPolicy(DeliveryPolicy policy) {
        Map<String, DeliveryPolicy.OfficePause> pauses = new HashMap<>(policy.offices());
        pauses.keySet()
                .removeIf(key -> !offices.getAllSlots()
                        .containsKey(DeviceId.parseKey(key).officeId()));
        return new DeliveryPolicy(
                policy.allPaused(),
                pauses,
                policy.maxRemovalPercents(),
                policy.droppedKeyParentIds(),
                policy.declarations());
    }
}
