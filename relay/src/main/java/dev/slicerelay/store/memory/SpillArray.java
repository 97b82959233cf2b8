package dev.slicerelay.store.memory;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.MalformedDataException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A temporary array of longs whose first 32 MiB are on the heap. The rest is in mapped files that are already unlinked,
 * with a check value beside each element. One thread writes it; after publication, any thread may read it.
 */
public final class SpillArray implements AutoCloseable {
    /** An array that is never written. */
    public static final SpillArray EMPTY = new SpillArray(Path.of(""));

    public static final String FILE_PREFIX = "spill-";
    private static final int PART_LENGTH = 1 << 22;
    private static final int FILE_BYTES = 2 * PART_LENGTH * Long.BYTES;

    /** The heap part has pages, so that growth copies little and allocates no huge array. */
    private static final int PAGE_SHIFT = 15;

    private static final int PAGE_LENGTH = 1 << PAGE_SHIFT;

    private final Path directory;
    private final List<MemorySegment> files = new ArrayList<>();
    private long[][] pages = {new long[0]};
    private @Nullable Arena arena;
    private long size;

    public SpillArray(Path directory) {
        this.directory = directory;
    }

    public long size() {
        return size;
    }

    public boolean isSpilled() {
        return arena != null;
    }

    /** Grows the array. The new elements must be written before they are read. */
    public void growTo(long newSize) {
        if (newSize > pages[0].length && pages[0].length < PAGE_LENGTH) {
            pages[0] = Arrays.copyOf(pages[0], (int) Math.min(PAGE_LENGTH, Math.max(newSize, size + size / 2 + 16)));
        }
        int oldPageCount = pages.length;
        if (newSize > (long) oldPageCount * PAGE_LENGTH && oldPageCount < PART_LENGTH / PAGE_LENGTH) {
            pages = Arrays.copyOf(pages, (int) Math.ceilDiv(Math.min(PART_LENGTH, newSize), PAGE_LENGTH));
            for (int page = oldPageCount; page < pages.length; page++) {
                pages[page] = new long[PAGE_LENGTH];
            }
        }
        while (newSize > (files.size() + 1L) * PART_LENGTH) {
            files.add(mapFile());
        }
        size = newSize;
    }

    public void add(long value) {
        growTo(size + 1);
        set(size - 1, value);
    }

    /** Appends {@code values} and returns the index of the first. */
    public long addAll(LongArrayList values) {
        long start = size;
        growTo(start + values.size());
        for (int index = 0; index < values.size(); index++) {
            set(start + index, values.getLong(index));
        }
        return start;
    }

    public void set(long index, long value) {
        if (index < PART_LENGTH) {
            pages[(int) index >> PAGE_SHIFT][(int) index & (PAGE_LENGTH - 1)] = value;
        } else {
            MemorySegment file = files.get((int) (index / PART_LENGTH) - 1);
            file.setAtIndex(ValueLayout.JAVA_LONG, 2 * (index % PART_LENGTH), value);
            file.setAtIndex(ValueLayout.JAVA_LONG, 2 * (index % PART_LENGTH) + 1, Hashing.addLong(index, value));
        }
    }

    public long get(long index) {
        if (index < PART_LENGTH) {
            return pages[(int) index >> PAGE_SHIFT][(int) index & (PAGE_LENGTH - 1)];
        }
        return readFileElement(index);
    }

    private long readFileElement(long index) {
        MemorySegment file = files.get((int) (index / PART_LENGTH) - 1);
        long value = file.getAtIndex(ValueLayout.JAVA_LONG, 2 * (index % PART_LENGTH));
        if (file.getAtIndex(ValueLayout.JAVA_LONG, 2 * (index % PART_LENGTH) + 1) != Hashing.addLong(index, value)) {
            throw new MalformedDataException(
                    "element " + index + " of a temporary file in " + directory + " is damaged");
        }
        return value;
    }

    private MemorySegment mapFile() {
        try (FileChannel channel = FileOperations.openTemporaryFile(directory, FILE_PREFIX, "")) {
            // Allocating the blocks first turns a full disk into an IOException instead of a fault in the mapping.
            ByteBuffer zeros = ByteBuffer.allocate(256 << 10);
            while (channel.position() < FILE_BYTES) {
                channel.write(zeros.clear());
            }
            if (arena == null) {
                arena = Arena.ofShared();
            }
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES, arena);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create a temporary file in " + directory, e);
        }
    }

    /** Frees the files, after which reading their elements fails. */
    @Override
    public void close() {
        if (arena != null && arena.scope().isAlive()) {
            arena.close();
        }
    }
}
