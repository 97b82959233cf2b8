package dev.slicerelay.store.sets;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache of the bitmaps of stored sets, for one thread. The same few sets are inputs of the unions of many
 * parents, and a cached bitmap is added with a few vector instructions.
 */
final class DecodedSetCache {
    private static final int MAX_WORDS = 1 << 18;
    private static final int MAX_ENTRY_COUNT = 1 << 14;

    private final SetStore sets;

    /** The stack of the parts that remain to be added. */
    private final IntArrayList parts = new IntArrayList();

    /** For each entry, its set and the store's reclaim count when it was decoded. */
    private final long[] tags = new long[MAX_ENTRY_COUNT];

    private final long[] @Nullable [] bitmaps = new long[MAX_ENTRY_COUNT][];

    DecodedSetCache(SetStore sets) {
        this.sets = sets;
    }

    /** As {@link SetStore#addWords}. */
    void addWords(int set, long[] target) {
        if (set >= SetStore.FIRST_STORED_SET && !containsSet(set) && sets.isUnion(set)) {
            int start = parts.size();
            sets.appendParts(set, parts);
            while (parts.size() > start) {
                addWords(parts.popInt(), target);
            }
            return;
        }
        // The set of one row is an input of few unions, and would only evict others.
        if (set < SetStore.FIRST_STORED_SET || !(containsSet(set) || sets.isShared(set))) {
            sets.addWords(set, target);
            return;
        }
        long[] words = getWords(set);
        for (int index = 0; index < words.length; index++) {
            target[index] |= words[index];
        }
    }

    private long[] getWords(int set) {
        int entry = getEntry(set);
        long[] words = bitmaps[entry];
        if (words == null || words.length != sets.getWordCount()) {
            words = new long[sets.getWordCount()];
            bitmaps[entry] = words;
        } else if (tags[entry] == getTag(set)) {
            return words;
        }
        sets.copyWords(set, words);
        tags[entry] = getTag(set);
        return words;
    }

    boolean containsSet(int set) {
        return tags[getEntry(set)] == getTag(set);
    }

    private int getEntry(int set) {
        int entryCount =
                Math.min(MAX_ENTRY_COUNT, MAX_WORDS >> (31 - Integer.numberOfLeadingZeros(sets.getWordCount())));
        return ((set * 0x9E3779B1) >>> 18) & (entryCount - 1);
    }

    private long getTag(int set) {
        return (sets.getReclaimCount() << 31) | set;
    }
}
