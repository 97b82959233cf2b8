package dev.slicerelay.store.sets;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The bitmaps of shared sets in one array, for a store without unions. The same few thousand sets, such as the offices of each price list, are
 * the inputs of most unions, and this array stays in the processor's cache. It only grows, and the store replaces it when it is full. Thread-safe.
 */
final class SharedBitmaps {
    static final int NOT_FOUND = -1;

    /** {@link #addBitmaps} keeps this many words in registers. */
    private static final int WORDS_PER_STEP = 8;

    private static final int MAX_SET_COUNT = 1 << 13;
    private static final int BUCKET_BITS = 14;

    /** Has no stored set, and does not end a search. */
    private static final long REMOVED_BUCKET = 1;

    private final SetStore sets;
    private final int wordCount;
    private final int stride;
    private final long[] words;

    /** A set in the high half and the offset of its bitmap in the low half, or 0. */
    private final AtomicLongArray buckets = new AtomicLongArray(1 << BUCKET_BITS);

    private volatile int setCount;

    SharedBitmaps(SetStore sets) {
        this.sets = sets;
        wordCount = sets.getWordCount();
        stride = Math.ceilDiv(wordCount, WORDS_PER_STEP) * WORDS_PER_STEP;
        words = new long[MAX_SET_COUNT * stride];
    }

    boolean needsReplacement() {
        return setCount == MAX_SET_COUNT || wordCount != sets.getWordCount();
    }

    private static int hashSet(int set) {
        return (set * 0x9E3779B1) >>> -BUCKET_BITS;
    }

    /** Returns the bucket that has {@code set}, or else an empty one. */
    private int findBucket(int set) {
        int index = hashSet(set);
        for (long bucket = buckets.getAcquire(index);
                bucket != 0 && (int) (bucket >>> Integer.SIZE) != set;
                bucket = buckets.getAcquire(index)) {
            index = (index + 1) & ((1 << BUCKET_BITS) - 1);
        }
        return index;
    }

    /** Returns the offset of the bitmap of a stored set, or {@link #NOT_FOUND}. */
    int findOffset(int set) {
        long bucket = buckets.getAcquire(hashSet(set));
        if ((int) (bucket >>> Integer.SIZE) != set) {
            bucket = buckets.getAcquire(findBucket(set));
        }
        return (int) (bucket >>> Integer.SIZE) == set ? (int) bucket : NOT_FOUND;
    }

    /** Adds a stored set, unless the array has it or is full. */
    synchronized void addSet(int set) {
        int index = findBucket(set);
        int count = setCount;
        if (count < MAX_SET_COUNT && buckets.getPlain(index) == 0) {
            long[] bitmap = new long[wordCount];
            sets.addWords(set, bitmap);
            System.arraycopy(bitmap, 0, words, count * stride, wordCount);
            buckets.setRelease(index, ((long) set << Integer.SIZE) | ((long) count * stride));
            setCount = count + 1;
        }
    }

    /** Must precede the reuse of the id of {@code set}. */
    void removeSet(int set) {
        if (findOffset(set) != NOT_FOUND) {
            buckets.setRelease(findBucket(set), REMOVED_BUCKET);
        }
    }

    /** Sets the bits of the bitmaps at the first {@code count} of {@code offsets} in {@code target}. */
    void addBitmaps(int[] offsets, int count, long[] target) {
        long[] source = words;
        long[] union = new long[stride];
        for (int first = 0; first < union.length; first += WORDS_PER_STEP) {
            long word0 = 0;
            long word1 = 0;
            long word2 = 0;
            long word3 = 0;
            long word4 = 0;
            long word5 = 0;
            long word6 = 0;
            long word7 = 0;
            for (int index = 0; index < count; index++) {
                int offset = offsets[index] + first;
                word7 |= source[offset + 7];
                word0 |= source[offset];
                word1 |= source[offset + 1];
                word2 |= source[offset + 2];
                word3 |= source[offset + 3];
                word4 |= source[offset + 4];
                word5 |= source[offset + 5];
                word6 |= source[offset + 6];
            }
            union[first] = word0;
            union[first + 1] = word1;
            union[first + 2] = word2;
            union[first + 3] = word3;
            union[first + 4] = word4;
            union[first + 5] = word5;
            union[first + 6] = word6;
            union[first + 7] = word7;
        }
        for (int index = 0; index < wordCount; index++) {
            target[index] |= union[index];
        }
    }
}
