package dev.slicerelay.store.sets;

import dev.slicerelay.store.memory.BlockAllocator;
import dev.slicerelay.store.memory.BlockHeap;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.memory.Prefetcher;
import org.jspecify.annotations.Nullable;

/** The blocks of a group of {@link SetMultisets}, which are freed together with their {@link PagedMemory}. */
public final class MultisetHeap {
    private static final int WORDS_PER_LINE = 8;
    private static final int MAX_PREFETCHED_LINE_COUNT = 24;

    final BlockHeap blocks;

    /** By worker. Each is created by its own thread on first use. */
    private final @Nullable BlockAllocator[] allocators = new BlockAllocator[ParallelTasks.MAX_THREAD_COUNT];

    public MultisetHeap(PagedMemory memory) {
        blocks = new BlockHeap(memory);
    }

    /** Must precede an update of the multisets by {@code threadCount} workers. */
    public void prepareWrites(int threadCount) {
        if (threadCount > 1) {
            blocks.allowConcurrentWrites();
        }
    }

    /** Ends a chain of handles at the contents of those multisets. */
    public void prefetchMultisets(Prefetcher handles) {
        int[] ids = new int[Prefetcher.GROUP_SIZE];
        handles.copyIds(ids);
        blocks.prefetchBlocks(handles, 0, 1);
        int[] words = new int[Prefetcher.GROUP_SIZE + MAX_PREFETCHED_LINE_COUNT];
        int count = 0;
        for (int block : ids) {
            int end = block > 0 ? block + Math.ceilDiv(SetMultisets.getByteCount(blocks, block), Long.BYTES) : 0;
            // The few words that an update needs of larger counters are unknown here.
            if (block > 0 && end - block <= MAX_PREFETCHED_LINE_COUNT * WORDS_PER_LINE) {
                for (int word = block + WORDS_PER_LINE; word < end + WORDS_PER_LINE - 1; word += WORDS_PER_LINE) {
                    words[count++] = Math.min(word, end - 1);
                }
            }
            if (count >= Prefetcher.GROUP_SIZE) {
                blocks.prefetchWords(words, count);
                count = 0;
            }
        }
        blocks.prefetchWords(words, count);
    }

    /** Empties the workers' caches of free blocks, which a checkpoint would otherwise lose. */
    public void flushAllocators() {
        blocks.flushAllocators();
    }

    BlockAllocator getAllocator(int workerIndex) {
        BlockAllocator allocator = allocators[workerIndex];
        if (allocator == null) {
            allocator = blocks.createAllocator();
            allocators[workerIndex] = allocator;
        }
        return allocator;
    }
}
