package dev.slicerelay.sqlitefile.wal;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.sqlitefile.ConflictException;
import dev.slicerelay.sqlitefile.ShadowEditor;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes unused pages to the WAL in small commits, each of which holds the write lock for milliseconds. A program that ships the WAL
 * sees every page, and a reader with an old snapshot keeps its versions. The cost is that a checkpoint writes each page again.
 *
 * <p>Such a commit changes no content. It raises the page count of the WAL but not that of page 1, which SQLite goes by.
 */
public final class StagedPageWriter implements ShadowWriter {
    private static final int BATCH_BYTES = 1024 * 1024;
    /** A committed frame cannot be taken back, so the pages must not fill the disk for other writers. */
    private static final long MIN_USABLE_BYTES = 32L * 1024 * 1024;

    private final WalFiles files;
    private final PrefetchingFile databaseFile;
    private final CheckpointExclusion exclusion;
    private final int pageSize;
    private final Path directory;
    private final byte[] zeros;
    private final FrameTable frames;
    private final BitSet ownFrames = new BitSet();
    /** The pages that other connections have written since the base, up to {@link #examinedFrameCount}. */
    private final BitSet takenPages = new BitSet();

    private final byte[][] buffers;
    /** The elements of {@link #buffers} that have a page, by its number. */
    private final Map<Integer, byte[]> batch = new LinkedHashMap<>();

    /** Has each page that another connection took before it was written, at its offset in the database. */
    private @Nullable FileChannel displacedFile;

    private ReadAheadFile reader;
    private int examinedFrameCount;
    private int lastPageNumber;
    private boolean isSynced = true;

    public StagedPageWriter(WalFiles files, PrefetchingFile databaseFile, CheckpointExclusion exclusion, int pageSize) {
        this.files = files;
        this.databaseFile = databaseFile;
        this.exclusion = exclusion;
        this.pageSize = pageSize;
        directory = requireNonNull(files.walPath().getParent());
        zeros = new byte[pageSize];
        frames = new FrameTable(directory);
        buffers = new byte[BATCH_BYTES / pageSize][pageSize];
        reader = createReader();
    }

    private ReadAheadFile createReader() {
        return new ReadAheadFile(new ReadAheadFile.CachedFile(files.wal()), pageSize, PrefetchingFile.MAX_READ_BYTES);
    }

    @Override
    public ShadowEditor.Usage readUsage(CommittedVersion base) {
        examinedFrameCount = base.getFrameCount();
        return new ShadowEditor.Usage(new BitSet(), new BitSet(), 0);
    }

    @Override
    public BitSet getOwnFrames() {
        return ownFrames;
    }

    @Override
    public int getLastPageNumber() {
        return lastPageNumber;
    }

    @Override
    public void writePage(int pageNumber, byte[] content, PageKind kind) throws IOException {
        byte[] buffer = buffers[batch.size()];
        System.arraycopy(content, 0, buffer, 0, pageSize);
        batch.put(pageNumber, buffer);
        if (batch.size() == buffers.length) {
            commitBatch();
            // An application's next sync would otherwise wait for all batches.
            syncLog();
        }
    }

    private void commitBatch() throws IOException {
        if (batch.isEmpty()) {
            return;
        }
        if (directory.toFile().getUsableSpace() < MIN_USABLE_BYTES) {
            throw new IOException("less than " + (MIN_USABLE_BYTES >> 20) + " MiB are free for " + files.walPath());
        }
        exclusion.runWithWriteLock(this::appendBatch);
        batch.clear();
        reader = createReader();
    }

    private void appendBatch() throws IOException {
        WalIndexHeader header = exclusion.readHeader();
        requireStagedPages(header);
        takenPages.or(WalIndexReader.listPages(
                new ReadAheadFile.CachedFile(files.walIndex()), examinedFrameCount, header.getFrameCount(), ownFrames));
        examinedFrameCount = header.getFrameCount();
        Map<Integer, byte[]> pages = new LinkedHashMap<>();
        int pageCount = header.getPageCount();
        for (Map.Entry<Integer, byte[]> page : batch.entrySet()) {
            if (takenPages.get(page.getKey())) {
                writeDisplacedPage(page.getKey(), page.getValue());
                continue;
            }
            // SQLite's checkpoint takes a database that is much larger than its file and its WAL for corrupt.
            while (pageCount < page.getKey()) {
                pages.put(++pageCount, zeros);
            }
            pages.put(page.getKey(), page.getValue());
        }
        pages.remove(WalTransaction.getLockBytePage(pageSize));
        if (!pages.isEmpty()) {
            appendCommit(header, pages, pageCount);
        }
    }

    private void requireStagedPages(WalIndexHeader header) throws ConflictException {
        if (header.getPageCount() < lastPageNumber) {
            throw new ConflictException("another program has shortened the database");
        }
    }

    private void appendCommit(WalIndexHeader header, Map<Integer, byte[]> pages, int pageCount) throws IOException {
        WalIndexWriter index = new WalIndexWriter(files.walIndex(), header);
        try (FrameWriter log = new FrameWriter(files, header)) {
            int lastFrame = header.getFrameCount() + pages.size();
            try {
                for (Map.Entry<Integer, byte[]> page : pages.entrySet()) {
                    int frame = log.getFrameCount() + 1;
                    log.appendFrame(page.getKey(), page.getValue(), frame == lastFrame ? pageCount : 0);
                    index.appendEntry(page.getKey());
                    frames.putFrame(page.getKey(), frame);
                }
                index.flushRegion();
                log.flushFrames();
            } catch (IOException e) {
                log.discardFrames();
                throw e;
            }
            isSynced = false;
            ownFrames.set(header.getFrameCount() + 1, lastFrame + 1);
            lastPageNumber = Math.max(lastPageNumber, Collections.max(pages.keySet()));
            index.publishHeader(header.createSuccessor(lastFrame, pageCount, log.getChecksum()));
        }
    }

    private void writeDisplacedPage(int pageNumber, byte[] content) throws IOException {
        if (displacedFile == null) {
            displacedFile = FileOperations.openTemporaryFile(directory, ".slicerelay", ".pages");
        }
        frames.putFrame(pageNumber, 0);
        for (ByteBuffer source = ByteBuffer.wrap(content); source.hasRemaining(); ) {
            displacedFile.write(source, (pageNumber - 1L) * pageSize + source.position());
        }
    }

    @Override
    public void readPage(int pageNumber, byte[] target) throws IOException {
        byte[] buffer = batch.get(pageNumber);
        int frame = frames.getFrame(pageNumber);
        if (buffer != null) {
            System.arraycopy(buffer, 0, target, 0, pageSize);
        } else if (frame != 0) {
            reader.readPage(FrameWriter.getEndOffset(frame, pageSize) - pageSize, target);
        } else {
            for (ByteBuffer page = ByteBuffer.wrap(target, 0, pageSize); page.hasRemaining(); ) {
                if (requireNonNull(displacedFile).read(page, (pageNumber - 1L) * pageSize + page.position()) < 0) {
                    throw new EOFException("page " + pageNumber + " was not written");
                }
            }
        }
    }

    @Override
    public void syncPages() throws IOException {
        commitBatch();
        syncLog();
    }

    private void syncLog() throws IOException {
        if (!isSynced) {
            FileOperations.syncFile(files.walPath(), files.wal());
            isSynced = true;
        }
    }

    @Override
    public void includePages(WalTransaction transaction) throws IOException {
        requireStagedPages(exclusion.readHeader());
        transaction.includeFilePages(lastPageNumber);
    }

    /** Commits the page count of page 1 again, so that no checkpoint copies the appended pages. */
    @Override
    public void discardPages() throws IOException {
        if (lastPageNumber > 0 && exclusion.isHeld()) {
            exclusion.runWithWriteLock(() -> {
                try (WalTransaction transaction = new WalTransaction(files, databaseFile, () -> true)) {
                    transaction.commitPages(transaction.getPageCount());
                }
            });
        }
    }

    @Override
    public void close() throws IOException {
        try (FileChannel _ = displacedFile) {
            frames.close();
        }
    }
}
