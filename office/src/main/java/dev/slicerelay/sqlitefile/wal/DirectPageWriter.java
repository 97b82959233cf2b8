package dev.slicerelay.sqlitefile.wal;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.sqlitefile.ShadowEditor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;

/**
 * Writes pages straight into unused parts of the database file, in runs. Each run goes to the disk at once, so the disk works while
 * the merge computes, and the final sync has little to wait for. So has the sync of an application, since the bytes in flight are
 * bounded. Not thread-safe.
 */
public final class DirectPageWriter implements ShadowWriter {
    private static final int RUN_BYTES = 1024 * 1024;
    private static final long MAX_IN_FLIGHT_BYTES = 3L * 1024 * 1024;

    private static final BufferPool BUFFERS = new BufferPool(RUN_BYTES);

    private final WalFiles files;
    private final PrefetchingFile source;
    private final NativeFile file;
    private final CheckpointExclusion exclusion;
    private final int pageSize;
    private final long initialLength;
    private final Queue<Range> inFlightRanges = new ArrayDeque<>();
    // Leaves and interior pages are allocated from different runs.
    private Run latestRun = new Run();
    private Run otherRun = new Run();

    private ReadAheadFile reader;
    private boolean isReaderStale;
    private long inFlightBytes;
    private int lastPageNumber;
    private boolean isSynced = true;
    private boolean closed;

    private record Range(long offset, int length) {}

    /** Consecutive pages that have not been written yet. */
    private final class Run {
        final ByteBuffer buffer = BUFFERS.acquireBuffer();
        int start;
        int end;

        boolean tryReadPage(int pageNumber, byte[] target) {
            boolean isContained = pageNumber >= start && pageNumber < end;
            if (isContained) {
                buffer.get((pageNumber - start) * pageSize, target, 0, pageSize);
            }
            return isContained;
        }
    }

    public DirectPageWriter(WalFiles files, PrefetchingFile source, CheckpointExclusion exclusion, int pageSize)
            throws IOException {
        this.files = files;
        this.source = source;
        this.exclusion = exclusion;
        this.pageSize = pageSize;
        file = source.getFile();
        initialLength = files.database().length();
        reader = createReader();
    }

    private ReadAheadFile createReader() {
        return new ReadAheadFile(source, pageSize, PrefetchingFile.MAX_READ_BYTES);
    }

    @Override
    public ShadowEditor.Usage readUsage(CommittedVersion base) throws IOException {
        exclusion.expireSnapshots(base.getFrameCount());
        int oldestFrame = exclusion.findOldestSnapshot(base.getFrameCount(), true);
        // An older snapshot has more pages than the base if a VACUUM lies between them.
        long maxPageCount = oldestFrame < base.getFrameCount() ? Math.ceilDiv(initialLength, pageSize) : 0;
        return new ShadowEditor.Usage(
                base.listWrittenPages(0, getOwnFrames()),
                base.listWrittenPages(oldestFrame, getOwnFrames()),
                Math.clamp(maxPageCount, 0, Integer.MAX_VALUE));
    }

    @Override
    public BitSet getOwnFrames() {
        return new BitSet();
    }

    @Override
    public int getLastPageNumber() {
        return lastPageNumber;
    }

    @Override
    public void writePage(int pageNumber, byte[] content) throws IOException {
        if (pageNumber != latestRun.end) {
            Run run = otherRun;
            otherRun = latestRun;
            latestRun = run;
            if (pageNumber != run.end) {
                flushRun(run);
                run.start = pageNumber;
                run.end = pageNumber;
            }
        }
        Run run = latestRun;
        run.buffer.put((run.end++ - run.start) * pageSize, content, 0, pageSize);
        lastPageNumber = Math.max(lastPageNumber, pageNumber);
        if ((long) pageNumber * pageSize % RUN_BYTES == 0) {
            flushRun(run);
        }
    }

    private void flushRun(Run run) throws IOException {
        if (run.start == run.end) {
            return;
        }
        Range range = new Range((run.start - 1L) * pageSize, (run.end - run.start) * pageSize);
        isSynced = false;
        isReaderStale = true;
        exclusion.runWhileHeld(() -> file.writeBytes(range.offset(), run.buffer, range.length()));
        run.start = run.end;
        file.startWriteback(range.offset(), range.length());
        inFlightRanges.add(range);
        inFlightBytes += range.length();
        while (inFlightBytes > MAX_IN_FLIGHT_BYTES) {
            Range oldest = inFlightRanges.remove();
            inFlightBytes -= oldest.length();
            file.awaitWriteback(oldest.offset(), oldest.length());
        }
    }

    @Override
    public void readPage(int pageNumber, byte[] target) throws IOException {
        if (!latestRun.tryReadPage(pageNumber, target) && !otherRun.tryReadPage(pageNumber, target)) {
            if (isReaderStale) {
                isReaderStale = false;
                reader = createReader();
            }
            reader.readPage((pageNumber - 1L) * pageSize, target);
        }
    }

    @Override
    public void syncPages() throws IOException {
        flushRun(otherRun);
        flushRun(latestRun);
        if (!isSynced) {
            // A failed writeback is reported to each descriptor once, so this one must not keep it for the next merge.
            file.awaitWriteback(0, 0);
            FileOperations.syncFile(file.getPath(), files.database());
            isSynced = true;
            inFlightRanges.clear();
            inFlightBytes = 0;
        }
    }

    @Override
    public void includePages(WalTransaction transaction) throws IOException {
        exclusion.runWhileHeld(() -> transaction.includeFilePages(lastPageNumber));
    }

    @Override
    public void discardPages() throws IOException {
        if ((long) lastPageNumber * pageSize > initialLength && exclusion.isHeld()) {
            exclusion.runWhileHeld(() -> file.truncateFile(initialLength));
        }
    }

    /** Releases the buffers without writing them. */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            BUFFERS.releaseBuffer(latestRun.buffer);
            BUFFERS.releaseBuffer(otherRun.buffer);
        }
    }
}
