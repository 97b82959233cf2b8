package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Formats and writes the pages of one b-tree level. Cells are given in the layout of a {@link CellList}. */
final class PageWriter {
    private static final byte[] ZEROS = new byte[512];

    private final PageStore pages;
    private final boolean isIndex;
    private final byte[] image;

    /** A page whose content in the database is known, so that an equal replacement need not be written. */
    private @Nullable TreePage storedPage;

    PageWriter(PageStore pages, boolean isIndex) {
        this.pages = pages;
        this.isIndex = isIndex;
        image = new byte[pages.pageSize];
    }

    void rememberStoredPage(TreePage page) {
        storedPage = page.isLeaf ? null : page;
    }

    void forgetStoredPage(int pageNumber) {
        if (storedPage != null && storedPage.pageNumber == pageNumber) {
            storedPage = null;
        }
    }

    void writeLeaf(int pageNumber, byte[] cells, int[] bounds, int fromIndex, int toIndex) throws IOException {
        int size = bounds[fromIndex] - bounds[toIndex];
        writeLeafPointers(image, TreePage.getPointersOffset(pageNumber, true), bounds, fromIndex, toIndex);
        System.arraycopy(cells, bounds[toIndex], image, image.length - size, size);
        finishPage(pageNumber, true, toIndex - fromIndex, image.length - size);
    }

    private static void writeLeafPointers(byte[] page, int pointersOffset, int[] bounds, int fromIndex, int toIndex) {
        int shift = page.length - bounds[fromIndex];
        int pointerOffset = pointersOffset;
        int index = fromIndex + 1;
        for (; index + 3 <= toIndex; index += 4, pointerOffset += Long.BYTES) {
            long pointers = (bounds[index] + shift)
                    | (long) (bounds[index + 1] + shift) << 16
                    | (long) (bounds[index + 2] + shift) << 32
                    | (long) (bounds[index + 3] + shift) << 48;
            Encoding.LONG_VIEW.set(
                    page,
                    pointerOffset,
                    (pointers & Encoding.EVEN_BYTES) << Byte.SIZE | ((pointers >>> Byte.SIZE) & Encoding.EVEN_BYTES));
        }
        for (; index <= toIndex; index++, pointerOffset += 2) {
            Encoding.writeShort(page, pointerOffset, bounds[index] + shift);
        }
    }

    /** {@code children[toIndex]} becomes the rightmost child. */
    void writeInteriorPage(int pageNumber, byte[] cells, int[] bounds, int[] children, int fromIndex, int toIndex)
            throws IOException {
        TreePage old = storedPage;
        forgetStoredPage(pageNumber);
        if (old != null
                && old.pageNumber == pageNumber
                && Arrays.equals(old.children, 0, old.count + 1, children, fromIndex, toIndex + 1)
                && Arrays.equals(
                        old.bytes, old.bounds[old.count], old.bounds[0], cells, bounds[toIndex], bounds[fromIndex])) {
            return;
        }
        int pointersOffset = TreePage.getPointersOffset(pageNumber, false);
        int offset = image.length;
        for (int index = fromIndex; index < toIndex; index++) {
            int start = bounds[index + 1];
            // With its child pointer, the shortest index entry needs no padding.
            int size = isIndex && cells[start] == 2 ? 3 : bounds[index] - start;
            offset -= TreePage.CHILD_POINTER_SIZE + size;
            Encoding.writeInt(image, offset, children[index]);
            System.arraycopy(cells, start, image, offset + TreePage.CHILD_POINTER_SIZE, size);
            Encoding.writeShort(image, pointersOffset + 2 * (index - fromIndex), offset);
        }
        Encoding.writeInt(image, TreePage.getHeaderOffset(pageNumber) + TreePage.RIGHT_CHILD_OFFSET, children[toIndex]);
        finishPage(pageNumber, false, toIndex - fromIndex, offset);
    }

    private void finishPage(int pageNumber, boolean isLeaf, int cellCount, int contentOffset) throws IOException {
        int headerOffset = TreePage.getHeaderOffset(pageNumber);
        Arrays.fill(image, headerOffset, headerOffset + TreePage.RIGHT_CHILD_OFFSET, (byte) 0);
        image[headerOffset] = TreePage.getPageType(isIndex, isLeaf);
        Encoding.writeShort(image, headerOffset + TreePage.CELL_COUNT_OFFSET, cellCount);
        Encoding.writeShort(image, headerOffset + TreePage.CONTENT_START_OFFSET, contentOffset);
        int gapOffset = TreePage.getPointersOffset(pageNumber, isLeaf) + 2 * cellCount;
        // C1 compiles Arrays.fill to a loop over single bytes.
        for (; gapOffset < contentOffset; gapOffset += ZEROS.length) {
            System.arraycopy(ZEROS, 0, image, gapOffset, Math.min(ZEROS.length, contentOffset - gapOffset));
        }
        pages.writePage(pageNumber, image);
    }
}
