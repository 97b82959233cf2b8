package dev.slicerelay.store;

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

    /** Zeroing new memory is slow, so a large reservation is divided among threads. */
    private static final int CHUNKS_PER_TASK = 128;

    private final PagedMemory memory;
    /** Buffers and not segments, whose deep call chains the compiler sometimes fails to inline (journal/store.md). */
    private volatile ByteBuffer[] chunks = {MemorySegment.NULL.asByteBuffer()};

    private volatile long capacity;
    private volatile boolean[][] dirtyFlags = new boolean[0][];
    private @Nullable IntConsumer beforeFirstWrite;

    PagedArray(PagedMemory memory) {
        this.memory = memory;
    }

    public int getInt(long index) {
        long offset = index * Integer.BYTES;
        return offset < capacity ? getChunk(offset).getInt(toChunkOffset(offset)) : 0;
    }

    public void setInt(long index, int value) {
        long offset = index * Integer.BYTES;
        markDirty((int) (offset >> PAGE_SHIFT));
        getChunk(offset).putInt(toChunkOffset(offset), value);
    }

    /** Copies {@code count} ints, which must be reserved, from {@code fromIndex} to the start of {@code target}. */
public void copyInts(long fromIndex, int count, int[] target) {
int copiedCount = 0;
while (copiedCount < count) {
long offset = (fromIndex + copiedCount) * Integer.BYTES;
int length = Math.min(count - copiedCount, (CHUNK_BYTES - toChunkOffset(offset)) / Integer.BYTES);
getChunk(offset).asIntBuffer().get(toChunkOffset(offset) / Integer.BYTES, target, copiedCount, length);
copiedCount += length;
}
}

public long getLong(long index) {
        long offset = index * Long.BYTES;
        return offset < capacity ? getChunk(offset).getLong(toChunkOffset(offset)) : 0;
    }

    public void setLong(long index, long value) {
        long offset = index * Long.BYTES;
        markDirty((int) (offset >> PAGE_SHIFT));
        getChunk(offset).putLong(toChunkOffset(offset), value);
    }

    /** Allocates at least the first {@code byteCount} bytes. */
    public void reserveBytes(long byteCount) {
        if (byteCount <= capacity) {
            return;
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
        boolean[][] oldFlags = dirtyFlags;
        if (getPageCount() > oldFlags.length * FLAG_BLOCK_LENGTH) {
            boolean[][] flags = new boolean[Math.ceilDiv(getPageCount(), FLAG_BLOCK_LENGTH)][];
            Arrays.setAll(flags, block -> block < oldFlags.length ? oldFlags[block] : new boolean[FLAG_BLOCK_LENGTH]);
            dirtyFlags = flags;
        }
    }

    private void addChunks(int oldCount, int newCount) {
        ByteBuffer[] grown = newCount > chunks.length ? Arrays.copyOf(chunks, 2 * newCount) : chunks;
        ParallelTasks.runTasks(Math.ceilDiv(newCount - oldCount, CHUNKS_PER_TASK), task -> {
            int first = oldCount + task * CHUNKS_PER_TASK;
            int count = Math.min(CHUNKS_PER_TASK, newCount - first);
            MemorySegment added = memory.allocateBytes((long) count * CHUNK_BYTES);
            for (int index = 0; index < count; index++) {
                grown[first + index] = toBuffer(added.asSlice((long) index * CHUNK_BYTES, CHUNK_BYTES));
            }
        });
        chunks = grown;
        capacity = (long) newCount * CHUNK_BYTES;
    }

    private static ByteBuffer toBuffer(MemorySegment segment) {
        return segment.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    }

    static int toChunkOffset(long offset) {
        return (int) offset & (CHUNK_BYTES - 1);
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

    int getPageCount() {
        return (int) (capacity >> PAGE_SHIFT);
    }

    MemorySegment getPage(int page) {
        long offset = (long) page << PAGE_SHIFT;
        return MemorySegment.ofBuffer(getChunk(offset)).asSlice(toChunkOffset(offset), PAGE_BYTES);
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

    private void markDirty(int page) {
        boolean[][] flags = dirtyFlags;
        if (page >> FLAG_BLOCK_SHIFT >= flags.length
                || !flags[page >> FLAG_BLOCK_SHIFT][page & (FLAG_BLOCK_LENGTH - 1)]) {
            prepareFirstWrite(page);
        }
    }

    private void prepareFirstWrite(int page) {
        reserveBytes((page + 1L) << PAGE_SHIFT);
        if (beforeFirstWrite != null) {
            beforeFirstWrite.accept(page);
        }
        dirtyFlags[page >> FLAG_BLOCK_SHIFT][page & (FLAG_BLOCK_LENGTH - 1)] = true;
    }
}
