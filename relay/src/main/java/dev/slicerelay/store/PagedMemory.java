package dev.slicerelay.store;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Owns the off-heap state that a checkpoint saves. Arrays and scalars are identified by their creation order, so the code
 * that creates them must be deterministic, and changing it changes the format version.
 */
public final class PagedMemory implements AutoCloseable {
    private static final long MAX_SLAB_BYTES = 4 << 20;

    private final Arena arena = Arena.ofShared();
    private final List<PagedArray> arrays = new ArrayList<>();
    private final List<Scalar> scalars = new ArrayList<>();
    private final AtomicLong allocatedBytes = new AtomicLong();
    private MemorySegment slab = MemorySegment.NULL;

    public PagedArray createArray() {
        arrays.add(new PagedArray(this));
        return arrays.getLast();
    }

    public Scalar createScalar() {
        scalars.add(new Scalar());
        return scalars.getLast();
    }

    public long getAllocatedBytes() {
        return allocatedBytes.get();
    }

    List<PagedArray> getArrays() {
        return arrays;
    }

    List<Scalar> getScalars() {
        return scalars;
    }

    /** Returns zeroed memory. Thread-safe. */
    MemorySegment allocateBytes(long byteCount) {
        if (byteCount >= MAX_SLAB_BYTES) {
            return allocateSlab(byteCount);
        }
        synchronized (this) {
            if (slab.byteSize() < byteCount) {
                if (byteCount > PagedArray.CHUNK_BYTES) {
                    return allocateSlab(byteCount);
                }
                slab = allocateSlab(Math.clamp(getAllocatedBytes() / 16, byteCount, MAX_SLAB_BYTES));
            }
            MemorySegment result = slab.asSlice(0, byteCount);
            slab = slab.asSlice(byteCount);
            return result;
        }
    }

    private MemorySegment allocateSlab(long byteCount) {
        allocatedBytes.addAndGet(byteCount);
        return arena.allocate(byteCount, 64);
    }

    /** Frees the memory. Any later access to it fails with {@link IllegalStateException}. */
    @Override
    public void close() {
        arena.close();
    }
}
