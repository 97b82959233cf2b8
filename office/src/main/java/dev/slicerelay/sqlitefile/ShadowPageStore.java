package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * An uncommitted version of some b-trees, which shares its unchanged pages with a committed version, the <em>base</em>. Each page
 * of a <em>claimed</em> b-tree is its root, is shared, or is <em>private</em>: newly allocated, and unused in the base. Any other
 * b-tree is that of the base.
 */
final class ShadowPageStore extends PageStore {
    /** The order of each claimed b-tree by its root, in the order of the first changes. */
    final Map<Integer, KeyOrder> claimedTrees = new LinkedHashMap<>();

    final BitSet privatePages = new BitSet();
    /** The pages of the claimed b-trees in the base that are no longer shared. */
    final BitSet releasedPages = new BitSet();

    final ShadowAllocator allocator;

    private final ShadowFile file;
    /** The pages that the commit writes: the roots, and the pages from under the write lock. */
    private final Map<Integer, byte[]> heldPages = new TreeMap<>();

    /** By page number, the b-tree page of the base that a released overflow page belongs to. A wrong entry only causes a conflict. */
    private int[] overflowOwners = new int[0];

    private int overflowOwner;
    /** The keys of {@link #claimedTrees}, and a superset of those of {@link #heldPages}. Looking up every page in the maps is slower. */
    private final BitSet mappedPages = new BitSet();

    private PageStore base;
    private boolean isLocked;

    ShadowPageStore(PageStore base, ShadowAllocator allocator, ShadowFile file) {
        super(base);
        this.base = base;
        this.allocator = allocator;
        this.file = file;
    }

    PageStore getBase() {
        return base;
    }

    boolean isLocked() {
        return isLocked;
    }

    /** Keeps all further pages for the commit, so that the file needs no other sync under the write lock. */
    void holdFurtherPages() {
        isLocked = true;
    }

    void stageOverlay(OverlayEdit edit) throws IOException {
        if (!isLocked) {
            BitSet allocatedPages = edit.stagePages(file, allocator.getLoggedPages());
            allocator.excludePages(allocatedPages, allocatedPages.length() - 1);
        }
    }

    @Override
    void claimTree(int rootPageNumber, KeyOrder order) {
        claimedTrees.put(rootPageNumber, order);
        mappedPages.set(rootPageNumber);
    }

    @Override
    void readPage(int pageNumber, byte[] target) throws IOException {
        checkReference(pageNumber);
        byte[] held = mappedPages.get(pageNumber) ? heldPages.get(pageNumber) : null;
        if (held != null) {
            System.arraycopy(held, 0, target, 0, pageSize);
        } else if (privatePages.get(pageNumber)) {
            file.readPage(pageNumber, target);
        } else {
            base.readPage(pageNumber, target);
        }
    }

    @Override
    void storePage(int pageNumber, byte[] content) throws IOException {
        boolean isRoot = mappedPages.get(pageNumber) && claimedTrees.containsKey(pageNumber);
        if (!isRoot && !privatePages.get(pageNumber)) {
            throw new IllegalStateException("page " + pageNumber + " is shared with the base");
        }
        if (isRoot || isLocked) {
            mappedPages.set(pageNumber);
            heldPages.put(pageNumber, Arrays.copyOf(content, pageSize));
        } else {
            file.writePage(pageNumber, content, classifyPage(content[0]));
        }
    }

    /** An overflow page starts with a page number. In a huge database it may be misclassified, which affects only speed. */
    private static ShadowFile.PageKind classifyPage(byte type) {
        if (type == TreePage.getPageType(true, true)) {
            return ShadowFile.PageKind.INDEX_LEAF;
        }
        return type == TreePage.getPageType(true, false) || type == TreePage.getPageType(false, false)
                ? ShadowFile.PageKind.INTERIOR
                : ShadowFile.PageKind.ROWS;
    }

    @Override
    int allocatePage() throws IOException {
        return allocateTreePage(0, true);
    }

    @Override
    int allocateTreePage(int replacedPageNumber, boolean isLeaf) throws IOException {
        if (replacedPageNumber != 0) {
            freePage(replacedPageNumber);
        }
        long pageNumber = allocator.allocatePage(!isLeaf && !isLocked);
        claimPage(pageNumber);
        privatePages.set((int) pageNumber);
        return (int) pageNumber;
    }

    @Override
    void freePage(int pageNumber) throws DatabaseFormatException {
        super.freePage(pageNumber);
        if (privatePages.get(pageNumber)) {
            privatePages.clear(pageNumber);
            heldPages.remove(pageNumber);
        } else {
            releasedPages.set(pageNumber);
        }
    }

    @Override
    void setOverflowOwner(int pageNumber) {
        overflowOwner = pageNumber;
    }

    @Override
    void freeOverflowPage(int pageNumber) throws DatabaseFormatException {
        freePage(pageNumber);
        recordOverflowOwner(pageNumber, overflowOwner);
    }

    void recordOverflowOwner(int pageNumber, int owner) {
        if (pageNumber >= overflowOwners.length) {
            overflowOwners = Arrays.copyOf(overflowOwners, pageNumber + Math.min(pageNumber / 4 + 1, 1 << 20));
        }
        overflowOwners[pageNumber] = owner;
    }

    /** Adds the owners of the released overflow pages among {@code pages} to them. */
    void addOverflowOwners(BitSet pages) {
        BitSet released = pages.get(0, overflowOwners.length);
        released.and(releasedPages);
        released.stream()
                .map(page -> overflowOwners[page])
                .filter(owner -> owner > 1)
                .forEach(pages::set);
    }

    /** {@code next} must have every shared page unchanged, and use no private one. {@link #releasedPages} must refer to it. */
    void replaceBase(PageStore next) throws DatabaseFormatException {
        base = next;
        System.arraycopy(next.firstPage, 0, firstPage, 0, DATABASE_HEADER_SIZE);
        int previousPageCount = pageCount;
        pageCount = next.pageCount;
        freePages.clear();
        freePages.or(next.freePages);
        freePages.or(releasedPages);
        extendDatabase(previousPageCount);
        freePages.andNot(privatePages);
    }

    /** The last commit of {@code transaction} must be the base. */
    void commitPages(PageTransaction transaction) throws IOException {
        for (Map.Entry<Integer, byte[]> page : heldPages.entrySet()) {
            transaction.writePage(page.getKey(), page.getValue());
        }
        // SQLite's checkpoint takes a database that is much larger than its file and its WAL for corrupt.
        byte[] zeros = new byte[pageSize];
        int firstMissingPage = Math.max(base.pageCount, file.getLastPageNumber()) + 1;
        for (int page = freePages.nextSetBit(firstMissingPage); page >= 0; page = freePages.nextSetBit(page + 1)) {
            transaction.writePage(page, zeros);
        }
        FreeList.writeList(transaction, firstPage, freePages);
        commitHeader(transaction);
    }
}
