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

    /** For each word of {@link #slotWords} whose slots have consecutive targets, the first of those, and otherwise {@link #UNMAPPED}. */
    private final int[] firstTargets;

    public SlotMapping(Map<Integer, Integer> targetsBySlot) {
        targetsBySlot.keySet().forEach(slots::set);
        targetsBySlot.values().forEach(targets::set);
        slotWords = slots.toLongArray();
        this.targetsBySlot = new int[slots.length()];
        Arrays.setAll(this.targetsBySlot, slot -> targetsBySlot.getOrDefault(slot, UNMAPPED));
        firstTargets = new int[slotWords.length];
        Arrays.setAll(firstTargets, this::findFirstTarget);
    }

    private int findFirstTarget(int wordIndex) {
        int firstTarget = findTarget(wordIndex * Long.SIZE + Long.numberOfTrailingZeros(slotWords[wordIndex]));
        int expected = firstTarget;
        for (long word = slotWords[wordIndex]; word != 0; word &= word - 1) {
            if (findTarget(wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word)) != expected++) {
                return UNMAPPED;
            }
        }
        return firstTarget;
    }

    /** Overwrites {@code targetWords} with the targets of the slots in {@code words}, which are as many as {@link #getSlotWords}. */
    void mapSlots(long[] words, long[] targetWords) {
        Arrays.fill(targetWords, 0);
        for (int index = 0; index < slotWords.length; index++) {
            long word = words[index] & slotWords[index];
            int firstTarget = firstTargets[index];
            if (word != 0 && firstTarget != UNMAPPED) {
                long bits = Long.compress(word, slotWords[index]);
                targetWords[firstTarget / Long.SIZE] |= bits << firstTarget;
                // No bit is carried beyond the last word.
                targetWords[Math.min(firstTarget / Long.SIZE + 1, targetWords.length - 1)] |=
                        bits >>> 1 >>> ~firstTarget;
                continue;
            }
            for (; word != 0; word &= word - 1) {
                int target = targetsBySlot[index * Long.SIZE + Long.numberOfTrailingZeros(word)];
                targetWords[target / Long.SIZE] |= 1L << target;
            }
        }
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

    /** Returns the length of a bitmap of targets. */
    public int getTargetWordCount() {
        return Math.ceilDiv(targets.length(), Long.SIZE);
    }

    public BitSet getTargets() {
        return targets;
    }
}
