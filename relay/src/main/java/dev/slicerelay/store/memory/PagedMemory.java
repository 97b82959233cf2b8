package dev.slicerelay.store.memory;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Off-heap arrays and scalars that a checkpoint saves and that are freed together. They are identified by their creation
 * order, so the code that creates them must be deterministic, and changing it changes the format version. After a restore,
 * creating one returns it with its saved content.
 */
public final class PagedMemory implements AutoCloseable {
    private static final long MAX_SLAB_BYTES = 4 << 20;

    private final Arena arena = Arena.ofShared();
    private final List<PagedArray> arrays = new ArrayList<>();
    private final List<PackedArray> packedArrays = new ArrayList<>();
    private final @Nullable PackedHeap heap;
    private final List<Scalar> scalars = new ArrayList<>();
    private final AtomicLong allocatedBytes = new AtomicLong();
    private MemorySegment slab = MemorySegment.NULL;
    private int createdArrayCount;
    private int createdScalarCount;
    private int createdPackedArrayCount;

    /** Creates memory without packed arrays. */
    public PagedMemory() {
        heap = null;
    }

    /** Creates memory whose packed arrays keep their pages in {@code heap}, which the same checkpoints save. */
    public PagedMemory(PackedHeap heap) {
        this.heap = heap;
    }

    public PackedArray createPackedArray() {
        return getPackedArray(createdPackedArrayCount++);
    }

    /** As {@link #getArray}. Packed arrays have their own creation order. */
    public PackedArray getPackedArray(int index) {
        while (packedArrays.size() <= index) {
            packedArrays.add(new PackedArray(new PagedArray(this), requireNonNull(heap)));
        }
        return packedArrays.get(index);
    }

    /** Returns the pages of the packed arrays to their heap, which outlives this memory. */
    public void freePackedPages() {
        packedArrays.forEach(PackedArray::freePages);
    }

    /** Must follow the restore of the pages. */
    void finishRestore() {
        packedArrays.forEach(PackedArray::findExpandedPages);
    }

    public PagedArray createArray() {
        return getArray(createdArrayCount++);
    }

    /** Returns the index of the first of {@code count} arrays, which {@link #getArray} creates on demand. */
    int reserveArrays(int count) {
        createdArrayCount += count;
        return createdArrayCount - count;
    }

    public Scalar createScalar() {
        return getScalar(createdScalarCount++);
    }

    /** Returns the array that has or will get {@code index} in the creation order. */
    public PagedArray getArray(int index) {
        while (arrays.size() <= index) {
            arrays.add(new PagedArray(this));
        }
        return arrays.get(index);
    }

    private Scalar getScalar(int index) {
        while (scalars.size() <= index) {
            scalars.add(new Scalar());
        }
        return scalars.get(index);
    }

    public long getAllocatedBytes() {
        return allocatedBytes.get();
    }

    List<PagedArray> getArrays() {
        return Stream.concat(arrays.stream(), packedArrays.stream().map(PackedArray::getDirectory))
                .toList();
    }

    /** Writes the scalars and the number of arrays. */
    void writeState(ByteWriter output) {
        output.writeList(scalars, scalar -> output.writeSigned(scalar.get()));
        output.writeVarint(arrays.size());
        output.writeVarint(packedArrays.size());
    }

    /** Restores the scalars, and returns the arrays that the checkpoint has. */
    List<PagedArray> readState(ByteReader input) {
        IntStream.range(0, input.readLength()).forEach(index -> getScalar(index).set(input.readSigned()));
        List<PagedArray> restored = new ArrayList<>();
        IntStream.range(0, input.readLength()).forEach(index -> restored.add(getArray(index)));
        IntStream.range(0, input.readLength())
                .forEach(index -> restored.add(getPackedArray(index).getDirectory()));
        return restored;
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
                long slabBytes = Long.highestOneBit(getAllocatedBytes() / 32);
                slab = allocateSlab(Math.clamp(slabBytes, byteCount, MAX_SLAB_BYTES));
            }
            MemorySegment result = slab.asSlice(0, byteCount);
            slab = slab.asSlice(byteCount);
            return result;
        }
    }

    private MemorySegment allocateSlab(long byteCount) {
        try {
            MemorySegment segment = arena.allocate(byteCount, 64);
            allocatedBytes.addAndGet(byteCount);
            return segment;
        } catch (OutOfMemoryError e) {
            // The Java heap is intact, so the relay can report this as it does a full disk.
            throw new IllegalStateException(
                    "the system refuses " + byteCount + " more bytes of memory for the store", e);
        }
    }

    /** Frees the memory. Any later access to it fails with {@link IllegalStateException}. */
    @Override
    public void close() {
        // Closing a shared arena briefly stops every thread, and a schema can have thousands of empty regions.
        if (getAllocatedBytes() > 0) {
            arena.close();
        }
    }
}
