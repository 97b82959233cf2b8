package dev.slicerelay.store;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.ByteWriter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy-on-write snapshot of the modified pages. The writer thread creates it and continues; before it first changes a
 * page that the checkpoint thread has not yet taken, it queues a copy. It waits only while that bounded queue is full.
 */
final class PageSnapshot {
    private static final long MAX_COPIES =
            Math.min(Runtime.getRuntime().maxMemory() / 8, 256L << 20) / PagedArray.PAGE_BYTES;
    private static final int MAX_RUN_BYTES = 256 << 10;

    private record PageCopy(int array, int page, byte[] bytes) {}

    private final List<PagedArray> arrays;
    private final boolean[][] includedPages;
    private final boolean[][] pendingPages;
    private final Deque<PageCopy> copies = new ArrayDeque<>();
    private int nextArray;
    private int nextPage;
    private boolean isCancelled;

    /** Takes the modified pages and those of {@code failed}, the previous snapshot if its checkpoint did not commit. */
    PageSnapshot(List<PagedArray> arrays, @Nullable PageSnapshot failed) {
        this.arrays = arrays;
        includedPages = new boolean[arrays.size()][];
        Arrays.setAll(includedPages, array -> arrays.get(array).takeDirtyPages(page -> preservePage(array, page)));
        for (int array = 0; failed != null && array < includedPages.length; array++) {
            for (int page = 0; page < failed.includedPages[array].length; page++) {
                includedPages[array][page] |= failed.includedPages[array][page];
            }
        }
        pendingPages = Arrays.stream(includedPages).map(boolean[]::clone).toArray(boolean[][]::new);
    }

    private synchronized void preservePage(int array, int page) {
        while (!isCancelled && page < pendingPages[array].length && pendingPages[array][page]) {
            if (copies.size() < MAX_COPIES) {
                copies.add(copyPage(array, page));
                return;
            }
            try {
                wait();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                cancel();
            }
        }
    }

    private PageCopy copyPage(int array, int page) {
        pendingPages[array][page] = false;
        return new PageCopy(array, page, arrays.get(array).getPage(page).toArray(ValueLayout.JAVA_BYTE));
    }

    private synchronized @Nullable PageCopy takePage() throws IOException {
        if (isCancelled) {
            throw new IOException("the checkpoint was cancelled");
        }
        if (!copies.isEmpty()) {
            notifyAll();
            return copies.remove();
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
    synchronized void cancel() {
        isCancelled = true;
        copies.clear();
        notifyAll();
    }

    /** Durably writes the pages to frames that {@code previous} does not use, and returns the table of all pages. */
    PageTable writePages(Path path, PageTable previous) throws IOException {
        List<long[]> locations = new ArrayList<>();
        for (int array = 0; array < pendingPages.length; array++) {
            long[] pages = previous.locations().isEmpty()
                    ? new long[0]
                    : previous.locations().get(array);
            locations.add(Arrays.copyOf(pages, pendingPages[array].length));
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
                locations.get(copy.array())[copy.page()] = PageTable.toLocation(frame, ByteBuffer.wrap(copy.bytes()));
                nextFrame = frame + 1;
            }
            file.write(run.getArray(), 0, run.size());
            FileOperations.syncFile(path, file);
        }
        return new PageTable(locations);
    }
}
