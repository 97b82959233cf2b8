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
    private boolean hasGains;
    private int lostOffices;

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
        long gains = 0;
        lostOffices = OfficeSets.EMPTY;
        for (int index = 0; index < wordCount; index++) {
            gains |= changedWords[index] & ~oldWords[index];
            changedWords[index] ^= oldWords[index];
            long losses = changedWords[index] & oldWords[index];
            if (losses != 0 && lostOffices != OfficeSets.ALL) {
                lostOffices = lostOffices == OfficeSets.EMPTY && Long.bitCount(losses) == 1
                        ? SetStore.getSingleton(index * Long.SIZE + Long.numberOfTrailingZeros(losses))
                        : OfficeSets.ALL;
            }
        }
        hasGains = gains != 0;
    }

    boolean hasChanges() {
        return hasGains || lostOffices != OfficeSets.EMPTY;
    }

    boolean hasGains() {
        return hasGains;
    }

    /** Returns the empty set, the set of the only lost office, or {@link OfficeSets#ALL} for several. */
    int getLostOffices() {
        return lostOffices;
    }

    boolean hasEqualMembers(SetStore sets, int oldSet, int newSet) {
        if (oldSet == newSet || Math.min(oldSet, newSet) < SetStore.FIRST_STORED_SET) {
            return oldSet == newSet;
        }
        compareSets(sets, oldSet, newSet);
        return !hasChanges();
    }
}
