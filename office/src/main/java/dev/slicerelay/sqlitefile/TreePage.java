package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.Arrays;

/**
 * One b-tree page, parsed and checked: its type, its references, the order of its keys, and that its cells and free
 * blocks cover the content area exactly once. The keys of an index leaf are decoded on demand, since most are only copied, so
 * only the first and the last are checked. The cells of an interior page are stored without their child pointers.
 */
final class TreePage extends StoredCells {
    /** SQLite's own limit. */
    static final int MAX_TREE_DEPTH = 20;

    static final int LEAF_HEADER_SIZE = 8;
    static final int INTERIOR_HEADER_SIZE = 12;
    static final int CELL_COUNT_OFFSET = 3;
    static final int CONTENT_START_OFFSET = 5;
    static final int RIGHT_CHILD_OFFSET = 8;
    static final int CHILD_POINTER_SIZE = 4;

    private static final int FIRST_FREE_BLOCK_OFFSET = 1;
    private static final int FRAGMENT_SIZE_OFFSET = 7;

    int pageNumber;
    boolean isLeaf;
    /** Child {@code i} precedes cell {@code i}, and child {@link #count} is the rightmost one. */
    int[] children = new int[0];

    private final CellComparator comparator;
    private final int pageSize;
    private final byte[] image;
    private int headerOffset;
    private int pointersOffset;
    private byte[] compactedCells = new byte[0];

    /** The end of each cell in {@link #image}. */
    private int[] cellEnds = new int[0];
    /** For each offset in {@link #image}, the size of the cell or free block that starts there, or 0. */
    private char[] extentSizes = new char[0];

    TreePage(PayloadStore payloads, CellComparator comparator) {
        super(payloads);
        this.comparator = comparator;
        pageSize = payloads.pages.pageSize;
        image = new byte[pageSize + PADDING_SIZE];
    }

    static byte getPageType(boolean isIndex, boolean isLeaf) {
        return (byte) ((isIndex ? 2 : 5) | (isLeaf ? 8 : 0));
    }

    static void checkDepth(int pageNumber, int depth) throws DatabaseFormatException {
        if (depth >= MAX_TREE_DEPTH) {
            throw new DatabaseFormatException(pageNumber, "its b-tree has more than " + MAX_TREE_DEPTH + " levels");
        }
    }

    static int getHeaderOffset(int pageNumber) {
        return pageNumber == 1 ? PageStore.DATABASE_HEADER_SIZE : 0;
    }

    static int getPointersOffset(int pageNumber, boolean isLeaf) {
        return getHeaderOffset(pageNumber) + (isLeaf ? LEAF_HEADER_SIZE : INTERIOR_HEADER_SIZE);
    }

    void loadPage(int number, boolean isRoot) throws IOException {
        payloads.pages.readTreePage(number, image);
        pageNumber = number;
        headerOffset = getHeaderOffset(number);
        isLeaf = image[headerOffset] == getPageType(order.isIndex(), true);
        if (!isLeaf && image[headerOffset] != getPageType(order.isIndex(), false)) {
            throw new DatabaseFormatException(number, "its type is " + image[headerOffset]);
        }
        count = Encoding.readShort(image, headerOffset + CELL_COUNT_OFFSET);
        // 0 represents 65,536.
        int contentOffset = ((Encoding.readShort(image, headerOffset + CONTENT_START_OFFSET) - 1) & 0xFFFF) + 1;
        pointersOffset = getPointersOffset(number, isLeaf);
        int pointersEnd = pointersOffset + 2 * count;
        // Page 1 may have a single child, since it is smaller than that child.
        boolean mayBeEmpty = number == 1 || (isRoot && isLeaf);
        if (contentOffset < pointersEnd || contentOffset > pageSize || (count == 0 && !mayBeEmpty)) {
            throw new DatabaseFormatException(number, "it has " + count + " cells from offset " + contentOffset);
        }
        resetCells(count, isLeaf && order.isIndex());
        if (cellEnds.length < count) {
            cellEnds = new int[highKeys.length];
        }
        bounds[0] = pageSize;
        parseCells(contentOffset);
        for (int index = 0; !isLeaf && order.isIndex() && index < count; index++) {
            abbreviateKey(index);
        }
        if (!hasAscendingKeys()) {
            throw new DatabaseFormatException(number, "its keys are not in ascending order");
        }
    }

    private boolean hasAscendingKeys() throws IOException {
        if (hasLazyKeys) {
            return count < 2
                    || (hasFirstIntegers && getFirstInteger(0) < getFirstInteger(count - 1))
                    || isAscending(comparator.compareKeys(this, 0, this, count - 1));
        }
        if (!order.isPrefix) {
            return comparator.isStrictlyAscending(this);
        }
        int index = 1;
        while (index < count && isAscending(comparator.compareKeys(this, index - 1, this, index))) {
            index++;
        }
        return index >= count;
    }

    private boolean isAscending(int comparison) {
        return comparison < 0 || (comparison == 0 && order.isPrefix);
    }

    /** Sets {@link #bytes} and {@link #bounds}, and the keys of a table. */
    private void parseCells(int contentOffset) throws DatabaseFormatException {
        bytes = image;
        if (!isLeaf) {
            parseInteriorCells(contentOffset);
        } else if (!order.isIndex()) {
            parseTableLeafCells(contentOffset);
        } else if (tryParseAdjacentEntries() && hasNoGaps(contentOffset)) {
            return;
        } else {
            parseIndexLeafCells(contentOffset);
        }
        if (!isLeaf || !hasNoGaps(contentOffset) || !Arrays.equals(bounds, 0, count, cellEnds, 0, count)) {
            checkCoverage(contentOffset);
            compactCells();
        }
        hasFirstIntegers = false;
        decodeFirstIntegers();
    }

    private boolean tryParseAdjacentEntries() {
        int firstOffset = Encoding.readShort(image, pointersOffset);
        return (firstOffset < pageSize && tryReadFirstType(firstOffset) && tryParseIntegerPairs(pointersOffset))
                || tryParseAdjacentEntries(
                        image, pointersOffset, bounds, count, Math.min(maxLocalSize, Byte.MAX_VALUE));
    }

    /** Returns whether each cell of an index leaf is short, and ends where the one before it starts, as after a merge. */
    private static boolean tryParseAdjacentEntries(
            byte[] page, int pointersOffset, int[] bounds, int count, int maxPayloadSize) {
        int offset = bounds[0];
        int pointer = pointersOffset;
        for (int index = 1; index <= count; index++, pointer += 2) {
            int next = Encoding.readShort(page, pointer);
            int payloadSize = offset - next - 1;
            if (((payloadSize - (MIN_CELL_SIZE - 1)) | (maxPayloadSize - payloadSize)) < 0
                    || page[next] != payloadSize) {
                return false;
            }
            bounds[index] = next;
            offset = next;
        }
        return true;
    }

    /** Returns the index of the cell with {@code key}, or the complement of its insertion point. */
    int searchKey(SavedKey key) throws IOException {
        return comparator.searchCells(this, 0, count, key, 0, order.getFieldCount());
    }

    /** Checks that the keys follow the separator before this page. */
    void checkLowerBound(CellList separators, int index) throws IOException {
        if (!isAscending(comparator.compareKeys(separators, index, this, 0))) {
            throw new DatabaseFormatException(pageNumber, "its first key is below the range that its parent gives it");
        }
    }

    /** Checks that the keys precede the separator after this page, which the last rowid of a leaf may equal. */
    void checkUpperBound(CellList separators, int index) throws IOException {
        int result = comparator.compareKeys(this, count - 1, separators, index);
        if (!isAscending(result) && (result > 0 || order.isIndex() || !isLeaf)) {
            throw new DatabaseFormatException(pageNumber, "its last key is above the range that its parent gives it");
        }
    }

    void checkLevel(boolean expectsLeaf) throws DatabaseFormatException {
        if (isLeaf != expectsLeaf) {
            throw new DatabaseFormatException(pageNumber, "its b-tree has leaves at different depths");
        }
    }

    void wrapRecord(int index, RecordReader reader) throws IOException {
        payloads.wrapRecord(bytes, getPayloadOffset(index), getPayloadSize(index), reader);
    }

    void freeOverflowPages(int index) throws IOException {
        int payloadSize = getPayloadSize(index);
        if (payloadSize > payloads.maxLocalSize) {
            payloads.pages.setOverflowOwner(pageNumber);
            payloads.freeOverflowPages(bytes, getPayloadOffset(index), payloadSize);
        }
    }

    private void parseTableLeafCells(int contentOffset) throws DatabaseFormatException {
        byte[] page = image;
        for (int index = 0; index < count; index++) {
            int offset = Encoding.readShort(page, pointersOffset + 2 * index);
            if (offset < contentOffset || offset >= pageSize) {
                throw createCellException(index);
            }
            bounds[index + 1] = offset;
            int storedSize = page[offset++];
            if (storedSize < 2) {
                storedSize = readStoredSize(index, offset - 1);
                offset = Encoding.skipVarint(page, offset - 1);
            }
            int lastOffset = offset + Encoding.MAX_VARINT_SIZE - 1;
            long rowid = 0;
            int next = page[offset];
            for (; next < 0 && offset < lastOffset; next = page[++offset]) {
                rowid = rowid << 7 | (next & 127);
            }
            highKeys[index] = offset < lastOffset ? rowid << 7 | next : rowid << 8 | (next & 255);
            cellEnds[index] = offset + 1 + storedSize;
        }
    }

    private void parseIndexLeafCells(int contentOffset) throws DatabaseFormatException {
        byte[] page = image;
        for (int index = 0; index < count; index++) {
            int offset = Encoding.readShort(page, pointersOffset + 2 * index);
            if (offset < contentOffset || offset >= pageSize) {
                throw createCellException(index);
            }
            bounds[index + 1] = offset;
            int payloadSize = page[offset];
            cellEnds[index] = payloadSize >= MIN_CELL_SIZE - 1 && payloadSize <= payloads.maxLocalSize
                    ? offset + 1 + payloadSize
                    : Math.max(
                            offset + MIN_CELL_SIZE, Encoding.skipVarint(page, offset) + readStoredSize(index, offset));
        }
    }

    private void parseInteriorCells(int contentOffset) throws DatabaseFormatException {
        if (children.length <= count) {
            children = new int[highKeys.length + 1];
        }
        for (int index = 0; index < count; index++) {
            int offset = Encoding.readShort(image, pointersOffset + 2 * index);
            if (offset < contentOffset || offset >= pageSize) {
                throw createCellException(index);
            }
            bounds[index + 1] = offset;
            children[index] = Encoding.readInt(image, offset);
            payloads.pages.checkReference(children[index]);
            offset += CHILD_POINTER_SIZE;
            cellEnds[index] = Encoding.skipVarint(image, offset);
            if (order.isIndex()) {
                cellEnds[index] += readStoredSize(index, offset);
            } else {
                highKeys[index] = Encoding.readVarint(image, offset);
            }
        }
        children[count] = Encoding.readInt(image, headerOffset + RIGHT_CHILD_OFFSET);
        payloads.pages.checkReference(children[count]);
    }

    private int readStoredSize(int index, int offset) throws DatabaseFormatException {
        long payloadSize = Encoding.readVarint(image, offset);
        if (!payloads.isValidSize(payloadSize)) {
            throw new DatabaseFormatException(pageNumber, "cell " + index + " has a payload size of " + payloadSize);
        }
        return payloads.getStoredSize((int) payloadSize);
    }

    private DatabaseFormatException createCellException(int index) {
        return new DatabaseFormatException(pageNumber, "cell " + index + " is outside the content area");
    }

    /** Returns whether the last cell starts the content area, and that has no free bytes. */
    private boolean hasNoGaps(int contentOffset) {
        return bounds[count] == contentOffset
                && Encoding.readShort(image, headerOffset + FIRST_FREE_BLOCK_OFFSET) == 0
                && image[headerOffset + FRAGMENT_SIZE_OFFSET] == 0;
    }

    /** Walks through the content area, and so must meet the start of every cell and free block. */
    private void checkCoverage(int contentOffset) throws DatabaseFormatException {
        if (extentSizes.length == 0) {
            extentSizes = new char[pageSize];
            compactedCells = new byte[image.length];
        }
        char[] sizes = extentSizes;
        for (int index = 0; index < count; index++) {
            sizes[bounds[index + 1]] = (char) (cellEnds[index] - bounds[index + 1]);
        }
        int extentCount = count;
        int minOffset = contentOffset;
        int block = Encoding.readShort(image, headerOffset + FIRST_FREE_BLOCK_OFFSET);
        for (; block != 0; block = Encoding.readShort(image, block)) {
            if (block < minOffset || block >= pageSize || Encoding.readShort(image, block + 2) < MIN_CELL_SIZE) {
                throw new DatabaseFormatException(pageNumber, "the free block at offset " + block + " is invalid");
            }
            sizes[block] = (char) Encoding.readShort(image, block + 2);
            minOffset = block + sizes[block];
            extentCount++;
        }
        int fragmentSize = 0;
        int offset = contentOffset;
        while (offset < sizes.length) {
            int size = sizes[offset];
            if (size == 0) {
                fragmentSize++;
                offset++;
            } else {
                sizes[offset] = 0;
                extentCount--;
                offset += size;
            }
        }
        if (offset != pageSize
                || extentCount != 0
                || fragmentSize != (image[headerOffset + FRAGMENT_SIZE_OFFSET] & 255)) {
            throw new DatabaseFormatException(pageNumber, "its cells and free blocks overlap or leave gaps");
        }
    }

    /** Copies the cells into descending order, with one copy for each range that is already in that order. */
    private void compactCells() {
        bytes = compactedCells;
        int pointerSize = isLeaf ? 0 : CHILD_POINTER_SIZE;
        int minSize = order.isIndex() ? MIN_CELL_SIZE : 0;
        int target = pageSize;
        int rangeStart = 0;
        int rangeEnd = 0;
        for (int index = 0; index < count; index++) {
            int start = bounds[index + 1] + pointerSize;
            int end = Math.max(cellEnds[index], start + minSize);
            if (end != rangeStart) {
                System.arraycopy(image, rangeStart, bytes, target, rangeEnd - rangeStart);
                rangeEnd = end;
            }
            rangeStart = start;
            target -= end - start;
            bounds[index + 1] = target;
        }
        System.arraycopy(image, rangeStart, bytes, target, rangeEnd - rangeStart);
    }
}
