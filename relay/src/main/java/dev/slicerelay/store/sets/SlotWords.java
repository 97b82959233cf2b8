package dev.slicerelay.store.sets;

import java.util.Arrays;

/** A reusable sparse bitmap of slots: its non-zero words and their indexes, in ascending order. Not thread-safe. */
public final class SlotWords {
    private int[] indexes = new int[1];
    private long[] words = new long[1];
    private int size;

    /** Returns the number of non-zero words. */
    public int size() {
        return size;
    }

    public int getWordIndex(int rank) {
        return indexes[rank];
    }

    public long getWord(int rank) {
        return words[rank];
    }

    public int countSlots() {
        int count = 0;
        for (int rank = 0; rank < size; rank++) {
            count += Long.bitCount(words[rank]);
        }
        return count;
    }

    /** Returns the rank of the word with {@code wordIndex} or, if that word is zero, of the next non-zero one. */
    int findRank(int wordIndex) {
        int rank = Arrays.binarySearch(indexes, 0, size, wordIndex);
        return rank < 0 ? ~rank : rank;
    }

    /** Empties the bitmap, and makes room for {@code maxWordCount} words. */
    void reset(int maxWordCount) {
        size = 0;
        if (words.length <= maxWordCount) {
            indexes = new int[maxWordCount + 1];
            words = new long[maxWordCount + 1];
        }
    }

    /**
     * Appends a word, which may be zero. It has no branch on the data: some words are non-zero only in a move, so such a
     * branch would deoptimize the caller during a process's first move (journal/relay-stages.md).
     */
    void appendWord(int wordIndex, long word) {
        indexes[size] = wordIndex;
        words[size] = word;
        size += (int) ((word | -word) >>> 63);
    }

    /** Adds a slot above all present ones. */
    void appendSlot(int slot) {
        if (size > 0 && indexes[size - 1] == slot >>> 6) {
            words[size - 1] |= 1L << slot;
        } else {
            appendWord(slot >>> 6, 1L << slot);
        }
    }

    /** Returns the slots below {@code slotLimit} that this bitmap lacks. */
    public SlotWords computeComplement(int slotLimit) {
        SlotWords complement = new SlotWords();
        int wordCount = Math.ceilDiv(slotLimit, Long.SIZE);
        complement.reset(wordCount);
        int rank = 0;
        for (int index = 0; index < wordCount; index++) {
            long present = rank < size && indexes[rank] == index ? words[rank++] : 0;
            complement.appendWord(index, ~present & (index == wordCount - 1 ? -1L >>> -slotLimit : -1L));
        }
        return complement;
    }
}
