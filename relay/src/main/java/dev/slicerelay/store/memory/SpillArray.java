package dev.slicerelay.store.memory;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.MalformedDataException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A temporary array of longs whose first 32 MiB are on the heap. Each further <em>part</em> is in native memory while a budget lasts, and
 * otherwise in a mapped file that is already unlinked, with a check value beside each element. One thread grows it, or several call {@link
 * #addAll}. After publication, any thread may read it.
 */
public final class SpillArray implements AutoCloseable {
    /** An array that is never written. */
    public static final SpillArray EMPTY = new SpillArray(Path.of(""));

    public static final String FILE_PREFIX = "spill-";

    private static final int HEAP_LENGTH = 1 << 22;
    private static final int PART_SHIFT = 20;
    private static final int PART_LENGTH = 1 << PART_SHIFT;
    private static final int PART_BYTES = PART_LENGTH * Long.BYTES;

    /** The heap part has pages, so that growth copies little and allocates no huge array. */
    private static final int PAGE_SHIFT = 15;

    private static final int PAGE_LENGTH = 1 << PAGE_SHIFT;

    private final Path directory;
    private final AtomicLong memoryBudget;
    private long[][] pages = {new long[0]};
    private Part[] parts = {};
    private @Nullable Arena arena;
    private long size;

    /** Zeroing a part takes milliseconds, so it happens under the part's own monitor. */
    private final class Part {
        private final Arena partArena;
        private MemorySegment segment = MemorySegment.NULL;

        Part(Arena partArena) {
            this.partArena = partArena;
        }

        synchronized void allocateSegment() {
            if (segment.byteSize() == 0) {
                boolean isInMemory =
                        memoryBudget.getAndUpdate(free -> free < PART_BYTES ? free : free - PART_BYTES) >= PART_BYTES;
                segment = isInMemory ? partArena.allocate(JAVA_LONG, PART_LENGTH) : mapFile(partArena);
            }
        }

        boolean isInMemory() {
            return segment.byteSize() == PART_BYTES;
        }

        void set(long index, long value) {
            long element = index & (PART_LENGTH - 1);
            if (isInMemory()) {
                segment.setAtIndex(JAVA_LONG, element, value);
            } else {
                segment.setAtIndex(JAVA_LONG, 2 * element, value);
                segment.setAtIndex(JAVA_LONG, 2 * element + 1, Hashing.addLong(index, value));
            }
        }

        void copyValues(long[] values, int start, long index, int count) {
            allocateSegment();
            if (isInMemory()) {
                MemorySegment.copy(values, start, segment, JAVA_LONG, (index & (PART_LENGTH - 1)) * Long.BYTES, count);
                return;
            }
            for (int offset = 0; offset < count; offset++) {
                set(index + offset, values[start + offset]);
            }
        }

        void readValues(long index, long[] target, int start, int count) {
            if (isInMemory()) {
                MemorySegment.copy(segment, JAVA_LONG, (index & (PART_LENGTH - 1)) * Long.BYTES, target, start, count);
                return;
            }
            for (int offset = 0; offset < count; offset++) {
                target[start + offset] = get(index + offset);
            }
        }

        long get(long index) {
            long element = index & (PART_LENGTH - 1);
            if (isInMemory()) {
                return segment.getAtIndex(JAVA_LONG, element);
            }
            long value = segment.getAtIndex(JAVA_LONG, 2 * element);
            if (segment.getAtIndex(JAVA_LONG, 2 * element + 1) != Hashing.addLong(index, value)) {
                throw new MalformedDataException(
                        "element " + index + " of a temporary file in " + directory + " is damaged");
            }
            return value;
        }
    }

    /** Creates an array without native memory. */
    public SpillArray(Path directory) {
        this(directory, new AtomicLong());
    }

    /** The array takes bytes from {@code memoryBudget}, and returns them when it is closed. */
    public SpillArray(Path directory, AtomicLong memoryBudget) {
        this.directory = directory;
        this.memoryBudget = memoryBudget;
    }

    public long size() {
        return size;
    }

    /** Returns the number of elements that are in parts. */
    public long getSpilledSize() {
        return Math.max(0, size - HEAP_LENGTH);
    }

    /** Returns whether the array has parts, which only {@link #close} frees. */
    public boolean isSpilled() {
        return arena != null;
    }

    private static int getPartIndex(long index) {
        return (int) ((index - HEAP_LENGTH) >> PART_SHIFT);
    }

    /** Grows the array. The new elements must be written before they are read. */
    public void growTo(long newSize) {
        int oldPartCount = parts.length;
        reserveLength(newSize);
        if (parts.length > oldPartCount) {
            ParallelTasks.runTasks(parts.length - oldPartCount, task -> parts[oldPartCount + task].allocateSegment());
        }
    }

    private void reserveLength(long newSize) {
        if (newSize > pages[0].length && pages[0].length < PAGE_LENGTH) {
            pages[0] = Arrays.copyOf(pages[0], (int) Math.min(PAGE_LENGTH, Math.max(newSize, size + size / 2 + 16)));
        }
        int oldPageCount = pages.length;
        if (newSize > (long) oldPageCount * PAGE_LENGTH && oldPageCount < HEAP_LENGTH / PAGE_LENGTH) {
            pages = Arrays.copyOf(pages, (int) Math.ceilDiv(Math.min(HEAP_LENGTH, newSize), PAGE_LENGTH));
            for (int page = oldPageCount; page < pages.length; page++) {
                pages[page] = new long[PAGE_LENGTH];
            }
        }
        int oldPartCount = parts.length;
        if (getPartIndex(newSize - 1) >= oldPartCount) {
            if (arena == null) {
                arena = Arena.ofShared();
            }
            parts = Arrays.copyOf(parts, getPartIndex(newSize - 1) + 1);
            for (int part = oldPartCount; part < parts.length; part++) {
                parts[part] = new Part(arena);
            }
        }
        size = newSize;
    }

    public void add(long value) {
        if ((size & (PAGE_LENGTH - 1)) == 0 || size == pages[0].length) {
            growTo(size + 1);
        } else {
            size++;
        }
        set(size - 1, value);
    }

    /** Appends {@code values} and returns the index of the first. Several threads may call it at once. */
    public long addAll(LongArrayList values) {
        long start;
        int copiedCount = 0;
        Part[] reservedParts;
        synchronized (this) {
            start = size;
            reserveLength(start + values.size());
            reservedParts = parts;
            while (copiedCount < values.size() && start + copiedCount < HEAP_LENGTH) {
                int index = (int) start + copiedCount;
                int count = Math.min(values.size() - copiedCount, PAGE_LENGTH - index % PAGE_LENGTH);
                values.getElements(copiedCount, pages[index >> PAGE_SHIFT], index % PAGE_LENGTH, count);
                copiedCount += count;
            }
        }
        while (copiedCount < values.size()) {
            long index = start + copiedCount;
            int count = Math.min(values.size() - copiedCount, PART_LENGTH - (int) (index % PART_LENGTH));
            reservedParts[getPartIndex(index)].copyValues(values.elements(), copiedCount, index, count);
            copiedCount += count;
        }
        return start;
    }

    public void set(long index, long value) {
        if (index < HEAP_LENGTH) {
            pages[(int) index >> PAGE_SHIFT][(int) index & (PAGE_LENGTH - 1)] = value;
        } else {
            parts[getPartIndex(index)].set(index, value);
        }
    }

    public long get(long index) {
        if (index < HEAP_LENGTH) {
            return pages[(int) index >> PAGE_SHIFT][(int) index & (PAGE_LENGTH - 1)];
        }
        return parts[getPartIndex(index)].get(index);
    }

    /** Returns {@code count} elements from {@code fromIndex} on. */
    public long[] copyRange(long fromIndex, int count) {
        long[] values = new long[count];
        for (int copiedCount = 0; copiedCount < count; ) {
            long index = fromIndex + copiedCount;
            int offset = (int) index & (PAGE_LENGTH - 1);
            int length = Math.min(count - copiedCount, PAGE_LENGTH - offset);
            if (index < HEAP_LENGTH) {
                System.arraycopy(pages[(int) index >> PAGE_SHIFT], offset, values, copiedCount, length);
            } else {
                parts[getPartIndex(index)].readValues(index, values, copiedCount, length);
            }
            copiedCount += length;
        }
        return values;
    }

    private MemorySegment mapFile(Arena fileArena) {
        try (FileChannel channel = FileOperations.openTemporaryFile(directory, FILE_PREFIX, "")) {
            // Allocating the blocks first turns a full disk into an IOException instead of a fault in the mapping.
            ByteBuffer zeros = ByteBuffer.allocate(256 << 10);
            while (channel.position() < 2 * PART_BYTES) {
                channel.write(zeros.clear());
            }
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, 2L * PART_BYTES, fileArena);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create a temporary file in " + directory, e);
        }
    }

    /** Frees the parts, after which reading their elements fails. */
    @Override
    public void close() {
        if (arena != null && arena.scope().isAlive()) {
            arena.close();
            memoryBudget.addAndGet(
                    PART_BYTES * Arrays.stream(parts).filter(Part::isInMemory).count());
        }
    }
}
