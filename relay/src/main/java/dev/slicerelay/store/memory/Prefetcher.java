package dev.slicerelay.store.memory;

import java.util.function.UnaryOperator;

/**
 * Follows a chain of arrays for a group of ids, one array at a time. The loads of one step are independent, so the processor
 * overlaps their cache misses, and the code that then handles each id finds its data cached. Java has no prefetch
 * instruction. Not thread-safe.
 */
public final class Prefetcher {
    /** The largest group. Its cache lines and address translations must stay cached until they are used. */
    public static final int GROUP_SIZE = 128;

    private static final int MIN_DENSE_ID_COUNT = 16;
    private static final int MAX_DENSE_STRIDE = 6;

    /** The last element takes the values of prefetches, because the compiler would remove loads whose values are unused. */
    private final int[] ids = new int[GROUP_SIZE + 1];

    private int idCount;
    private int[] denseValues = {};

    /** Starts a chain at the elements of {@code firstIds} in [start, end). Negative ids are skipped. */
    public Prefetcher startAt(int[] firstIds, int start, int end) {
        idCount = end - start;
        System.arraycopy(firstIds, start, ids, 0, idCount);
        return this;
    }

    /** Replaces each of {@code firstIds} by the end of its {@code chain}, which runs once for a run of equal ids. */
    public void mapIds(int[] firstIds, UnaryOperator<Prefetcher> chain) {
        int[] runEnds = new int[GROUP_SIZE];
        for (int start = 0; start < firstIds.length; ) {
            idCount = 0;
            for (int end = start; end < firstIds.length && idCount < GROUP_SIZE; ) {
                int id = firstIds[end];
                while (end < firstIds.length && firstIds[end] == id) {
                    end++;
                }
                runEnds[idCount] = end;
                ids[idCount++] = id;
            }
            Prefetcher ends = chain.apply(this);
            for (int run = 0; run < idCount; run++) {
                for (; start < runEnds[run]; start++) {
                    firstIds[start] = ends.ids[run];
                }
            }
        }
    }

    /** Ends the chain, and copies its ids to the start of {@code target}. */
    public void copyIds(int[] target) {
        System.arraycopy(ids, 0, target, 0, idCount);
    }

    /** Replaces each id by its int in {@code array}. */
    public Prefetcher followValues(PagedArray array) {
        for (int index = 0; index < idCount; index++) {
            if (ids[index] >= 0) {
                ids[index] = array.getInt(ids[index]);
            }
        }
        return this;
    }

    public Prefetcher followValues(PackedArray array) {
        return followInts(array, 0);
    }

    /** Replaces each id by its link in {@code array}, which holds ids plus one. */
    public Prefetcher followLinks(PackedArray array) {
        return followInts(array, -1);
    }

    private Prefetcher followInts(PackedArray array, int bias) {
        if (tryFollowDenseIds(array, bias)) {
            return this;
        }
        // Decoding branches on the page's descriptor and on the code, so the cache misses overlap only in loops of
        // their own.
        int sum = 0;
        for (int index = 0; index < idCount; index++) {
            sum += array.prefetchPage(Math.max(0, ids[index]));
        }
        for (int index = 0; index < idCount; index++) {
            sum += array.prefetchElement(Math.max(0, ids[index]));
        }
        ids[GROUP_SIZE] = sum;
        for (int index = 0; index < idCount; index++) {
            if (ids[index] >= 0) {
                ids[index] = array.getInt(ids[index]) + bias;
            }
        }
        return this;
    }

    /** Decodes the whole range of the ids if it is short, which costs a tenth for each element. */
    private boolean tryFollowDenseIds(PackedArray array, int bias) {
        int minId = Integer.MAX_VALUE;
        int maxId = -1;
        for (int index = 0; index < idCount; index++) {
            minId = Math.min(minId, ids[index]);
            maxId = Math.max(maxId, ids[index]);
        }
        if (idCount < MIN_DENSE_ID_COUNT || minId < 0 || maxId - minId >= MAX_DENSE_STRIDE * idCount) {
            return false;
        }
        if (denseValues.length == 0) {
            denseValues = new int[MAX_DENSE_STRIDE * GROUP_SIZE];
        }
        array.copyInts(minId, maxId - minId + 1, denseValues);
        for (int index = 0; index < idCount; index++) {
            ids[index] = denseValues[ids[index] - minId] + bias;
        }
        return true;
    }

    /** Replaces each id by the int at index {@code field} of the record of {@code recordLength} ints that {@code 1 << shift} ids share. */
    public Prefetcher followRecords(PagedArray array, int shift, int recordLength, int field) {
        for (int index = 0; index < idCount; index++) {
            if (ids[index] >= 0) {
                ids[index] = array.getInt((long) recordLength * (ids[index] >> shift) + field);
            }
        }
        return this;
    }

    /**
     * Ends the chain at {@code lineCount} cache lines of the {@link BlockHeap} block {@code id - firstId} of each id. The first
     * lines go first, so that as many address translations as possible overlap.
     */
    void loadBlocks(PagedArray array, int firstId, int lineCount) {
        int blockCount = 0;
        int previous = 0;
        for (int index = 0; index < idCount; index++) {
            int id = ids[index];
            if (id > firstId && id != previous) {
                ids[blockCount++] = id - firstId;
                previous = id;
            }
        }
        int sum = 0;
        for (int line = 0; line < lineCount; line++) {
            sum += array.prefetchLongs(ids, blockCount, 64 * line);
        }
        // The compiler would remove loads whose values are unused.
        ids[0] = sum;
    }
}
