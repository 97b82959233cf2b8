package dev.slicerelay.store.sets;

import static dev.slicerelay.store.sets.SetStore.FIRST_STORED_SET;

import dev.slicerelay.store.memory.Prefetcher;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Compares the old and the new sets of up to 64 entries at once, for one thread. {@link SetDelta} would read every leaf of a union for
 * each entry, and a union of unions has hundreds.
 *
 * <p>Masks of entries descend through the unions instead, one level at a time, so that the cache misses of a level overlap. A leaf
 * then passes its two masks to its members once for the whole block. The steps are:
 *
 * <ol>
 *   <li>The parts that only the old or only the new set of an entry has are expanded. Their equal parts become common ones. Two versions
 *       of one union are expanded together, by merging their sorted parts.
 *   <li>The <em>candidates</em> are the slots in which the remaining leaves differ. No other slot can be lost or gained.
 *   <li>The common parts are expanded, and each leaf passes its masks to its members among the candidates.
 * </ol>
 */
public final class BlockComparer {
    /** With fewer entries in a batch, listing the members of the leaves costs more than it saves. */
    public static final int MIN_BATCH_SIZE = 1024;

    /** Beyond this many distinct masks of differing leaves, all slots are candidates. */
    private static final int MAX_DIFFERENCE_COUNT = 128;

    /** Up to this many candidates that are not listed slots may be looked up in each leaf. */
    private static final int MAX_PROBED_SLOT_COUNT = 128;

    /** Searching for the two versions of each part takes quadratic time. */
    private static final int MAX_PAIRED_PART_COUNT = 16;

    private static final int PREFETCHED_LINE_COUNT = 3;

    private final SetStore sets;
    private final SetDelta delta;
    private final LeafTable leaves;
    private final Prefetcher prefetcher = new Prefetcher();
    private final SlotMasks losses = new SlotMasks();
    private final SlotMasks gains = new SlotMasks();

    /** Stored sets that are not known as leaves. Each has one element of {@link #commonMasks}. */
    private final IntArrayList commonSets = new IntArrayList();

    private final LongArrayList commonMasks = new LongArrayList();

    /** Stored sets that are probably an old and a new version of one set. Each two have one element of {@link #pairMasks}. */
    private final IntArrayList pairs = new IntArrayList();

    private final LongArrayList pairMasks = new LongArrayList();

    /** The next level of the first step, after all {@link #pairs}. Each set has two elements of {@link #differingMasks}. */
    private final IntArrayList differingSets = new IntArrayList();

    private final LongArrayList differingMasks = new LongArrayList();
    private final Int2IntOpenHashMap differingIndexes = new Int2IntOpenHashMap();

    /** The slots with masks in {@link #singletonMasks}, which has the old and the new one of each from the first step. */
    private final IntArrayList singletonSlots = new IntArrayList();

    private long[] singletonMasks = {};

    // By slot, the entries that have it in their old set, in their new one and in both. Only those of candidates are
    // defined.
    private long[] oldMasks = {};
    private long[] newMasks = {};
    private long[] keptMasks = {};

    private int[] parts = {};
    private int[] oldParts = {};
    private int[] newParts = {};
    private long[] leafCandidates = {};
    private long[] candidates = {};
    private long[] oldWords = {};
    private long[] newWords = {};

    /** The lookups of unlisted candidates since the listed slots last grew. */
    private long probeCount;

    private boolean hasPairs;

    BlockComparer(SetStore sets, SetDelta delta) {
        this.sets = sets;
        this.delta = delta;
        leaves = new LeafTable(sets);
    }

    /**
     * Adds the entries in {@code mask} to the block and returns true, or else compares their sets in the thread's {@link SetDelta}. That is faster
     * unless they are unions that differ in many offices. After one such pair, the block takes all unions. Neither set may be {@link OfficeSets#ALL}.
     */
    public boolean deferComparison(long mask, int oldSet, int newSet) {
        if ((hasPairs && (sets.isUnion(oldSet) || sets.isUnion(newSet))) || !delta.tryCompareSets(oldSet, newSet)) {
            addPair(mask, oldSet, newSet);
            return true;
        }
        return false;
    }

    /** Returns whether {@link #finishBlock} is due. */
    public boolean hasPairs() {
        return hasPairs;
    }

    /** States that the entries in {@code mask} change between two sets other than {@link OfficeSets#ALL}. A negative id counts as empty. */
    void addPair(long mask, int oldSet, int newSet) {
        if (!hasPairs) {
            startBlock();
        }
        if (Math.min(oldSet, newSet) >= FIRST_STORED_SET) {
            pairs.add(oldSet);
            pairs.add(newSet);
            pairMasks.add(mask);
        } else {
            addDifferingPart(oldSet, mask, 0);
            addDifferingPart(newSet, 0, mask);
        }
    }

    private void startBlock() {
        hasPairs = true;
        leaves.startBlock();
        int slotLimit = sets.getWordCount() * Long.SIZE;
        if (oldMasks.length < slotLimit) {
            singletonMasks = new long[2 * slotLimit];
            oldMasks = new long[slotLimit];
            newMasks = new long[slotLimit];
            keptMasks = new long[slotLimit];
            parts = new int[sets.getMaxPartCount()];
            oldParts = new int[parts.length];
            newParts = new int[parts.length];
        }
    }

    /** Computes {@link #getLosses} and {@link #getGains}. */
    public void finishBlock() {
        expandPairs();
        while (!differingSets.isEmpty()) {
            expandDifferingSets();
        }
        findCandidates();
        expandCommonSets();
        losses.reset(candidates.length);
        gains.reset(candidates.length);
        addLeafMasks();
        for (int index = 0; index < candidates.length; index++) {
            if (candidates[index] != 0) {
                appendResults(index);
            }
        }
        for (int index = 0; index < singletonSlots.size(); index++) {
            singletonMasks[2 * singletonSlots.getInt(index)] = 0;
            singletonMasks[2 * singletonSlots.getInt(index) + 1] = 0;
        }
        singletonSlots.clear();
        Arrays.fill(keptMasks, 0);
        hasPairs = false;
    }

    public SlotMasks getLosses() {
        return losses;
    }

    public SlotMasks getGains() {
        return gains;
    }

    private void expandPairs() {
        for (int start = 0; start < pairs.size(); ) {
            int end = Math.min(pairs.size(), start + Prefetcher.GROUP_SIZE);
            prefetchSets(pairs.elements(), start, end);
            for (; start < end; start += 2) {
                expandPair(pairs.getInt(start), pairs.getInt(start + 1), pairMasks.getLong(start / 2));
            }
        }
        pairs.clear();
        pairMasks.clear();
    }

    private void expandPair(int oldSet, int newSet, long mask) {
        int oldCount = sets.copyParts(oldSet, oldParts);
        int newCount = sets.copyParts(newSet, newParts);
        if (oldCount == 0 || newCount == 0) {
            addDifferingPart(oldSet, mask, 0);
            addDifferingPart(newSet, 0, mask);
            return;
        }
        int commonCount = 0;
        int lostCount = 0;
        int gainedCount = 0;
        for (int oldRank = 0, newRank = 0; oldRank < oldCount || newRank < newCount; ) {
            int oldPart = oldRank < oldCount ? oldParts[oldRank] : Integer.MAX_VALUE;
            int newPart = newRank < newCount ? newParts[newRank] : Integer.MAX_VALUE;
            if (oldPart == newPart) {
                parts[commonCount++] = oldParts[oldRank++];
                newRank++;
            } else if (oldPart < newPart) {
                oldParts[lostCount++] = oldParts[oldRank++];
            } else {
                newParts[gainedCount++] = newParts[newRank++];
            }
        }
        addCommonParts(commonCount, mask);
        pairParts(lostCount, gainedCount, mask);
    }

    /**
     * Queues the first elements of {@link #oldParts} and {@link #newParts}. Two versions of a union mostly have the same numbers of parts and of
     * leaves. A wrong pair costs only time, because its equal leaves still meet in the first step.
     */
    private void pairParts(int lostCount, int gainedCount, long mask) {
        int unpairedCount = gainedCount;
        for (int lost = 0; lost < lostCount; lost++) {
            int oldPart = oldParts[lost];
            int gained = gainedCount > MAX_PAIRED_PART_COUNT ? unpairedCount : 0;
            while (gained < unpairedCount
                    && lostCount + gainedCount > 2
                    && !sets.hasEqualShape(oldPart, newParts[gained])) {
                gained++;
            }
            if (gained < unpairedCount) {
                addPair(mask, oldPart, newParts[gained]);
                newParts[gained] = newParts[--unpairedCount];
            } else {
                addDifferingPart(oldPart, mask, 0);
            }
        }
        for (int gained = 0; gained < unpairedCount; gained++) {
            addDifferingPart(newParts[gained], 0, mask);
        }
    }

    private void addDifferingPart(int set, long oldMask, long newMask) {
        if (set >= FIRST_STORED_SET) {
            queueDifferingSet(set, oldMask, newMask);
        } else if (set > OfficeSets.ALL) {
            int slot = SetStore.getSlot(set);
            singletonSlots.add(slot);
            singletonMasks[2 * slot] |= oldMask;
            singletonMasks[2 * slot + 1] |= newMask;
        }
    }

    private void queueDifferingSet(int set, long oldMask, long newMask) {
        // The map has indexes plus 1, and returns 0 for an absent key.
        int index = differingIndexes.putIfAbsent(set, differingSets.size() + 1) - 1;
        if (index < 0) {
            differingSets.add(set);
            differingMasks.add(oldMask);
            differingMasks.add(newMask);
        } else {
            differingMasks.elements()[2 * index] |= oldMask;
            differingMasks.elements()[2 * index + 1] |= newMask;
        }
    }

    private void expandDifferingSets() {
        differingIndexes.clear();
        int count = 0;
        int[] level = new int[differingSets.size()];
        long[] masks = differingMasks.toLongArray();
        for (int index = 0; index < level.length; index++) {
            long commonMask = masks[2 * index] & masks[2 * index + 1];
            if (commonMask != 0) {
                commonSets.add(differingSets.getInt(index));
                commonMasks.add(commonMask);
            }
            if (masks[2 * index] != masks[2 * index + 1]) {
                masks[2 * count] = masks[2 * index] & ~commonMask;
                masks[2 * count + 1] = masks[2 * index + 1] & ~commonMask;
                level[count++] = differingSets.getInt(index);
            }
        }
        differingSets.clear();
        differingMasks.clear();
        for (int index = 0; index < count; index++) {
            if (index % Prefetcher.GROUP_SIZE == 0) {
                prefetchSets(level, index, count);
            }
            expandDifferingSet(level[index], masks[2 * index], masks[2 * index + 1]);
        }
    }

    private void prefetchSets(int[] ids, int start, int limit) {
        sets.getHeap()
                .prefetchBlocks(
                        prefetcher.startAt(ids, start, Math.min(limit, start + Prefetcher.GROUP_SIZE)),
                        FIRST_STORED_SET,
                        PREFETCHED_LINE_COUNT);
    }

    private void expandDifferingSet(int set, long oldMask, long newMask) {
        int partCount = sets.copyParts(set, parts);
        if (partCount == 0) {
            leaves.addLeaf(set, oldMask, newMask);
        }
        int rank = 0;
        for (; rank < partCount && parts[rank] < FIRST_STORED_SET; rank++) {
            addDifferingPart(parts[rank], oldMask, newMask);
        }
        int unknownCount = leaves.addMasks(parts, rank, partCount, oldMask, newMask);
        for (int index = 0; index < unknownCount; index++) {
            queueDifferingSet(parts[index], oldMask, newMask);
        }
    }

    /** Also starts the masks of each candidate with those of the first step. */
    private void findCandidates() {
        findLeafCandidates();
        candidates = sets.clearBitmap(candidates);
        System.arraycopy(leafCandidates, 0, candidates, 0, candidates.length);
        for (int index = 0; index < singletonSlots.size(); index++) {
            int slot = singletonSlots.getInt(index);
            candidates[slot >>> 6] |= singletonMasks[2 * slot] == singletonMasks[2 * slot + 1] ? 0 : 1L << slot;
        }
        for (int index = 0; index < candidates.length; index++) {
            for (long word = candidates[index]; word != 0; word &= word - 1) {
                int slot = index * Long.SIZE + Long.numberOfTrailingZeros(word);
                oldMasks[slot] = singletonMasks[2 * slot];
                newMasks[slot] = singletonMasks[2 * slot + 1];
            }
        }
    }

    /** If some entries replace one leaf by another, only the slots in which those two differ are candidates. */
    private void findLeafCandidates() {
        // An old leaf is listed as the complement of its id.
        Long2ObjectOpenHashMap<IntArrayList> setsByMask = new Long2ObjectOpenHashMap<>();
        leafCandidates = sets.clearBitmap(leafCandidates);
        for (int leaf = 0; leaf < leaves.size(); leaf++) {
            long oldMask = leaves.getOldMask(leaf);
            long newMask = leaves.getNewMask(leaf);
            if ((oldMask & ~newMask) != 0) {
                setsByMask
                        .computeIfAbsent(oldMask & ~newMask, _ -> new IntArrayList())
                        .add(~leaves.getSet(leaf));
            }
            if ((newMask & ~oldMask) != 0) {
                setsByMask
                        .computeIfAbsent(newMask & ~oldMask, _ -> new IntArrayList())
                        .add(leaves.getSet(leaf));
            }
            if (setsByMask.size() > MAX_DIFFERENCE_COUNT) {
                Arrays.fill(leafCandidates, -1L);
                return;
            }
        }
        for (IntArrayList differing : setsByMask.values()) {
            oldWords = sets.clearBitmap(oldWords);
            newWords = sets.clearBitmap(newWords);
            differing.forEach((int set) -> sets.addWords(Math.max(set, ~set), set < 0 ? oldWords : newWords));
            for (int index = 0; index < leafCandidates.length; index++) {
                leafCandidates[index] |= oldWords[index] ^ newWords[index];
            }
        }
    }

    private void expandCommonSets() {
        for (int start = 0; start < commonSets.size(); ) {
            int end = Math.min(commonSets.size(), start + Prefetcher.GROUP_SIZE);
            prefetchSets(commonSets.elements(), start, end);
            for (; start < end; start++) {
                expandCommonSet(commonSets.getInt(start), commonMasks.getLong(start));
            }
        }
        commonSets.clear();
        commonMasks.clear();
    }

    private void expandCommonSet(int set, long mask) {
        int partCount = sets.copyParts(set, parts);
        if (partCount == 0) {
            leaves.addLeaf(set, mask, mask);
        }
        addCommonParts(partCount, mask);
    }

    /** Adds the first {@code partCount} of {@link #parts}, which ascend, to the old and the new sets of the entries in {@code mask}. */
    private void addCommonParts(int partCount, long mask) {
        int rank = 0;
        for (; rank < partCount && parts[rank] < FIRST_STORED_SET; rank++) {
            keptMasks[SetStore.getSlot(parts[rank])] |= mask;
        }
        int unknownCount = leaves.addMasks(parts, rank, partCount, mask, mask);
        for (int index = 0; index < unknownCount; index++) {
            commonSets.add(parts[index]);
            commonMasks.add(mask);
        }
    }

    /** A few unlisted candidates are looked up, until that has cost as much as listing the members of all leaves again. */
    private void addLeafMasks() {
        long[] listedSlots = leaves.getListedSlots();
        int unlistedCount = 0;
        long listedCandidates = 0;
        for (int index = 0; index < candidates.length; index++) {
            unlistedCount += Long.bitCount(candidates[index] & ~listedSlots[index]);
            listedCandidates |= candidates[index] & listedSlots[index];
        }
        boolean listsSlots = unlistedCount > MAX_PROBED_SLOT_COUNT
                || (unlistedCount > 0 && probeCount > (long) leaves.size() * candidates.length / 2);
        if (listsSlots) {
            leaves.addListedSlots(candidates);
            probeCount = 0;
        }
        for (int leaf = 0; (listsSlots || listedCandidates != 0) && leaf < leaves.size(); leaf++) {
            long oldMask = leaves.getOldMask(leaf);
            long newMask = leaves.getNewMask(leaf);
            if (oldMask != newMask) {
                leaves.addMaskToMembers(leaf, oldMask, oldMasks);
                leaves.addMaskToMembers(leaf, newMask, newMasks);
            } else if (oldMask != 0) {
                leaves.addMaskToMembers(leaf, oldMask, keptMasks);
            }
        }
        for (int index = 0; index < candidates.length; index++) {
            for (long word = candidates[index] & ~listedSlots[index]; word != 0; word &= word - 1) {
                probeLeaves(index * Long.SIZE + Long.numberOfTrailingZeros(word));
            }
        }
    }

    private void probeLeaves(int slot) {
        // The entries for which the slot is no candidate count as keeping it.
        long kept = keptMasks[slot]
                | ((leafCandidates[slot >>> 6] & (1L << slot)) == 0 ? ~(oldMasks[slot] ^ newMasks[slot]) : 0);
        for (int leaf = 0; leaf < leaves.size() && kept != -1L; leaf++) {
            long oldMask = leaves.getOldMask(leaf);
            long newMask = leaves.getNewMask(leaf);
            if (((oldMask | newMask) & ~kept) != 0) {
                probeCount++;
                if (sets.containsOffice(leaves.getSet(leaf), slot)) {
                    oldMasks[slot] |= oldMask;
                    newMasks[slot] |= newMask;
                    kept |= oldMasks[slot] & newMasks[slot];
                }
            }
        }
        keptMasks[slot] = kept;
    }

    private void appendResults(int wordIndex) {
        for (int slot = wordIndex * Long.SIZE; slot < (wordIndex + 1) * Long.SIZE; slot++) {
            oldMasks[slot] |= keptMasks[slot];
            newMasks[slot] |= keptMasks[slot];
        }
        losses.appendWord(wordIndex, candidates[wordIndex], oldMasks, newMasks);
        gains.appendWord(wordIndex, candidates[wordIndex], newMasks, oldMasks);
    }
}
