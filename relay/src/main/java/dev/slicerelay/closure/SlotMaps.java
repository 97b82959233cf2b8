package dev.slicerelay.closure;

import dev.slicerelay.store.memory.SpillArray;

/**
 * Reads the <em>slot maps</em> of a {@link ChangeSet}. A map gives each office a mask of one block's entries, and its size
 * follows the offices that those entries concern. The mask is the union of three disjoint parts:
 *
 * <ul>
 *   <li>The entries that concern all offices, as one mask.
 *   <li>A few <em>wide groups</em> of entries that concern the same many offices, such as the prices of one list. They are stored
 *       as their masks, and then their bitmaps of slots, interleaved by word.
 *   <li>The other entries, as a mask for each office that has any. These masks follow either the sorted slots, two in each word,
 *       or a directory with a word for each 32 slots: their bitmap in its low half, and the rank of the first in its high half.
 * </ul>
 */
record SlotMaps(SpillArray words, int slotLimit) {
    /** The offset of a map without entries. */
    static final int EMPTY = -1;

    /** The header has the entries that concern any office, those that concern all, the sizes of the other two parts, and {@link #getEntriesOfLaterOffices}. */
    static final int HEADER_LENGTH = 4;

    /** A directory of this many words is always worth its faster search. */
    private static final int SMALL_DIRECTORY_LENGTH = 256;

    static boolean hasDirectory(int slotLimit, int slotCount) {
        return getDirectoryLength(slotLimit) <= Math.max(SMALL_DIRECTORY_LENGTH, slotCount);
    }

    /** Returns the number of words that precede the masks of {@code slotCount} offices. */
    static int getIndexLength(int slotLimit, int slotCount) {
        return slotCount > 0 && hasDirectory(slotLimit, slotCount)
                ? getDirectoryLength(slotLimit)
                : Math.ceilDiv(slotCount, 2);
    }

    private static int getDirectoryLength(int slotLimit) {
        return (slotLimit + Integer.SIZE - 1) / Integer.SIZE;
    }

    private int getWordCount() {
        return (slotLimit + Long.SIZE - 1) / Long.SIZE;
    }

    /** Returns the entries that concern any office. */
    long getEntries(long map) {
        return map == EMPTY ? 0 : words.get(map);
    }

    long getCommonEntries(long map) {
        return map == EMPTY ? 0 : words.get(map + 1);
    }

    /** Returns the entries that would concern an office with a slot from {@link #slotLimit} on. */
    long getEntriesOfLaterOffices(long map) {
        return map == EMPTY ? 0 : words.get(map + 3);
    }

    long getMask(long map, int slot) {
        if (map == EMPTY || slot < 0 || slot >= slotLimit) {
            return 0;
        }
        long mask = words.get(map + 1);
        long sizes = words.get(map + 2);
        int groupCount = (int) sizes;
        long groupMasks = map + HEADER_LENGTH;
        long groupWords = groupMasks + (1L + slot / Long.SIZE) * groupCount;
        long groups = 0;
        for (int group = 0; group < groupCount; group++) {
            groups |= ((words.get(groupWords + group) >>> slot) & 1) << group;
        }
        for (; groups != 0; groups &= groups - 1) {
            mask |= words.get(groupMasks + Long.numberOfTrailingZeros(groups));
        }
        int slotCount = (int) (sizes >>> 32);
        if (slotCount == 0) {
            return mask;
        }
        long index = groupMasks + (1L + getWordCount()) * groupCount;
        int rank = findRank(index, slotCount, slot);
        return rank < 0 ? mask : mask | words.get(index + getIndexLength(slotLimit, slotCount) + rank);
    }

    private int findRank(long index, int slotCount, int slot) {
        if (hasDirectory(slotLimit, slotCount)) {
            long word = words.get(index + slot / Integer.SIZE);
            int bit = 1 << slot;
            return ((int) word & bit) == 0 ? -1 : (int) (word >>> 32) + Integer.bitCount((int) word & (bit - 1));
        }
        int low = 0;
        for (int count = slotCount; count > 1; count -= count / 2) {
            // A branch would be mispredicted at every other step.
            low += (count / 2) & ((getListedSlot(index, low + count / 2) - slot - 1) >> 31);
        }
        return getListedSlot(index, low) == slot ? low : -1;
    }

    private int getListedSlot(long index, int rank) {
        return (int) (words.get(index + rank / 2) >>> (rank * Integer.SIZE));
    }

    /** Visits the offices that any of {@code entries} concerns. A slot may come several times, with disjoint masks. */
    void scanMasks(long map, long entries, ChangeSet.MaskConsumer consumer) {
        if ((getEntries(map) & entries) == 0) {
            return;
        }
        long commonMask = words.get(map + 1) & entries;
        for (int slot = 0; commonMask != 0 && slot < slotLimit; slot++) {
            consumer.accept(slot, commonMask);
        }
        int groupCount = (int) words.get(map + 2);
        long groupMasks = map + HEADER_LENGTH;
        for (int group = 0; group < groupCount; group++) {
            long mask = words.get(groupMasks + group) & entries;
            for (int word = 0; mask != 0 && word < getWordCount(); word++) {
                long slots = words.get(groupMasks + (1L + word) * groupCount + group);
                for (; slots != 0; slots &= slots - 1) {
                    consumer.accept(word * Long.SIZE + Long.numberOfTrailingZeros(slots), mask);
                }
            }
        }
        scanListedMasks(map, entries, consumer);
    }

    /** As {@link #scanMasks}, without the entries that concern all offices, and only for the offices in the bitmap {@code slotWords}. */
    void scanMasks(long map, long[] slotWords, ChangeSet.MaskConsumer consumer) {
        if (map == EMPTY) {
            return;
        }
        long sizes = words.get(map + 2);
        int groupCount = (int) sizes;
        int wordCount = Math.min(getWordCount(), slotWords.length);
        long groupMasks = map + HEADER_LENGTH;
        for (int group = 0; group < groupCount; group++) {
            long mask = words.get(groupMasks + group);
            for (int word = 0; word < wordCount; word++) {
                long slots = words.get(groupMasks + (1L + word) * groupCount + group) & slotWords[word];
                for (; slots != 0; slots &= slots - 1) {
                    consumer.accept(word * Long.SIZE + Long.numberOfTrailingZeros(slots), mask);
                }
            }
        }
        int slotCount = (int) (sizes >>> 32);
        if (slotCount <= getDirectoryLength(slotLimit) / 2 || !hasDirectory(slotLimit, slotCount)) {
            scanListedMasks(map, -1L, (slot, mask) -> {
                if (slot / Long.SIZE < wordCount && (slotWords[slot / Long.SIZE] & (1L << slot)) != 0) {
                    consumer.accept(slot, mask);
                }
            });
            return;
        }
        long directory = groupMasks + (1L + getWordCount()) * groupCount;
        int directoryLength = getDirectoryLength(slotLimit);
        for (int index = 0; index < Math.min(directoryLength, 2 * wordCount); index++) {
            long word = words.get(directory + index);
            for (int slots = (int) word & (int) (slotWords[index / 2] >>> (index * Integer.SIZE));
                    slots != 0;
                    slots &= slots - 1) {
                int rank = (int) (word >>> 32) + Integer.bitCount((int) word & (Integer.lowestOneBit(slots) - 1));
                consumer.accept(
                        index * Integer.SIZE + Integer.numberOfTrailingZeros(slots),
                        words.get(directory + directoryLength + rank));
            }
        }
    }

    private void scanListedMasks(long map, long entries, ChangeSet.MaskConsumer consumer) {
        long sizes = words.get(map + 2);
        int slotCount = (int) (sizes >>> 32);
        long index = map + HEADER_LENGTH + (1L + getWordCount()) * (int) sizes;
        long[] masks = words.copyRange(index + getIndexLength(slotLimit, slotCount), slotCount);
        boolean hasDirectory = hasDirectory(slotLimit, slotCount);
        int directoryIndex = -1;
        int slots = 0;
        for (int rank = 0; rank < slotCount; rank++) {
            while (hasDirectory && slots == 0) {
                slots = (int) words.get(index + ++directoryIndex);
            }
            int slot = hasDirectory
                    ? directoryIndex * Integer.SIZE + Integer.numberOfTrailingZeros(slots)
                    : getListedSlot(index, rank);
            slots &= slots - 1;
            long mask = masks[rank] & entries;
            if (mask != 0) {
                consumer.accept(slot, mask);
            }
        }
    }

    /** Sets the bits of the offices that any entry concerns, and returns true instead if one concerns all. */
    boolean addSlots(long map, long[] bitmap) {
        if (map == EMPTY || words.get(map + 1) != 0) {
            return map != EMPTY;
        }
        int groupCount = (int) words.get(map + 2);
        long offset = map + HEADER_LENGTH + groupCount;
        for (int word = 0; groupCount > 0 && word < getWordCount(); word++) {
            for (int group = 0; group < groupCount; group++) {
                bitmap[word] |= words.get(offset++);
            }
        }
        scanListedMasks(map, -1L, (slot, _) -> bitmap[slot / Long.SIZE] |= 1L << slot);
        return false;
    }
}
