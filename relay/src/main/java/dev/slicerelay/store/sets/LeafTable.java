package dev.slicerelay.store.sets;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Numbers the <em>leaves</em> that a {@link BlockComparer} has met, which are the stored sets other than unions. It lists the members
 * that each has among the <em>listed slots</em>. The same few leaves, such as the offices of each price list, occur in every block of a batch.
 */
final class LeafTable {
    private static final int MAX_LEAF_COUNT = 1 << 13;
    private static final int MAX_MEMBER_COUNT = 1 << 21;

    private static final int MIN_BUCKETS_PER_LEAF = 3;
    private static final int MIN_BUCKET_COUNT = 1 << 10;

    private final SetStore sets;
    private final IntArrayList leaves = new IntArrayList();
    private final IntArrayList members = new IntArrayList();

    /** A shared leaf in the high half and its number in the low half, or 0. The others would only evict these from the processor's cache. */
    private long[] buckets = new long[MIN_BUCKET_COUNT];

    private int indexedCount;

    // For each leaf, the entries that have it in their old set, in their new one, and in both.
    private long[] oldMasks = {};
    private long[] newMasks = {};
    private long[] commonMasks = {};

    /** For each leaf, its start and end in {@link #members}, or a negative start. */
    private int[] memberBounds = {};

    private long[] listedSlots = {};
    private long[] decodedWords = {};
    private long reclaimCount = -1;

    LeafTable(SetStore sets) {
        this.sets = sets;
    }

    /** Clears the masks. It also drops the leaves if they are too many, or if their ids may have been reused. */
    void startBlock() {
        Arrays.fill(oldMasks, 0, size(), 0);
        Arrays.fill(newMasks, 0, size(), 0);
        Arrays.fill(commonMasks, 0, size(), 0);
        boolean isOutdated = reclaimCount != sets.getReclaimCount() || listedSlots.length != sets.getWordCount();
        if (isOutdated) {
            reclaimCount = sets.getReclaimCount();
            listedSlots = sets.clearBitmap(listedSlots);
        }
        if (isOutdated || size() > MAX_LEAF_COUNT || members.size() > MAX_MEMBER_COUNT) {
            leaves.clear();
            members.clear();
            buckets = new long[MIN_BUCKET_COUNT];
            indexedCount = 0;
        }
    }

    int size() {
        return leaves.size();
    }

    int getSet(int leaf) {
        return leaves.getInt(leaf);
    }

    long getOldMask(int leaf) {
        return oldMasks[leaf] | commonMasks[leaf];
    }

    long getNewMask(int leaf) {
        return newMasks[leaf] | commonMasks[leaf];
    }

    /**
     * Adds the masks to each known leaf among the stored sets in [start, end) of {@code parts}. It moves the other sets to the start of
     * that array, and returns their number.
     */
    int addMasks(int[] parts, int start, int end, long oldMask, long newMask) {
        if (oldMask == newMask) {
            return addMask(parts, start, end, oldMask, commonMasks);
        }
        if (oldMask != 0 && newMask != 0) {
            addMask(Arrays.copyOf(parts, end), start, end, oldMask, oldMasks);
        }
        return newMask != 0
                ? addMask(parts, start, end, newMask, newMasks)
                : addMask(parts, start, end, oldMask, oldMasks);
    }

    private int addMask(int[] parts, int start, int end, long mask, long[] masksByLeaf) {
        long[] table = buckets;
        int unknownCount = 0;
        for (int rank = start; rank < end; rank++) {
            int set = parts[rank];
            long bucket = table[hashSet(set) & (table.length - 1)];
            if ((int) (bucket >>> 32) != set && bucket != 0) {
                bucket = table[findBucket(set)];
            }
            if (bucket == 0) {
                parts[unknownCount++] = set;
            } else {
                masksByLeaf[(int) bucket] |= mask;
            }
        }
        return unknownCount;
    }

    private static int hashSet(int set) {
        return (set * 0x9E3779B1) >>> 12;
    }

    private int findBucket(int set) {
        int index = hashSet(set) & (buckets.length - 1);
        while ((int) (buckets[index] >>> 32) != set && buckets[index] != 0) {
            index = (index + 1) & (buckets.length - 1);
        }
        return index;
    }

    /** Adds the masks to {@code set}, which must be a leaf. One that is not shared gets a new number each time. */
    void addLeaf(int set, long oldMask, long newMask) {
        long bucket = buckets[findBucket(set)];
        int leaf = bucket == 0 ? size() : (int) bucket;
        if (bucket == 0) {
            leaves.add(set);
            oldMasks = LongArrays.grow(oldMasks, size());
            newMasks = LongArrays.grow(newMasks, size());
            commonMasks = LongArrays.grow(commonMasks, size());
            memberBounds = IntArrays.grow(memberBounds, 2 * size());
            memberBounds[2 * leaf] = -1;
            if (sets.isShared(set)) {
                indexLeaf(set, leaf);
            }
        }
        oldMasks[leaf] |= oldMask;
        newMasks[leaf] |= newMask;
    }

    private void indexLeaf(int set, int leaf) {
        if (++indexedCount * MIN_BUCKETS_PER_LEAF > buckets.length) {
            long[] oldBuckets = buckets;
            buckets = new long[2 * oldBuckets.length];
            for (long bucket : oldBuckets) {
                buckets[findBucket((int) (bucket >>> 32))] = bucket;
            }
        }
        buckets[findBucket(set)] = ((long) set << 32) | leaf;
    }

    /** Returns the bitmap of the listed slots. The caller must not modify it. */
    long[] getListedSlots() {
        return listedSlots;
    }

    void addListedSlots(long[] slots) {
        for (int index = 0; index < slots.length; index++) {
            listedSlots[index] |= slots[index];
        }
        members.clear();
        Arrays.fill(memberBounds, -1);
    }

    /** Adds {@code mask} to the element of {@code masksBySlot} of each listed slot that {@code leaf} has. */
    void addMaskToMembers(int leaf, long mask, long[] masksBySlot) {
        if (memberBounds[2 * leaf] < 0) {
            listMembers(leaf);
        }
        int[] slots = members.elements();
        for (int index = memberBounds[2 * leaf]; index < memberBounds[2 * leaf + 1]; index++) {
            masksBySlot[slots[index]] |= mask;
        }
    }

    private void listMembers(int leaf) {
        decodedWords = sets.clearBitmap(decodedWords);
        sets.addWords(getSet(leaf), decodedWords);
        memberBounds[2 * leaf] = members.size();
        for (int index = 0; index < decodedWords.length; index++) {
            for (long word = decodedWords[index] & listedSlots[index]; word != 0; word &= word - 1) {
                members.add(index * Long.SIZE + Long.numberOfTrailingZeros(word));
            }
        }
        memberBounds[2 * leaf + 1] = members.size();
    }
}
