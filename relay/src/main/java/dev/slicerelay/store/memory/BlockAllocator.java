package dev.slicerelay.store.memory;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** One thread's cache of the free blocks of a {@link BlockHeap}, so that it rarely takes the heap's lock. */
public final class BlockAllocator {
    private static final int MAX_TRANSFER_BLOCKS = 64;
    private static final int MAX_TRANSFER_WORDS = 1024;

    private final BlockHeap heap;
    private final IntArrayList[] freeBlocks = new IntArrayList[BlockHeap.SIZE_CLASS_COUNT];

    BlockAllocator(BlockHeap heap) {
        this.heap = heap;
        Arrays.setAll(freeBlocks, _ -> new IntArrayList());
    }

    /** Returns a block with undefined contents. */
    public int allocateBlock(int byteCount) {
        int sizeClass = BlockHeap.getSizeClass(byteCount);
        if (freeBlocks[sizeClass].isEmpty()) {
            heap.takeBlocks(sizeClass, getTransferCount(sizeClass), freeBlocks[sizeClass]);
        }
        return freeBlocks[sizeClass].popInt();
    }

    public void freeBlock(int block, int byteCount) {
        int sizeClass = BlockHeap.getSizeClass(byteCount);
        if (freeBlocks[sizeClass].size() >= 2 * getTransferCount(sizeClass)) {
            heap.returnBlocks(sizeClass, getTransferCount(sizeClass), freeBlocks[sizeClass]);
        }
        freeBlocks[sizeClass].push(block);
    }

    void flushCache() {
        for (int sizeClass = 0; sizeClass < freeBlocks.length; sizeClass++) {
            heap.returnBlocks(sizeClass, freeBlocks[sizeClass].size(), freeBlocks[sizeClass]);
        }
    }

    private static int getTransferCount(int sizeClass) {
        return Math.clamp(MAX_TRANSFER_WORDS / BlockHeap.getWordCount(sizeClass), 1, MAX_TRANSFER_BLOCKS);
    }
}
