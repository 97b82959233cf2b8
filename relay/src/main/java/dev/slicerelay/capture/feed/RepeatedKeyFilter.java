package dev.slicerelay.capture.feed;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Finds, in fixed memory, the key hashes that were added more than once. It may also report others: about 1% with 12 bits for each
 * hash. It consists of two Bloom filters, in which all bits of a hash are in one word and are set atomically. Thread-safe.
 */
final class RepeatedKeyFilter {
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int PREFETCHED_COUNT = 64;

    private final long[] added;
    private final long[] repeated;

    /** It only keeps the compiler from removing the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedSum;

    RepeatedKeyFilter(long byteCount) {
        added = new long[(int) Math.max(1, byteCount / 9)];
        repeated = new long[(int) Math.max(1, byteCount / 72)];
    }

    void addHashes(long[] hashes, int count) {
        long sum = 0;
        for (int start = 0; start < count; start += PREFETCHED_COUNT) {
            int end = Math.min(count, start + PREFETCHED_COUNT);
            // Atomic operations would wait for their cache misses one by one.
            for (int index = start; index < end; index++) {
                sum += added[getWord(added, hashes[index])];
            }
            for (int index = start; index < end; index++) {
                long bits = getBits(hashes[index]);
                if (((long) WORDS.getAndBitwiseOr(added, getWord(added, hashes[index]), bits) & bits) == bits) {
                    long _ = (long) WORDS.getAndBitwiseOr(repeated, getWord(repeated, hashes[index]), bits);
                }
            }
        }
        prefetchedSum = sum;
    }

    /** Returns whether each of {@code hashes} may be repeated. All calls of {@link #addHashes} must have returned. */
    boolean[] findRepeated(long[] hashes) {
        boolean[] result = new boolean[hashes.length];
        for (int index = 0; index < hashes.length; index++) {
            result[index] = (~repeated[getWord(repeated, hashes[index])] & getBits(hashes[index])) == 0;
        }
        return result;
    }

    private static int getWord(long[] words, long hash) {
        return (int) (((hash >>> 32) * words.length) >>> 32);
    }

    private static long getBits(long hash) {
        return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12)) | (1L << (hash >>> 18));
    }
}
