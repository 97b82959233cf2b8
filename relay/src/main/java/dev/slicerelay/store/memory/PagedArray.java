package dev.slicerelay.store.memory;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An unbounded off-heap array of zeros that allocates on write and tracks its modified pages for checkpoints.
 *
 * <p>One thread writes. Others may read elements that were published to them, also while the array grows. Several
 * threads may write distinct elements below a {@link #reserveBytes reserved} size, and once that size is at least one chunk,
 * one thread at a time may reserve more meanwhile.
 */
public final class PagedArray {
    private static final int PAGE_SHIFT = 13;
    private static final int CHUNK_SHIFT = 18;
    static final int PAGE_BYTES = 1 << PAGE_SHIFT;
    static final int CHUNK_BYTES = 1 << CHUNK_SHIFT;

    /** The dirty flags are in blocks, which growth does not move. */
    private static final int FLAG_BLOCK_SHIFT = 10;

    private static final int FLAG_BLOCK_LENGTH = 1 << FLAG_BLOCK_SHIFT;

    private static final int MAX_CHUNKS_PER_BUFFER = 128;
    private static final int MAX_GROWTH_STEP_BYTES = 4 << 20;

    private final PagedMemory memory;
    /**
     * The buffer of each chunk. A buffer spans an aligned power of two of chunks, so that the buffer objects are few and stay
     * cached. They are not segments, whose deep call chains the compiler sometimes fails to inline (journal/store.md).
     */
    private volatile ByteBuffer[] chunks = {MemorySegment.NULL.asByteBuffer()};

    private volatile long capacity;
    private volatile boolean[][] dirtyFlags = new boolean[0][];
    private @Nullable IntConsumer beforeFirstWrite;

    PagedArray(PagedMemory memory) {
        this.memory = memory;
    }

    public int getInt(long index) {
        long offset = index * Integer.BYTES;
        if (offset >= capacity) {
            return 0;
        }
        ByteBuffer chunk = getChunk(offset);
        return chunk.getInt(toChunkOffset(chunk, offset));
    }

    public void setInt(long index, int value) {
        long offset = index * Integer.BYTES;
        markDirty((int) (offset >> PAGE_SHIFT));
        ByteBuffer chunk = getChunk(offset);
        chunk.putInt(toChunkOffset(chunk, offset), value);
    }

    /**
     * Loads the int at {@code byteOffset} after each of the first {@code count} of {@code longIndexes}, and returns a value that depends on
     * them. It has few instructions for each, so that many cache misses overlap.
     */
    int prefetchLongs(int[] longIndexes, int count, int byteOffset) {
        long lastOffset = capacity - Integer.BYTES;
        ByteBuffer[] buffers = chunks;
        int sum = 0;
        for (int item = 0; item < count && lastOffset >= 0; item++) {
            long offset = Math.min(lastOffset, (long) longIndexes[item] * Long.BYTES + byteOffset);
            ByteBuffer chunk = buffers[(int) (offset >> CHUNK_SHIFT)];
            sum += chunk.getInt(toChunkOffset(chunk, offset));
        }
        return sum;
    }

    /** Copies {@code count} ints from {@code fromIndex} to the start of {@code target}. */
    public void copyInts(long fromIndex, int count, int[] target) {
        int copiedCount = 0;
        while (copiedCount < count) {
            long offset = (fromIndex + copiedCount) * Integer.BYTES;
            if (offset >= capacity) {
                Arrays.fill(target, copiedCount, count, 0);
                return;
            }
            ByteBuffer chunk = getChunk(offset);
            int length =
                    Math.min(count - copiedCount, (chunk.capacity() - toChunkOffset(chunk, offset)) / Integer.BYTES);
            chunk.asIntBuffer().get(toChunkOffset(chunk, offset) / Integer.BYTES, target, copiedCount, length);
            copiedCount += length;
        }
    }

    public long getLong(long index) {
        long offset = index * Long.BYTES;
        if (offset >= capacity) {
            return 0;
        }
        ByteBuffer chunk = getChunk(offset);
        return chunk.getLong(toChunkOffset(chunk, offset));
    }

    /** Returns the first index in [fromIndex, toIndex) whose long exceeds {@code threshold}, or {@code toIndex}. */
    public int findLongAbove(int fromIndex, int toIndex, long threshold) {
        int index = fromIndex;
        while (index < toIndex && index < capacity / Long.BYTES) {
            ByteBuffer chunk = getChunk((long) index * Long.BYTES);
            int first = toChunkOffset(chunk, (long) index * Long.BYTES) / Long.BYTES;
            int end = Math.min(chunk.capacity() / Long.BYTES, first + toIndex - index);
            for (int element = first; element < end; element++) {
                if (chunk.getLong(element * Long.BYTES) > threshold) {
                    return index + element - first;
                }
            }
            index += end - first;
        }
        return threshold < 0 ? index : toIndex;
    }

    public void setLong(long index, long value) {
        long offset = index * Long.BYTES;
        markDirty((int) (offset >> PAGE_SHIFT));
        ByteBuffer chunk = getChunk(offset);
        chunk.putLong(toChunkOffset(chunk, offset), value);
    }

    /** Allocates at least the first {@code byteCount} bytes. */
    public void reserveBytes(long byteCount) {
        if (byteCount <= capacity) {
            return;
        }
        boolean[][] oldFlags = dirtyFlags;
        int flagBlockCount = (int) Math.ceilDiv(byteCount, FLAG_BLOCK_LENGTH * PAGE_BYTES);
        if (flagBlockCount > oldFlags.length) {
            boolean[][] flags = new boolean[flagBlockCount][];
            Arrays.setAll(flags, block -> block < oldFlags.length ? oldFlags[block] : new boolean[FLAG_BLOCK_LENGTH]);
            dirtyFlags = flags;
        }
        if (capacity < CHUNK_BYTES) {
            // The first chunk grows by copying, so that a small table needs little memory.
            int size = (int) Math.clamp(2 * Long.highestOneBit(byteCount - 1), PAGE_BYTES, (long) CHUNK_BYTES);
            chunks =
                    new ByteBuffer[] {toBuffer(memory.allocateBytes(size).copyFrom(MemorySegment.ofBuffer(chunks[0])))};
            capacity = size;
        }
        if (byteCount > capacity) {
            addChunks((int) (capacity >> CHUNK_SHIFT), (int) Math.ceilDiv(byteCount, CHUNK_BYTES));
        }
    }

    /** Zeroing new memory is slow, so each buffer is a parallel task. */
    private void addChunks(int oldCount, int newCount) {
        IntArrayList bounds = IntArrayList.of(oldCount);
        while (bounds.topInt() < newCount) {
            int first = bounds.topInt();
            int maxCount = Math.min(MAX_CHUNKS_PER_BUFFER, Integer.lowestOneBit(first));
            bounds.push(first + Math.min(maxCount, Integer.highestOneBit(newCount - first)));
        }
        ByteBuffer[] grown = newCount > chunks.length ? Arrays.copyOf(chunks, 2 * newCount) : chunks;
        ParallelTasks.runTasks(bounds.size() - 1, task -> {
            int first = bounds.getInt(task);
            int end = bounds.getInt(task + 1);
            Arrays.fill(grown, first, end, toBuffer(memory.allocateBytes((long) (end - first) * CHUNK_BYTES)));
        });
        chunks = grown;
        capacity = (long) newCount * CHUNK_BYTES;
    }

    /** As {@link #reserveBytes}, for repeated small growth: it rounds the size up by at most 1/64. */
    void growTo(long byteCount) {
        if (byteCount > capacity) {
            long step = Math.clamp(Long.highestOneBit(byteCount / 64), 1, MAX_GROWTH_STEP_BYTES);
            reserveBytes(Math.ceilDiv(byteCount, step) * step);
        }
    }

    private static ByteBuffer toBuffer(MemorySegment segment) {
        return segment.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    }

    static int toChunkOffset(ByteBuffer chunk, long offset) {
        return (int) offset & (chunk.capacity() - 1);
    }

    /** Returns the chunk that contains the byte at {@code offset}, for reading. */
    ByteBuffer getChunk(long offset) {
        return chunks[(int) (offset >> CHUNK_SHIFT)];
    }

    /** Returns the chunk that contains {@code byteCount} bytes at {@code offset}, for writing those bytes. */
    ByteBuffer editChunk(long offset, int byteCount) {
        for (int page = (int) (offset >> PAGE_SHIFT); page <= (offset + byteCount - 1) >> PAGE_SHIFT; page++) {
            markDirty(page);
        }
        return getChunk(offset);
    }

    public long getReservedBytes() {
        return capacity;
    }

    private int getPageCount() {
        return (int) (capacity >> PAGE_SHIFT);
    }

    MemorySegment getPage(int page) {
        long offset = (long) page << PAGE_SHIFT;
        ByteBuffer chunk = getChunk(offset);
        return MemorySegment.ofBuffer(chunk).asSlice(toChunkOffset(chunk, offset), PAGE_BYTES);
    }

    /** Returns which pages were modified since the last call. {@code listener} is called before each page's next write. */
    boolean[] takeDirtyPages(IntConsumer listener) {
        boolean[] result = new boolean[getPageCount()];
        for (int page = 0; page < result.length; page += FLAG_BLOCK_LENGTH) {
            boolean[] flags = dirtyFlags[page >> FLAG_BLOCK_SHIFT];
            System.arraycopy(flags, 0, result, page, Math.min(FLAG_BLOCK_LENGTH, result.length - page));
            Arrays.fill(flags, false);
        }
        beforeFirstWrite = listener;
        return result;
    }

    /** Makes the page's next write call the listener of {@link #takeDirtyPages} again, which no longer reports its earlier writes. */
    void clearDirtyFlag(int page) {
        dirtyFlags[page >> FLAG_BLOCK_SHIFT][page & (FLAG_BLOCK_LENGTH - 1)] = false;
    }

    private void markDirty(int page) {
        boolean[][] flags = dirtyFlags;
        if (page >> FLAG_BLOCK_SHIFT >= flags.length
                || !flags[page >> FLAG_BLOCK_SHIFT][page & (FLAG_BLOCK_LENGTH - 1)]) {
            prepareFirstWrite(page);
        }
    }

    private void prepareFirstWrite(int page) {
        growTo((page + 1L) << PAGE_SHIFT);
        if (beforeFirstWrite != null) {
            beforeFirstWrite.accept(page);
        }
        dirtyFlags[page >> FLAG_BLOCK_SHIFT][page & (FLAG_BLOCK_LENGTH - 1)] = true;
    }
}
