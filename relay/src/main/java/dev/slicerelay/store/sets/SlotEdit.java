package dev.slicerelay.store.sets;

import java.util.BitSet;

/**
 * A change of an office set. Nobody modifies the bitmaps.
 *
 * @param replaces whether all previous members leave the set
 */
public record SlotEdit(boolean replaces, BitSet removed, BitSet added) {
    private static final BitSet NO_SLOTS = new BitSet();
    public static final SlotEdit CLEAR = replaceWith(NO_SLOTS);

    public static SlotEdit replaceWith(BitSet slots) {
        return new SlotEdit(true, NO_SLOTS, slots);
    }

    public static SlotEdit addSlots(BitSet slots) {
        return new SlotEdit(false, NO_SLOTS, slots);
    }

    public static SlotEdit removeSlots(BitSet slots) {
        return new SlotEdit(false, slots, NO_SLOTS);
    }
}
