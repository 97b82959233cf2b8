package dev.slicerelay.store.memory;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A copy-on-write snapshot of the modified pages. The writer thread creates it and continues; before it first changes a
 * page that the checkpoint thread has not yet taken, it queues a copy.
 *
 * <p>The writer never waits for the checkpoint. If copies accumulate, it reduces them to {@link PageDelta deltas} after each batch,
 * which take a few bytes for each changed value. If even those exceed the memory limit, further copies go to a temporary file, which is
 * never synced.
 */
final class PageSnapshot {
    private static final long MAX_UNCOMPACTED_BYTES = 64 << 20;
    private static final long DELTA_OVERHEAD_BYTES = 40;
    private static final int MAX_RUN_BYTES = 256 << 10;

    private record PageCopy(int array, int page, byte[] bytes) {}

    private record SpilledCopy(int array, int page, SpillBuffer.Handle handle) {}

    private final List<PagedArray> arrays;
    private final boolean[][] includedPages;
    private final boolean[][] pendingPages;
    private final Deque<PageCopy> copies = new ArrayDeque<>();
    private final Deque<SpilledCopy> spilledCopies = new ArrayDeque<>();
    private final SpillBuffer spillFile;

    /** By array and page, what turns a pending page into its version in this snapshot. */
    private final List<Int2ObjectOpenHashMap<byte[]>> deltas;

    /** By array, the pages that changed after this snapshot, but whose dirty flags it has cleared. */
    private final List<BitSet> rewatchedPages;

    private final long maxByteCount;
    private long deltaBytes;

    /** The number of copies that were queued since the last {@link #compactCopies}. */
    private int newCopyCount;

    /** As {@link #newCopyCount}, with the spilled ones. */
    private int batchCopyCount;

    private int nextArray;
    private int nextPage;
    private int maxBatchCopyCount = Integer.MAX_VALUE;
    private volatile boolean hasYielded;
    private volatile @Nullable String cancellationReason;
    private volatile boolean isCommitted;

    /** Takes the pages that were modified since {@code previous}, and also its pages if its checkpoint did not commit. */
    PageSnapshot(List<PagedArray> arrays, @Nullable PageSnapshot previous, long maxByteCount, Path spillDirectory) {
        spillFile = new SpillBuffer(spillDirectory, 0);
        this.arrays = arrays;
        this.maxByteCount = maxByteCount;
        deltas = arrays.stream().map(_ -> new Int2ObjectOpenHashMap<byte[]>(0)).toList();
        rewatchedPages = arrays.stream().map(_ -> new BitSet()).toList();
        includedPages = new boolean[arrays.size()][];
        Arrays.setAll(includedPages, array -> arrays.get(array).takeDirtyPages(page -> preservePage(array, page)));
        if (previous != null) {
            includeUnsavedPages(previous);
        }
        pendingPages = Arrays.stream(includedPages).map(boolean[]::clone).toArray(boolean[][]::new);
    }

    /** The two snapshots have different arrays if regions were created or freed between them. */
    private void includeUnsavedPages(PageSnapshot previous) {
        Map<PagedArray, boolean[]> pagesByArray = new HashMap<>();
        for (int array = 0; array < arrays.size(); array++) {
            pagesByArray.put(arrays.get(array), includedPages[array]);
        }
        for (int array = 0; array < previous.arrays.size(); array++) {
            boolean[] pages = pagesByArray.get(previous.arrays.get(array));
            for (int page = 0; pages != null && page < previous.includedPages[array].length; page++) {
                pages[page] |= previous.isCommitted
                        ? previous.rewatchedPages.get(array).get(page)
                        : previous.includedPages[array][page];
            }
        }
    }

    void markCommitted() {
        isCommitted = true;
    }

    boolean isCommitted() {
        return isCommitted;
    }

    /** Lets one batch that changes more than {@code maxCopyCount} pending pages cancel this snapshot, instead of copying them all. */
    synchronized void allowYield(int maxCopyCount) {
        maxBatchCopyCount = maxCopyCount;
    }

    boolean hasYielded() {
        return hasYielded;
    }

    private void preservePage(int array, int page) {
        // The workers of a large batch would contend for the monitor.
        if (cancellationReason == null) {
            preservePendingPage(array, page);
        }
    }

    private synchronized void preservePendingPage(int array, int page) {
        if (cancellationReason == null && page < pendingPages[array].length && pendingPages[array][page]) {
            if (++batchCopyCount > maxBatchCopyCount) {
                hasYielded = true;
                cancel("the checkpoint has yielded to a large batch");
                return;
            }
            PageCopy copy = copyPage(array, page);
            if (getCopyBytes() + deltaBytes + PagedArray.PAGE_BYTES <= maxByteCount) {
                copies.add(copy);
                newCopyCount++;
                return;
            }
            try {
                spilledCopies.add(new SpilledCopy(array, page, spillFile.writeBytes(copy.bytes())));
            } catch (UncheckedIOException e) {
                cancel("the store changed faster than the disk could save it, and the relay " + e.getMessage() + ": "
                        + e.getCause());
            }
        }
    }

    private long getCopyBytes() {
        return (long) copies.size() * PagedArray.PAGE_BYTES;
    }

    /** Replaces the excess of the new copies with deltas. No thread may write to the arrays meanwhile. */
    synchronized void compactCopies() {
        long maxCopyBytes = Math.min(MAX_UNCOMPACTED_BYTES, maxByteCount / 4);
        for (int remaining = Math.min(newCopyCount, copies.size());
                remaining > 0 && getCopyBytes() > maxCopyBytes;
                remaining--) {
            PageCopy copy = copies.removeLast();
            byte[] delta = PageDelta.computeDelta(
                    copy.bytes(), arrays.get(copy.array()).getPage(copy.page()));
            if (delta.length > PagedArray.PAGE_BYTES / 2) {
                copies.addFirst(copy);
            } else {
                deltas.get(copy.array()).put(copy.page(), delta);
                deltaBytes += DELTA_OVERHEAD_BYTES + delta.length;
                pendingPages[copy.array()][copy.page()] = true;
                rewatchedPages.get(copy.array()).set(copy.page());
                arrays.get(copy.array()).clearDirtyFlag(copy.page());
            }
        }
        newCopyCount = 0;
        batchCopyCount = 0;
    }

    private PageCopy copyPage(int array, int page) {
        pendingPages[array][page] = false;
        byte[] bytes = arrays.get(array).getPage(page).toArray(ValueLayout.JAVA_BYTE);
        byte[] delta = deltas.get(array).remove(page);
        if (delta != null) {
            deltaBytes -= DELTA_OVERHEAD_BYTES + delta.length;
            PageDelta.applyDelta(delta, bytes);
        }
        return new PageCopy(array, page, bytes);
    }

    private synchronized @Nullable PageCopy takePage() throws IOException {
        if (cancellationReason != null) {
            throw new IOException(cancellationReason);
        }
        if (!copies.isEmpty()) {
            return copies.remove();
        }
        if (!spilledCopies.isEmpty()) {
            SpilledCopy spilled = spilledCopies.remove();
            return new PageCopy(spilled.array(), spilled.page(), spillFile.readBytes(spilled.handle()));
        }
        while (nextArray < pendingPages.length) {
            if (nextPage == pendingPages[nextArray].length) {
                nextArray++;
                nextPage = 0;
            } else if (pendingPages[nextArray][nextPage++]) {
                return copyPage(nextArray, nextPage - 1);
            }
        }
        return null;
    }

    /** Stops preserving pages, and makes an unfinished {@link #writePages} fail. */
    void cancel() {
        cancel("the checkpoint was cancelled");
    }

    private synchronized void cancel(String reason) {
        cancellationReason = reason;
        copies.clear();
        for (Int2ObjectOpenHashMap<byte[]> arrayDeltas : deltas) {
            arrayDeltas.clear();
            arrayDeltas.trim();
        }
        spilledCopies.clear();
        spillFile.close();
    }

    /** Durably writes the pages to frames that {@code previous} does not use, and returns the table of all pages. */
    PageTable writePages(Path path, PageTable previous) throws IOException {
        Map<PagedArray, long[]> locations = new LinkedHashMap<>();
        for (int array = 0; array < pendingPages.length; array++) {
            long[] pages = previous.locations().getOrDefault(arrays.get(array), new long[0]);
            locations.put(arrays.get(array), Arrays.copyOf(pages, pendingPages[array].length));
        }
        BitSet usedFrames = previous.getUsedFrames();
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            ByteWriter run = new ByteWriter();
            int nextFrame = 0;
            for (PageCopy copy = takePage(); copy != null; copy = takePage()) {
                int frame = usedFrames.nextClearBit(nextFrame);
                if (frame != nextFrame || run.size() >= MAX_RUN_BYTES) {
                    file.write(run.getArray(), 0, run.size());
                    run.clear();
                    file.seek((long) frame * PagedArray.PAGE_BYTES);
                }
                run.writeRaw(copy.bytes(), 0, PagedArray.PAGE_BYTES);
                requireNonNull(locations.get(arrays.get(copy.array())))[copy.page()] =
                        PageTable.toLocation(frame, ByteBuffer.wrap(copy.bytes()));
                nextFrame = frame + 1;
            }
            file.write(run.getArray(), 0, run.size());
            FileOperations.syncFile(path, file);
        }
        return new PageTable(locations);
    }
}
