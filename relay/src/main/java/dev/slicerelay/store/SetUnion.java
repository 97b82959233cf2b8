package dev.slicerelay.store;

import static dev.slicerelay.store.OfficeSets.ALL;
import static dev.slicerelay.store.OfficeSets.EMPTY;

import java.util.Arrays;

/** A reusable accumulator of a union of office sets. It decodes no set until it has two distinct inputs. */
public final class SetUnion {
    private final SetStore sets;
    private final long[] words = new long[SetStore.MAX_WORDS];
    private final long[] comparedWords = new long[SetStore.MAX_WORDS];
    private int firstSet = EMPTY;
    private boolean isDecoded;

    SetUnion(SetStore sets) {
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
        int candidate = firstSet;
        boolean isCandidateExact = !isDecoded || candidate == ALL;
        firstSet = EMPTY;
        isDecoded = false;
        if (isCandidateExact) {
            return sets.hasEqualMembers(currentSet, candidate) ? currentSet : candidate;
        }
        if (matchesWords(currentSet)) {
            return currentSet;
        }
        return matchesWords(candidate) ? candidate : sets.createSet(words);
    }

    private boolean matchesWords(int set) {
        int wordCount = sets.getWordCount();
        Arrays.fill(comparedWords, 0, wordCount, 0);
        sets.addWords(set, comparedWords);
        return set != ALL && Arrays.equals(words, 0, wordCount, comparedWords, 0, wordCount);
    }
}
