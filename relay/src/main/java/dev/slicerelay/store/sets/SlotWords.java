package dev.slicerelay.store.sets;

import java.nio.ByteBuffer;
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

    /** Sets the bits of these slots in {@code bitmap}, and returns whether any was clear. */
    boolean addTo(long[] bitmap) {
        long addedBits = 0;
        for (int rank = 0; rank < size; rank++) {
            addedBits |= words[rank] & ~bitmap[indexes[rank]];
            bitmap[indexes[rank]] |= words[rank];
        }
        return addedBits != 0;
    }

    /** Clears the bits of these slots in {@code bitmap}. */
    void removeFrom(long[] bitmap) {
        for (int rank = 0; rank < size; rank++) {
            bitmap[indexes[rank]] &= ~words[rank];
        }
    }

    /** Adds the slots of {@code other}. There must be room for the words of both. {@code scratch} is overwritten. */
    void addSlots(SlotWords other, SlotWords scratch) {
        if (size == 0) {
            size = other.size;
            System.arraycopy(other.indexes, 0, indexes, 0, size);
            System.arraycopy(other.words, 0, words, 0, size);
            return;
        }
        scratch.reset(size + other.size);
        for (int rank = 0, otherRank = 0; rank < size || otherRank < other.size; ) {
            int index = rank < size ? indexes[rank] : Integer.MAX_VALUE;
            int otherIndex = otherRank < other.size ? other.indexes[otherRank] : Integer.MAX_VALUE;
            scratch.appendWord(
                    Math.min(index, otherIndex),
                    (index <= otherIndex ? words[rank++] : 0) | (otherIndex <= index ? other.words[otherRank++] : 0));
        }
        size = 0;
        addSlots(scratch, scratch);
    }

    void removeSlot(int slot) {
        int rank = Arrays.binarySearch(indexes, 0, size, slot >>> 6);
        if (rank >= 0 && (words[rank] &= ~(1L << slot)) == 0) {
            size--;
            System.arraycopy(indexes, rank + 1, indexes, rank, size - rank);
            System.arraycopy(words, rank + 1, words, rank, size - rank);
        }
    }

    /** Removes the slots of the bitmap of {@code wordCount} words at {@code offset} in {@code chunk}. */
    void removeBitmap(ByteBuffer chunk, int offset, int wordCount) {
        int oldSize = size;
        size = 0;
        for (int rank = 0; rank < oldSize; rank++) {
            int index = indexes[rank];
            appendWord(index, words[rank] & ~(index < wordCount ? chunk.getLong(offset + index * Long.BYTES) : 0));
        }
    }

    /** Removes the {@code count} ascending 16-bit slots at {@code offset} in {@code chunk}. */
    void removeList(ByteBuffer chunk, int offset, int count) {
        int oldSize = size;
        size = 0;
        int position = offset;
        for (int rank = 0; rank < oldSize; rank++) {
            long word = words[rank];
            for (; position < offset + count * Character.BYTES; position += Character.BYTES) {
                int slot = chunk.getChar(position);
                if (slot >>> 6 > indexes[rank]) {
                    break;
                }
                word &= ~(slot >>> 6 == indexes[rank] ? 1L << slot : 0);
            }
            appendWord(indexes[rank], word);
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
