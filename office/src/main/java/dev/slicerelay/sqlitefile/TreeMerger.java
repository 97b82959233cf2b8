package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted changes into one b-tree in a single pass from left to right.
 *
 * <p>A b-tree is a sequence of subtrees, each followed by a separator. A subtree that contains a change is opened, and
 * its children are treated in the same way. Any other subtree is passed, unread, to the {@link LevelBuilder} of its
 * parent's level. The cells of opened leaves, merged with the changes, go to the builder of the leaves. In an index a
 * separator is an entry, and is merged as if it were the last cell of the leaf before it.
 *
 * <p>The invariant is that the builders, from the root down, hold the merged tree so far in key order. So the builders
 * at and below a subtree's level must be flushed before it is passed. If that would leave a page underfull, the subtree
 * is opened instead. This replaces splitting and rebalancing. Memory is a few pages for each level.
 */
final class TreeMerger {
    /** Bounds the look-ahead that is wasted if a delete ends a sequence of inserts. */
    private static final int MAX_INSERT_COUNT = 64;

    /** Fewer consecutive inserts go to the listener one by one. */
    private static final int MIN_BULK_INSERT_COUNT = 8;

    private final PayloadStore payloads;
    private final KeyOrder order;
    private final int rootPageNumber;
    private final ChangeCursor changes;
    private final @Nullable ChangeListener listener;
    private final @Nullable UniquenessChecker uniquenessChecker;
    private final CellComparator comparator;
    private final RecordReader oldRecord = new RecordReader();

    /** The open page and the builder at each depth. */
    private final TreePage[] path = new TreePage[TreePage.MAX_TREE_DEPTH];

    private final LevelBuilder[] builders = new LevelBuilder[TreePage.MAX_TREE_DEPTH];
    private final ChangeDensity density;
    private List<LeafObserver> observers = List.of();
    private int levelCount;
    /** The depth of the leaves, or -1 until one has been opened. */
    private int leafDepth = -1;
    /** The depth of the builder that received the latest subtree or leaf, or -1. */
    private int lastDepth = -1;
    /** The separator before the next page to be opened. It is a copy, since a change may free its overflow pages. */
    private final SavedKey lowerBound;
    /** The separator after the latest subtree, if that subtree was passed unchanged. */
    private @Nullable TreePage passedSeparators;

    private int passedSeparatorIndex;
    private boolean hasChange;
    private boolean isLeafReplaced;
    /** The first cell of the page being merged that has been neither appended nor removed. */
    private int remainingIndex;

    private byte[] cell = new byte[0];

    TreeMerger(
            PayloadStore payloads,
            int rootPageNumber,
            ChangeCursor changes,
            int uniqueFieldCount,
            DatabaseEditor.RecordConsumer duplicates,
            @Nullable ChangeListener listener) {
        this.payloads = payloads;
        this.rootPageNumber = rootPageNumber;
        this.changes = changes;
        this.listener = listener;
        order = payloads.order;
        boolean checksPrefix = uniqueFieldCount > 0 && uniqueFieldCount < order.getFieldCount();
        uniquenessChecker = checksPrefix ? new UniquenessChecker(order, uniqueFieldCount, duplicates) : null;
        comparator = new CellComparator(order);
        lowerBound = new SavedKey(order);
        density = new ChangeDensity(payloads.pages);
    }

    void mergeTree(List<LeafObserver> leafObservers) throws IOException {
        observers = leafObservers;
        hasChange = changes.advanceChange();
        if (hasChange) {
            mergeSubtree(0, rootPageNumber, null, 0);
        }
        if (lastDepth >= 0) {
            builders[lastDepth].finishTree(rootPageNumber);
        }
    }

    /** The subtree is followed by cell {@code separatorIndex} of {@code separators}, which is null for the last one. */
    private void mergeSubtree(int depth, int pageNumber, @Nullable TreePage separators, int separatorIndex)
            throws IOException {
        TreePage page = openPage(depth, pageNumber);
        if (separators != null) {
            page.checkUpperBound(separators, separatorIndex);
        }
        if (page.isLeaf) {
            mergeLeaf(depth, separators, separatorIndex);
            return;
        }
        builders[depth].replacePage(page, depth == 0);
        for (int index = 0; index <= page.count; index++) {
            TreePage childSeparators = index < page.count ? page : separators;
            int childSeparatorIndex = index < page.count ? index : separatorIndex;
            if (!tryPassSubtree(depth + 1, page.children[index], childSeparators, childSeparatorIndex)) {
                mergeSubtree(depth + 1, page.children[index], childSeparators, childSeparatorIndex);
            }
        }
    }

    private TreePage openPage(int depth, int pageNumber) throws IOException {
        TreePage.checkDepth(pageNumber, depth);
        if (passedSeparators != null) {
            lowerBound.saveCell(passedSeparators, passedSeparatorIndex);
            passedSeparators = null;
            if (uniquenessChecker != null) {
                uniquenessChecker.acceptEntries(lowerBound, 0, 1, false);
            }
        }
        if (depth == levelCount) {
            path[depth] = new TreePage(payloads, comparator);
        }
        TreePage page = path[depth];
        page.loadPage(pageNumber, depth == 0);
        if (depth == levelCount) {
            builders[levelCount++] = new LevelBuilder(payloads, page.isLeaf, depth == 0 ? null : builders[depth - 1]);
            builders[depth].addObservers(page.isLeaf ? observers : List.of());
        }
        page.checkLevel(builders[depth].isLeaf);
        if (lowerBound.isPresent()) {
            page.checkLowerBound(lowerBound, 0);
        }
        return page;
    }

    /** Appends a subtree as it is to its parent's level, unless it must be opened. */
    private boolean tryPassSubtree(int depth, int pageNumber, @Nullable TreePage separators, int separatorIndex)
            throws IOException {
        boolean containsChange = hasChange
                && (separators == null
                        || comparator.compareKeys(changes.block, changes.index, separators, separatorIndex) <= 0);
        boolean isLeaf = depth == leafDepth;
        if (containsChange
                || (isLeaf && density.prefersRewrite())
                || (uniquenessChecker != null && uniquenessChecker.needsSuccessor())) {
            return false;
        }
        for (; lastDepth >= depth; lastDepth--) {
            if (!builders[lastDepth].tryFlushCells()) {
                return false;
            }
        }
        LevelBuilder builder = builders[depth - 1];
        if (separators != null) {
            int offset = separators.getCellOffset(separatorIndex);
            builder.appendCell(pageNumber, separators.bytes, offset, separators.getCellSize(separatorIndex));
        } else if (builder.hasCells()) {
            builder.appendCell(pageNumber, cell, 0, 0);
        } else {
            // Nothing else remains, so the content of this page moves to the root.
            return false;
        }
        density.recordUnchangedPage(isLeaf);
        lastDepth = depth - 1;
        passedSeparators = separators;
        passedSeparatorIndex = separatorIndex;
        return true;
    }

    private void mergeLeaf(int depth, @Nullable TreePage separators, int separatorIndex) throws IOException {
        TreePage leaf = path[depth];
        LevelBuilder builder = builders[depth];
        leafDepth = depth;
        isLeafReplaced = false;
        mergeCells(builder, leaf, 0, leaf.count, separators == null);
        if (isLeafReplaced) {
            density.recordChangedLeaf();
        } else if (depth == 0 || tryPassSubtree(depth, leaf.pageNumber, separators, separatorIndex)) {
            return;
        } else {
            density.recordUnchangedPage(true);
        }
        keepCells(builder, leaf, leaf.count);
        if (separators != null) {
            lowerBound.saveCell(separators, separatorIndex);
            if (order.isIndex()) {
                mergeCells(builder, separators, separatorIndex, separatorIndex + 1, false);
                keepCells(builder, separators, separatorIndex + 1);
            }
        }
    }

    /**
     * Applies the changes up to the last key in a range of {@code page}, or all if {@code isLast}. Leaves the cells from
     * {@link #remainingIndex} on to the caller.
     */
    private void mergeCells(LevelBuilder builder, TreePage page, int fromIndex, int toIndex, boolean isLast)
            throws IOException {
        remainingIndex = fromIndex;
        int position = fromIndex;
        for (; hasChange; hasChange = changes.advanceChange()) {
            ChangeBlock block = changes.block;
            int index = changes.index;
            long highKey = block.highKeys[index];
            long lowKey = block.lowKeys[index];
            position = page.skipSmallerKeys(position, toIndex, highKey, lowKey);
            boolean isFound =
                    position < toIndex && page.highKeys[position] == highKey && page.lowKeys[position] == lowKey;
            if (isFound && !comparator.identifiesKey(highKey, lowKey)) {
                int found = comparator.searchCells(page, position, toIndex, block, index, order.getFieldCount());
                isFound = found >= 0;
                position = isFound ? found : ~found;
            }
            if (position == toIndex && !isLast) {
                return;
            } else if (block.isPacked
                    && listener == null
                    && uniquenessChecker == null
                    && (isLeafReplaced || isFound == (block.deleteFlags[index] != 0))) {
                keepCells(builder, page, position);
                position = PackedEntryMerger.mergeEntries(builder, page, position, toIndex, isLast, changes);
                remainingIndex = position;
            } else if (isFound) {
                changeCell(builder, page, position++);
            } else if (block.deleteFlags[index] == 0) {
                insertCells(builder, page, position, position == toIndex);
            } else if (listener != null) {
                listener.acceptChange(changes, null);
            }
        }
    }

    /** Deletes or replaces the cell that has the key of the current change. */
    private void changeCell(LevelBuilder builder, TreePage page, int cellIndex) throws IOException {
        RecordWriter substitute = null;
        if (listener != null) {
            page.wrapRecord(cellIndex, oldRecord);
            substitute = listener.acceptChange(changes, oldRecord);
            if (substitute != null && !changes.isDelete() && isOldRecord(substitute)) {
                return;
            }
        }
        ChangeBlock block = changes.block;
        int index = changes.index;
        boolean isDelete = block.deleteFlags[index] != 0;
        boolean isVerbatim = false;
        if (!isDelete && substitute == null) {
            block.encodeCells();
            isVerbatim = block.getCellSize(index) <= payloads.maxLocalSize;
            if (isVerbatim && isSameCell(page, cellIndex, block, index)) {
                return;
            }
        }
        if (remainingIndex < cellIndex || !isLeafReplaced) {
            keepCells(builder, page, cellIndex);
        }
        remainingIndex++;
        if (page.getCellSize(cellIndex) > payloads.minLocalSize) {
            page.freeOverflowPages(cellIndex);
        }
        if (isVerbatim) {
            appendCells(builder, block, index, index + 1, true);
        } else if (!isDelete) {
            appendRecord(builder, substitute);
        }
    }

    /**
     * Inserts the current change before a cell of {@code page}, together with the following inserts that need no more
     * than a copy. Leaves the cursor at the last one inserted.
     */
    private void insertCells(LevelBuilder builder, TreePage page, int cellIndex, boolean isUnbounded)
            throws IOException {
        keepCells(builder, page, cellIndex);
        ChangeBlock block = changes.block;
        block.encodeCells();
        int firstIndex = changes.index;
        int endIndex = isUnbounded
                ? changes.endIndex
                : block.skipSmallerKeys(
                        firstIndex + 1,
                        Math.min(changes.endIndex, firstIndex + MAX_INSERT_COUNT),
                        page.highKeys[cellIndex],
                        page.lowKeys[cellIndex]);
        int index = firstIndex;
        if (endIndex - firstIndex >= MIN_BULK_INSERT_COUNT) {
            while (index < endIndex
                    && block.deleteFlags[index] == 0
                    && block.getCellSize(index) <= payloads.maxLocalSize) {
                index++;
            }
            index = listener == null || listener.tryAcceptInserts(index - firstIndex) ? index : firstIndex;
            changes.index = Math.max(firstIndex, index - 1);
        }
        for (; index < endIndex && block.deleteFlags[index] == 0; index++) {
            changes.index = index;
            RecordWriter substitute = listener == null ? null : listener.acceptChange(changes, null);
            if (substitute != null || block.getCellSize(index) > payloads.maxLocalSize) {
                appendCells(builder, block, firstIndex, index, true);
                appendRecord(builder, substitute);
                firstIndex = index + 1;
            }
        }
        appendCells(builder, block, firstIndex, index, true);
    }

    /** Appends the cells from {@link #remainingIndex} to {@code toIndex}, and so replaces the open leaf. */
    private void keepCells(LevelBuilder builder, TreePage page, int toIndex) throws IOException {
        if (!isLeafReplaced) {
            isLeafReplaced = true;
            lastDepth = levelCount - 1;
            builder.replacePage(path[lastDepth], lastDepth == 0);
        }
        appendCells(builder, page, remainingIndex, toIndex, false);
        remainingIndex = toIndex;
    }

    private boolean isOldRecord(RecordWriter record) {
        return Arrays.equals(
                record.getBytes(),
                record.getOffset(),
                record.getOffset() + record.getLength(),
                oldRecord.getBytes(),
                oldRecord.getOffset(),
                oldRecord.getOffset() + oldRecord.getLength());
    }

    private static boolean isSameCell(CellList left, int leftIndex, CellList right, int rightIndex) {
        return Arrays.equals(
                left.bytes,
                left.bounds[leftIndex + 1],
                left.bounds[leftIndex],
                right.bytes,
                right.bounds[rightIndex + 1],
                right.bounds[rightIndex]);
    }

    private void appendCells(LevelBuilder builder, CellList cells, int fromIndex, int toIndex, boolean areNew)
            throws IOException {
        if (uniquenessChecker != null) {
            uniquenessChecker.acceptEntries(cells, fromIndex, toIndex, areNew);
        }
        builder.appendCells(cells, fromIndex, toIndex);
    }

    /** Encodes a cell for {@code substitute}, or else for the current change. */
    private void appendRecord(LevelBuilder builder, @Nullable RecordWriter substitute) throws IOException {
        byte[] record = substitute == null ? changes.getBytes() : substitute.getBytes();
        int offset = substitute == null ? changes.getOffset() : substitute.getOffset();
        int length = substitute == null ? changes.getLength() : substitute.getLength();
        if (cell.length == 0) {
            cell = new byte[payloads.pages.pageSize];
        }
        int size = Encoding.writeVarint(cell, 0, length);
        if (!order.isIndex()) {
            size = Encoding.writeVarint(cell, size, changes.getRowid());
        } else if (uniquenessChecker != null) {
            uniquenessChecker.acceptEntries(changes.block, changes.index, changes.index + 1, true);
        }
        size = payloads.writePayload(record, offset, length, cell, size);
        builder.appendCell(0, cell, 0, Math.max(size, CellList.MIN_CELL_SIZE));
    }
}
