package dev.slicerelay.closure;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.CaseFolding;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.store.sets.SetStore;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The offices of an {@link AssignedStore}. An office that leaves gives up its slot, and no other gets it. Immutable. */
public final class AssignedOffices {
    public static final AssignedOffices NONE = new AssignedOffices(Map.of(), 0, null);

    private final Map<String, Integer> slotsById;
    private final Map<String, Integer> presentSlotsById;
    private final int slotLimit;
    private final @Nullable CaseFolding folding;

    /**
     * Creates a directory.
     *
     * @param slotsById has {@link Slices#NOT_FOUND} for an office that the store serves, and that the offices table lacks
     * @param folding how the source compares office ids
     */
    public AssignedOffices(Map<String, Integer> slotsById, int slotLimit, @Nullable CaseFolding folding) {
        this.slotLimit = slotLimit;
        this.folding = folding;
        Comparator<String> order =
                folding == null ? Comparator.naturalOrder() : Comparator.comparing(folding.createFunction());
        Map<String, Integer> all = new TreeMap<>(order);
        all.putAll(slotsById);
        Map<String, Integer> present = folding == null ? new LinkedHashMap<>() : new TreeMap<>(order);
        present.putAll(all);
        present.values().removeIf(slot -> slot == Slices.NOT_FOUND);
        this.slotsById = Collections.unmodifiableMap(all);
        presentSlotsById = Collections.unmodifiableMap(present);
    }

    /** Returns the constructor's argument, ordered by id. */
    public Map<String, Integer> getAllSlots() {
        return slotsById;
    }

    /** Returns only the offices that have a slot. */
    public Map<String, Integer> getSlots() {
        return presentSlotsById;
    }

    public int getSlotLimit() {
        return slotLimit;
    }

    public @Nullable CaseFolding getFolding() {
        return folding;
    }

    BitSet listSlots() {
        BitSet slots = new BitSet();
        presentSlotsById.values().forEach(slots::set);
        return slots;
    }

    public void writeTo(ByteWriter output) {
        output.writeVarint(slotLimit);
        output.writeList(slotsById.entrySet(), office -> {
            output.writeString(office.getKey());
            output.writeVarint(office.getValue() + 1L);
        });
        output.writeBoolean(folding != null);
        if (folding != null) {
            output.writeString(folding.mappings());
            output.writeBoolean(folding.hasFinalSigma());
        }
    }

    public static AssignedOffices readFrom(ByteReader input) {
        int slotLimit = input.readInt(SetStore.MAX_SLOTS);
        Map<String, Integer> slotsById = new HashMap<>();
        for (int remaining = input.readLength(); remaining > 0; remaining--) {
            slotsById.put(input.readString(), input.readInt(slotLimit) - 1);
        }
        CaseFolding folding = input.readBoolean() ? new CaseFolding(input.readString(), input.readBoolean()) : null;

        AssignedOffices offices = new AssignedOffices(slotsById, slotLimit, folding);
        if (offices.listSlots().cardinality() != offices.getSlots().size()) {
            throw new MalformedDataException("two of " + slotsById.size() + " offices have the same slot");
        }
        return offices;
    }
}
