package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Copies the <em>displaced</em> pages of a {@link ShadowPageStore} to new private pages, and with them every page on their paths
 * from the root.
 */
final class PageRelocator {
    private final ShadowPageStore pages;
    private final BitSet displacedPages;
    private final RawPage[] path = new RawPage[TreePage.MAX_TREE_DEPTH];
    private final byte[] overflowPage;
    /** The private leaves to search for displaced overflow pages. */
    private final BitSet searchedPages = new BitSet();

    private boolean searchesOverflowPages;
    private int leafDepth;

    /** Removes each page from {@code displacedPages} when it has moved. */
    PageRelocator(ShadowPageStore pages, BitSet displacedPages) {
        this.pages = pages;
        this.displacedPages = displacedPages;
        overflowPage = new byte[pages.pageSize];
    }

    /**
     * Makes further calls move overflow pages too. That reads each private leaf until none is displaced, which suffices: once the
     * b-tree pages have moved, no shared page references a displaced one.
     */
    void searchOverflowPages() {
        searchesOverflowPages = true;
        searchedPages.or(pages.privatePages);
    }

    /** Returns the number of the root, which changes only if it is displaced. */
    int relocateTree(int rootPageNumber, KeyOrder order) throws IOException {
        leafDepth = -1;
        return relocatePage(new PayloadStore(pages, order), rootPageNumber, 0);
    }

    private int relocatePage(PayloadStore payloads, int pageNumber, int depth) throws IOException {
        if (displacedPages.isEmpty()
                || (depth == leafDepth && !displacedPages.get(pageNumber) && !searchedPages.get(pageNumber))) {
            return pageNumber;
        }
        TreePage.checkDepth(pageNumber, depth);
        if (path[depth] == null) {
            path[depth] = new RawPage(pages);
        }
        RawPage page = path[depth];
        page.loadPage(pageNumber);
        boolean isChanged = false;
        if (page.isLeaf()) {
            leafDepth = depth;
        }
        for (int index = 0; !page.isLeaf() && index <= page.getCellCount(); index++) {
            int offset = page.getChildOffset(index);
            int child = relocatePage(payloads, Encoding.readInt(page.image, offset), depth + 1);
            isChanged |= replacePointer(page.image, offset, child);
        }
        for (int index = 0; searchesOverflowPages && index < page.getCellCount(); index++) {
            int offset = page.findOverflowOffset(index, payloads);
            if (offset != 0) {
                isChanged |= replacePointer(page.image, offset, relocateChain(Encoding.readInt(page.image, offset)));
            }
        }
        int newNumber = pageNumber;
        if (displacedPages.get(pageNumber) || (isChanged && depth > 0)) {
            newNumber = movePage(pageNumber, page.isLeaf());
            if (depth == 0) {
                pages.claimedTrees.remove(pageNumber);
                pages.claimTree(newNumber, payloads.order);
            }
        }
        if (isChanged || newNumber != pageNumber) {
            pages.writePage(newNumber, page.image);
        }
        return newNumber;
    }

    private static boolean replacePointer(byte[] image, int offset, int pageNumber) {
        boolean isChanged = Encoding.readInt(image, offset) != pageNumber;
        Encoding.writeInt(image, offset, pageNumber);
        return isChanged;
    }

    /** Copies the chain up to its last displaced page, and returns the number of its first page. */
    private int relocateChain(int firstPageNumber) throws IOException {
        int[] chain = new int[1];
        int length = 0;
        int copiedCount = 0;
        for (int number = firstPageNumber; number != 0; number = Encoding.readInt(overflowPage, 0)) {
            if (length == pages.pageCount) {
                throw new DatabaseFormatException(firstPageNumber, "its overflow chain has a cycle");
            }
            pages.readPage(number, overflowPage);
            chain = length < chain.length ? chain : Arrays.copyOf(chain, 2 * length);
            chain[length++] = number;
            copiedCount = displacedPages.get(number) ? length : copiedCount;
        }
        int firstCopy = copiedCount == 0 ? firstPageNumber : pages.allocatePage();
        for (int index = 0, copy = firstCopy; index < copiedCount; index++) {
            pages.readPage(chain[index], overflowPage);
            pages.freePage(chain[index]);
            displacedPages.clear(chain[index]);
            if (index + 1 < copiedCount) {
                Encoding.writeInt(overflowPage, 0, pages.allocatePage());
            }
            pages.writePage(copy, overflowPage);
            copy = Encoding.readInt(overflowPage, 0);
        }
        return firstCopy;
    }

    private int movePage(int pageNumber, boolean isLeaf) throws IOException {
        displacedPages.clear(pageNumber);
        return pages.allocateTreePage(pageNumber, isLeaf);
    }
}
