package dev.slicerelay.store;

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
    private boolean hasChanges;
    private boolean hasLosses;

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
        long changes = 0;
        long losses = 0;
        for (int index = 0; index < wordCount; index++) {
            changedWords[index] ^= oldWords[index];
            changes |= changedWords[index];
            losses |= changedWords[index] & oldWords[index];
        }
        hasChanges = changes != 0;
        hasLosses = losses != 0;
    }

    boolean hasChanges() {
        return hasChanges;
    }

    boolean hasLosses() {
        return hasLosses;
    }

    boolean hasEqualMembers(SetStore sets, int oldSet, int newSet) {
        if (oldSet == newSet || Math.min(oldSet, newSet) < SetStore.FIRST_STORED_SET) {
            return oldSet == newSet;
        }
        compareSets(sets, oldSet, newSet);
        return !hasChanges;
    }
}
