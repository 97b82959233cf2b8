package dev.slicerelay.sqlitefile.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a group of pages in the order of the file, one window ahead of its caller. A window that is not in the page cache bypasses
 * it, which takes a tenth of the CPU time (journal/merge-cpu.md). Not thread-safe.
 */
final class PageStream {
    private static final Logger LOG = LoggerFactory.getLogger(PageStream.class);
    private static final int FIRST_WINDOW_BYTES = 256 * 1024;

    /** Testing an uncached window costs another disk request, so the result stands for this many. */
    private static final int WINDOWS_PER_TEST = 8;

    /** The pages must not change until {@link #close}. */
    final BitSet pages;

    private final NativeFile file;
    private final IoThread thread;
    private final IoBudget budget;
    private final DiskSpeed speed;
    private final int pageSize;
    private int windowBytes = FIRST_WINDOW_BYTES;
    /** The next windows that count as uncached. Only the reading thread uses it. */
    private int untestedCount;

    /** A part of a window. */
    private final byte[] copy;

    private long copyOffset;
    private int copyLength;

    private Window current = new Window();
    private Window next = new Window();

    private static final class Window {
        final ByteBuffer buffer = BufferPool.WINDOWS.acquireBuffer();
        long startOffset;
        long endOffset;

        /** The result of the read, which is shorter than the window at the end of the file and after an error. */
        int byteCount;

        /** The duration of a read past the page cache, or 0. */
        long directNanos;

        boolean containsOffset(long offset) {
            return offset >= startOffset && offset < endOffset;
        }
    }

    /** Starts to read at the first of {@code pages} from {@code firstPageNumber} on. */
    PageStream(
            NativeFile file,
            IoThread thread,
            IoBudget budget,
            DiskSpeed speed,
            int pageSize,
            BitSet pages,
            int firstPageNumber)
            throws IOException {
        this.file = file;
        this.thread = thread;
        this.budget = budget;
        this.speed = speed;
        this.pageSize = pageSize;
        this.pages = pages;
        copy = new byte[Math.max(pageSize, BufferPool.COPY_BYTES)];
        requestWindow(firstPageNumber);
    }

    /** Returns false if the page is not in one of the two windows. */
    boolean tryReadPage(int pageNumber, byte[] target) throws IOException {
        long offset = (pageNumber - 1L) * pageSize;
        if (!pages.get(pageNumber) || !(current.containsOffset(offset) || tryAdvance(offset))) {
            return false;
        }
        int index = (int) (offset - current.startOffset);
        if (index + pageSize > current.byteCount) {
            return false;
        }
        if (offset < copyOffset || offset + pageSize > copyOffset + copyLength) {
            copyOffset = offset;
            copyLength = Math.min(copy.length, current.byteCount - index);
            current.buffer.get(index, copy, 0, copyLength);
        }
        System.arraycopy(copy, (int) (offset - copyOffset), target, 0, pageSize);
        return true;
    }

    private boolean tryAdvance(long offset) throws IOException {
        if (!next.containsOffset(offset)) {
            return false;
        }
        thread.awaitAction();
        Window consumed = current;
        current = next;
        next = consumed;
        if (current.directNanos > 0) {
            speed.recordRead(current.byteCount, current.directNanos, budget.getMergeCount());
        }
        windowBytes = BufferPool.WINDOW_BYTES;
        requestWindow((int) (current.endOffset / pageSize) + 1);
        return true;
    }

    private void requestWindow(int firstPageNumber) throws IOException {
        Window window = next;
        window.endOffset = 0;
        window.byteCount = 0;
        int start = pages.nextSetBit(firstPageNumber);
        if (start < 0 || speed.isSlow()) {
            return;
        }
        window.startOffset = DirectFile.alignDown((start - 1L) * pageSize);
        int limit = (int) Math.min((window.startOffset + windowBytes) / pageSize + 1, Integer.MAX_VALUE);
        int end = PrefetchingFile.findRequestEnd(pages, start, limit, pageSize);
        window.endOffset = DirectFile.alignUp((end - 1L) * pageSize);
        thread.startAction(() -> readWindow(window));
    }

    private boolean isCached(Window window) {
        if (untestedCount > 0) {
            untestedCount--;
            return false;
        }
        boolean isCached = file.isCached(window.startOffset);
        untestedCount = isCached ? 0 : WINDOWS_PER_TEST - 1;
        return isCached;
    }

    private void readWindow(Window window) {
        int length = (int) (window.endOffset - window.startOffset);
        try {
            long startNanos = System.nanoTime();
            int count = isCached(window) ? -1 : file.tryReadDirect(window.startOffset, window.buffer, length);
            window.directNanos = count > 0 ? System.nanoTime() - startNanos : 0;
            window.byteCount = count >= 0 ? count : file.readBytes(window.startOffset, window.buffer, length);
        } catch (IOException e) {
            LOG.debug("Cannot read ahead at offset {}; the pages are read singly", window.startOffset, e);
        }
    }

    /** Waits for the last read. No other call may follow. */
    void close() {
        thread.discardAction();
        BufferPool.WINDOWS.releaseBuffer(current.buffer);
        BufferPool.WINDOWS.releaseBuffer(next.buffer);
    }
}
