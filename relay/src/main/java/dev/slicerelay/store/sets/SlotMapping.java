package dev.slicerelay.store.sets;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;

/** Gives some slots of a store <em>target</em> slots in another one. Immutable, as are the bitmaps that it returns. */
public final class SlotMapping {
    public static final int UNMAPPED = -1;

    private final int[] targetsBySlot;
    private final BitSet slots = new BitSet();
    private final BitSet targets = new BitSet();
    private final long[] slotWords;

    public SlotMapping(Map<Integer, Integer> targetsBySlot) {
        targetsBySlot.keySet().forEach(slots::set);
        targetsBySlot.values().forEach(targets::set);
        slotWords = slots.toLongArray();
        this.targetsBySlot = new int[slots.length()];
        Arrays.setAll(this.targetsBySlot, slot -> targetsBySlot.getOrDefault(slot, UNMAPPED));
    }

    /** Returns the target of {@code slot}, or {@link #UNMAPPED}. */
    public int findTarget(int slot) {
        return slot >= 0 && slot < targetsBySlot.length ? targetsBySlot[slot] : UNMAPPED;
    }

    /** Returns the mapped slots. */
    public BitSet getSlots() {
        return slots;
    }

    /** Returns {@link #getSlots} as words. */
    public long[] getSlotWords() {
        return slotWords;
    }

    public BitSet getTargets() {
        return targets;
    }
}
