package dev.slicerelay.store.sets;

import dev.slicerelay.store.memory.BlockAllocator;
import dev.slicerelay.store.memory.BlockHeap;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.memory.Prefetcher;
import org.jspecify.annotations.Nullable;

/** The blocks of a group of {@link SetMultisets}, which are freed together with their {@link PagedMemory}. */
public final class MultisetHeap {
    final BlockHeap blocks;

    /** By worker. Each is created by its own thread on first use. */
    private final @Nullable BlockAllocator[] allocators = new BlockAllocator[ParallelTasks.MAX_THREAD_COUNT];

    public MultisetHeap(PagedMemory memory) {
        blocks = new BlockHeap(memory);
    }

    /** Must precede an update of the multisets by workers that have {@code itemCount} items in all. */
    public void prepareWrites(int itemCount) {
        if (WorkerPool.getThreadCount(itemCount) > 1) {
            blocks.allowConcurrentWrites();
        }
    }

    /** Ends a chain of handles at the contents of those multisets. */
    public void prefetchMultisets(Prefetcher handles) {
        blocks.prefetchBlocks(handles, 0, 3);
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
