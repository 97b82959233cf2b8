package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Walks every b-tree of a database. That checks that a damaged page number cannot make a merge overwrite a page of another b-tree,
 * and shows which pages are read together.
 */
public final class DatabaseTrees {
    private static final int ROOT_PAGE_FIELD = 3;

    /** A b-tree is large if it has at least this fraction of the pages, which bounds the memory of their lists. */
    private static final int LARGE_TREE_DIVISOR = 128;

    private final PageStore pages;
    private final TreeWalker walker;

    private final Map<Integer, TreeWalker.TreePages> largeTrees = new HashMap<>();

    private interface RootVisitor {
        void acceptRoot(int rootPageNumber) throws IOException;
    }

    /** Walks the b-trees. */
    DatabaseTrees(PageStore pages) throws IOException {
        this.pages = pages;
        walker = new TreeWalker(pages, true);
        visitRoots(pages, walker, root -> {
            if (walker.walkTree(root) > pages.pageCount / LARGE_TREE_DIVISOR) {
                largeTrees.put(root, walker.listLastTree());
            }
        });
    }

    /** Starts to read the pages that a walk needs, in a fraction of its CPU time. */
    public static void prefetchTrees(PageSource source) throws IOException {
        PageStore pages = new PageStore(source);
        TreeWalker walker = new TreeWalker(pages, true);
        visitRoots(pages, walker, walker::prefetchTree);
    }

    private static void visitRoots(PageStore pages, TreeWalker walker, RootVisitor visitor) throws IOException {
        TreePage page = new TreePage(new PayloadStore(pages, KeyOrder.ROWID), new CellComparator(KeyOrder.ROWID));
        walkSchemaPage(page, walker, visitor, DatabaseEditor.SCHEMA_ROOT_PAGE_NUMBER, 0);
    }

    /** Returns the leaves of each large b-tree by its root. */
    public static Map<Integer, BitSet> listLargeTrees(PageSource source) throws IOException {
        return new DatabaseTrees(new PageStore(source)).mapLargeTrees(TreeWalker.TreePages::leaves);
    }

    /** Returns all pages of each large b-tree by its root. Its group then has the interior pages too. The caller must not modify them. */
    Map<Integer, BitSet> completeLargeTrees() {
        return mapLargeTrees(TreeWalker.TreePages::mergeSets);
    }

    /** Returns the pages of all b-trees. */
    BitSet listTreePages() {
        return walker.listReferencedPages();
    }

    private Map<Integer, BitSet> mapLargeTrees(Function<TreeWalker.TreePages, BitSet> mapper) {
        Map<Integer, BitSet> result = new HashMap<>();
        largeTrees.forEach((root, tree) -> result.put(root, mapper.apply(tree)));
        return result;
    }

    /** Returns the leaves of each large b-tree, and as one more group all other used pages but their interior ones, such as overflow pages. */
    List<BitSet> listGroups() {
        BitSet otherPages = new BitSet();
        otherPages.set(1, pages.pageCount + 1);
        otherPages.andNot(pages.freePages);
        List<BitSet> groups = new ArrayList<>();
        for (TreeWalker.TreePages tree : largeTrees.values()) {
            groups.add(tree.leaves());
            otherPages.andNot(tree.leaves());
            for (int pageNumber : tree.interiorPages()) {
                otherPages.clear(pageNumber);
            }
        }
        groups.add(otherPages);
        return groups;
    }

    private static void walkSchemaPage(TreePage page, TreeWalker walker, RootVisitor visitor, int pageNumber, int depth)
            throws IOException {
        walker.addReference(pageNumber, depth);
        page.loadPage(pageNumber, depth == 0);
        if (!page.isLeaf) {
            for (int child : Arrays.copyOf(page.children, page.count + 1)) {
                walkSchemaPage(page, walker, visitor, child, depth + 1);
            }
            return;
        }
        RecordReader schemaRow = new RecordReader();
        for (int index = 0; index < page.count; index++) {
            page.wrapKey(index, schemaRow, ROOT_PAGE_FIELD + 1);
            // Views, triggers and virtual tables have no b-tree.
            if (schemaRow.isInteger(ROOT_PAGE_FIELD) && schemaRow.getInteger(ROOT_PAGE_FIELD) != 0) {
                visitor.acceptRoot(Math.clamp(schemaRow.getInteger(ROOT_PAGE_FIELD), 0, Integer.MAX_VALUE));
            }
        }
    }
}
