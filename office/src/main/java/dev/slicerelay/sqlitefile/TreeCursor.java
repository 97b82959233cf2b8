package dev.slicerelay.sqlitefile;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Looks up keys in one b-tree. It keeps its path, so ascending look-ups read and check each page once. */
public final class TreeCursor {
    private final PayloadStore payloads;
    private final KeyOrder order;
    private final int rootPageNumber;
    private final CellComparator comparator;
    private final SavedKey probe;
    private final RecordReader record = new RecordReader();
    private final TreePage[] path = new TreePage[TreePage.MAX_TREE_DEPTH];
    /** The index of the open child at each depth, and at {@link #depth} the cell at which the last search ended. */
    private final int[] positions = new int[TreePage.MAX_TREE_DEPTH];

    private int allocatedPageCount;
    private int depth = -1;

    TreeCursor(PayloadStore payloads, int rootPageNumber) {
        this.payloads = payloads;
        this.rootPageNumber = rootPageNumber;
        order = payloads.order;
        comparator = new CellComparator(order);
        probe = new SavedKey(order);
    }

    /** Returns whether a rowid table has the row. */
    public boolean seekRowid(long rowid) throws IOException {
        TreePage leaf = depth < 0 ? null : path[depth];
        if (leaf != null && leaf.isLeaf && positions[depth] < leaf.count && leaf.highKeys[positions[depth]] <= rowid) {
            int index = leaf.skipSmallerKeys(positions[depth], leaf.count, rowid, rowid);
            if (index < leaf.count) {
                positions[depth] = index;
                return leaf.highKeys[index] == rowid;
            }
        }
        probe.saveInteger(rowid);
        return seekProbe(0);
    }

    /** Returns whether some entry equals {@code key} in its first {@code fieldCount} fields. NULL equals NULL. */
    public boolean seekPrefix(RecordReader key, int fieldCount) throws IOException {
        if (fieldCount < 1 || fieldCount > Math.min(order.getFieldCount(), key.getFieldCount())) {
            throw new IllegalArgumentException("fieldCount " + fieldCount + " is invalid for a key of "
                    + key.getFieldCount() + " fields and an order of " + order.getFieldCount());
        }
        probe.saveRecord(key, fieldCount);
        return seekProbe(fieldCount);
    }

    /** Returns whether the first field of some entry equals {@code firstField}. */
    public boolean seekInteger(long firstField) throws IOException {
        TreePage leaf = depth < 0 ? null : path[depth];
        if (leaf != null
                && leaf.isLeaf
                && leaf.hasFirstIntegers
                && firstField < Integer.MAX_VALUE
                && leaf.getFirstInteger(positions[depth]) <= firstField) {
            int index = leaf.skipSmallerIntegers(positions[depth], (int) firstField);
            if (index < leaf.count) {
                positions[depth] = index;
                return leaf.getFirstInteger(index) == firstField;
            }
        }
        probe.saveInteger(firstField);
        return seekProbe(1);
    }

    /**
     * Follows a {@link #seekRowid} or {@link #seekInteger} of {@code value} that returned false. No key starts with an integer
     * from {@code value} up to the result, which is exclusive.
     */
    public long findGapEnd(long value) {
        int level = depth;
        while (level >= 0 && positions[level] == path[level].count) {
            level--;
        }
        if (!order.isIndex()) {
            // The key in a table's interior page may be that of a deleted row, which only shortens the gap.
            return level < 0 ? Long.MAX_VALUE : path[level].highKeys[positions[level]];
        }
        boolean isDescending = order.computeHighKey(1) < order.computeHighKey(0);
        if (isDescending || level < 0) {
            return isDescending ? value : Long.MAX_VALUE;
        }
        if (path[level].hasFirstIntegers) {
            return path[level].getFirstInteger(positions[level]);
        }
        long highKey = path[level].highKeys[positions[level]];
        return KeyOrder.isExact(highKey) ? highKey >> 1 : value;
    }

    /** Returns the record that the last seek found. It is valid until the next call of this cursor. */
    public RecordReader readRecord() throws IOException {
        path[depth].wrapRecord(positions[depth], record);
        return record;
    }

    /** Returns the record with {@code rowid} in a rowid table, or with the key of {@code entry} in any other b-tree, if there is one. */
    public @Nullable RecordReader findRecord(long rowid, RecordReader entry) throws IOException {
        boolean isFound = order.isIndex() ? seekPrefix(entry, order.getFieldCount()) : seekRowid(rowid);
        return isFound ? readRecord() : null;
    }

    /** Returns the page at which the last seek has ended. */
    int getPageNumber() {
        return path[depth].pageNumber;
    }

    /** Returns 0 for an empty table. */
    public long findMaxRowid() throws IOException {
        seekRowid(Long.MAX_VALUE);
        TreePage leaf = path[depth];
        return leaf.count == 0 ? 0 : leaf.highKeys[leaf.count - 1];
    }

    private boolean seekProbe(int fieldCount) throws IOException {
        if (depth < 0) {
            openChild(rootPageNumber);
        }
        // A probe that falls between two cells of a page is in that page's subtree.
        int found = searchPage(fieldCount);
        while (depth > 0 && (~found == 0 || ~found == path[depth].count)) {
            depth--;
            found = searchPage(fieldCount);
        }
        while (!path[depth].isLeaf && (found < 0 || !order.isIndex())) {
            openChild(path[depth].children[positions[depth]]);
            found = searchPage(fieldCount);
        }
        return found >= 0;
    }

    private int searchPage(int fieldCount) throws IOException {
        TreePage page = path[depth];
        int start = positions[depth];
        int found = comparator.searchCells(page, start, page.count, probe, 0, fieldCount);
        if (~found == start && start > 0 && comparator.comparePrefixes(page, start - 1, probe, 0, fieldCount) >= 0) {
            found = comparator.searchCells(page, 0, start, probe, 0, fieldCount);
        }
        positions[depth] = found < 0 ? ~found : found;
        return found;
    }

    private void openChild(int pageNumber) throws IOException {
        TreePage.checkDepth(pageNumber, depth + 1);
        if (++depth == allocatedPageCount) {
            path[allocatedPageCount++] = new TreePage(payloads, comparator);
        }
        TreePage page = path[depth];
        if (depth == 0 || page.pageNumber != pageNumber) {
            page.loadPage(pageNumber, depth == 0);
            positions[depth] = 0;
        }
        for (int ancestor = 0; ancestor < depth; ancestor++) {
            if (positions[ancestor] > 0) {
                page.checkLowerBound(path[ancestor], positions[ancestor] - 1);
            }
            if (positions[ancestor] < path[ancestor].count) {
                page.checkUpperBound(path[ancestor], positions[ancestor]);
            }
        }
    }
}
