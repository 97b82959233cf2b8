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
 * <p>One thread writes. Others may read elements that were published to them, also while the array grows. While it
 * does not grow, several threads may write distinct elements below a {@link #reserveBytes reserved} size.
 */
public final class PagedArray {
    private static final int PAGE_SHIFT = 13;
    private static final int CHUNK_SHIFT = 18;
    static final int PAGE_BYTES = 1 << PAGE_SHIFT;
    static final int CHUNK_BYTES = 1 << CHUNK_SHIFT;

    private final PagedMemory memory;
    /** Buffers and not segments, whose deep call chains the compiler sometimes fails to inline (journal/store.md). */
    private volatile ByteBuffer[] chunks = {MemorySegment.NULL.asByteBuffer()};

    private long capacity;
    private boolean[] dirtyPages = new boolean[0];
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
        if (byteCount > capacity && capacity < CHUNK_BYTES) {
            // The first chunk grows by copying, so that a small table needs little memory.
            int size =
                    byteCount <= PAGE_BYTES ? PAGE_BYTES : byteCount <= 4 * PAGE_BYTES ? 4 * PAGE_BYTES : CHUNK_BYTES;
            chunks =
                    new ByteBuffer[] {toBuffer(memory.allocateBytes(size).copyFrom(MemorySegment.ofBuffer(chunks[0])))};
            capacity = size;
        }
        if (byteCount > capacity) {
            int chunkCount = (int) Math.ceilDiv(byteCount, CHUNK_BYTES);
            ByteBuffer[] grown = chunkCount > chunks.length ? Arrays.copyOf(chunks, 2 * chunkCount) : chunks;
            MemorySegment added = memory.allocateBytes((long) chunkCount * CHUNK_BYTES - capacity);
            for (long offset = 0; offset < added.byteSize(); offset += CHUNK_BYTES) {
                grown[(int) ((capacity + offset) >> CHUNK_SHIFT)] = toBuffer(added.asSlice(offset, CHUNK_BYTES));
            }
            chunks = grown;
            capacity += added.byteSize();
        }
        if (getPageCount() > dirtyPages.length) {
            dirtyPages = Arrays.copyOf(dirtyPages, getPageCount() + getPageCount() / 4);
        }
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
        boolean[] result = Arrays.copyOf(dirtyPages, getPageCount());
        Arrays.fill(dirtyPages, false);
        beforeFirstWrite = listener;
        return result;
    }

    private void markDirty(int page) {
        if (page >= dirtyPages.length || !dirtyPages[page]) {
            prepareFirstWrite(page);
        }
    }

    private void prepareFirstWrite(int page) {
        reserveBytes((page + 1L) << PAGE_SHIFT);
        if (beforeFirstWrite != null) {
            beforeFirstWrite.accept(page);
        }
        dirtyPages[page] = true;
    }
}
