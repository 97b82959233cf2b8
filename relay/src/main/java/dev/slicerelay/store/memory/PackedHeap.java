package dev.slicerelay.store.memory;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.stream.Stream;

/**
 * The memory of the pages of a store's {@link PackedArray}s. One heap for all arrays lets any of them reuse what another has freed. A
 * block is a number of 32-byte units, and is identified by its unsigned offset in units, which is not 0. Allocation is thread-safe.
 */
public final class PackedHeap {
    static final int UNIT_BYTES = 32;

    private static final int MAX_UNIT_COUNT = PackedArray.PAGE_LENGTH * Integer.BYTES / UNIT_BYTES;
    private static final int CHUNK_UNITS = PagedArray.CHUNK_BYTES / UNIT_BYTES;
    private static final int PAGES_PER_TASK = 256;
    private static final int PAGE_LOCK_COUNT = 256;

    /** Pages are packed in groups of at least this many, because that excludes the readers. */
    private static final int MIN_PACKED_PAGE_COUNT = 32;

    final PagedArray bytes;

    private final Scalar usedUnits;

    /** The writers of a packed page hold the lock of its number. */
    private final Object[] pageLocks =
            Stream.generate(Object::new).limit(PAGE_LOCK_COUNT).toArray();

    /** By size, the first free block. Each free block starts with the next one. */
    private final Scalar[] freeBlocks = new Scalar[MAX_UNIT_COUNT + 1];

    /** The blocks of the pages that were expanded, with their sizes. Threads that write other elements may still read them. */
    private final LongArrayList retiredBlocks = new LongArrayList();

    private final Set<PackedArray> expandedArrays = new LinkedHashSet<>();

    public PackedHeap(PagedMemory memory) {
        bytes = memory.createArray();
        usedUnits = memory.createScalar();
        Arrays.setAll(freeBlocks, _ -> memory.createScalar());
    }

    Object getPageLock(int page) {
        return pageLocks[page % PAGE_LOCK_COUNT];
    }

    static long toOffset(int block) {
        return Integer.toUnsignedLong(block) * UNIT_BYTES;
    }

    /** Returns a block with undefined contents. At least 8 more bytes can be read after it. */
    synchronized int allocateBlock(int unitCount) {
        for (int size = unitCount; size <= MAX_UNIT_COUNT; size++) {
            int block = (int) freeBlocks[size].get();
            if (block != 0) {
                freeBlocks[size].set(bytes.getInt(toOffset(block) / Integer.BYTES));
                freeBlock(block + unitCount, size - unitCount);
                return block;
            }
        }
        long block = Math.max(1, usedUnits.get());
        if (block % CHUNK_UNITS + unitCount >= CHUNK_UNITS) {
            block += CHUNK_UNITS - block % CHUNK_UNITS;
        }
        if ((block + unitCount) >>> Integer.SIZE != 0) {
            throw new IllegalStateException("the packed arrays of the key graph exceed the limit of 128 GiB");
        }
        usedUnits.set(block + unitCount);
        // An array of less than one chunk would grow by copying, which concurrent writers do not allow.
        bytes.growTo(Math.ceilDiv(block + unitCount, CHUNK_UNITS) * PagedArray.CHUNK_BYTES);
        return (int) block;
    }

    synchronized void freeBlock(int block, int unitCount) {
        if (unitCount > 0) {
            bytes.setInt(toOffset(block) / Integer.BYTES, (int) freeBlocks[unitCount].get());
            freeBlocks[unitCount].set(block);
        }
    }

    /** States that {@code array} has expanded a page, which had {@code block}. */
    synchronized void recordExpansion(PackedArray array, int block, int unitCount) {
        expandedArrays.add(array);
        if (unitCount > 0) {
            retiredBlocks.add(((long) block << 32) | unitCount);
        }
    }

    synchronized void removeArray(PackedArray array) {
        expandedArrays.remove(array);
    }

    /** Frees the blocks that expansions have replaced. It must precede a checkpoint, and no thread may be writing to an array. */
    public void freeRetiredBlocks() {
        retiredBlocks.forEach((long retired) -> freeBlock((int) (retired >>> 32), (int) retired));
        retiredBlocks.clear();
        retiredBlocks.trim(1024);
    }

    /**
     * Packs up to {@code maxPageCount} of the pages that were expanded longest ago. No thread may be writing to an array.
     *
     * @param writeLock excludes the readers of the arrays
     */
    public void packPages(int maxPageCount, Lock writeLock) {
        freeRetiredBlocks();
        if (expandedArrays.stream().mapToLong(PackedArray::countPackablePages).sum() < MIN_PACKED_PAGE_COUNT) {
            return;
        }
        List<Runnable> tasks = new ArrayList<>();
        int pageCount = 0;
        for (PackedArray array : expandedArrays) {
            while (array.countPackablePages() > 0 && pageCount < maxPageCount) {
                int[] pages = array.takeExpandedPages(Math.min(PAGES_PER_TASK, array.countPackablePages()));
                tasks.add(() -> array.packPages(pages));
                pageCount += pages.length;
            }
        }
        expandedArrays.removeIf(array -> array.countPackablePages() == 0);
        writeLock.lock();
        try {
            ParallelTasks.runTasks(
                    tasks.size(),
                    Math.clamp(pageCount / PAGES_PER_TASK, 1, ParallelTasks.MAX_THREAD_COUNT),
                    (_, task) -> tasks.get(task).run());
        } finally {
            writeLock.unlock();
        }
    }
}
