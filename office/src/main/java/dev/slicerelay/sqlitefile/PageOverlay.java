package dev.slicerelay.sqlitefile;

import dev.slicerelay.io.FileOperations;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A private, writable version of a database. Written pages go to an unlinked file, and all others come from a base that it never
 * changes. Nothing is durable. Not thread-safe.
 */
public final class PageOverlay implements PageTransaction, Closeable {
    /** The pages that were read from the base. */
    final BitSet readPages = new BitSet();

    final BitSet writtenPages = new BitSet();

    private final PageSource base;
    private final Path directory;
    private final int pageSize;
    private @Nullable FileChannel file;
    private int pageCount;

    private record EmptySource(int pageSize) implements PageSource {
        @Override
        public int getPageSize() {
            return pageSize;
        }

        @Override
        public int getPageCount() {
            return 0;
        }

        @Override
        public void readPage(int pageNumber, byte[] target) throws IOException {
            throw new EOFException("an empty database has no page " + pageNumber);
        }
    }

    /** The file is created in {@code directory} at the first write. */
    PageOverlay(PageSource base, Path directory) {
        this.base = base;
        this.directory = directory;
        pageSize = base.getPageSize();
        pageCount = base.getPageCount();
    }

    /** Returns a database without pages. */
    public static PageOverlay createEmpty(int pageSize, Path directory) {
        return new PageOverlay(new EmptySource(pageSize), directory);
    }

    @Override
    public PageSource getBase() {
        return base;
    }

    @Override
    public int getPageSize() {
        return pageSize;
    }

    @Override
    public int getPageCount() {
        return pageCount;
    }

    /** A page that neither was written nor is in the base consists of zeros. */
    @Override
    public void readPage(int pageNumber, byte[] target) throws IOException {
        if (writtenPages.get(pageNumber)) {
            for (ByteBuffer page = ByteBuffer.wrap(target, 0, pageSize); page.hasRemaining(); ) {
                if (getFile().read(page, (pageNumber - 1L) * pageSize + page.position()) < 0) {
                    throw new EOFException("the overlay has lost page " + pageNumber);
                }
            }
        } else if (pageNumber <= base.getPageCount()) {
            readPages.set(pageNumber);
            base.readPage(pageNumber, target);
        } else {
            Arrays.fill(target, 0, pageSize, (byte) 0);
        }
    }

    @Override
    public void writePage(int pageNumber, byte[] content) throws IOException {
        for (ByteBuffer page = ByteBuffer.wrap(content, 0, pageSize); page.hasRemaining(); ) {
            getFile().write(page, (pageNumber - 1L) * pageSize + page.position());
        }
        writtenPages.set(pageNumber);
        pageCount = Math.max(pageCount, pageNumber);
    }

    public void setPageCount(int count) {
        pageCount = count;
    }

    /** Raises the change counter, so that a SQLite connection to these pages discards its cache. */
    @Override
    public void commitPages(int count) throws IOException {
        byte[] firstPage = new byte[pageSize];
        readPage(1, firstPage);
        PageStore.incrementChangeCounter(firstPage);
        writePage(1, firstPage);
        pageCount = count;
    }

    private FileChannel getFile() throws IOException {
        if (file == null) {
            file = FileOperations.openTemporaryFile(directory, ".slicerelay", ".pages");
        }
        return file;
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}
