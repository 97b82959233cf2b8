package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.Arrays;

/**
 * Reads, allocates and frees pages, and maintains the database header. It keeps the free list as one bit per page, so
 * it can refuse to read a free page or to free one twice, and allocates in ascending order.
 */
final class PageStore {
    static final int DATABASE_HEADER_SIZE = 100;

    private static final int LOCK_BYTE_OFFSET = 1 << 30;
    private static final int MAX_PAGE_COUNT = Integer.MAX_VALUE - 2;

    private static final int PAGE_SIZE_OFFSET = 16;
    private static final int RESERVED_SIZE_OFFSET = 20;
    private static final int CHANGE_COUNTER_OFFSET = 24;
    private static final int PAGE_COUNT_OFFSET = 28;
    private static final int FIRST_TRUNK_OFFSET = 32;
    private static final int FREE_COUNT_OFFSET = 36;
    private static final int SCHEMA_COOKIE_OFFSET = 40;
    private static final int SCHEMA_FORMAT_OFFSET = 44;
    private static final int LARGEST_ROOT_OFFSET = 52;
    private static final int TEXT_ENCODING_OFFSET = 56;
    private static final int VALID_FOR_OFFSET = 92;
    private static final int TRUNK_HEADER_SIZE = 8;

    final int pageSize;

    private final PageTransaction transaction;
    private final byte[] firstPage;
    private final int lockBytePageNumber;
    private int pageCount;
    private long[] freeBits = new long[0];
    private int freeCount;
    /** No earlier element of {@link #freeBits} has a bit set. */
    private int firstFreeWord;

    private boolean isFreeListChanged;

    PageStore(PageTransaction transaction) throws IOException {
        this.transaction = transaction;
        pageSize = transaction.getPageSize();
        pageCount = transaction.getPageCount();
        lockBytePageNumber = LOCK_BYTE_OFFSET / pageSize + 1;
        firstPage = new byte[pageSize];
        transaction.readPage(1, firstPage);
        checkHeader();
        readFreeList();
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

    private static void requireHeaderValue(String name, int found, int expected) throws DatabaseFormatException {
        if (found != expected) {
            throw new DatabaseFormatException(
                    "expected " + expected + " as the " + name + " in the database header, found " + found);
        }
    }

    private void readFreeList() throws IOException {
        byte[] trunk = new byte[pageSize];
        int trunkNumber = Encoding.readInt(firstPage, FIRST_TRUNK_OFFSET);
        for (; trunkNumber != 0; trunkNumber = Encoding.readInt(trunk, 0)) {
            readPage(trunkNumber, trunk);
            freePage(trunkNumber);
            int leafCount = Encoding.readInt(trunk, Integer.BYTES);
            if (leafCount < 0 || leafCount > (pageSize - TRUNK_HEADER_SIZE) / Integer.BYTES) {
                throw new DatabaseFormatException(trunkNumber, "it lists " + leafCount + " free pages");
            }
            for (int index = 0; index < leafCount; index++) {
                freePage(Encoding.readInt(trunk, TRUNK_HEADER_SIZE + Integer.BYTES * index));
            }
        }
        requireHeaderValue("free page count", Encoding.readInt(firstPage, FREE_COUNT_OFFSET), freeCount);
        isFreeListChanged = false;
    }

    int getPageCount() {
        return pageCount;
    }

    /** Checks that a b-tree or an overflow chain may reference {@code pageNumber}. */
    void checkReference(int pageNumber) throws DatabaseFormatException {
        if (pageNumber < 2 || pageNumber > pageCount || pageNumber == lockBytePageNumber) {
            throw new DatabaseFormatException(
                    "invalid reference to page " + pageNumber + " in a database of " + pageCount + " pages");
        }
        int word = pageNumber >>> 6;
        if (word < freeBits.length && (freeBits[word] & 1L << pageNumber) != 0) {
            throw new DatabaseFormatException("invalid reference to the free page " + pageNumber);
        }
    }

    void readPage(int pageNumber, byte[] target) throws IOException {
        checkReference(pageNumber);
        transaction.readPage(pageNumber, target);
    }

    /** Also accepts page 1, the root of sqlite_schema, which no other page may reference. */
    void readTreePage(int pageNumber, byte[] target) throws IOException {
        if (pageNumber == 1) {
            System.arraycopy(firstPage, 0, target, 0, pageSize);
        } else {
            readPage(pageNumber, target);
        }
    }

    /** Leaves the database header on page 1 as it is. */
    void writePage(int pageNumber, byte[] content) throws IOException {
        if (pageNumber == 1) {
            System.arraycopy(
                    content, DATABASE_HEADER_SIZE, firstPage, DATABASE_HEADER_SIZE, pageSize - DATABASE_HEADER_SIZE);
        } else {
            transaction.writePage(pageNumber, content);
        }
    }

    void incrementSchemaCookie() {
        Encoding.writeInt(firstPage, SCHEMA_COOKIE_OFFSET, Encoding.readInt(firstPage, SCHEMA_COOKIE_OFFSET) + 1);
    }

    /** Returns a page that the caller must write. */
    int allocatePage() throws IOException {
        if (freeCount > 0) {
            return pollFreePage();
        }
        if (pageCount >= MAX_PAGE_COUNT) {
            throw new DatabaseFormatException("the database would exceed " + MAX_PAGE_COUNT + " pages");
        }
        pageCount += pageCount + 1 == lockBytePageNumber ? 2 : 1;
        return pageCount;
    }

    void freePage(int pageNumber) throws DatabaseFormatException {
        checkReference(pageNumber);
        int word = pageNumber >>> 6;
        if (word >= freeBits.length) {
            freeBits = Arrays.copyOf(freeBits, word + word / 2 + 1);
        }
        freeBits[word] |= 1L << pageNumber;
        firstFreeWord = freeCount == 0 ? word : Math.min(firstFreeWord, word);
        freeCount++;
        isFreeListChanged = true;
    }

    private int pollFreePage() {
        while (freeBits[firstFreeWord] == 0) {
            firstFreeWord++;
        }
        long bits = freeBits[firstFreeWord];
        freeBits[firstFreeWord] = bits & (bits - 1);
        freeCount--;
        isFreeListChanged = true;
        return firstFreeWord * Long.SIZE + Long.numberOfTrailingZeros(bits);
    }

    void commitPages() throws IOException {
        if (isFreeListChanged) {
            writeFreeList();
        }
        Encoding.writeInt(firstPage, PAGE_COUNT_OFFSET, pageCount);
        transaction.writePage(1, firstPage);
        transaction.commitPages(pageCount);
    }

    private void writeFreeList() throws IOException {
        // SQLite leaves the last six entries of a trunk unused, since its old versions reject them.
        int maxLeafCount = (pageSize - TRUNK_HEADER_SIZE) / Integer.BYTES - 6;
        Encoding.writeInt(firstPage, FREE_COUNT_OFFSET, freeCount);
        int trunkNumber = freeCount > 0 ? pollFreePage() : 0;
        Encoding.writeInt(firstPage, FIRST_TRUNK_OFFSET, trunkNumber);
        while (trunkNumber != 0) {
            byte[] trunk = new byte[pageSize];
            int leafCount = Math.min(freeCount, maxLeafCount);
            Encoding.writeInt(trunk, Integer.BYTES, leafCount);
            for (int index = 0; index < leafCount; index++) {
                Encoding.writeInt(trunk, TRUNK_HEADER_SIZE + Integer.BYTES * index, pollFreePage());
            }
            int nextTrunkNumber = freeCount > 0 ? pollFreePage() : 0;
            Encoding.writeInt(trunk, 0, nextTrunkNumber);
            transaction.writePage(trunkNumber, trunk);
            trunkNumber = nextTrunkNumber;
        }
    }
}
