package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.Arrays;

/** Walks every b-tree of a database, so that a damaged page number cannot make a merge overwrite a page of another b-tree. */
final class ReferenceChecker {
    private static final int ROOT_PAGE_FIELD = 3;

    private final PageStore pages;
    private final TreeWalker walker;
    private final RecordReader schemaRow = new RecordReader();

    ReferenceChecker(PageStore pages) {
        this.pages = pages;
        walker = new TreeWalker(pages);
    }

    void checkDatabase() throws IOException {
        TreePage page = new TreePage(new PayloadStore(pages, KeyOrder.ROWID), new CellComparator(KeyOrder.ROWID));
        checkSchemaPage(page, DatabaseEditor.SCHEMA_ROOT_PAGE_NUMBER, 0);
    }

    private void checkSchemaPage(TreePage page, int pageNumber, int depth) throws IOException {
        walker.addReference(pageNumber, depth);
        page.loadPage(pageNumber, depth == 0);
        if (!page.isLeaf) {
            for (int child : Arrays.copyOf(page.children, page.count + 1)) {
                checkSchemaPage(page, child, depth + 1);
            }
            return;
        }
        for (int index = 0; index < page.count; index++) {
            page.wrapKey(index, schemaRow, ROOT_PAGE_FIELD + 1);
            // Views, triggers and virtual tables have no b-tree.
            if (schemaRow.isInteger(ROOT_PAGE_FIELD) && schemaRow.getInteger(ROOT_PAGE_FIELD) != 0) {
                walker.walkTree(Math.clamp(schemaRow.getInteger(ROOT_PAGE_FIELD), 0, Integer.MAX_VALUE));
            }
        }
    }
}
