package dev.slicerelay.store.sets;

import static dev.slicerelay.store.sets.OfficeSets.ALL;
import static dev.slicerelay.store.sets.OfficeSets.EMPTY;

import dev.slicerelay.store.memory.BlockAllocator;
import java.util.Arrays;

/** Computes unions of office sets and compares sets, for one thread. A union of one distinct input decodes no set. */
public final class SetUnion {

    private final SetStore sets;
    private final BlockAllocator allocator;
    private final DecodedSetCache decodedSets;
    private final SetDelta delta = new SetDelta();
    private final long[] words = new long[SetStore.MAX_WORDS];
    private final long[] comparedWords = new long[SetStore.MAX_WORDS];
    private int firstSet = EMPTY;
    private boolean isDecoded;

    SetUnion(SetStore sets) {
        this.sets = sets;
        allocator = sets.getHeap().createAllocator();
        decodedSets = new DecodedSetCache(sets);
    }

    public void addSet(int set) {
        if (set == ALL || (firstSet == EMPTY && !isDecoded)) {
            firstSet = set;
        } else if (set != EMPTY && set != firstSet) {
            decodedSets.addWords(set, editWords());
        }
    }

    /** Returns whether adding {@code set} would read the store. */
    boolean needsDecoding(int set) {
        return set >= SetStore.FIRST_STORED_SET && !decodedSets.containsSet(set);
    }

    /** Returns the bitmap of the union, in which the caller may set bits. */
    long[] editWords() {
        if (!isDecoded) {
            isDecoded = true;
            Arrays.fill(words, 0, sets.getWordCount(), 0);
            decodedSets.addWords(firstSet, words);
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
            return hasEqualMembers(currentSet, candidate) ? currentSet : candidate;
        }
        if (matchesWords(currentSet)) {
            return currentSet;
        }
        return matchesWords(candidate) ? candidate : sets.createSet(words, allocator);
    }

    public boolean hasEqualMembers(int oldSet, int newSet) {
        return delta.hasEqualMembers(sets, oldSet, newSet);
    }

    /** Returns whether {@code oldSet} has a member that {@code newSet} lacks.  */
    public boolean hasLostMembers(int oldSet, int newSet) {
        if (oldSet == EMPTY || newSet == ALL) {
            return false;
        }
        delta.compareSets(sets, oldSet, newSet);
        return oldSet == ALL || delta.getLostOffices() != EMPTY;
    }

    private boolean matchesWords(int set) {
        int wordCount = sets.getWordCount();
        Arrays.fill(comparedWords, 0, wordCount, 0);
        decodedSets.addWords(set, comparedWords);
        return set != ALL && Arrays.equals(words, 0, wordCount, comparedWords, 0, wordCount);
    }
}
