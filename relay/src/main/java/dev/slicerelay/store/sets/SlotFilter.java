package dev.slicerelay.store.sets;

import java.util.function.IntPredicate;

/** Tests sets for one slot. It caches the results for the parts of unions, because many rows have the same few parts. */
final class SlotFilter implements IntPredicate {
    private static final int CACHE_BITS = 13;

    private final SetStore sets;
    private final int slot;

    /** An entry is a set that has the slot, or the complement of the id of one that lacks it. Empty until the first union. */
    private int[] results = {};

    SlotFilter(SetStore sets, int slot) {
        this.sets = sets;
        this.slot = slot;
    }

    @Override
    public boolean test(int set) {
        return sets.containsOffice(set, slot, this);
    }

    boolean testPart(int part) {
        if (results.length == 0) {
            results = new int[1 << CACHE_BITS];
        }
        int entry = (part * 0x9E3779B1) >>> -CACHE_BITS;
        if (results[entry] != part && results[entry] != ~part) {
            int result = test(part) ? part : ~part;
            results[entry] = result;
        }
        return results[entry] == part;
    }
}
