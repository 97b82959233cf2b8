package dev.slicerelay.store.sets;

import static dev.slicerelay.store.sets.SetStore.FIRST_STORED_SET;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two sets, in which {@link OfficeSets#ALL} counts as empty, for one thread. The last result is
 * cached, because all rows under one parent change between the same two sets.
 *
 * <p>Two unions mostly have the same parts. Only a slot in which their other parts differ can be lost or gained, and it is
 * unless a common part has it. So only those {@link CandidateSlots} are looked up in the common parts, and the cost follows
 * the offices that the change concerns.
 */
public final class SetDelta {
    private static final int CANDIDATE_CACHE_SIZE = 16;

    /** Up to this many differing offices are looked up one by one. */
    private static final int MAX_SEARCHED_SLOT_COUNT = 4;

    private final SetStore sets;
    private final DecodedSetCache decodedSets;
    private final SlotWords lostSlots = new SlotWords();
    private final SlotWords gainedSlots = new SlotWords();
    private final SlotWords keptSlots = new SlotWords();
    private final IntArrayList oldParts = new IntArrayList();
    private final IntArrayList newParts = new IntArrayList();
    private final IntArrayList commonParts = new IntArrayList();
    private final @Nullable CandidateSlots[] candidateCache = new CandidateSlots[CANDIDATE_CACHE_SIZE];
    private long[] oldWords = {};
    private long[] newWords = {};
    private long cachedReclaimCount = -1;
    private int cachedOldSet;
    private int cachedNewSet;
    private boolean hasAllSlots;

    SetDelta(SetStore sets) {
        this.sets = sets;
        decodedSets = new DecodedSetCache(sets);
    }

    DecodedSetCache getDecodedSets() {
        return decodedSets;
    }

    /** Computes {@link #getLostSlots} and {@link #getGainedSlots}. A negative id counts as empty. */
    public void compareSets(int oldSet, int newSet) {
        compareSets(oldSet, newSet, true);
    }

    /** Without {@code needsAllSlots}, the result may be only a part of a difference. */
    private void compareSets(int oldSet, int newSet, boolean needsAllSlots) {
        if (sets.getReclaimCount() != cachedReclaimCount) {
            cachedReclaimCount = sets.getReclaimCount();
            Arrays.fill(candidateCache, null);
        } else if (oldSet == cachedOldSet && newSet == cachedNewSet && (hasAllSlots || !needsAllSlots)) {
            return;
        }
        cachedOldSet = oldSet;
        cachedNewSet = newSet;
        hasAllSlots = true;
        lostSlots.reset(sets.getWordCount());
        gainedSlots.reset(sets.getWordCount());
        if (Math.max(oldSet, newSet) < FIRST_STORED_SET) {
            if (oldSet != newSet) {
                appendSingleton(oldSet, lostSlots);
                appendSingleton(newSet, gainedSlots);
            }
        } else if (Math.min(oldSet, newSet) > OfficeSets.ALL && (sets.isUnion(oldSet) || sets.isUnion(newSet))) {
            hasAllSlots = needsAllSlots;
            compareUnions(oldSet, newSet);
        } else if (Math.min(oldSet, newSet) < FIRST_STORED_SET
                || !sets.tryCompareBitmaps(oldSet, newSet, lostSlots, gainedSlots)) {
            decodeSets(oldSet, newSet);
            for (int index = 0; index < oldWords.length; index++) {
                lostSlots.appendWord(index, oldWords[index] & ~newWords[index]);
                gainedSlots.appendWord(index, newWords[index] & ~oldWords[index]);
            }
        }
    }

    /**
     * Overwrites {@code slots} with those that the last {@link #compareSets} has lost and that none of {@code parts} has. Repeated calls for
     * the same sets take a few instructions for each part that they have seen.
     */
    void findUnsupportedSlots(IntArrayList parts, SlotWords slots) {
        oldParts.clear();
        newParts.clear();
        oldParts.add(cachedOldSet);
        oldParts.add(cachedNewSet);
        newParts.add(cachedNewSet);
        slots.reset(sets.getWordCount());
        keptSlots.reset(sets.getWordCount());
        findCandidates().computeDifference(parts, true, slots, keptSlots);
    }

    public SlotWords getLostSlots() {
        return lostSlots;
    }

    public SlotWords getGainedSlots() {
        return gainedSlots;
    }

    /** Returns the slots that are in both sets. The result is valid until the next call. */
    public SlotWords findKeptSlots(int oldSet, int newSet) {
        keptSlots.reset(sets.getWordCount());
        int smaller = Math.min(oldSet, newSet);
        if (smaller >= FIRST_STORED_SET) {
            decodeSets(oldSet, oldSet == newSet ? OfficeSets.EMPTY : newSet);
            long[] otherWords = oldSet == newSet ? oldWords : newWords;
            for (int index = 0; index < oldWords.length; index++) {
                keptSlots.appendWord(index, oldWords[index] & otherWords[index]);
            }
        } else if (smaller > OfficeSets.ALL
                && sets.containsOffice(Math.max(oldSet, newSet), SetStore.getSlot(smaller))) {
            appendSingleton(smaller, keptSlots);
        }
        return keptSlots;
    }

    private static void appendSingleton(int set, SlotWords slots) {
        if (set > OfficeSets.ALL) {
            slots.appendSlot(SetStore.getSlot(set));
        }
    }

    private void decodeSets(int oldSet, int newSet) {
        oldWords = sets.clearBitmap(oldWords);
        newWords = sets.clearBitmap(newWords);
        sets.addWords(oldSet, oldWords);
        sets.addWords(newSet, newWords);
    }

    private void compareUnions(int oldSet, int newSet) {
        oldParts.clear();
        newParts.clear();
        commonParts.clear();
        oldParts.add(oldSet);
        newParts.add(newSet);
        boolean isExpanded = true;
        while (isExpanded) {
            moveCommonParts();
            isExpanded = expandUnions(oldParts);
            isExpanded |= expandUnions(newParts);
        }
        if (hasFewOffices(oldParts) && hasFewOffices(newParts)) {
            searchCommonParts(oldParts, lostSlots);
            searchCommonParts(newParts, gainedSlots);
        } else {
            findCandidates().computeDifference(commonParts, hasAllSlots, lostSlots, gainedSlots);
        }
    }

    /** Moves the parts that both sorted lists have to {@link #commonParts}. */
    private void moveCommonParts() {
        int[] left = oldParts.elements();
        int[] right = newParts.elements();
        int leftCount = 0;
        int rightCount = 0;
        int leftIndex = 0;
        int rightIndex = 0;
        while (leftIndex < oldParts.size() && rightIndex < newParts.size()) {
            if (left[leftIndex] == right[rightIndex]) {
                commonParts.add(left[leftIndex++]);
                rightIndex++;
            } else if (left[leftIndex] < right[rightIndex]) {
                left[leftCount++] = left[leftIndex++];
            } else {
                right[rightCount++] = right[rightIndex++];
            }
        }
        oldParts.removeElements(leftCount, leftIndex);
        newParts.removeElements(rightCount, rightIndex);
    }

    /** Replaces each union in the sorted list by its parts, and returns whether there was any. */
    private boolean expandUnions(IntArrayList parts) {
        int oldSize = parts.size();
        for (int index = oldSize - 1; index >= 0 && parts.getInt(index) >= FIRST_STORED_SET; index--) {
            int part = parts.getInt(index);
            if (sets.isUnion(part)) {
                sets.appendParts(part, parts);
                parts.set(index, parts.popInt());
            }
        }
        boolean isExpanded = parts.size() > oldSize;
        if (isExpanded) {
            SetUnion.sortDistinctParts(parts);
        }
        return isExpanded;
    }

    private static boolean hasFewOffices(IntArrayList parts) {
        return parts.isEmpty() || (parts.size() <= MAX_SEARCHED_SLOT_COUNT && parts.topInt() < FIRST_STORED_SET);
    }

    /** Appends to {@code slots} the offices of {@code singletons} that no common part has. */
    private void searchCommonParts(IntArrayList singletons, SlotWords slots) {
        for (int index = 0; index < singletons.size(); index++) {
            int slot = SetStore.getSlot(singletons.getInt(index));
            int part = 0;
            while (part < commonParts.size() && !sets.containsOffice(commonParts.getInt(part), slot)) {
                part++;
            }
            if (part == commonParts.size()) {
                slots.appendSlot(slot);
            }
        }
    }

    private CandidateSlots findCandidates() {
        int entry = (((31 * oldParts.hashCode() + newParts.hashCode()) * 0x9E3779B1) >>> 16) % CANDIDATE_CACHE_SIZE;
        CandidateSlots candidates = candidateCache[entry];
        if (candidates == null || !candidates.matchesParts(oldParts, newParts)) {
            candidates = new CandidateSlots(sets, decodedSets, oldParts, newParts);
            candidateCache[entry] = candidates;
        }
        return candidates;
    }

    boolean hasChanges() {
        return lostSlots.size() + gainedSlots.size() > 0;
    }

    boolean hasGains() {
        return gainedSlots.size() > 0;
    }

    /** Returns the empty set, the set of the only lost office, or {@link OfficeSets#ALL} for several. */
    int getLostOffices() {
        if (lostSlots.size() == 0) {
            return OfficeSets.EMPTY;
        }
        long word = lostSlots.getWord(0);
        return lostSlots.size() + Long.bitCount(word) > 2
                ? OfficeSets.ALL
                : SetStore.getSingleton(lostSlots.getWordIndex(0) * Long.SIZE + Long.numberOfTrailingZeros(word));
    }

    boolean hasEqualMembers(int oldSet, int newSet) {
        if (oldSet == newSet || Math.min(oldSet, newSet) < FIRST_STORED_SET) {
            return oldSet == newSet;
        }
        // Without unions, the members of a set determine its encoding, and that is short.
        if (!sets.keepsUnions()) {
            return sets.hasEqualContent(oldSet, newSet);
        }
        compareSets(oldSet, newSet, false);
        return !hasChanges();
    }
}
