package dev.slicerelay.store;

import static dev.slicerelay.store.OfficeSets.ALL;
import static dev.slicerelay.store.OfficeSets.EMPTY;

import java.util.Arrays;

/** A reusable accumulator of a union of office sets. It decodes no set until it has two distinct inputs. */
public final class SetUnion {
    /** Stands for a union that differs from the sets that it was compared with. */
    public static final int NEW_SET = -1;

    private final SetStore sets;
    private final SetDelta delta = new SetDelta();
    private final long[] words = new long[SetStore.MAX_WORDS];
    private final long[] comparedWords = new long[SetStore.MAX_WORDS];
    private int firstSet = EMPTY;
    private boolean isDecoded;

    /** Creates an accumulator for one thread. */
    public SetUnion(SetStore sets) {
        this.sets = sets;
    }

    public void addSet(int set) {
        if (set == ALL || (firstSet == EMPTY && !isDecoded)) {
            firstSet = set;
        } else if (set != EMPTY && set != firstSet) {
            sets.addWords(set, editWords());
        }
    }

    /** Returns the bitmap of the union, in which the caller may set bits. */
    long[] editWords() {
        if (!isDecoded) {
            isDecoded = true;
            Arrays.fill(words, 0, sets.getWordCount(), 0);
            sets.addWords(firstSet, words);
        }
        return words;
    }

    /**
     * Returns the union and starts an empty one. The result is {@code currentSet} if that has the same members; the
     * caller must retain any other result.
     */
    public int finishUnion(int currentSet) {
        int set = finishWithoutAllocation(currentSet);
        return set == NEW_SET ? sets.createSet(words) : set;
    }

    /** Returns the members of the union that was last finished as {@link #NEW_SET}. */
    public long[] copyMembers() {
        return Arrays.copyOf(words, sets.getWordCount());
    }

    /** As {@link #finishUnion}, but returns {@link #NEW_SET} instead of writing to the store. */
    public int finishWithoutAllocation(int currentSet) {
        int candidate = firstSet;
        boolean isCandidateExact = !isDecoded || candidate == ALL;
        firstSet = EMPTY;
        isDecoded = false;
        if (isCandidateExact) {
            return delta.hasEqualMembers(sets, currentSet, candidate) ? currentSet : candidate;
        }
        if (matchesWords(currentSet)) {
            return currentSet;
        }
        return matchesWords(candidate) ? candidate : NEW_SET;
    }

    private boolean matchesWords(int set) {
        int wordCount = sets.getWordCount();
        Arrays.fill(comparedWords, 0, wordCount, 0);
        sets.addWords(set, comparedWords);
        return set != ALL && Arrays.equals(words, 0, wordCount, comparedWords, 0, wordCount);
    }
}
