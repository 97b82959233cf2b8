package dev.slicerelay.sqlitefile.wal;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.sqlitefile.ShadowEditor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes pages straight into unused parts of the database file, in runs. One batch of runs goes to the disk while the merge computes
 * the next. So the final sync has little to wait for, and neither has that of an application. Not thread-safe.
 *
 * <p>Long runs of index leaves bypass the page cache: they are most of a merge's bytes, and live deliveries seldom read them. No
 * other write runs meanwhile, because a dirty block in the same folio would keep the kernel from dropping a stale copy.
 */
public final class DirectPageWriter implements ShadowWriter {
    private static final int CACHED_RUN_BYTES = 256 * 1024;
    private static final int MIN_DIRECT_BYTES = 64 * 1024;
    private static final BufferPool INTERIOR_BUFFERS = new BufferPool(CACHED_RUN_BYTES);

    private final WalFiles files;
    private final PrefetchingFile source;
    private final NativeFile file;
    private final CheckpointExclusion exclusion;
    private final int pageSize;
    private final long initialLength;
    private final List<Range> dirtyRanges = new ArrayList<>();
    private List<Range> inFlightRanges = List.of();
    private final Run leafRun = new Run(BufferPool.WINDOWS.acquireBuffer());
    private final Run interiorRun = new Run(INTERIOR_BUFFERS.acquireBuffer());
    private final IoThread directThread;
    private final BitSet writtenLeaves = new BitSet();
    /** The source of the last direct write. */
    private @Nullable ByteBuffer directBuffer;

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

    /** Consecutive pages that have not been written yet. The buffer starts at the start of a block. */
    private final class Run {
        ByteBuffer buffer;
        long bufferOffset;
        int start;
        int end;
        boolean isDirect;

        /** The last pages, which the buffer does not have yet. */
        private byte[] tail = new byte[0];

        private int tailLength;

        Run(ByteBuffer buffer) {
            this.buffer = buffer;
        }

        int getIndex(int pageNumber) {
            return (int) ((pageNumber - 1L) * pageSize - bufferOffset);
        }

        void appendPage(byte[] content) {
            if (tailLength == tail.length) {
                copyTail();
                tail = tail.length > 0 ? tail : new byte[Math.max(pageSize, BufferPool.COPY_BYTES)];
            }
            System.arraycopy(content, 0, tail, tailLength, pageSize);
            tailLength += pageSize;
            end++;
        }

        void copyTail() {
            if (tailLength > 0) {
                buffer.put(getIndex(end) - tailLength, tail, 0, tailLength);
                tailLength = 0;
            }
        }

        boolean tryReadPage(int pageNumber, byte[] target) {
            boolean isContained = pageNumber >= start && pageNumber < end;
            if (isContained) {
                copyTail();
                buffer.get(getIndex(pageNumber), target, 0, pageSize);
            }
            return isContained;
        }
    }

    public DirectPageWriter(WalFiles files, PrefetchingFile source, CheckpointExclusion exclusion, int pageSize)
            throws IOException {
        this.files = files;
        this.source = source;
        directThread = new IoThread("page-write", source.getBudget());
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
    public void writePage(int pageNumber, byte[] content, PageKind kind) throws IOException {
        Run run = kind == PageKind.INTERIOR ? interiorRun : leafRun;
        if (pageNumber != run.end) {
            flushRun(run);
        }
        if (run.start == run.end) {
            run.start = pageNumber;
            run.end = pageNumber;
            run.bufferOffset = DirectFile.alignDown((pageNumber - 1L) * pageSize);
            run.isDirect = kind == PageKind.INDEX_LEAF && !source.isDiskSlow();
        }
        int index = run.getIndex(run.end);
        run.appendPage(content);
        lastPageNumber = Math.max(lastPageNumber, pageNumber);
        if (run.isDirect
                ? index + pageSize >= BufferPool.WINDOW_BYTES
                : ((long) pageNumber * pageSize & (CACHED_RUN_BYTES - 1)) == 0) {
            flushRun(run);
        }
    }

    private void flushRun(Run run) throws IOException {
        if (run.start == run.end) {
            return;
        }
        run.copyTail();
        directThread.awaitAction();
        isSynced = false;
        isReaderStale = true;
        int startIndex = run.getIndex(run.start);
        int endIndex = run.getIndex(run.end);
        int directStart = (int) DirectFile.alignUp(startIndex);
        int directEnd = (int) DirectFile.alignDown(endIndex);
        if (run.isDirect && directEnd - directStart >= MIN_DIRECT_BYTES) {
            writeCached(run, startIndex, directStart);
            writeCached(run, directEnd, endIndex);
            startDirectWrite(run, directStart, directEnd);
            writtenLeaves.set(run.start, run.end);
        } else {
            writeCached(run, startIndex, endIndex);
        }
        run.start = run.end;
    }

    private void startDirectWrite(Run run, int startIndex, int endIndex) throws IOException {
        ByteBuffer filled = run.buffer;
        run.buffer = directBuffer != null ? directBuffer : BufferPool.WINDOWS.acquireBuffer();
        directBuffer = filled;
        long offset = run.bufferOffset + startIndex;
        ByteBuffer bytes = filled.slice(startIndex, endIndex - startIndex);
        directThread.startAction(() -> exclusion.runWhileHeld(() -> {
            if (!file.tryWriteDirect(offset, bytes, bytes.capacity())) {
                file.writeBytes(offset, bytes, bytes.capacity());
                file.awaitWriteback(offset, bytes.capacity());
            }
        }));
    }

    private void releaseDirectBuffer() {
        if (directBuffer != null) {
            BufferPool.WINDOWS.releaseBuffer(directBuffer);
            directBuffer = null;
        }
    }

    private void writeCached(Run run, int startIndex, int endIndex) throws IOException {
        if (startIndex == endIndex) {
            return;
        }
        Range range = new Range(run.bufferOffset + startIndex, endIndex - startIndex);
        exclusion.runWhileHeld(
                () -> file.writeBytes(range.offset(), run.buffer.slice(startIndex, range.length()), range.length()));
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
                directThread.awaitAction();
                source.declareWrittenGroup(writtenLeaves);
                reader = createReader();
            }
            if (!source.tryReadWrittenPage(writtenLeaves, pageNumber, target)) {
                reader.readPage((pageNumber - 1L) * pageSize, target);
            }
        }
    }

    @Override
    public void syncPages() throws IOException {
        flushRun(interiorRun);
        flushRun(leafRun);
        directThread.awaitAction();
        releaseDirectBuffer();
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
        directThread.discardAction();
        if ((long) lastPageNumber * pageSize > initialLength && exclusion.isHeld()) {
            exclusion.runWhileHeld(() -> file.truncateFile(initialLength));
        }
    }

    /** Releases the buffers without writing them. */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            directThread.discardAction();
            BufferPool.WINDOWS.releaseBuffer(leafRun.buffer);
            INTERIOR_BUFFERS.releaseBuffer(interiorRun.buffer);
            releaseDirectBuffer();
        }
    }
}
