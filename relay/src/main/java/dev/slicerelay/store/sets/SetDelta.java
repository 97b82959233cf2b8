package dev.slicerelay.store.sets;

import static dev.slicerelay.store.sets.SetStore.FIRST_STORED_SET;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The difference between two sets, in which {@link OfficeSets#ALL} counts as empty, for one thread. The last result is
 * cached, because all rows under one parent change between the same two sets.
 *
 * <p>Two unions mostly have the same parts. Only a slot in which their other parts differ can be lost or gained, and it is
 * unless a common part has it. So the common parts are read only until all those slots have been found.
 */
public final class SetDelta {

    /** Up to this many differing offices are looked up one by one. */
    private static final int MAX_SEARCHED_SLOT_COUNT = 8;

    private final SetStore sets;
    private final SetDecoder decoder;
    private final SlotSearch search;
    private final SlotWords lostSlots = new SlotWords();
    private final SlotWords gainedSlots = new SlotWords();
    private final SlotWords keptSlots = new SlotWords();
    private final IntArrayList oldParts = new IntArrayList();
    private final IntArrayList newParts = new IntArrayList();
    private final IntArrayList commonParts = new IntArrayList();
    private long[] oldWords = {};
    private long[] newWords = {};
    private long[] commonWords = {};
    private long cachedReclaimCount = -1;
    private int cachedOldSet;
    private int cachedNewSet;

    SetDelta(SetStore sets) {
        this.sets = sets;
        decoder = new SetDecoder(sets);
        search = new SlotSearch(sets);
    }

    /** Computes {@link #getLostSlots} and {@link #getGainedSlots}. A negative id counts as empty. */
    public void compareSets(int oldSet, int newSet) {
        compareSets(oldSet, newSet, true);
    }

    /** As {@link #compareSets}, but returns false without a result if two unions have parts that differ in many offices. */
    public boolean tryCompareSets(int oldSet, int newSet) {
        return compareSets(oldSet, newSet, false);
    }

    private boolean compareSets(int oldSet, int newSet, boolean mayDecodeParts) {
        if (oldSet == cachedOldSet && newSet == cachedNewSet && sets.getReclaimCount() == cachedReclaimCount) {
            return true;
        }
        startResult(oldSet, newSet);
        if (Math.max(oldSet, newSet) < FIRST_STORED_SET) {
            if (oldSet != newSet) {
                appendSingleton(oldSet, lostSlots);
                appendSingleton(newSet, gainedSlots);
            }
        } else if (sets.keepsUnions() && (sets.isUnion(oldSet) || sets.isUnion(newSet))) {
            return compareUnions(oldSet, newSet, mayDecodeParts);
        } else if (Math.min(oldSet, newSet) < FIRST_STORED_SET
                || !sets.tryCompareBitmaps(oldSet, newSet, lostSlots, gainedSlots)) {
            decodeSets(oldSet, newSet);
            for (int index = 0; index < oldWords.length; index++) {
                lostSlots.appendWord(index, oldWords[index] & ~newWords[index]);
                gainedSlots.appendWord(index, newWords[index] & ~oldWords[index]);
            }
        }
        return true;
    }

    /** Has the effect of {@link #compareSets} for the sets of one {@code entry} of the block that {@code comparer} has finished. */
    public void copyResult(int oldSet, int newSet, BlockComparer comparer, int entry) {
        startResult(oldSet, newSet);
        comparer.getLosses().copySlots(entry, lostSlots);
        comparer.getGains().copySlots(entry, gainedSlots);
    }

    private void startResult(int oldSet, int newSet) {
        cachedReclaimCount = sets.getReclaimCount();
        cachedOldSet = oldSet;
        cachedNewSet = newSet;
        lostSlots.reset(sets.getWordCount());
        gainedSlots.reset(sets.getWordCount());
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

    private boolean compareUnions(int oldSet, int newSet, boolean mayDecodeParts) {
        oldParts.clear();
        newParts.clear();
        commonParts.clear();
        if (oldSet > OfficeSets.ALL) {
            oldParts.add(oldSet);
        }
        if (newSet > OfficeSets.ALL) {
            newParts.add(newSet);
        }
        boolean isExpanded = true;
        while (isExpanded) {
            moveCommonParts();
            isExpanded = expandUnions(oldParts);
            isExpanded |= expandUnions(newParts);
        }
        if ((hasFewOffices(oldParts) && hasFewOffices(newParts)) || decodeDifferingParts()) {
            searchCommonParts(oldParts, lostSlots);
            searchCommonParts(newParts, gainedSlots);
        } else if (mayDecodeParts) {
            decodeCommonParts();
        } else {
            cachedReclaimCount = -1;
            return false;
        }
        return true;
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
                parts.removeInt(index);
                sets.appendParts(part, parts);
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
            if (!search.containsSlot(commonParts, slot)) {
                slots.appendSlot(slot);
            }
        }
    }

    /** Fills {@link #oldWords} and {@link #newWords}. If they differ in few offices, it replaces the parts by those and returns true. */
    private boolean decodeDifferingParts() {
        oldWords = sets.clearBitmap(oldWords);
        newWords = sets.clearBitmap(newWords);
        decoder.addWords(oldParts, oldWords);
        decoder.addWords(newParts, newWords);
        oldParts.clear();
        newParts.clear();
        for (int index = 0; index < oldWords.length; index++) {
            for (long word = oldWords[index] ^ newWords[index]; word != 0; word &= word - 1) {
                if (oldParts.size() + newParts.size() == MAX_SEARCHED_SLOT_COUNT) {
                    return false;
                }
                ((oldWords[index] & Long.lowestOneBit(word)) != 0 ? oldParts : newParts)
                        .add(SetStore.getSingleton(index * Long.SIZE + Long.numberOfTrailingZeros(word)));
            }
        }
        return true;
    }

    private void decodeCommonParts() {
        commonWords = sets.clearBitmap(commonWords);
        int firstWord = findDifferingWord(0);
        for (int index = 0; index < commonParts.size() && firstWord < oldWords.length; index++) {
            sets.addWords(commonParts.getInt(index), commonWords);
            firstWord = findDifferingWord(firstWord);
        }
        for (int index = firstWord; index < oldWords.length; index++) {
            lostSlots.appendWord(index, oldWords[index] & ~newWords[index] & ~commonWords[index]);
            gainedSlots.appendWord(index, newWords[index] & ~oldWords[index] & ~commonWords[index]);
        }
    }

    /** Returns the first word from {@code fromIndex} on with a slot that only the old or only the new parts have, or the word count. */
    private int findDifferingWord(int fromIndex) {
        int index = fromIndex;
        while (index < oldWords.length && ((oldWords[index] ^ newWords[index]) & ~commonWords[index]) == 0) {
            index++;
        }
        return index;
    }

    boolean hasEqualMembers(int oldSet, int newSet) {
        if (oldSet == newSet || Math.min(oldSet, newSet) < FIRST_STORED_SET) {
            return oldSet == newSet;
        }
        // Without unions, the members of a set determine its encoding, and that is short.
        if (!sets.keepsUnions()) {
            return sets.hasEqualContent(oldSet, newSet);
        }
        compareSets(oldSet, newSet);
        return lostSlots.size() + gainedSlots.size() == 0;
    }
}
