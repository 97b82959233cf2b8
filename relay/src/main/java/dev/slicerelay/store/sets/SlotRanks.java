package dev.slicerelay.store.sets;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Numbers some slots consecutively, so that a subset of them takes one bit for each, however large the slots are. Immutable. */
public final class SlotRanks {
    public static final SlotRanks NONE = new SlotRanks(new BitSet());

    private final BitSet slots;

    /** The words of {@link #slots} that are not zero, their indexes, and the rank of the first slot of each. */
    private final long[] words;

    private final int[] wordIndexes;
    private final int[] firstRanks;
    private final int count;

    public SlotRanks(BitSet slots) {
        this.slots = (BitSet) slots.clone();
        long[] allWords = slots.toLongArray();
        wordIndexes = IntStream.range(0, allWords.length)
                .filter(index -> allWords[index] != 0)
                .toArray();
        words = new long[wordIndexes.length];
        firstRanks = new int[words.length];
        int rank = 0;
        for (int index = 0; index < words.length; index++) {
            words[index] = allWords[wordIndexes[index]];
            firstRanks[index] = rank;
            rank += Long.bitCount(words[index]);
        }
        count = rank;
    }

    /** The caller must not modify the result. */
    public BitSet getSlots() {
        return slots;
    }

    public int size() {
        return count;
    }

    /** Returns the length of a bitmap of ranks. */
    public int getWordCount() {
        return Math.ceilDiv(count, Long.SIZE);
    }

    /** Overwrites the bitmap at {@code offset} of {@code ranks} with the ranks of the numbered slots in {@code slotWords}. */
    public void compressSlots(long[] slotWords, long[] ranks, int offset) {
        Arrays.fill(ranks, offset, offset + getWordCount(), 0);
        for (int index = 0; index < words.length; index++) {
            long bits = Long.compress(slotWords[wordIndexes[index]], words[index]);
            int rank = firstRanks[index];
            ranks[offset + (rank >>> 6)] |= bits << rank;
            long carry = bits >>> 1 >>> ~rank;
            if (carry != 0) {
                ranks[offset + (rank >>> 6) + 1] |= carry;
            }
        }
    }

    /** Sets the bits of {@code slotWords} whose ranks are in the bitmap at {@code offset} of {@code ranks}. */
    public void addSlots(long[] ranks, int offset, long[] slotWords) {
        for (int index = 0; index < words.length; index++) {
            slotWords[wordIndexes[index]] |= expandWord(ranks, offset, index);
        }
    }

    /** As {@link #addSlots}, but clears them. {@code slotWords} may end before the last slot. */
    void removeSlots(long[] ranks, int offset, long[] slotWords) {
        for (int index = 0; index < words.length && wordIndexes[index] < slotWords.length; index++) {
            slotWords[wordIndexes[index]] &= ~expandWord(ranks, offset, index);
        }
    }

    private long expandWord(long[] ranks, int offset, int index) {
        int rank = firstRanks[index];
        // The last word is read twice instead of one beyond it. The expansion ignores those bits.
        long nextWord = ranks[offset + Math.min((rank >>> 6) + 1, (count - 1) >>> 6)];
        return Long.expand((ranks[offset + (rank >>> 6)] >>> rank) | (nextWord << 1 << ~rank), words[index]);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SlotRanks ranks && slots.equals(ranks.slots);
    }

    @Override
    public int hashCode() {
        return slots.hashCode();
    }
}
