package dev.slicerelay.store.sets;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** A reusable sparse bit matrix: for each slot, a mask of up to 64 entries. Not thread-safe. */
public final class SlotMasks {
    private final SlotWords slots = new SlotWords();

    /** 64 masks for each word of {@link #slots}, by its rank. */
    private long[] masks = {};

    private boolean isTransposed;

    /** Returns the slots whose mask is not zero. */
    public SlotWords getSlots() {
        return slots;
    }

    /** Returns the masks of the 64 slots of each word of {@link #getSlots}, in the order of their ranks. */
    public long[] getMasks() {
        return masks;
    }

    void reset(int maxWordCount) {
        slots.reset(maxWordCount);
        isTransposed = false;
    }

    /** Gives each slot of a word above all present ones the mask {@code included[slot] & ~excluded[slot]}. */
    void appendWord(int wordIndex, long word, long[] included, long[] excluded) {
        int start = slots.size() * Long.SIZE;
        masks = LongArrays.grow(masks, start + Long.SIZE);
        Arrays.fill(masks, start, start + Long.SIZE, 0);
        long usedSlots = 0;
        for (long bits = word; bits != 0; bits &= bits - 1) {
            int bit = Long.numberOfTrailingZeros(bits);
            long mask = included[wordIndex * Long.SIZE + bit] & ~excluded[wordIndex * Long.SIZE + bit];
            masks[start + bit] = mask;
            usedSlots |= ((mask | -mask) >>> 63) << bit;
        }
        slots.appendWord(wordIndex, usedSlots);
    }

    /** Appends to {@code target} the slots whose mask has {@code entry}. It invalidates {@link #getMasks}. */
    void copySlots(int entry, SlotWords target) {
        for (int rank = 0; !isTransposed && rank < slots.size(); rank++) {
            transposeMatrix(masks, rank * Long.SIZE);
        }
        isTransposed = true;
        for (int rank = 0; rank < slots.size(); rank++) {
            target.appendWord(slots.getWordIndex(rank), masks[rank * Long.SIZE + entry]);
        }
    }

    /** Swaps the off-diagonal quadrants of the 64 by 64 bits at {@code start}, then those of each quadrant, and so on. */
    public static void transposeMatrix(long[] rows, int start) {
        long lowColumns = 0xFFFF_FFFFL;
        for (int half = Long.SIZE / 2; half > 0; half /= 2) {
            for (int pair = 0; pair < Long.SIZE / 2; pair++) {
                int upper = start + pair + (pair & -half);
                long difference = ((rows[upper] >>> half) ^ rows[upper + half]) & lowColumns;
                rows[upper] ^= difference << half;
                rows[upper + half] ^= difference;
            }
            lowColumns ^= lowColumns << (half / 2);
        }
    }
}
