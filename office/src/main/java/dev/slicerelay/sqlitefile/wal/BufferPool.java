package dev.slicerelay.sqlitefile.wal;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Direct buffers of one size, aligned for direct I/O. Only a full garbage collection, which may never happen, would free a buffer
 * that a long transaction has used. Thread-safe.
 */
final class BufferPool {
    /** A merge has four such buffers. Larger requests would make a fast disk little faster. */
    static final int WINDOW_BYTES = 512 * 1024;

    /** Under C1, each copy between the heap and a buffer is a native call, so small pages are copied in groups of this size. */
    static final int COPY_BYTES = 8 * 1024;

    /** The buffers of a merge's sequential reads and writes. */
    static final BufferPool WINDOWS = new BufferPool(WINDOW_BYTES);

    private final int byteCount;
    private final Queue<ByteBuffer> freeBuffers = new ConcurrentLinkedQueue<>();

    BufferPool(int byteCount) {
        this.byteCount = byteCount;
    }

    ByteBuffer acquireBuffer() {
        ByteBuffer free = freeBuffers.poll();
        if (free != null) {
            return free;
        }
        ByteBuffer hugePage = byteCount == WINDOW_BYTES ? NativeFile.tryAllocateHugePage() : null;
        if (hugePage == null) {
            return ByteBuffer.allocateDirect(byteCount + 2 * DirectFile.BLOCK_BYTES)
                    .alignedSlice(DirectFile.BLOCK_BYTES);
        }
        for (int offset = byteCount; offset < hugePage.capacity(); offset += byteCount) {
            freeBuffers.add(hugePage.slice(offset, byteCount));
        }
        return hugePage.slice(0, byteCount);
    }

    void releaseBuffer(ByteBuffer buffer) {
        freeBuffers.add(buffer);
    }
}
