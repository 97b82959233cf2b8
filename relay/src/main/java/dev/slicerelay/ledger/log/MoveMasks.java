package dev.slicerelay.ledger.log;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenCustomHashMap;
import java.util.Arrays;
import java.util.Map;
import java.util.function.BiConsumer;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/**
 * For each office, the ranks of the rows of one group that it gains or loses. The masks arrive by rank and leave by office. A list's move in a
 * chain has tens of millions, so they are appended to flat arrays and sorted once. Not thread-safe.
 */
final class MoveMasks {
    /** The offices in the order of their first mask. */
    private final IntArrayList slots = new IntArrayList();

    /** By slot, its index in {@link #slots} plus 1. */
    private final Int2IntOpenHashMap numbersBySlot = new Int2IntOpenHashMap();

    // For each mask, its office's index in slots, the rank of its bit 0, and its bits.
    private int[] offices = {};
    private int[] firstRanks = {};
    private long[] masks = {};
    private int maskCount;

    /** Each mask's first rank and bits, by office. */
    private long[] sortedMasks = {};

    /** A sparse bitmap: the index of each non-zero word, followed by that word. */
    private long[] ranks = {};

    int size() {
        return maskCount;
    }

    /** {@code firstRank} must be at least that of the previous call, and beyond the bits of the calls with a lower one. */
    void addMask(int slot, int firstRank, long bits) {
        if (maskCount == masks.length) {
            offices = IntArrays.grow(offices, maskCount + 1);
            firstRanks = Arrays.copyOf(firstRanks, offices.length);
            masks = Arrays.copyOf(masks, offices.length);
        }
        // The offices of the previous block mostly recur in the same order.
        int office = maskCount == 0 ? 0 : offices[maskCount - 1] + 1;
        offices[maskCount] = office < slots.size() && slots.getInt(office) == slot ? office : findOffice(slot);
        firstRanks[maskCount] = firstRank;
        masks[maskCount++] = bits;
    }

    private int findOffice(int slot) {
        int number = numbersBySlot.get(slot);
        if (number == 0) {
            slots.add(slot);
            number = slots.size();
            numbersBySlot.put(slot, number);
        }
        return number - 1;
    }

    /** Passes each distinct set of ranks, with the slots of its offices, to {@code consumer}, and removes all masks. */
    void drainSelections(BiConsumer<RoaringBitmap, RoaringBitmap> consumer) {
        int[] ends = sortMasks();
        Map<long[], RoaringBitmap> slotsByRanks = new Object2ObjectLinkedOpenCustomHashMap<>(LongArrays.HASH_STRATEGY);
        for (int office = 0; office < slots.size(); office++) {
            slotsByRanks
                    .computeIfAbsent(
                            mergeMasks(office == 0 ? 0 : ends[office - 1], ends[office]), _ -> new RoaringBitmap())
                    .add(slots.getInt(office));
        }
        slots.clear();
        numbersBySlot.clear();
        maskCount = 0;
        slotsByRanks.forEach((sparseRanks, rankSlots) -> consumer.accept(toBitmap(sparseRanks), rankSlots));
    }

    /** Fills {@link #sortedMasks}, and returns the end of each office's masks. */
    private int[] sortMasks() {
        int[] offsets = new int[slots.size() + 1];
        for (int index = 0; index < maskCount; index++) {
            offsets[offices[index] + 1] += 2;
        }
        for (int office = 1; office < offsets.length; office++) {
            offsets[office] += offsets[office - 1];
        }
        sortedMasks = LongArrays.grow(sortedMasks, 2 * maskCount, 0);
        for (int index = 0; index < maskCount; index++) {
            int offset = offsets[offices[index]];
            offsets[offices[index]] = offset + 2;
            sortedMasks[offset] = firstRanks[index];
            sortedMasks[offset + 1] = masks[index];
        }
        return offsets;
    }

    /** Returns the sparse bitmap of the elements of {@link #sortedMasks} in [start, end). */
    private long[] mergeMasks(int start, int end) {
        ranks = LongArrays.grow(ranks, 2 * (end - start), 0);
        int length = 0;
        for (int index = start; index < end; ) {
            int firstRank = (int) sortedMasks[index];
            long bits = 0;
            for (; index < end && sortedMasks[index] == firstRank; index += 2) {
                bits |= sortedMasks[index + 1];
            }
            length = appendWord(length, firstRank / Long.SIZE, bits << firstRank);
            length = appendWord(length, firstRank / Long.SIZE + 1, bits >>> 1 >>> ~firstRank);
        }
        return Arrays.copyOf(ranks, length);
    }

    /** Returns the new length of {@link #ranks}. */
    private int appendWord(int length, int wordIndex, long word) {
        if (word == 0) {
            return length;
        }
        if (length > 0 && ranks[length - 2] == wordIndex) {
            ranks[length - 1] |= word;
            return length;
        }
        ranks[length] = wordIndex;
        ranks[length + 1] = word;
        return length + 2;
    }

    private static RoaringBitmap toBitmap(long[] sparseRanks) {
        int wordCount = (int) sparseRanks[sparseRanks.length - 2] + 1;
        if (sparseRanks.length >= wordCount) {
            long[] words = new long[wordCount];
            for (int index = 0; index < sparseRanks.length; index += 2) {
                words[(int) sparseRanks[index]] = sparseRanks[index + 1];
            }
            return BitSetUtil.bitmapOf(words);
        }
        RoaringBitmap bitmap = new RoaringBitmap();
        for (int index = 0; index < sparseRanks.length; index += 2) {
            for (long bits = sparseRanks[index + 1]; bits != 0; bits &= bits - 1) {
                bitmap.add((int) sparseRanks[index] * Long.SIZE + Long.numberOfTrailingZeros(bits));
            }
        }
        return bitmap;
    }
}
