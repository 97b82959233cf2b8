package dev.slicerelay.store.sets;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The slots in which the old and the new version of some parts differ, such as the offices that gain or lose a list. They
 * are numbered consecutively. The <em>projection</em> of a set is the bitmap of its candidates by that number, so it has a few
 * words in any fleet, and the many unions that change by the same parts share it. It is valid until set ids are reused.
 */
final class CandidateSlots {
    private static final int MAX_CACHED_WORDS = 1 << 17;
    private static final int CACHE_ENTRY_OVERHEAD_WORDS = 4;

    /** A projection costs as much as several decodings of its set, so the first uses go without. */
    private static final int UNPROJECTED_USE_COUNT = 16;

    private final SetStore sets;
    private final DecodedSetCache decodedSets;
    private final IntArrayList oldParts;
    private final IntArrayList newParts;
    private final long[] oldWords;
    private final long[] candidateWords;
    private final SlotWords candidates = new SlotWords();

    /** By the rank of a word of {@link #candidates}, the number of its first slot. The last element is their count. */
    private final int[] firstNumbers;

    private final Int2ObjectOpenHashMap<long[]> projections = new Int2ObjectOpenHashMap<>();

    /** The candidates that no visited part has. Like a projection, it ends with a spare word. */
    private final long[] remaining;

    /** The stack of the parts that remain to be visited. */
    private final IntArrayList unvisitedParts = new IntArrayList();

    private long[] decodedWords = {};
    private int useCount;

    CandidateSlots(SetStore sets, DecodedSetCache decodedSets, IntArrayList oldParts, IntArrayList newParts) {
        this.sets = sets;
        this.decodedSets = decodedSets;
        this.oldParts = oldParts.clone();
        this.newParts = newParts.clone();
        oldWords = decodeParts(oldParts);
        candidateWords = decodeParts(newParts);
        candidates.reset(oldWords.length);
        for (int index = 0; index < oldWords.length; index++) {
            candidateWords[index] ^= oldWords[index];
            candidates.appendWord(index, candidateWords[index]);
        }
        firstNumbers = new int[candidates.size() + 1];
        for (int rank = 0; rank < candidates.size(); rank++) {
            firstNumbers[rank + 1] = firstNumbers[rank] + Long.bitCount(candidates.getWord(rank));
        }
        remaining = new long[firstNumbers[candidates.size()] / Long.SIZE + 2];
    }

    private long[] decodeParts(IntArrayList parts) {
        long[] words = new long[sets.getWordCount()];
        parts.forEach((int part) -> sets.addWords(part, words));
        return words;
    }

    boolean matchesParts(IntArrayList otherOldParts, IntArrayList otherNewParts) {
        return oldParts.equals(otherOldParts) && newParts.equals(otherNewParts);
    }

    /**
     * Appends each candidate that none of {@code commonParts} has to {@code lostSlots} or {@code gainedSlots}.
     *
     * @param needsAllSlots false allows it to stop after the first
     */
    void computeDifference(
            IntArrayList commonParts, boolean needsAllSlots, SlotWords lostSlots, SlotWords gainedSlots) {
        boolean isProjected = useCount == UNPROJECTED_USE_COUNT;
        useCount += isProjected ? 0 : 1;
        if (!(isProjected ? removeProjections(commonParts) : decodeUntilCovered(commonParts))) {
            return;
        }
        for (int rank = 0;
                rank < candidates.size() && (needsAllSlots || lostSlots.size() + gainedSlots.size() == 0);
                rank++) {
            int index = candidates.getWordIndex(rank);
            long changed = isProjected ? expandRemaining(rank) : candidates.getWord(rank) & ~decodedWords[index];
            lostSlots.appendWord(index, changed & oldWords[index]);
            gainedSlots.appendWord(index, changed & ~oldWords[index]);
        }
    }

    private long expandRemaining(int rank) {
        int number = firstNumbers[rank];
        long bits = (remaining[number >>> 6] >>> number) | (remaining[(number >>> 6) + 1] << 1 << ~number);
        return Long.expand(bits, candidates.getWord(rank));
    }

    /** Decodes the union of {@code parts} into {@link #decodedWords}, or returns false once it has all candidates. */
    private boolean decodeUntilCovered(IntArrayList parts) {
        decodedWords = sets.clearBitmap(decodedWords);
        int coveredCount = 0;
        for (int index = 0; index < parts.size() && coveredCount < candidates.size(); index++) {
            decodedSets.addWords(parts.getInt(index), decodedWords);
            while (coveredCount < candidates.size()
                    && (candidates.getWord(coveredCount) & ~decodedWords[candidates.getWordIndex(coveredCount)]) == 0) {
                coveredCount++;
            }
        }
        return coveredCount < candidates.size();
    }

    /** Leaves in {@link #remaining} the candidates that none of {@code parts} has, and returns false only if there is none. */
    private boolean removeProjections(IntArrayList parts) {
        int count = firstNumbers[candidates.size()];
        Arrays.fill(remaining, 0, count / Long.SIZE, -1L);
        remaining[count / Long.SIZE] = (1L << count) - 1;
        unvisitedParts.clear();
        unvisitedParts.addAll(parts);
        while (!unvisitedParts.isEmpty()) {
            int part = unvisitedParts.popInt();
            long[] projection = part < SetStore.FIRST_STORED_SET ? null : projections.get(part);
            if (part < SetStore.FIRST_STORED_SET) {
                removeSlot(SetStore.getSlot(part));
            } else if (projection == null && sets.isUnion(part)) {
                sets.appendParts(part, unvisitedParts);
            } else if (!removeProjection(projection == null ? createProjection(part) : projection)) {
                return false;
            }
        }
        return true;
    }

    private boolean removeProjection(long[] projection) {
        long union = 0;
        for (int index = 0; index < remaining.length; index++) {
            remaining[index] &= ~projection[index];
            union |= remaining[index];
        }
        return union != 0;
    }

    private void removeSlot(int slot) {
        // The slot may have been allocated after these candidates were computed.
        long word = slot >>> 6 < candidateWords.length ? candidateWords[slot >>> 6] : 0;
        if ((word & (1L << slot)) != 0) {
            int number = firstNumbers[candidates.findRank(slot >>> 6)] + Long.bitCount(word & ((1L << slot) - 1));
            remaining[number >>> 6] &= ~(1L << number);
        }
    }

    private long[] createProjection(int set) {
        decodedWords = sets.clearBitmap(decodedWords);
        sets.addWords(set, decodedWords);
        long[] projection = new long[remaining.length];
        for (int rank = 0; rank < candidates.size(); rank++) {
            long bits = Long.compress(decodedWords[candidates.getWordIndex(rank)], candidates.getWord(rank));
            int number = firstNumbers[rank];
            projection[number >>> 6] |= bits << number;
            projection[(number >>> 6) + 1] |= bits >>> 1 >>> ~number;
        }
        if (projections.size() >= MAX_CACHED_WORDS / (remaining.length + CACHE_ENTRY_OVERHEAD_WORDS)) {
            projections.clear();
        }
        projections.put(set, projection);
        return projection;
    }
}
