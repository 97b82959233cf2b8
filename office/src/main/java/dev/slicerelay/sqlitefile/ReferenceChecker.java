package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Checks that no b-tree page is free or has two parents, so that a damaged page number cannot make a merge overwrite a
 * page of another b-tree. It reads sqlite_schema, all interior pages and one leaf of each b-tree: about 1% of a large
 * database. It does not find overflow pages, which only their leaves reference.
 */
final class ReferenceChecker {
    private static final int ROOT_PAGE_FIELD = 3;

    private final PageStore pages;
    private final BitSet referencedPages = new BitSet();
    private final byte[] image;
    private final RecordReader schemaRow = new RecordReader();
    /** The depth of the leaves of the current b-tree, or -1 until one has been read. */
    private int leafDepth;

    ReferenceChecker(PageStore pages) {
        this.pages = pages;
        image = new byte[pages.pageSize];
    }

    void checkDatabase() throws IOException {
        TreePage page = new TreePage(new PayloadStore(pages, KeyOrder.ROWID), new CellComparator(KeyOrder.ROWID));
        checkSchemaPage(page, DatabaseEditor.SCHEMA_ROOT_PAGE_NUMBER, 0);
    }

    private void checkSchemaPage(TreePage page, int pageNumber, int depth) throws IOException {
        page.loadPage(pageNumber, depth == 0);
        if (!page.isLeaf) {
            for (int child : Arrays.copyOf(page.children, page.count + 1)) {
                addReference(child, depth + 1);
                checkSchemaPage(page, child, depth + 1);
            }
            return;
        }
        for (int index = 0; index < page.count; index++) {
            page.wrapKey(index, schemaRow, ROOT_PAGE_FIELD + 1);
            // Views, triggers and virtual tables have no b-tree.
            if (schemaRow.isInteger(ROOT_PAGE_FIELD) && schemaRow.getInteger(ROOT_PAGE_FIELD) != 0) {
                leafDepth = -1;
                checkSubtree(Math.clamp(schemaRow.getInteger(ROOT_PAGE_FIELD), 0, Integer.MAX_VALUE), 0);
            }
        }
    }

    private void checkSubtree(int pageNumber, int depth) throws IOException {
        addReference(pageNumber, depth);
        if (depth == leafDepth) {
            return;
        }
        pages.readPage(pageNumber, image);
        if (hasPageType(false)) {
            for (int child : readChildren(pageNumber)) {
                checkSubtree(child, depth + 1);
            }
        } else if (hasPageType(true) && leafDepth < 0) {
            leafDepth = depth;
        } else {
            throw new DatabaseFormatException(pageNumber, "its type is " + image[0] + " at depth " + depth);
        }
    }

    private boolean hasPageType(boolean isLeaf) {
        return image[0] == TreePage.getPageType(false, isLeaf) || image[0] == TreePage.getPageType(true, isLeaf);
    }

    private int[] readChildren(int pageNumber) throws DatabaseFormatException {
        int count = Encoding.readShort(image, TreePage.CELL_COUNT_OFFSET);
        int pointersOffset = TreePage.getPointersOffset(pageNumber, false);
        if (pointersOffset + 2 * count > image.length) {
            throw new DatabaseFormatException(pageNumber, "it has " + count + " cells");
        }
        int[] children = new int[count + 1];
        for (int index = 0; index < count; index++) {
            int offset = Encoding.readShort(image, pointersOffset + 2 * index);
            if (offset + TreePage.CHILD_POINTER_SIZE > image.length) {
                throw new DatabaseFormatException(pageNumber, "cell " + index + " starts at offset " + offset);
            }
            children[index] = Encoding.readInt(image, offset);
        }
        children[count] = Encoding.readInt(image, TreePage.RIGHT_CHILD_OFFSET);
        return children;
    }

    private void addReference(int pageNumber, int depth) throws DatabaseFormatException {
        pages.checkReference(pageNumber);
        TreePage.checkDepth(pageNumber, depth);
        if (referencedPages.get(pageNumber)) {
            throw new DatabaseFormatException("page " + pageNumber + " is referenced twice");
        }
        referencedPages.set(pageNumber);
    }
}
