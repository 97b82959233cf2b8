package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The pages of a database, and its header. It knows the free pages, so it can refuse to read one or to free a page twice. An
 * instance of this class is a committed version and read-only. Its subclasses write in place, or copy on write.
 */
sealed class PageStore permits InPlacePageStore, ShadowPageStore {
    static final int DATABASE_HEADER_SIZE = 100;

    private static final int LOCK_BYTE_OFFSET = 1 << 30;
    private static final int MAX_PAGE_COUNT = Integer.MAX_VALUE - 2;

    private static final int PAGE_SIZE_OFFSET = 16;
    private static final int RESERVED_SIZE_OFFSET = 20;
    private static final int CHANGE_COUNTER_OFFSET = 24;
    private static final int PAGE_COUNT_OFFSET = 28;
    private static final int SCHEMA_COOKIE_OFFSET = 40;
    private static final int SCHEMA_FORMAT_OFFSET = 44;
    private static final int LARGEST_ROOT_OFFSET = 52;
    private static final int TEXT_ENCODING_OFFSET = 56;
    private static final int VALID_FOR_OFFSET = 92;

    final PageSource source;
    final int pageSize;
    final int lockBytePageNumber;
    final byte[] firstPage;
    final BitSet freePages = new BitSet();
    /** The pages that this version or another connection has written since the last {@link OverlayEdit} began. */
    final BitSet changedPages = new BitSet();

    int pageCount;

    @Nullable
    OverlayEdit adoptedEdit;

    private int schemaCookieIncrement;

    /** Reads and checks the database header and the free list. */
    PageStore(PageSource source) throws IOException {
        this(source, true);
    }

    /** Without {@code readsFreeList}, the store may only be read. */
    PageStore(PageSource source, boolean readsFreeList) throws IOException {
        this.source = source;
        pageSize = source.getPageSize();
        pageCount = source.getPageCount();
        lockBytePageNumber = LOCK_BYTE_OFFSET / pageSize + 1;
        firstPage = new byte[pageSize];
        source.readPage(1, firstPage);
        checkHeader();
        if (readsFreeList) {
            FreeList.readList(source, firstPage, (_, pageNumber) -> markPageFree(pageNumber));
        }
    }

    /** Starts as a copy of {@code original}. */
    PageStore(PageStore original) {
        source = original.source;
        pageSize = original.pageSize;
        pageCount = original.pageCount;
        lockBytePageNumber = original.lockBytePageNumber;
        firstPage = original.firstPage.clone();
        freePages.or(original.freePages);
    }

    private void checkHeader() throws DatabaseFormatException {
        int storedPageSize = Encoding.readShort(firstPage, PAGE_SIZE_OFFSET);
        requireHeaderValue("page size", storedPageSize == 1 ? 65_536 : storedPageSize, pageSize);
        requireHeaderValue("reserved bytes per page", firstPage[RESERVED_SIZE_OFFSET] & 255, 0);
        requireHeaderValue("schema format", Encoding.readInt(firstPage, SCHEMA_FORMAT_OFFSET), 4);
        requireHeaderValue("auto_vacuum root page", Encoding.readInt(firstPage, LARGEST_ROOT_OFFSET), 0);
        requireHeaderValue("text encoding", Encoding.readInt(firstPage, TEXT_ENCODING_OFFSET), 1);
        requireHeaderValue(
                "version-valid-for number",
                Encoding.readInt(firstPage, VALID_FOR_OFFSET),
                Encoding.readInt(firstPage, CHANGE_COUNTER_OFFSET));
        requireHeaderValue("page count", Encoding.readInt(firstPage, PAGE_COUNT_OFFSET), pageCount);
    }

    static void requireHeaderValue(String name, int found, int expected) throws DatabaseFormatException {
        if (found != expected) {
            throw new DatabaseFormatException(
                    "expected " + expected + " as the " + name + " in the database header, found " + found);
        }
    }

    final int getPageCount() {
        return pageCount;
    }

    /** Returns the committed value. */
    final int getSchemaCookie() {
        return Encoding.readInt(firstPage, SCHEMA_COOKIE_OFFSET);
    }

    /** Checks that a b-tree or an overflow chain may reference {@code pageNumber}. */
    final void checkReference(int pageNumber) throws DatabaseFormatException {
        if (pageNumber < 2 || pageNumber > pageCount || pageNumber == lockBytePageNumber) {
            throw new DatabaseFormatException(
                    "invalid reference to page " + pageNumber + " in a database of " + pageCount + " pages");
        }
        if (freePages.get(pageNumber)) {
            throw new DatabaseFormatException("invalid reference to the free page " + pageNumber);
        }
    }

    void readPage(int pageNumber, byte[] target) throws IOException {
        checkReference(pageNumber);
        source.readPage(pageNumber, target);
    }

    /** Also accepts page 1, the root of sqlite_schema, which no other page may reference. */
    final void readTreePage(int pageNumber, byte[] target) throws IOException {
        if (pageNumber == 1) {
            System.arraycopy(firstPage, 0, target, 0, pageSize);
        } else {
            readPage(pageNumber, target);
        }
    }

    /** Leaves the database header on page 1 as it is. */
    final void writePage(int pageNumber, byte[] content) throws IOException {
        changedPages.set(pageNumber);
        if (pageNumber == 1) {
            System.arraycopy(
                    content, DATABASE_HEADER_SIZE, firstPage, DATABASE_HEADER_SIZE, pageSize - DATABASE_HEADER_SIZE);
        } else {
            storePage(pageNumber, content);
        }
    }

    void storePage(int pageNumber, byte[] content) throws IOException {
        throw new IllegalStateException("cannot write page " + pageNumber + " of a committed version");
    }

    /** Precedes the changes to the b-tree at {@code rootPageNumber}. */
    void claimTree(int rootPageNumber, KeyOrder order) {}

    /** Returns a page that the caller must write. */
    int allocatePage() throws IOException {
        throw new IllegalStateException("cannot allocate a page in a committed version");
    }

    /** Returns a b-tree page that the caller must write. It succeeds {@code replacedPageNumber}, unless that is 0. */
    int allocateTreePage(int replacedPageNumber, boolean isLeaf) throws IOException {
        return replacedPageNumber != 0 ? replacedPageNumber : allocatePage();
    }

    void freePage(int pageNumber) throws DatabaseFormatException {
        markPageFree(pageNumber);
    }

    /** Declares the b-tree page whose cell has the overflow pages that are freed next. */
    void setOverflowOwner(int pageNumber) {}

    void freeOverflowPage(int pageNumber) throws DatabaseFormatException {
        freePage(pageNumber);
    }

    private void markPageFree(int pageNumber) throws DatabaseFormatException {
        checkReference(pageNumber);
        freePages.set(pageNumber);
    }

    /** Takes a free page, or one after the end of the database. */
    final void claimPage(long pageNumber) throws DatabaseFormatException {
        if (pageNumber <= pageCount) {
            freePages.clear((int) pageNumber);
        } else {
            // Clearing the last bit of a BitSet scans all zero words before it, so the page is not marked as free
            // first.
            requirePageCount(pageNumber);
            extendDatabase(pageNumber - 1);
            pageCount = (int) pageNumber;
        }
    }

    private static void requirePageCount(long newPageCount) throws DatabaseFormatException {
        if (newPageCount > MAX_PAGE_COUNT) {
            throw new DatabaseFormatException("the database would exceed " + MAX_PAGE_COUNT + " pages");
        }
    }

    /** Extends the database to {@code lastPageNumber}, and marks the added pages as free. */
    final void extendDatabase(long lastPageNumber) throws DatabaseFormatException {
        requirePageCount(lastPageNumber);
        if (lastPageNumber > pageCount) {
            freePages.set(pageCount + 1, (int) lastPageNumber + 1);
            freePages.clear(lockBytePageNumber);
            pageCount = (int) lastPageNumber;
        }
    }

    final void incrementSchemaCookie() {
        schemaCookieIncrement = 1;
    }

    /** Writes the database header, and commits. The free list must have been written. */
    final void commitHeader(PageTransaction transaction) throws IOException {
        Encoding.writeInt(firstPage, SCHEMA_COOKIE_OFFSET, getSchemaCookie() + schemaCookieIncrement);
        writePageCount(firstPage, pageCount);
        if (adoptedEdit != null) {
            adoptedEdit.writePages(transaction);
        }
        transaction.writePage(1, firstPage);
        transaction.commitPages(pageCount);
    }

    static void writePageCount(byte[] firstPage, int pageCount) {
        Encoding.writeInt(firstPage, PAGE_COUNT_OFFSET, pageCount);
    }

    static void incrementChangeCounter(byte[] firstPage) {
        int changeCounter = Encoding.readInt(firstPage, CHANGE_COUNTER_OFFSET) + 1;
        Encoding.writeInt(firstPage, CHANGE_COUNTER_OFFSET, changeCounter);
        Encoding.writeInt(firstPage, VALID_FOR_OFFSET, changeCounter);
    }
}
