package dev.slicerelay.store.memory;

/**
 * Follows a chain of arrays for a group of ids, one array at a time. The loads of one step are independent, so the processor
 * overlaps their cache misses, and the code that then handles each id finds its data cached. Java has no prefetch
 * instruction. Not thread-safe.
 */
public final class Prefetcher {
    /** The largest group. Its cache lines and address translations must stay cached until they are used. */
    public static final int GROUP_SIZE = 128;

    private final int[] ids = new int[GROUP_SIZE];
    /** The compiler would remove loads whose values are not stored. */
    private final int[] unusedValues = new int[GROUP_SIZE];

    private int idCount;

    /** Starts a chain at the elements of {@code firstIds} in [start, end). Negative ids are skipped. */
    public Prefetcher startAt(int[] firstIds, int start, int end) {
        idCount = end - start;
        System.arraycopy(firstIds, start, ids, 0, idCount);
        return this;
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
        // Decoding branches on the page's descriptor, so its cache misses overlap only in a loop of their own.
        for (int index = 0; index < idCount; index++) {
            unusedValues[index] = array.prefetchPage(Math.max(0, ids[index]));
        }
        for (int index = 0; index < idCount; index++) {
            if (ids[index] >= 0) {
                ids[index] = array.getInt(ids[index]) + bias;
            }
        }
        return this;
    }

    /** Ends the chain at the record of {@code recordLength} ints that each {@code 1 << shift} consecutive ids share. */
    public void loadRecords(PagedArray array, int shift, int recordLength) {
        for (int index = 0; index < idCount; index++) {
            if (ids[index] >= 0) {
                ids[index] = array.getInt((long) recordLength * (ids[index] >> shift));
            }
        }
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
            for (int index = 0; index < blockCount; index++) {
                sum += array.getInt(2L * ids[index] + 16L * line);
            }
        }
        // The compiler would remove loads whose values are unused.
        ids[0] = sum;
    }
}
