package dev.slicerelay.store.sets;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A Bloom filter for each shared set that is no union. A search for one office tests hundreds of those, which rarely have it, and a filter
 * rules that out with one load in place of a binary search. Workers may use it concurrently, because each word names its own set.
 */
final class LeafFilters {
    private static final int FILTER_COUNT_BITS = 14;
    private static final int WORDS_PER_FILTER = 16;

    /** A set in the high half, and in the low half 32 bits of its filter, or else 0. */
    private final AtomicLongArray words = new AtomicLongArray(WORDS_PER_FILTER << FILTER_COUNT_BITS);

    private final SetStore sets;

    LeafFilters(SetStore sets) {
        this.sets = sets;
    }

    private static int getFirstWord(int leaf) {
        return ((leaf * 0x9E3779B1) >>> -FILTER_COUNT_BITS) * WORDS_PER_FILTER;
    }

    /** Returns the slot's bit in a filter. */
    private static int hashSlot(int slot) {
        return (slot * 0x9E3779B1) >>> 23;
    }

    /** Returns whether any of the leaves in [start, end) of {@code leaves} has {@code slot}. */
    boolean containsSlot(int[] leaves, int start, int end, int slot) {
        int bit = hashSlot(slot);
        long testedBits = (-1L << Integer.SIZE) | (1L << (bit % Integer.SIZE));
        for (int index = start; index < end; index++) {
            int leaf = leaves[index];
            long word = words.getOpaque(getFirstWord(leaf) + bit / Integer.SIZE);
            if ((word & testedBits) != (long) leaf << Integer.SIZE && searchLeaf(leaf, slot, word == 0)) {
                return true;
            }
        }
        return false;
    }

    private boolean searchLeaf(int leaf, int slot, boolean hasFreeFilter) {
        if (hasFreeFilter && sets.isShared(leaf)) {
            addFilter(leaf);
        }
        return sets.containsOffice(leaf, slot);
    }

    private void addFilter(int leaf) {
        long[] members = new long[sets.getWordCount()];
        sets.addWords(leaf, members);
        long[] filter = new long[WORDS_PER_FILTER];
        for (int index = 0; index < members.length; index++) {
            for (long word = members[index]; word != 0; word &= word - 1) {
                int bit = hashSlot(index * Long.SIZE + Long.numberOfTrailingZeros(word));
                filter[bit / Integer.SIZE] |= 1L << (bit % Integer.SIZE);
            }
        }
        for (int index = 0; index < WORDS_PER_FILTER; index++) {
            words.setOpaque(getFirstWord(leaf) + index, ((long) leaf << Integer.SIZE) | filter[index]);
        }
    }

    /** Must precede the reuse of the id of {@code leaf}, while no worker runs. */
    void removeFilter(int leaf) {
        for (int index = getFirstWord(leaf); index < getFirstWord(leaf) + WORDS_PER_FILTER; index++) {
            if (words.getPlain(index) >>> Integer.SIZE == leaf) {
                words.setPlain(index, 0);
            }
        }
    }
}
