package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.BitSet;

/**
 * Lists the pages of b-trees, and checks that none is free or has two parents. It reads the interior pages and one leaf of each
 * b-tree: about 1% of a large one. It does not find overflow pages, which only their cells reference.
 */
final class TreeWalker {
    private final PageStore pages;
    private final RawPage page;
    private final BitSet referencedPages = new BitSet();

    TreeWalker(PageStore pages) {
        this.pages = pages;
        page = new RawPage(pages);
    }

    /** Returns the pages of all b-trees that have been walked. */
    BitSet getReferencedPages() {
        return referencedPages;
    }

    /** Reads each level in the order of the file, so that adjacent pages share a disk request. */
    void walkTree(int rootPageNumber) throws IOException {
        BitSet level = new BitSet();
        addReference(rootPageNumber, 0);
        level.set(rootPageNumber);
        for (int depth = 0; !level.isEmpty(); depth++) {
            BitSet children = new BitSet();
            for (int number = level.nextSetBit(0); number >= 0; number = level.nextSetBit(number + 1)) {
                page.loadPage(number);
                if (page.isLeaf()) {
                    if (children.isEmpty()) {
                        return;
                    }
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
