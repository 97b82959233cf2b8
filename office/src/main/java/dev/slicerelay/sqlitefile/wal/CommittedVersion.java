package dev.slicerelay.sqlitefile.wal;

import dev.slicerelay.sqlitefile.PageSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/**
 * The pages of a database as of one commit in its WAL. The caller must keep the WAL from restarting, and checkpoints from copying a
 * later commit: by the write lock, or by a {@link CheckpointExclusion}.
 */
public final class CommittedVersion implements PageSource {
    private static final int CHANGE_COUNTER_OFFSET = 24;
    private static final int PAGE_COUNT_OFFSET = 28;
    private static final int VALID_FOR_OFFSET = 92;

    private final WalFiles files;
    private final PrefetchingFile databaseFile;
    private final WalIndexHeader header;
    private final int pageSize;
    private final ReadAheadFile database;
    private final ReadAheadFile wal;
    private final FrameIndex frames;
    private int pageCount;

    /** The WAL must have a committed frame. */
    public CommittedVersion(WalFiles files, PrefetchingFile databaseFile, WalIndexHeader header) throws IOException {
        header.requireValid();
        this.files = files;
        this.databaseFile = databaseFile;
        this.header = header;
        pageSize = header.getPageSize();
        pageCount = header.getPageCount();
        database = new ReadAheadFile(databaseFile, pageSize, PrefetchingFile.MAX_READ_BYTES);
        wal = new ReadAheadFile(new ReadAheadFile.CachedFile(files.wal()), pageSize, PrefetchingFile.MAX_READ_BYTES);
        frames = new FrameIndex(files.walIndex(), header.getCheckpointedFrameCount(), header.getFrameCount());
        readPageCount();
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
        return WalIndexReader.listPages(files.walIndex(), frame, header.getFrameCount(), skippedFrames);
    }
}
