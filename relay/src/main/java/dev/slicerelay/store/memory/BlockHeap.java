package dev.slicerelay.store.memory;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Blocks of up to one chunk in a {@link PagedArray}, in four size classes per power of two. A block is identified by its
 * positive offset in 8-byte words, and never crosses a chunk boundary. Each thread allocates through its own {@link
 * BlockAllocator}.
 */
public final class BlockHeap {
    static final int SIZE_CLASS_COUNT = getSizeClass(PagedArray.CHUNK_BYTES) + 1;

    private static final int CHUNK_WORDS = PagedArray.CHUNK_BYTES / Long.BYTES;

    /** A block plus this number still fits an int, so its user can give smaller ids another meaning. */
    public static final int RESERVED_ID_COUNT = 1 << 20;

    private static final int MAX_WORDS = Integer.MAX_VALUE - RESERVED_ID_COUNT;
    private static final int MAX_SPARE_BYTES = 8 << 20;
    private static final VarHandle INT_VIEW =
            MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private final PagedArray array;
    private final Scalar usedWords;
    private final ReentrantLock growthLock = new ReentrantLock();

    private final PagedMemory memory;

    /** The first array of a stack for each size class. A list through the blocks themselves would cost a cache miss for each. */
    private final int firstStackIndex;

    private final Scalar[] freeCounts = new Scalar[SIZE_CLASS_COUNT];
    private final List<BlockAllocator> allocators = new ArrayList<>();

    public BlockHeap(PagedMemory memory) {
        this.memory = memory;
        array = memory.createArray();
        usedWords = memory.createScalar();
        // No block has the offset 0. The scalar may be a restored one.
        usedWords.set(Math.max(1, usedWords.get()));
        firstStackIndex = memory.reserveArrays(SIZE_CLASS_COUNT);
        Arrays.setAll(freeCounts, _ -> memory.createScalar());
    }

    public static int getSizeClass(int byteCount) {
        int lastWord = (byteCount - 1) / Long.BYTES;
        int shift = Math.max(0, 29 - Integer.numberOfLeadingZeros(lastWord));
        return 4 * shift + (lastWord >> shift);
    }

    static int getWordCount(int sizeClass) {
        int shift = Math.max(0, sizeClass / 4 - 1);
        return (sizeClass - 4 * shift + 1) << shift;
    }

    public synchronized BlockAllocator createAllocator() {
        allocators.add(new BlockAllocator(this));
        return allocators.getLast();
    }

    public void flushAllocators() {
        allocators.forEach(BlockAllocator::flushCache);
    }

    /** Allows threads to write distinct blocks while the heap grows. */
    public void allowConcurrentWrites() {
        array.reserveBytes(PagedArray.CHUNK_BYTES);
    }

    /** Allocates unused memory of up to {@code maxByteCount}, and no more than is in use. */
    public void reserveSpareBytes(long maxByteCount) {
        long usedBytes = usedWords.get() * Long.BYTES;
        array.growTo(usedBytes + Math.min(usedBytes, maxByteCount));
    }

    /** Pushes {@code count} free or new blocks on {@code stack}. */
    void takeBlocks(int sizeClass, int count, IntArrayList stack) {
        long usedBytes = assignBlocks(sizeClass, count, stack);
        long targetBytes = usedBytes + Math.min(usedBytes / 16, MAX_SPARE_BYTES);
        // New memory is slow to zero, so one thread adds it early while the others continue.
        if (usedBytes > array.getReservedBytes()) {
            growthLock.lock();
        } else if (targetBytes <= array.getReservedBytes() || !growthLock.tryLock()) {
            return;
        }
        try {
            array.growTo(targetBytes);
        } finally {
            growthLock.unlock();
        }
    }

    /** As {@link #takeBlocks}, but only returns the size that must be reserved. */
    private synchronized long assignBlocks(int sizeClass, int count, IntArrayList stack) {
        Scalar freeCount = freeCounts[sizeClass];
        for (int index = 0; index < count; index++) {
            stack.push(
                    freeCount.get() > 0
                            ? getFreeBlocks(sizeClass).getInt(freeCount.getAndAdd(-1) - 1)
                            : appendBlock(getWordCount(sizeClass)));
        }
        return usedWords.get() * Long.BYTES;
    }

    /** Pops {@code count} blocks from {@code stack} and frees them. */
    synchronized void returnBlocks(int sizeClass, int count, IntArrayList stack) {
        for (int index = 0; index < count; index++) {
            getFreeBlocks(sizeClass).setInt(freeCounts[sizeClass].getAndAdd(1), stack.popInt());
        }
    }

    private PagedArray getFreeBlocks(int sizeClass) {
        return memory.getArray(firstStackIndex + sizeClass);
    }

    private int appendBlock(int wordCount) {
        long block = usedWords.get();
        if (block % CHUNK_WORDS + wordCount > CHUNK_WORDS) {
            block += CHUNK_WORDS - block % CHUNK_WORDS;
        }
        if (block + wordCount > MAX_WORDS) {
            throw new IllegalStateException("the office sets or their counts exceed the limit of 16 GiB");
        }
        usedWords.set(block + wordCount);

        return (int) block;
    }

    public int getInt(int block, int index) {
        return array.getInt(2L * block + index);
    }

    public void setInt(int block, int index, int value) {
        array.setInt(2L * block + index, value);
    }

    public long getLong(int block, int index) {
        return array.getLong((long) block + index);
    }

    public void setLong(int block, int index, long value) {
        array.setLong((long) block + index, value);
    }

    /** Copies {@code count} longs, also between overlapping ranges. */
    public void copyLongs(int sourceBlock, int sourceIndex, int targetBlock, int targetIndex, int count) {
        boolean isBackward = targetIndex > sourceIndex;
        for (int step = 0; step < count; step++) {
            int index = isBackward ? count - 1 - step : step;
            setLong(targetBlock, targetIndex + index, getLong(sourceBlock, sourceIndex + index));
        }
    }

    /** Adds {@code delta} to an int of the block and returns the sum. */
    public int addInt(int block, int index, int delta) {
        int sum = getInt(block, index) + delta;
        setInt(block, index, sum);
        return sum;
    }

    /** Atomically adds {@code delta} to the first int of the block and returns the sum. */
    public int addIntAtomically(int block, int delta) {
        ByteBuffer chunk = editChunk(block, Integer.BYTES);
        return (int) INT_VIEW.getAndAdd(chunk, getOffset(chunk, block), delta) + delta;
    }

    public void prefetchBlocks(Prefetcher ids, int firstId, int lineCount) {
        ids.loadBlocks(array, firstId, lineCount);
    }

    /** Loads the first {@code count} of {@code words}, which are offsets like those of blocks, and overwrites the first. */
    public void prefetchWords(int[] words, int count) {
        words[0] = array.prefetchLongs(words, count, 0);
    }

    /** Returns the byte offset of {@code block} in its chunk. */
    public static int getOffset(ByteBuffer chunk, int block) {
        return PagedArray.toChunkOffset(chunk, (long) block * Long.BYTES);
    }

    public ByteBuffer getChunk(int block) {
        return array.getChunk((long) block * Long.BYTES);
    }

    public ByteBuffer editChunk(int block, int byteCount) {
        return array.editChunk((long) block * Long.BYTES, byteCount);
    }
}
