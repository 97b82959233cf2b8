package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.BitSet;

/**
 * Lists the pages of b-trees, and checks that none is free or has two parents. It reads the interior pages and one leaf of each
 * b-tree: about 1% of a large one. It does not find overflow pages, which only their cells reference.
 */
final class TreeWalker {
    private static final int PREFETCHED_PAGE_COUNT = 256;

    private final PageStore pages;
    private final boolean mayBeUncached;
    private final RawPage page;
    private final BitSet referencedPages = new BitSet();

    /** {@code mayBeUncached} is false if the b-trees have been walked before. */
    TreeWalker(PageStore pages, boolean mayBeUncached) {
        this.pages = pages;
        this.mayBeUncached = mayBeUncached;
        page = new RawPage(pages);
    }

    /** Returns the pages of the b-tree. It reads each level in the order of the file, so that adjacent pages share a request. */
    BitSet walkTree(int rootPageNumber) throws IOException {
        addReference(rootPageNumber, 0);
        BitSet treePages = new BitSet();
        BitSet level = new BitSet();
        level.set(rootPageNumber);
        for (int depth = 0; ; depth++) {
            treePages.or(level);
            int firstNumber = level.nextSetBit(0);
            page.loadPage(firstNumber);
            if (page.isLeaf()) {
                return treePages;
            }
            int readCount = 0;
            BitSet children = new BitSet();
            for (int number = firstNumber; number >= 0; number = level.nextSetBit(number + 1)) {
                if (number != firstNumber) {
                    if (mayBeUncached && readCount++ % PREFETCHED_PAGE_COUNT == 0) {
                        pages.source.prefetchPages(level, number, PREFETCHED_PAGE_COUNT);
                    }
                    page.loadPage(number);
                }
                if (page.isLeaf()) {
                    throw new DatabaseFormatException(number, "its b-tree has leaves at different depths");
                }
                for (int child : page.listChildren()) {
                    addReference(child, depth + 1);
                    children.set(child);
                }
            }
            level = children;
        }
    }

    void addReference(int pageNumber, int depth) throws DatabaseFormatException {
        if (pageNumber != DatabaseEditor.SCHEMA_ROOT_PAGE_NUMBER || depth > 0) {
            pages.checkReference(pageNumber);
        }
        TreePage.checkDepth(pageNumber, depth);
        if (referencedPages.get(pageNumber)) {
            throw new DatabaseFormatException("page " + pageNumber + " is referenced twice");
        }
        referencedPages.set(pageNumber);
    }
}
