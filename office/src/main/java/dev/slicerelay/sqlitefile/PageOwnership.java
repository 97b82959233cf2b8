package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;

/** Proves that some pages belong to given b-trees or are free. It reads no leaf other than those pages. Not thread-safe. */
public final class PageOwnership {
    /** This many interior pages have several hundred MB of leaves. */
    private static final int MAX_READ_COUNT = 4096;

    private static final int RESERVED_SIZE_OFFSET = 20;
    private static final int FIRST_TRUNK_OFFSET = 32;

    private final PageReader reader;
    private final int pageSize;
    private final BitSet remainingPages;
    private int usableSize;
    private int readCount;

    /** The pages of one snapshot of a database. */
    @FunctionalInterface
    public interface PageReader {
        void readPage(int pageNumber, byte[] target) throws IOException;
    }

    private PageOwnership(PageReader reader, int pageSize, BitSet pages) {
        this.reader = reader;
        this.pageSize = pageSize;
        remainingPages = pages;
    }

    /**
     * Removes from {@code pages} the free ones, and those of the b-trees at {@code rootPages}. An overflow page is removed only
     * if the page that links to it is in {@code pages} too.
     *
     * @throws IOException if a page is damaged, or the search would read too many
     */
    public static void removeOwnedPages(PageReader reader, int pageSize, List<Integer> rootPages, BitSet pages)
            throws IOException {
        try {
            new PageOwnership(reader, pageSize, pages).removePages(rootPages);
        } catch (IndexOutOfBoundsException e) {
            throw new IOException("a page has an invalid offset or page number", e);
        }
    }

    private void removePages(List<Integer> rootPages) throws IOException {
        byte[] firstPage = readPage(1);
        usableSize = pageSize - (firstPage[RESERVED_SIZE_OFFSET] & 255);
        for (int index = 0; index < rootPages.size() && !remainingPages.isEmpty(); index++) {
            visitPage(rootPages.get(index), 0);
        }

        int trunkNumber = Encoding.readInt(firstPage, FIRST_TRUNK_OFFSET);
        while (trunkNumber != 0 && !remainingPages.isEmpty()) {
            byte[] trunk = readPage(trunkNumber);
            remainingPages.clear(trunkNumber);
            for (int leaf = Encoding.readInt(trunk, Integer.BYTES); leaf > 0; leaf--) {
                remainingPages.clear(Encoding.readInt(trunk, (1 + leaf) * Integer.BYTES));
            }
            trunkNumber = Encoding.readInt(trunk, 0);
        }
    }

    /** Returns whether the page is a leaf. Children are visited from the right, where most rows are inserted. */
    private boolean visitPage(int pageNumber, int depth) throws IOException {
        TreePage.checkDepth(pageNumber, depth);
        byte[] page = readPage(pageNumber);
        int headerOffset = TreePage.getHeaderOffset(pageNumber);
        byte type = page[headerOffset];
        boolean isLeaf = type == TreePage.getPageType(true, true) || type == TreePage.getPageType(false, true);
        boolean isIndex = type == TreePage.getPageType(true, isLeaf);
        if (type != TreePage.getPageType(isIndex, isLeaf)) {
            throw new DatabaseFormatException(pageNumber, "its type is " + type);
        }

        boolean isSearched = remainingPages.get(pageNumber);
        remainingPages.clear(pageNumber);
        boolean hasLeafChildren =
                !isLeaf && visitPage(Encoding.readInt(page, headerOffset + TreePage.RIGHT_CHILD_OFFSET), depth + 1);
        int cellCount = Encoding.readShort(page, headerOffset + TreePage.CELL_COUNT_OFFSET);
        for (int cell = cellCount - 1; cell >= 0 && !remainingPages.isEmpty(); cell--) {
            int offset = Encoding.readShort(page, TreePage.getPointersOffset(pageNumber, isLeaf) + 2 * cell);
            if (!isLeaf) {
                int child = Encoding.readInt(page, offset);
                if (!hasLeafChildren || remainingPages.get(child)) {
                    visitPage(child, depth + 1);
                }
                offset += TreePage.CHILD_POINTER_SIZE;
            }
            if (isSearched && (isLeaf || isIndex)) {
                removeOverflowPages(page, offset, isIndex);
            }
        }
        return isLeaf;
    }

    /** Follows "Cell Payload Overflow Pages" in https://sqlite.org/fileformat2.html. */
    private void removeOverflowPages(byte[] page, int sizeOffset, boolean isIndex) throws IOException {
        long payloadSize = Encoding.readVarint(page, sizeOffset);
        int maxLocalSize = isIndex ? (usableSize - 12) * 64 / 255 - 23 : usableSize - 35;
        if (payloadSize <= maxLocalSize) {
            return;
        }

        int minLocalSize = (usableSize - 12) * 32 / 255 - 23;
        int localSize = minLocalSize + (int) ((payloadSize - minLocalSize) % (usableSize - Integer.BYTES));
        int sizeEnd = Encoding.skipVarint(page, sizeOffset);
        int payloadOffset = isIndex ? sizeEnd : Encoding.skipVarint(page, sizeEnd);
        int pageNumber = Encoding.readInt(page, payloadOffset + (localSize <= maxLocalSize ? localSize : minLocalSize));
        while (remainingPages.get(pageNumber)) {
            byte[] overflowPage = readPage(pageNumber);
            remainingPages.clear(pageNumber);
            pageNumber = Encoding.readInt(overflowPage, 0);
        }
    }

    private byte[] readPage(int pageNumber) throws IOException {
        if (!remainingPages.get(pageNumber) && ++readCount > MAX_READ_COUNT) {
            throw new IOException("the owners of the pages were not found in " + MAX_READ_COUNT + " reads");
        }
        byte[] page = new byte[pageSize];
        reader.readPage(pageNumber, page);
        return page;
    }
}
