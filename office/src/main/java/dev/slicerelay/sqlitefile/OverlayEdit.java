package dev.slicerelay.sqlitefile;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Lets SQLite change the uncommitted version of a {@link DatabaseEditor}, which can then adopt the result into its own commit.
 *
 * <p>The edit is optimistic. It stays <em>valid</em> while neither the editor nor another connection writes a page that it has read,
 * or takes one that it has allocated. Page 1 and the free list do not count, because the edit has a free list of its own, the
 * <em>pool</em>. Before a shadow edit has the write lock, those are pages that no snapshot uses. So the ones that the edit
 * allocates can be <em>staged</em> like the editor's own, and the commit need not write them.
 */
public final class OverlayEdit implements Closeable {
    private final PageStore pages;
    private final PageOverlay version;
    private final PageOverlay base;
    private final BitSet pool;
    private final int initialPageCount;
    private final BitSet stagedPages = new BitSet();
    private final BitSet ignoredPages = new BitSet();
    private @Nullable PageStore result;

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

    /** The edit appends its pages after {@code initialPageCount}, which is at least the editor's count. */
    OverlayEdit(PageStore pages, PageSource committed, BitSet pool, int initialPageCount, Path directory)
            throws IOException {
        this.pages = pages;
        this.pool = (BitSet) pool.clone();
        base = new PageOverlay(committed, directory);
        version = new PageOverlay(new EditedVersion(pages, pages.pageCount), directory);
        this.initialPageCount = initialPageCount;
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

    /** Follows the last change of the version. */
    private PageStore getResult() throws IOException {
        if (result == null) {
            result = new PageStore(version);
        }
        return result;
    }

    private BitSet listAvailablePages() throws IOException {
        BitSet available = (BitSet) pool.clone();
        available.set(initialPageCount + 1, getResult().pageCount + 1);
        available.clear(pages.lockBytePageNumber);
        return available;
    }

    private BitSet listAllocatedPages() throws IOException {
        BitSet allocatedPages = listAvailablePages();
        allocatedPages.andNot(getResult().freePages);
        return allocatedPages;
    }

    /** Writes the allocated pages other than {@code loggedPages} to {@code file}, and returns all allocated ones. */
    BitSet stagePages(ShadowFile file, BitSet loggedPages) throws IOException {
        BitSet allocatedPages = listAllocatedPages();
        stagedPages.or(allocatedPages);
        stagedPages.andNot(loggedPages);
        pages.extendDatabase(allocatedPages.length() - 1L);
        byte[] content = new byte[pages.pageSize];
        for (int page = stagedPages.nextSetBit(0); page >= 0; page = stagedPages.nextSetBit(page + 1)) {
            version.readPage(page, content);
            file.writePage(page, content, ShadowFile.PageKind.ROWS);
        }
        return allocatedPages;
    }

    /** Keeps the edit valid after {@code changes} of a b-tree that it has at most read. The caller must account for them. */
    public void ignoreChanges(ConcurrentChanges changes, int rootPageNumber) throws IOException {
        ConcurrentChanges.Difference difference = changes.findDifference(rootPageNumber);
        if (difference != null) {
            ignoredPages.or(difference.previousPages());
            ignoredPages.andNot(version.writtenPages);
        }
    }

    /** Follows the last change of the version. */
    public boolean isValid() throws IOException {
        BitSet usedPages = (BitSet) version.readPages.clone();
        usedPages.andNot(listAvailablePages());
        usedPages.or(base.readPages);
        usedPages.andNot(ignoredPages);
        // The edit has a copy of page 1 from the start.
        usedPages.set(1);
        BitSet takenPages = listAllocatedPages().get(0, pages.pageCount + 1);
        takenPages.andNot(pages.freePages);
        return !usedPages.intersects(pages.changedPages) && takenPages.isEmpty();
    }

    /** Returns a cursor on a b-tree as an adoption would leave it. The edit must be valid, and no other connection may have changed that b-tree. */
    public TreeCursor openCursor(int rootPageNumber, KeyOrder order) throws IOException {
        PageStore store = version.readPages.get(rootPageNumber) ? getResult() : pages;
        return new TreeCursor(new PayloadStore(store, order), rootPageNumber);
    }

    /** Returns false, and changes nothing, if this edit is no longer valid. */
    boolean tryAdopt() throws IOException {
        if (!isValid()) {
            return false;
        }
        PageStore adopted = getResult();
        BitSet allocatedPages = listAllocatedPages();
        BitSet freedPages = (BitSet) adopted.freePages.clone();
        freedPages.andNot(listAvailablePages());
        // Another connection may have written a staged page, and freed it again.
        stagedPages.andNot(pages.changedPages);
        pages.extendDatabase(allocatedPages.length() - 1L);
        pages.freePages.andNot(allocatedPages);
        pages.freePages.or(freedPages);
        pages.writePage(1, adopted.firstPage);
        if (adopted.getSchemaCookie() != pages.getSchemaCookie()) {
            pages.incrementSchemaCookie();
        }
        version.writtenPages.andNot(adopted.freePages);
        version.writtenPages.andNot(stagedPages);
        version.writtenPages.clear(1);
        // A transaction that was rolled back may have written later pages.
        version.writtenPages.clear(adopted.pageCount + 1, Integer.MAX_VALUE);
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
