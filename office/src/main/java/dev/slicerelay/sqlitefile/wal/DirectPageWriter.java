package dev.slicerelay.sqlitefile.wal;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.sqlitefile.ShadowEditor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Writes pages straight into unused parts of the database file, in runs. One batch of runs goes to the disk while the merge computes
 * the next. So the final sync has little to wait for, and neither has that of an application. Not thread-safe.
 */
public final class DirectPageWriter implements ShadowWriter {
    private static final int RUN_BYTES = 256 * 1024;

    private static final BufferPool BUFFERS = new BufferPool(RUN_BYTES);

    private final WalFiles files;
    private final PrefetchingFile source;
    private final NativeFile file;
    private final CheckpointExclusion exclusion;
    private final int pageSize;
    private final long initialLength;
    private final List<Range> dirtyRanges = new ArrayList<>();
    private List<Range> inFlightRanges = List.of();
    private final Run leafRun = new Run();
    private final Run interiorRun = new Run();

    private ReadAheadFile reader;
    private boolean isReaderStale;
    private long dirtyBytes;
    private int lastPageNumber;
    private boolean isSynced = true;
    private boolean closed;

    private record Range(long offset, int length) {
        long getEndOffset() {
            return offset + length;
        }
    }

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
    public void writePage(int pageNumber, byte[] content, boolean isInterior) throws IOException {
        Run run = isInterior ? interiorRun : leafRun;
        if (pageNumber != run.end) {
            flushRun(run);
            run.start = pageNumber;
            run.end = pageNumber;
        }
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
        boolean isAdjacent = !dirtyRanges.isEmpty() && dirtyRanges.getLast().getEndOffset() == range.offset();
        Range first = isAdjacent ? dirtyRanges.removeLast() : range;
        dirtyRanges.add(new Range(first.offset(), (int) (range.getEndOffset() - first.offset())));
        dirtyBytes += range.length();
        if (dirtyBytes >= source.getBudget().getByteCount()) {
            for (Range previous : inFlightRanges) {
                file.awaitWriteback(previous.offset(), previous.length());
            }
            inFlightRanges = List.copyOf(dirtyRanges);
            dirtyRanges.clear();
            dirtyBytes = 0;
            for (Range next : inFlightRanges) {
                file.startWriteback(next.offset(), next.length());
            }
        }
    }

    @Override
    public void readPage(int pageNumber, byte[] target) throws IOException {
        if (!leafRun.tryReadPage(pageNumber, target) && !interiorRun.tryReadPage(pageNumber, target)) {
            if (isReaderStale) {
                isReaderStale = false;
                reader = createReader();
            }
            reader.readPage((pageNumber - 1L) * pageSize, target);
        }
    }

    @Override
    public void syncPages() throws IOException {
        flushRun(interiorRun);
        flushRun(leafRun);
        if (!isSynced) {
            // A failed writeback is reported to each descriptor once, so this one must not keep it for the next merge.
            file.awaitWriteback(0, 0);
            FileOperations.syncFile(file.getPath(), files.database());
            isSynced = true;
            inFlightRanges = List.of();
            dirtyRanges.clear();
            dirtyBytes = 0;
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
            BUFFERS.releaseBuffer(leafRun.buffer);
            BUFFERS.releaseBuffer(interiorRun.buffer);
        }
    }
}
