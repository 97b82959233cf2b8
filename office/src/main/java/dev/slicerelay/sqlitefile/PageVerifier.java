package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;

/**
 * Reads one version of a database, and throws {@link DatabaseFormatException} at any damage to its structure. It is an order of
 * magnitude faster than {@code quick_check}. Not thread-safe.
 */
public final class PageVerifier {
    private final PageStore pages;
    private final DatabaseTrees trees;

    /** Checks that no b-tree page is free or has two parents. */
    public PageVerifier(PageSource source) throws IOException {
        pages = new PageStore(source);
        trees = new DatabaseTrees(pages);
    }

    public int getSchemaCookie() {
        return pages.getSchemaCookie();
    }

    /** Checks every page of a b-tree, and passes its records to {@code consumer}. Each b-tree may be scanned once. */
    public void scanTree(int rootPageNumber, KeyOrder order, DatabaseEditor.RecordConsumer consumer)
            throws IOException {
        pages.source.declareGroups(trees.listGroups());
        // This frees the pages only in the store's copy of the free list, which makes a second reference fail.
        new TreeDropper(new PayloadStore(pages, order), consumer).dropSubtree(rootPageNumber, 0);
    }

    /** Checks that no overflow page of any b-tree is free or has another owner. It must precede {@link #scanTree}. */
    public void checkOverflowPages() throws IOException {
        BitSet treePages = trees.listTreePages();
        pages.source.declareGroups(List.of(treePages));
        BitSet usedPages = (BitSet) treePages.clone();
        RawPage page = new RawPage(pages);
        PayloadStore rows = new PayloadStore(pages, KeyOrder.ROWID);
        PayloadStore entries =
                new PayloadStore(pages, KeyOrder.createIndexOrder(new Collation[] {Collation.BINARY}, new boolean[1]));
        for (int number = treePages.nextSetBit(0); number >= 0; number = treePages.nextSetBit(number + 1)) {
            page.loadPage(number);
            if (!page.isLeaf()) {
                requireChildren(page, number, treePages);
            }
            for (int index = page.skipLocalCells(0);
                    index < page.getCellCount();
                    index = page.skipLocalCells(index + 1)) {
                int offset = page.findOverflowOffset(index, page.isIndex() ? entries : rows);
                if (offset != 0) {
                    markChain(Encoding.readInt(page.image, offset), usedPages);
                }
            }
        }
    }

    /** The walk of the b-trees has taken all pages at the depth of the first leaf for leaves. */
    private static void requireChildren(RawPage page, int pageNumber, BitSet treePages) throws DatabaseFormatException {
        for (int child : page.listChildren()) {
            if (child < 0 || !treePages.get(child)) {
                throw new DatabaseFormatException(pageNumber, "its b-tree has leaves at different depths");
            }
        }
    }

    private void markChain(int firstPageNumber, BitSet usedPages) throws IOException {
        byte[] content = new byte[pages.pageSize];
        for (int number = firstPageNumber; number != 0; number = Encoding.readInt(content, 0)) {
            pages.readPage(number, content);
            if (usedPages.get(number)) {
                throw new DatabaseFormatException("page " + number + " is referenced twice");
            }
            usedPages.set(number);
        }
    }
}
