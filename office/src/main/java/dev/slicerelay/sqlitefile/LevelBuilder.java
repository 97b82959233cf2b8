package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Packs the cells of one b-tree level into pages, and appends each page with its separator to the parent level.
 *
 * <p>In the leaves of a table, a separator is a copy of the last rowid. At all other levels it is the cell after the
 * page's last one, whose child becomes the page's rightmost child. The last page of a level has an empty separator.
 */
final class LevelBuilder {
    private static final int BUFFER_PAGE_COUNT = 16;
    private static final int MAX_REUSABLE_PAGE_COUNT = 2 * BUFFER_PAGE_COUNT;
    /** Consecutive pages are filled to this share, so that an update that lengthens a row rarely splits one. */
    private static final int FILL_PERCENT = 94;
    /** A range of cells that would fill less of a page is joined with the next page. */
    private static final int MIN_FILL_PERCENT = 45;

    final boolean isLeaf;

    private final PayloadStore payloads;
    private final PageStore pages;
    private final boolean isIndex;
    /** The number of buffered cells that a page's separator consumes: 0 or 1. */
    private final int separatorCount;

    private final int cellOverhead;
    private final int capacity;
    private final PageWriter writer;

    /** The buffered cells from {@link #firstIndex} to {@link #endIndex}, laid out as in a {@link CellList}. */
    byte[] buffer = new byte[0];

    int[] bounds = new int[1];
    private int[] children = new int[0];
    private int firstIndex;
    int endIndex;

    /** A queue of this level's replaced pages. In place, reusing them keeps a page's number, and so its parent, unchanged. */
    private final int[] reusablePages = new int[MAX_REUSABLE_PAGE_COUNT];

    private int firstReusableIndex;
    private int reusableCount;
    private @Nullable LevelBuilder parent;
    private final List<LeafObserver> observers = new ArrayList<>();
    private @Nullable WrittenLeaf writtenLeaf;

    /** Whether the next page directly follows the last one that was written. */
    private boolean isContiguous;

    LevelBuilder(PayloadStore payloads, boolean isLeaf, @Nullable LevelBuilder parent) {
        this.payloads = payloads;
        this.isLeaf = isLeaf;
        this.parent = parent;
        pages = payloads.pages;
        isIndex = payloads.order.isIndex();
        separatorCount = isLeaf && !isIndex ? 0 : 1;
        cellOverhead = isLeaf ? 2 : 2 + TreePage.CHILD_POINTER_SIZE;
        capacity = pages.pageSize - (isLeaf ? TreePage.LEAF_HEADER_SIZE : TreePage.INTERIOR_HEADER_SIZE);
        writer = new PageWriter(pages, isIndex);
    }

    /** Requires the level of the leaves. */
    void addObservers(List<LeafObserver> added) {
        observers.addAll(added);
    }

    /** Declares that the cells of {@code page} will be appended, so that it may be overwritten or freed. */
    void replacePage(TreePage page, boolean isRoot) throws IOException {
        if (!isRoot) {
            if (reusableCount == MAX_REUSABLE_PAGE_COUNT) {
                freeReusablePage();
            }
            reusablePages[(firstReusableIndex + reusableCount++) % MAX_REUSABLE_PAGE_COUNT] = page.pageNumber;
        }
        writer.rememberStoredPage(page);
    }

    /** Appends leaf cells. */
    void appendCells(CellList source, int fromIndex, int toIndex) throws IOException {
        int[] sourceBounds = source.bounds;
        int sourceOffset = sourceBounds[toIndex];
        int size = sourceBounds[fromIndex] - sourceOffset;
        reserveCells(toIndex - fromIndex, size);
        int[] targetBounds = bounds;
        int targetIndex = endIndex;
        int shift = targetBounds[targetIndex] - size - sourceOffset;
        for (int index = fromIndex; index < toIndex; ) {
            targetBounds[++targetIndex] = sourceBounds[++index] + shift;
        }
        endIndex = targetIndex;
        System.arraycopy(source.bytes, sourceOffset, buffer, sourceOffset + shift, size);
    }

    /** Appends one cell. {@code child} is the page before an interior cell, and is ignored in a leaf. */
    void appendCell(int child, byte[] source, int offset, int size) throws IOException {
        reserveCells(1, size);
        if (!isLeaf) {
            children[endIndex] = child;
        }
        int start = bounds[endIndex] - size;
        bounds[++endIndex] = start;
        System.arraycopy(source, offset, buffer, start, size);
    }

    /** Makes sure that {@code cellCount} more cells of {@code byteCount} bytes in total fit in {@link #buffer}. */
    void reserveCells(int cellCount, int byteCount) throws IOException {
        if (byteCount > bounds[endIndex] || cellCount >= bounds.length - endIndex) {
            reserveCapacity(cellCount, byteCount);
        }
    }

    /** Writes full pages, and moves the remaining cells to the end of a buffer that is large enough. */
    private void reserveCapacity(int cellCount, int byteCount) throws IOException {
        writeFullPages();
        int keptCount = endIndex - firstIndex;
        int keptSize = bounds[firstIndex] - bounds[endIndex];
        int preferredSize = Math.min(4 * buffer.length, BUFFER_PAGE_COUNT * pages.pageSize);
        int size = Math.max(keptSize + byteCount, preferredSize);
        byte[] target = size > buffer.length ? new byte[size] : buffer;
        System.arraycopy(buffer, bounds[endIndex], target, target.length - keptSize, keptSize);
        buffer = target;
        int shift = target.length - bounds[firstIndex];
        for (int index = 0; index <= keptCount; index++) {
            bounds[index] = bounds[firstIndex + index] + shift;
        }
        if (bounds.length <= 6 * keptCount + cellCount) {
            bounds = Arrays.copyOf(bounds, 8 * keptCount + cellCount + 1);
        }
        if (!isLeaf) {
            int[] targetChildren = children.length < bounds.length ? new int[bounds.length] : children;
            System.arraycopy(children, firstIndex, targetChildren, 0, keptCount);
            children = targetChildren;
        }
        firstIndex = 0;
        endIndex = keptCount;
    }

    /** Returns whether this level or one above it holds a cell. */
    boolean hasCells() {
        return firstIndex < endIndex || (parent != null && parent.hasCells());
    }

    /** Writes all buffered cells, and returns true, unless they would leave a page underfull. */
    boolean tryFlushCells() throws IOException {
        if (firstIndex < endIndex) {
            if (isUnderfull()) {
                return false;
            }
            flushCells();
        }
        isContiguous = false;
        freeReusablePages();
        return true;
    }

    /** Writes the remaining cells of this level and those above it. All lower levels must be flushed. */
    void finishTree(int rootPageNumber) throws IOException {
        if (isLeaf && isIndex) {
            appendCell(0, buffer, 0, 0);
        }
        if (isUnderfull() && hasPreviousPage()) {
            prependPreviousPage();
        }
        if (hasPreviousPage() || getPendingSize() > capacity - TreePage.getHeaderOffset(rootPageNumber)) {
            flushCells();
            freeReusablePages();
            getParent().finishTree(rootPageNumber);
            return;
        }
        writePage(rootPageNumber, endIndex - separatorCount);
        for (LevelBuilder level = this; level != null; level = level.parent) {
            level.freeReusablePages();
        }
    }

    private boolean hasPreviousPage() {
        return parent != null && parent.hasCells();
    }

    /** Takes this level's last page back from the parent, and puts its cells before the buffered ones. */
    private void prependPreviousPage() throws IOException {
        // The observers may have seen those cells, and later ones.
        observers.clear();
        LevelBuilder upper = getParent();
        if (upper.firstIndex == upper.endIndex) {
            upper.prependPreviousPage();
        }
        TreePage page = new TreePage(payloads, new CellComparator(payloads.order));
        page.loadPage(upper.children[upper.endIndex - 1], false);
        page.checkLevel(isLeaf);
        page.checkUpperBound(upper.readLastSeparator(), 0);
        int separatorIndex = --upper.endIndex;
        if (upper.hasCells()) {
            page.checkLowerBound(upper.readLastSeparator(), 0);
        }
        replacePage(page, false);

        // The cells fill less than two pages, so appending them writes no page and leaves the parent unchanged.
        byte[] pendingBytes = buffer.clone();
        int[] pendingBounds = Arrays.copyOfRange(bounds, firstIndex, endIndex + 1);
        int[] pendingChildren = isLeaf ? children : Arrays.copyOfRange(children, firstIndex, endIndex);
        endIndex = firstIndex;
        for (int index = 0; index < page.count; index++) {
            copyCell(isLeaf ? 0 : page.children[index], page.bytes, page.bounds, index);
        }
        if (separatorCount > 0) {
            copyCell(isLeaf ? 0 : page.children[page.count], upper.buffer, upper.bounds, separatorIndex);
        }
        for (int index = 0; index < pendingBounds.length - 1; index++) {
            copyCell(isLeaf ? 0 : pendingChildren[index], pendingBytes, pendingBounds, index);
        }
    }

    private void copyCell(int child, byte[] source, int[] sourceBounds, int index) throws IOException {
        appendCell(child, source, sourceBounds[index + 1], sourceBounds[index] - sourceBounds[index + 1]);
    }

    /** Requires an interior level for which {@link #hasCells} is true. */
    private SavedKey readLastSeparator() throws IOException {
        if (firstIndex == endIndex) {
            return getParent().readLastSeparator();
        }
        SavedKey key = new SavedKey(payloads.order);
        long firstVarint = Encoding.readVarint(buffer, bounds[endIndex]);
        if (isIndex) {
            RecordReader reader = new RecordReader();
            int fieldCount = payloads.order.getFieldCount();
            int payloadOffset = Encoding.skipVarint(buffer, bounds[endIndex]);
            payloads.wrapKey(buffer, payloadOffset, (int) firstVarint, reader, fieldCount);
            key.saveRecord(reader, fieldCount);
        } else {
            key.saveAbbreviation(firstVarint, firstVarint);
        }
        return key;
    }

    private LevelBuilder getParent() {
        if (parent == null) {
            parent = new LevelBuilder(payloads, false, null);
        }
        return parent;
    }

    /** Returns the bytes of a page that the buffered cells before {@code toIndex} need. */
    private int getUsedSize(int toIndex) {
        return bounds[firstIndex] - bounds[toIndex] + cellOverhead * (toIndex - firstIndex);
    }

    private int getPendingSize() {
        return getUsedSize(endIndex - separatorCount);
    }

    private boolean isUnderfull() {
        return 100 * getPendingSize() < MIN_FILL_PERCENT * capacity;
    }

    /** Leaves enough cells for {@link #flushCells} to fill the last pages evenly. */
    private void writeFullPages() throws IOException {
        while (firstIndex < endIndex && getPendingSize() > 2 * capacity) {
            emitPage(findSplitIndex(capacity * FILL_PERCENT / 100));
        }
    }

    private void flushCells() throws IOException {
        writeFullPages();
        while (getPendingSize() > capacity) {
            int splitIndex = findSplitIndex(getPendingSize() / 2);
            if (separatorCount == 0 && getUsedSize(splitIndex + 1) <= capacity) {
                int firstSize = getUsedSize(splitIndex);
                splitIndex += getUsedSize(splitIndex + 1) < getPendingSize() - firstSize ? 1 : 0;
            }
            emitPage(Math.min(splitIndex, endIndex - 1 - 2 * separatorCount));
        }
        emitPage(endIndex - separatorCount);
    }

    /**
     * Returns the end of the longest non-empty prefix of at most {@code maxSize} bytes, which must be less than the
     * pending size.
     */
    private int findSplitIndex(int maxSize) {
        int low = firstIndex + 1;
        int limit = maxSize - bounds[firstIndex] + cellOverhead * firstIndex;
        for (int high = endIndex; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (cellOverhead * middle - bounds[middle] <= limit) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** Writes the cells before {@code toIndex} as a page, and appends that page to the parent. */
    private void emitPage(int toIndex) throws IOException {
        int pageNumber = pages.allocateTreePage(reusableCount > 0 ? pollReusablePage() : 0, isLeaf);
        writePage(pageNumber, toIndex);
        if (!observers.isEmpty()) {
            notifyObservers(toIndex);
        }
        if (separatorCount == 0) {
            int rowidOffset = Encoding.skipVarint(buffer, bounds[toIndex]);
            int rowidSize = Encoding.skipVarint(buffer, rowidOffset) - rowidOffset;
            getParent().appendCell(pageNumber, buffer, rowidOffset, rowidSize);
        } else {
            getParent().copyCell(pageNumber, buffer, bounds, toIndex);
        }
        firstIndex = toIndex + separatorCount;
    }

    private void notifyObservers(int toIndex) throws IOException {
        if (writtenLeaf == null) {
            writtenLeaf = new WrittenLeaf(payloads);
        }
        boolean hasSeparator = separatorCount > 0 && bounds[toIndex + 1] < bounds[toIndex];
        writtenLeaf.wrapCells(buffer, bounds, firstIndex, hasSeparator ? toIndex + 1 : toIndex, isContiguous);
        isContiguous = true;
        for (int index = observers.size() - 1; index >= 0; index--) {
            writtenLeaf.rewindLookups();
            if (!observers.get(index).acceptLeaf(writtenLeaf)) {
                observers.remove(index);
            }
        }
    }

    private void writePage(int pageNumber, int toIndex) throws IOException {
        if (isLeaf) {
            writer.writeLeaf(pageNumber, buffer, bounds, firstIndex, toIndex);
        } else {
            writer.writeInteriorPage(pageNumber, buffer, bounds, children, firstIndex, toIndex);
        }
    }

    private int pollReusablePage() {
        int pageNumber = reusablePages[firstReusableIndex];
        firstReusableIndex = (firstReusableIndex + 1) % MAX_REUSABLE_PAGE_COUNT;
        reusableCount--;
        return pageNumber;
    }

    private void freeReusablePages() throws IOException {
        while (reusableCount > 0) {
            freeReusablePage();
        }
    }

    private void freeReusablePage() throws IOException {
        int pageNumber = pollReusablePage();
        writer.forgetStoredPage(pageNumber);
        pages.freePage(pageNumber);
    }
}
