package dev.slicerelay.sqlitefile;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Frees all pages of one b-tree, and passes its records in key order to a consumer. It checks the depth of the leaves and the order of rowids. */
final class TreeDropper {
    private final PayloadStore payloads;
    private final CellComparator comparator;
    private final DatabaseEditor.@Nullable RecordConsumer consumer;
    private final TreePage[] path = new TreePage[TreePage.MAX_TREE_DEPTH];
    private final RecordReader record = new RecordReader();
    private int levelCount;
    private int leafDepth = -1;
    private boolean hasRowid;
    private long lastRowid;

    TreeDropper(PayloadStore payloads, DatabaseEditor.@Nullable RecordConsumer consumer) {
        this.payloads = payloads;
        this.consumer = consumer;
        comparator = new CellComparator(payloads.order);
    }

    void dropSubtree(int pageNumber, int depth) throws IOException {
        TreePage.checkDepth(pageNumber, depth);
        if (depth == levelCount) {
            path[levelCount++] = new TreePage(payloads, comparator);
        }
        TreePage page = path[depth];
        page.loadPage(pageNumber, depth == 0);
        boolean isIndex = payloads.order.isIndex();
        leafDepth = leafDepth < 0 && page.isLeaf ? depth : leafDepth;
        page.checkLevel(depth == leafDepth);
        if (!isIndex && page.isLeaf && page.count > 0) {
            checkRowid(page, page.highKeys[0], true);
            lastRowid = page.highKeys[page.count - 1];
        }
        for (int index = 0; index < page.count; index++) {
            if (!page.isLeaf) {
                dropSubtree(page.children[index], depth + 1);
                if (!isIndex) {
                    checkRowid(page, page.highKeys[index], false);
                }
            }
            if (page.isLeaf || isIndex) {
                if (consumer != null) {
                    page.wrapRecord(index, record);
                    consumer.acceptRecord(isIndex ? 0 : page.highKeys[index], record);
                }
                page.freeOverflowPages(index);
            }
        }
        if (!page.isLeaf) {
            dropSubtree(page.children[page.count], depth + 1);
        }
        payloads.pages.freePage(pageNumber);
    }

    /** A separator may equal the rowid before it. */
    private void checkRowid(TreePage page, long rowid, boolean isRow) throws DatabaseFormatException {
        if (hasRowid && (rowid < lastRowid || (isRow && rowid == lastRowid))) {
            throw new DatabaseFormatException(page.pageNumber, "its rowid " + rowid + " follows " + lastRowid);
        }
        hasRowid = true;
        lastRowid = rowid;
    }
}
