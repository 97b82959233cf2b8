package dev.slicerelay.sqlitefile;

import java.io.IOException;

/** A b-tree page of which only the references to other pages are parsed. */
final class RawPage {
    /** The longest local payload of an index with pages of 512 bytes. */
    private static final int MAX_ALWAYS_LOCAL_SIZE = 102;

    final byte[] image;

    private final PageStore pages;
    private int pageNumber;
    private int headerOffset;
    private int pointersOffset;
    private int cellCount;
    private boolean isLeaf;
    private boolean isIndex;

    RawPage(PageStore pages) {
        this.pages = pages;
        // The padding lets a cell's header be parsed before its end is compared with the end of the page.
        image = new byte[pages.pageSize + 2 * Encoding.MAX_VARINT_SIZE + TreePage.CHILD_POINTER_SIZE];
    }

    void loadPage(int number) throws IOException {
        pages.readTreePage(number, image);
        pageNumber = number;
        headerOffset = TreePage.getHeaderOffset(number);
        byte type = image[headerOffset];
        isLeaf = type == TreePage.getPageType(true, true) || type == TreePage.getPageType(false, true);
        isIndex = type == TreePage.getPageType(true, isLeaf);
        if (type != TreePage.getPageType(isIndex, isLeaf)) {
            throw new DatabaseFormatException(number, "its type is " + type);
        }
        cellCount = Encoding.readShort(image, headerOffset + TreePage.CELL_COUNT_OFFSET);
        pointersOffset = TreePage.getPointersOffset(number, isLeaf);
        if (pointersOffset + 2 * cellCount > pages.pageSize) {
            throw new DatabaseFormatException(number, "it has " + cellCount + " cells");
        }
    }

    boolean isLeaf() {
        return isLeaf;
    }

    boolean isIndex() {
        return isIndex;
    }

    /** Skips the cells of a leaf from {@code fromIndex} on whose payloads are too short for overflow pages in any b-tree. */
    int skipLocalCells(int fromIndex) {
        byte[] bytes = image;
        int index = fromIndex;
        for (int pointer = pointersOffset + 2 * index; isLeaf && index < cellCount; index++, pointer += 2) {
            int offset = Encoding.readShort(bytes, pointer);
            if (offset >= pages.pageSize || (bytes[offset] & 255) > MAX_ALWAYS_LOCAL_SIZE) {
                break;
            }
        }
        return index;
    }

    /** Returns the index of the child that has {@code rowid}, in an interior page of a table. */
    int searchRowid(long rowid) throws DatabaseFormatException {
        int low = 0;
        for (int high = cellCount; low < high; ) {
            int middle = (low + high) >>> 1;
            if (Encoding.readVarint(image, getCellOffset(middle) + TreePage.CHILD_POINTER_SIZE) < rowid) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    int getPageNumber() {
        return pageNumber;
    }

    int getCellCount() {
        return cellCount;
    }

    /** Returns the offset of the pointer to child {@code index}. Child {@link #getCellCount} is the rightmost one. */
    int getChildOffset(int index) throws DatabaseFormatException {
        return index == cellCount ? headerOffset + TreePage.RIGHT_CHILD_OFFSET : getCellOffset(index);
    }

    /** Sets the bit of each child. Returns the index of the first one that is outside the database or has its bit set, or -1. */
    int markChildren(long[] words) throws DatabaseFormatException {
        byte[] bytes = image;
        int pageCount = pages.pageCount;
        for (int index = 0; index <= cellCount; index++) {
            int child = Encoding.swapBytes((int) Encoding.INT_VIEW.get(bytes, getChildOffset(index)));
            if (child < 2 || child > pageCount || (words[child >>> 6] & 1L << child) != 0) {
                return index;
            }
            words[child >>> 6] |= 1L << child;
        }
        return -1;
    }

    int[] listChildren() throws DatabaseFormatException {
        int[] children = new int[cellCount + 1];
        for (int index = 0; index <= cellCount; index++) {
            children[index] = Encoding.readInt(image, getChildOffset(index));
        }
        return children;
    }

    /** Returns the offset of the pointer to the first overflow page of cell {@code index}, or 0 if it has none. */
    int findOverflowOffset(int index, PayloadStore payloads) throws DatabaseFormatException {
        if (!isLeaf && !isIndex) {
            return 0;
        }
        int sizeOffset = getCellOffset(index) + (isLeaf ? 0 : TreePage.CHILD_POINTER_SIZE);
        long payloadSize = Encoding.readVarint(image, sizeOffset);
        if (payloads.isValidSize(payloadSize) && payloadSize <= payloads.maxLocalSize) {
            return 0;
        }
        int sizeEnd = Encoding.skipVarint(image, sizeOffset);
        int cellEnd =
                (isIndex ? sizeEnd : Encoding.skipVarint(image, sizeEnd)) + payloads.getStoredSize((int) payloadSize);
        if (!payloads.isValidSize(payloadSize) || cellEnd > pages.pageSize) {
            throw new DatabaseFormatException(pageNumber, "cell " + index + " has a payload size of " + payloadSize);
        }
        return cellEnd - Integer.BYTES;
    }

    private int getCellOffset(int index) throws DatabaseFormatException {
        int offset = Encoding.readShort(image, pointersOffset + 2 * index);
        if (offset + TreePage.CHILD_POINTER_SIZE > pages.pageSize) {
            throw new DatabaseFormatException(pageNumber, "cell " + index + " starts at offset " + offset);
        }
        return offset;
    }
}
