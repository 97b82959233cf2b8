package dev.slicerelay.store.rows;

import dev.slicerelay.store.memory.PagedArray;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.memory.Scalar;

/**
 * Allocates dense ids and finds them by a 32-bit hash. Linear hashing splits one bucket at a time, so growth never pauses
 * the writer. A link is an id plus one, and 0 ends a chain.
 */
final class HashChains {
    private static final int MAX_ID_COUNT = Integer.MAX_VALUE - 1;
    private static final int IDS_PER_BUCKET = 2;
    private static final int MIN_IDS_PER_TASK = 1 << 16;

    /** For each id, its hash and the link to the next id of its bucket or of the free list. */
    private final PagedArray nodes;

    private final PagedArray buckets;
    private final Scalar idLimit;
    private final Scalar freeLink;

    HashChains(PagedMemory memory) {
        nodes = memory.createArray();
        buckets = memory.createArray();
        idLimit = memory.createScalar();
        freeLink = memory.createScalar();
    }

    int getIdLimit() {
        return (int) idLimit.get();
    }

    /** Returns an id with this hash, or -1. */
    int findFirst(int hash) {
        return findInChain(buckets.getInt(getBucket(hash)) - 1, hash);
    }

    /** As {@link #findFirst} for several hashes. All chains advance together, so that their cache misses overlap. */
    int[] findFirstIds(int[] hashes) {
        int[] ids = new int[hashes.length];
        int[] pending = new int[hashes.length];
        for (int index = 0; index < ids.length; index++) {
            ids[index] = getBucket(hashes[index]);
            pending[index] = index;
        }
        for (int index = 0; index < ids.length; index++) {
            ids[index] = buckets.getInt(ids[index]) - 1;
        }
        long[] loadedNodes = new long[hashes.length];
        int pendingCount = hashes.length;
        while (pendingCount > 0) {
            int loadedCount = pendingCount;
            for (int item = 0; item < loadedCount; item++) {
                loadedNodes[item] = nodes.getLong(Math.max(0, ids[pending[item]]));
            }
            pendingCount = 0;
            for (int item = 0; item < loadedCount; item++) {
                int index = pending[item];
                if (ids[index] >= 0 && (int) loadedNodes[item] != hashes[index]) {
                    ids[index] = (int) (loadedNodes[item] >>> 32) - 1;
                    pending[pendingCount++] = index;
                }
            }
        }
        return ids;
    }

    /** Returns the next id with the same hash as {@code id}, or -1. */
    int findNext(int id) {
        return findInChain(getNext(id), getHash(id));
    }

    private int findInChain(int firstId, int hash) {
        int id = firstId;
        while (id >= 0 && getHash(id) != hash) {
            id = getNext(id);
        }
        return id;
    }

    int addId(int hash) {
        int id = (int) freeLink.get() - 1;
        if (id >= 0) {
            freeLink.set(getNext(id) + 1L);
            nodes.setInt(2L * id, hash);
        } else {
            id = addUnlinkedId(hash);
            if (getIdLimit() % IDS_PER_BUCKET == 0) {
                splitBucket(getLastBucket() - Integer.highestOneBit(getLastBucket()));
            }
        }
        linkId(id);
        return id;
    }

    static void requireIdLimit(long newLimit) {
        if (newLimit > MAX_ID_COUNT) {
            throw new IllegalStateException("a table exceeds the limit of " + MAX_ID_COUNT + " keys");
        }
    }

    void reserveIds(int idCount) {
        nodes.reserveBytes((long) idCount * Long.BYTES);
    }

    int addUnlinkedId(int hash) {
        requireIdLimit(getIdLimit() + 1L);
        int id = (int) idLimit.getAndAdd(1);
        nodes.setInt(2L * id, hash);
        return id;
    }

    /** Links the ids, all of which must come from {@link #addUnlinkedId}. Each task fills its own share of the buckets. */
    void linkAllIds() {
        buckets.reserveBytes((getLastBucket() + 1L) * Integer.BYTES);
        int idCount = getIdLimit();
        int taskCount =
                Integer.highestOneBit(Math.clamp(idCount / MIN_IDS_PER_TASK, 1, ParallelTasks.MAX_THREAD_COUNT));
        ParallelTasks.runTasks(taskCount, task -> {
            for (int id = 0; id < idCount; id++) {
                // These bits of the hash are part of the bucket number, and select its cache line.
                if (((getHash(id) >>> 4) & (taskCount - 1)) == task) {
                    linkId(id);
                }
            }
        });
    }

    void removeId(int id) {
        int bucket = getBucket(getHash(id));
        int previous = buckets.getInt(bucket) - 1;
        if (previous == id) {
            buckets.setInt(bucket, getNext(id) + 1);
        } else {
            while (getNext(previous) != id) {
                previous = getNext(previous);
            }
            nodes.setInt(2L * previous + 1, getNext(id) + 1);
        }
        nodes.setInt(2L * id + 1, (int) freeLink.get());
        freeLink.set(id + 1L);
    }

    private void splitBucket(int bucket) {
        int id = buckets.getInt(bucket) - 1;
        buckets.setInt(bucket, 0);
        while (id >= 0) {
            int next = getNext(id);
            linkId(id);
            id = next;
        }
    }

    private void linkId(int id) {
        int bucket = getBucket(getHash(id));
        nodes.setInt(2L * id + 1, buckets.getInt(bucket));
        buckets.setInt(bucket, id + 1);
    }

    private int getLastBucket() {
        return getIdLimit() / IDS_PER_BUCKET;
    }

    private int getBucket(int hash) {
        int mask = -1 >>> Integer.numberOfLeadingZeros(getLastBucket() | 1);
        return (hash & mask) <= getLastBucket() ? hash & mask : hash & (mask >>> 1);
    }

    private int getHash(int id) {
        return nodes.getInt(2L * id);
    }

    private int getNext(int id) {
        return nodes.getInt(2L * id + 1) - 1;
    }
}
