package dev.slicerelay.store.sets;

import java.util.Arrays;

/**
 * The difference between two sets, in which {@link OfficeSets#ALL} counts as empty. The last result is cached, because
 * all rows under one parent change between the same two sets.
 */
final class SetDelta {

    /** The slots that are in exactly one of the sets. */
    final long[] changedWords = new long[SetStore.MAX_WORDS];

    /** The slots of the old set. */
    final long[] oldWords = new long[SetStore.MAX_WORDS];

    private long cachedReclaimCount = -1;
    private int cachedOldSet;
    private int cachedNewSet;
    private long gainedBits;
    private int lostCount;

    /** Valid only if {@link #lostCount} is 1. */
    private int lostSlot;

    void compareSets(SetStore sets, int oldSet, int newSet) {
        if (oldSet == cachedOldSet && newSet == cachedNewSet && sets.getReclaimCount() == cachedReclaimCount) {
            return;
        }
        cachedReclaimCount = sets.getReclaimCount();
        cachedOldSet = oldSet;
        cachedNewSet = newSet;
        int wordCount = sets.getWordCount();
        Arrays.fill(oldWords, 0, wordCount, 0);
        Arrays.fill(changedWords, 0, wordCount, 0);
        sets.addWords(oldSet, oldWords);
        sets.addWords(newSet, changedWords);
        compareWords(wordCount);
    }

    /**
     * Has no branch on the data. Only a move makes a set lose several offices, so such a branch would deoptimize this method
     * during a process's first move (journal/relay-stages.md).
     */
    private void compareWords(int wordCount) {
        long gains = 0;
        int count = 0;
        int slotSum = 0;
        for (int index = 0; index < wordCount; index++) {
            gains |= changedWords[index] & ~oldWords[index];
            changedWords[index] ^= oldWords[index];
            long losses = changedWords[index] & oldWords[index];
            count += Long.bitCount(losses);
            slotSum += Long.bitCount(losses) * (index * Long.SIZE + Long.numberOfTrailingZeros(losses));
        }
        gainedBits = gains;
        lostCount = count;
        lostSlot = slotSum;
    }

    boolean hasChanges() {
        return hasGains() || lostCount > 0;
    }

    boolean hasGains() {
        return gainedBits != 0;
    }

    /** Returns the empty set, the set of the only lost office, or {@link OfficeSets#ALL} for several. */
    int getLostOffices() {
        return switch (lostCount) {
            case 0 -> OfficeSets.EMPTY;
            case 1 -> SetStore.getSingleton(lostSlot);
            default -> OfficeSets.ALL;
        };
    }

    boolean hasEqualMembers(SetStore sets, int oldSet, int newSet) {
        if (oldSet == newSet || Math.min(oldSet, newSet) < SetStore.FIRST_STORED_SET) {
            return oldSet == newSet;
        }
        compareSets(sets, oldSet, newSet);
        return !hasChanges();
    }
}
