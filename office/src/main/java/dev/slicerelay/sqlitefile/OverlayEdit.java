package dev.slicerelay.sqlitefile;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Lets SQLite change the uncommitted version of a {@link DatabaseEditor}, which can then adopt the result into its own commit.
 *
 * <p>The edit is optimistic. It stays <em>valid</em> while neither the editor nor another connection writes a page that it has read,
 * or takes one that it has allocated. Page 1 and the free list do not count, because the edit has a free list of its own, the
 * <em>pool</em>. In a shadow edit those are the pages that the editor has released, which no other connection can allocate.
 */
public final class OverlayEdit implements Closeable {
    private final PageStore pages;
    private final PageOverlay version;
    private final PageOverlay base;
    private final BitSet pool;
    private final int initialPageCount;

    /** The editor's pages. A free page has no content. */
    private record EditedVersion(PageStore pages, int pageCount) implements PageSource {
        @Override
        public int getPageSize() {
            return pages.pageSize;
        }

        @Override
        public int getPageCount() {
            return pageCount;
        }

        @Override
        public void readPage(int pageNumber, byte[] target) throws IOException {
            if (pages.freePages.get(pageNumber)) {
                Arrays.fill(target, 0, pages.pageSize, (byte) 0);
            } else {
                pages.readTreePage(pageNumber, target);
            }
        }
    }

    /** The edit appends its pages {@code headroomCount} after the end of the database. */
    OverlayEdit(PageStore pages, PageSource committed, BitSet pool, int headroomCount, Path directory)
            throws IOException {
        this.pages = pages;
        this.pool = (BitSet) pool.clone();
        base = new PageOverlay(committed, directory);
        version = new PageOverlay(new EditedVersion(pages, pages.pageCount), directory);
        initialPageCount = Math.addExact(pages.pageCount, headroomCount);
        pages.changedPages.clear();
        try {
            byte[] firstPage = pages.firstPage.clone();
            FreeList.writeList(version, firstPage, pool);
            PageStore.writePageCount(firstPage, initialPageCount);
            version.writePage(1, firstPage);
            version.setPageCount(initialPageCount);
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Returns the version to change. It may be accessed until the editor's next operation. */
    public PageOverlay getVersion() {
        return version;
    }

    /** Returns the committed version that the editor has started from or was rebased to. Its changes are not adopted. */
    public PageOverlay getBase() {
        return base;
    }

    /** Returns false, and changes nothing, if this edit is no longer valid. */
    boolean tryAdopt() throws IOException {
        PageStore result = new PageStore(version);
        BitSet available = (BitSet) pool.clone();
        available.set(initialPageCount + 1, result.pageCount + 1);
        available.clear(result.lockBytePageNumber);
        BitSet usedPages = (BitSet) version.readPages.clone();
        usedPages.andNot(available);
        usedPages.or(base.readPages);
        // The edit has a copy of page 1 from the start.
        usedPages.set(1);
        BitSet allocatedPages = (BitSet) available.clone();
        allocatedPages.andNot(result.freePages);
        BitSet takenPages = allocatedPages.get(0, pages.pageCount + 1);
        takenPages.andNot(pages.freePages);
        if (usedPages.intersects(pages.changedPages) || !takenPages.isEmpty()) {
            return false;
        }
        BitSet freedPages = (BitSet) result.freePages.clone();
        freedPages.andNot(available);
        pages.extendDatabase(allocatedPages.length() - 1L);
        pages.freePages.andNot(allocatedPages);
        pages.freePages.or(freedPages);
        pages.writePage(1, result.firstPage);
        if (result.getSchemaCookie() != pages.getSchemaCookie()) {
            pages.incrementSchemaCookie();
        }
        version.writtenPages.andNot(result.freePages);
        version.writtenPages.clear(1);
        // A transaction that was rolled back may have written later pages.
        version.writtenPages.clear(result.pageCount + 1, Integer.MAX_VALUE);
        pages.adoptedEdit = this;
        return true;
    }

    /** Follows {@link #tryAdopt}, and the writes of the editor's own pages to {@code transaction}. */
    void writePages(PageTransaction transaction) throws IOException {
        byte[] content = new byte[pages.pageSize];
        BitSet written = version.writtenPages;
        for (int page = written.nextSetBit(0); page >= 0; page = written.nextSetBit(page + 1)) {
            version.readPage(page, content);
            transaction.writePage(page, content);
        }
    }

    @Override
    public void close() throws IOException {
        try (base) {
            version.close();
        }
    }
}
