package dev.slicerelay.sqlitefile.wal;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.sqlitefile.PageTransaction;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Appends a transaction to a WAL (https://sqlite.org/walformat.html) while the caller holds the database's write lock.
 *
 * <p>Readers ignore frames after the one that the wal-index header names, and a recovery ignores those after the last commit
 * frame. So the order is: all other frames and the index entries, the commit frame, a sync, and the header. Between the commit
 * frame and the header the outcome is in doubt: the transaction is invisible, but a recovery may still find it.
 */
public final class WalTransaction implements PageTransaction, Closeable {
    /** The magic string, page size, format versions and payload fractions. */
    private static final int CONSTANT_HEADER_BYTES = 24;

    private static final int CHANGE_COUNTER_OFFSET = 24;
    private static final int PAGE_COUNT_OFFSET = 28;
    private static final int VALID_FOR_OFFSET = 92;
    private static final int LOCK_BYTE_OFFSET = 1 << 30;

    private final BooleanSupplier isLocked;
    private final int pageSize;
    private final int lockBytePage;
    private final CommittedVersion base;
    private final FrameWriter log;
    private final WalIndexWriter index;
    private final FrameTable frames;
    private final byte[] initialFirstPage;
    private WalIndexHeader header;
    private int filePageCount;
    private State state = State.OPEN;
    private @Nullable WalIndexHeader publishedHeader;

    private enum State {
        OPEN,
        /** An operation is running or has failed, or the transaction was closed without a commit frame. */
        UNUSABLE,
        SYNCING,
        SYNCED
    }

    /** The WAL must have a committed frame. Nothing is written once {@code isLocked} returns false. */
    public WalTransaction(WalFiles files, PrefetchingFile databaseFile, BooleanSupplier isLocked) throws IOException {
        this.isLocked = isLocked;
        header = WalIndexHeader.readHeader(files.walIndex());
        base = new CommittedVersion(files, databaseFile, header);
        pageSize = header.getPageSize();
        lockBytePage = getLockBytePage(pageSize);
        frames = new FrameTable(requireNonNull(files.walPath().getParent()));
        initialFirstPage = new byte[pageSize];
        base.readPage(1, initialFirstPage);
        index = new WalIndexWriter(files.walIndex(), header);
        log = new FrameWriter(files, header);
    }

    static int getLockBytePage(int pageSize) {
        return LOCK_BYTE_OFFSET / pageSize + 1;
    }

    @Override
    public CommittedVersion getBase() {
        return base;
    }

    /**
     * Lets the commit include the durable pages up to {@code pageCount} without writing them. The caller must hold
     * the checkpoint lock, and must not shorten the file afterwards.
     *
     * <p>A checkpoint truncates the file to the page count of the wal-index. If this process died before publishing its commit, a
     * later recovery would find the commit without those pages. So the count is raised first. SQLite still takes the size of the
     * database from page 1.
     */
    void includeFilePages(int pageCount) throws IOException {
        requireOpen();
        filePageCount = pageCount;
        if (pageCount > header.getPageCount()) {
            header = header.createSuccessor(header.getFrameCount(), pageCount, header.getFrameChecksum());
            index.publishHeader(header);
        }
    }

    @Override
    public int getPageSize() {
        return pageSize;
    }

    @Override
    public int getPageCount() {
        return base.getPageCount();
    }

    @Override
    public void readPage(int pageNumber, byte[] target) throws IOException {
        requireOpen();
        int frame = frames.getFrame(pageNumber);
        if (frame == 0) {
            base.readPage(pageNumber, target);
        } else {
            log.readPage(frame, target);
        }
    }

    @Override
    public void prefetchPages(BitSet pages, int start, int count) {
        base.prefetchPages(pages, start, count);
    }

    @Override
    public void declareGroups(List<BitSet> groups) {
        base.declareGroups(groups);
    }

    @Override
    public void writePage(int pageNumber, byte[] content) throws IOException {
        requireOpen();
        state = State.UNUSABLE;
        if (pageNumber < 1 || pageNumber == lockBytePage) {
            throw new IOException("cannot write page " + pageNumber);
        }
        log.appendFrame(pageNumber, content, 0);
        index.appendEntry(pageNumber);
        frames.putFrame(pageNumber, log.getFrameCount());
        state = State.OPEN;
    }

    /** The header in page 1 must have {@code pageCount}, and every added page must have been written or included. */
    @Override
    public void commitPages(int pageCount) throws IOException {
        byte[] firstPage = new byte[pageSize];
        readPage(1, firstPage);
        state = State.UNUSABLE;
        requireAddedPages(pageCount);
        completeDatabaseHeader(firstPage, pageCount);
        log.flushFrames();
        index.appendEntry(1);
        index.flushRegion();
        log.appendFrame(1, firstPage, pageCount);
        WalIndexHeader next = header.createSuccessor(log.getFrameCount(), pageCount, log.getChecksum());
        state = State.SYNCING;
        log.syncFrames();
        state = State.SYNCED;
        index.publishHeader(next);
        publishedHeader = next;
    }

    private void requireAddedPages(int pageCount) throws IOException {
        for (int pageNumber = pageCount; pageNumber > Math.max(getPageCount(), filePageCount); pageNumber--) {
            if (pageNumber != lockBytePage && frames.getFrame(pageNumber) == 0) {
                throw new IOException("added page " + pageNumber + " of " + pageCount + " was not written");
            }
        }
    }

    private void completeDatabaseHeader(byte[] firstPage, int pageCount) throws IOException {
        ByteBuffer fields = ByteBuffer.wrap(firstPage);
        if (!Arrays.equals(firstPage, 0, CONSTANT_HEADER_BYTES, initialFirstPage, 0, CONSTANT_HEADER_BYTES)) {
            throw new IOException("the transaction changes the file format in page 1");
        }
        if (pageCount < 1 || fields.getInt(PAGE_COUNT_OFFSET) != pageCount) {
            throw new IOException(
                    "page 1 has a page count of " + fields.getInt(PAGE_COUNT_OFFSET) + ", expected " + pageCount);
        }
        int changeCounter = ByteBuffer.wrap(initialFirstPage).getInt(CHANGE_COUNTER_OFFSET) + 1;
        fields.putInt(CHANGE_COUNTER_OFFSET, changeCounter).putInt(VALID_FOR_OFFSET, changeCounter);
    }

    private void requireOpen() throws IOException {
        if (state != State.OPEN) {
            throw new IOException("the page transaction has ended or failed");
        }
        if (!isLocked.getAsBoolean()) {
            throw new IOException("the write lock was released during the page transaction");
        }
    }

    /** Returns null unless the transaction has committed. */
    public @Nullable WalIndexHeader getPublishedHeader() {
        return publishedHeader;
    }

    /** Returns whether the commit failed at a point from which a recovery may complete it. */
    public boolean isInDoubt() {
        return publishedHeader == null && (state == State.SYNCING || state == State.SYNCED);
    }

    /**
     * Must precede the release of the write lock. Frames whose sync has failed are discarded too: a recovery would find them in
     * the page cache, although they may never reach the disk.
     */
    @Override
    public void close() throws IOException {
        try (frames;
                log) {
            if (state == State.OPEN) {
                state = State.UNUSABLE;
            }
            if (state != State.SYNCED && isLocked.getAsBoolean()) {
                log.discardFrames();
            }
        }
    }
}
