package dev.slicerelay.sqlitefile.wal;

import dev.slicerelay.sqlitefile.PageSource;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/**
 * The pages of a database as of one commit in its WAL. The caller must keep the WAL from restarting, and checkpoints from copying a
 * later commit: by the write lock, by a {@link CheckpointExclusion}, or by a read transaction.
 */
public final class CommittedVersion implements PageSource {
    private static final int CHANGE_COUNTER_OFFSET = 24;
    private static final int PAGE_COUNT_OFFSET = 28;
    private static final int VALID_FOR_OFFSET = 92;

    private final ReadAheadFile.Source walIndex;
    private final PrefetchingFile databaseFile;
    private final WalIndexHeader header;
    private final int pageSize;
    private final ReadAheadFile database;
    private final ReadAheadFile wal;
    private final FrameIndex frames;
    private int pageCount;

    /** The WAL must have a committed frame. */
    public CommittedVersion(WalFiles files, PrefetchingFile databaseFile, WalIndexHeader header) throws IOException {
        this(
                databaseFile,
                files.wal(),
                new ReadAheadFile.CachedFile(files.walIndex()),
                requireValid(header),
                header.getPageSize(),
                header.getPageCount());
        readPageCount();
    }

    private CommittedVersion(
            PrefetchingFile databaseFile,
            RandomAccessFile walFile,
            ReadAheadFile.Source walIndex,
            WalIndexHeader header,
            int pageSize,
            int pageCount)
            throws IOException {
        this.walIndex = walIndex;
        this.databaseFile = databaseFile;
        this.header = header;
        this.pageSize = pageSize;
        this.pageCount = pageCount;
        database = new ReadAheadFile(databaseFile, pageSize, PrefetchingFile.MAX_READ_BYTES);
        wal = new ReadAheadFile(new ReadAheadFile.CachedFile(walFile), pageSize, PrefetchingFile.MAX_READ_BYTES);
        frames = new FrameIndex(walIndex, header.getCheckpointedFrameCount(), header.getFrameCount());
    }

    /** Returns the version of an open read transaction, whose WAL may be empty. Only the result may use {@code wal}. */
    public static CommittedVersion forReader(
            PrefetchingFile databaseFile,
            RandomAccessFile wal,
            NativeFile walIndex,
            WalIndexHeader header,
            int pageSize,
            int pageCount)
            throws IOException {
        if (!header.isConsistent()) {
            throw new IOException("the wal-index header is being changed");
        }
        return new CommittedVersion(
                databaseFile, wal, new ReadAheadFile.SharedFile(walIndex), header, pageSize, pageCount);
    }

    private static WalIndexHeader requireValid(WalIndexHeader header) throws IOException {
        header.requireValid();
        return header;
    }

    /** The wal-index has a greater count than page 1 while a {@link ShadowWriter} has appended pages, and after it was killed. */
    private void readPageCount() throws IOException {
        byte[] firstPage = new byte[pageSize];
        readPage(1, firstPage);
        ByteBuffer fields = ByteBuffer.wrap(firstPage);
        if (fields.getInt(CHANGE_COUNTER_OFFSET) == fields.getInt(VALID_FOR_OFFSET)
                && fields.getInt(PAGE_COUNT_OFFSET) > 0) {
            pageCount = Math.min(pageCount, fields.getInt(PAGE_COUNT_OFFSET));
        }
    }

    public int getFrameCount() {
        return header.getFrameCount();
    }

    @Override
    public int getPageSize() {
        return pageSize;
    }

    @Override
    public int getPageCount() {
        return pageCount;
    }

    /** A concurrent checkpoint changes only pages that have a frame, and those are not read from the database file. */
    @Override
    public void readPage(int pageNumber, byte[] target) throws IOException {
        if (pageNumber < 1 || pageNumber > pageCount) {
            throw new IOException("cannot read page " + pageNumber + " of " + pageCount);
        }
        int frame = frames.getFrame(pageNumber);
        if (frame != 0) {
            wal.readPage(FrameWriter.getEndOffset(frame, pageSize) - pageSize, target);
        } else if (!databaseFile.tryReadStreamedPage(pageNumber, target)) {
            database.readPage((pageNumber - 1L) * pageSize, target);
        }
    }

    @Override
    public void prefetchPages(BitSet pages, int start, int count) {
        databaseFile.requestNextPages(pages, start, count, pageSize);
    }

    @Override
    public void declareGroups(List<BitSet> groups) {
        databaseFile.declareGroups(groups, pageSize);
    }

    /** Returns the pages that this version's commits have written after {@code frame}, except in {@code skippedFrames}. */
    public BitSet listWrittenPages(int frame, BitSet skippedFrames) throws IOException {
        return WalIndexReader.listPages(walIndex, frame, header.getFrameCount(), skippedFrames);
    }
}
