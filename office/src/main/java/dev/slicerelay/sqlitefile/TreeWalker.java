package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Lists the pages of b-trees, and checks that none is free or has two parents. It reads the interior pages and one leaf of each
 * b-tree: about 1% of a large one. It does not find overflow pages, which only their cells reference.
 */
final class TreeWalker {
    private static final int PREFETCHED_PAGE_COUNT = 256;

    private final PageStore pages;
    private final boolean mayBeUncached;
    private final RawPage page;
    /** The children of the level being read, as the words of a {@link BitSet}. */
    private final long[] childWords;

    final BitSet referencedPages = new BitSet();

    /** {@code mayBeUncached} is false if the b-trees have been walked before. */
    TreeWalker(PageStore pages, boolean mayBeUncached) {
        this.pages = pages;
        this.mayBeUncached = mayBeUncached;
        page = new RawPage(pages);
        childWords = new long[pages.pageCount / Long.SIZE + 1];
    }

    /** The pages of one b-tree. Few are interior. */
    record TreePages(BitSet leaves, int[] interiorPages) {
        /** Adds the interior pages to {@link #leaves}, and returns that set. */
        BitSet mergeSets() {
            for (int pageNumber : interiorPages) {
                leaves.set(pageNumber);
            }
            return leaves;
        }
    }

    /** Reads each level in the order of the file, so that adjacent pages share a request. */
    TreePages walkTree(int rootPageNumber) throws IOException {
        addReference(rootPageNumber, 0);
        int[] interiorPages = {};
        BitSet level = new BitSet();
        level.set(rootPageNumber);
        for (int depth = 0; ; depth++) {
            page.loadPage(level.nextSetBit(0));
            if (page.isLeaf()) {
                return new TreePages(level, interiorPages);
            }
            int firstIndex = interiorPages.length;
            interiorPages = Arrays.copyOf(interiorPages, firstIndex + level.cardinality());
            TreePage.checkDepth(level.nextSetBit(0), depth + 1);
            level = readChildren(level, interiorPages, firstIndex);
        }
    }

    /** Starts to read the interior pages of the b-tree, and parses only the levels above the lowest of them. */
    void prefetchTree(int rootPageNumber) throws IOException {
        addReference(rootPageNumber, 0);
        int leafDepth = 0;
        for (page.loadPage(rootPageNumber);
                !page.isLeaf();
                page.loadPage(Encoding.readInt(page.image, page.getChildOffset(0)))) {
            TreePage.checkDepth(rootPageNumber, ++leafDepth);
        }
        BitSet level = new BitSet();
        level.set(rootPageNumber);
        for (int depth = 1; depth < leafDepth; depth++) {
            page.loadPage(level.nextSetBit(0));
            level = readChildren(level, new int[level.cardinality()], 0);
        }
        if (leafDepth > 1) {
            pages.source.prefetchPages(level, 0, level.cardinality());
        }
    }

    /** Also lists the pages of {@code level}, whose first one is loaded, in {@code pageNumbers} from {@code firstIndex} on. */
    private BitSet readChildren(BitSet level, int[] pageNumbers, int firstIndex) throws IOException {
        int childCount = 0;
        int index = firstIndex;
        for (int number = level.nextSetBit(0); number >= 0; number = level.nextSetBit(number + 1), index++) {
            if (index > firstIndex) {
                if (mayBeUncached && (index - firstIndex) % PREFETCHED_PAGE_COUNT == 1) {
                    pages.source.prefetchPages(level, number, PREFETCHED_PAGE_COUNT);
                }
                page.loadPage(number);
            }
            if (page.isLeaf()) {
                throw new DatabaseFormatException(number, "its b-tree has leaves at different depths");
            }
            pageNumbers[index] = number;
            page.markChildren(childWords);
            childCount += page.getCellCount() + 1;
        }
        BitSet children = BitSet.valueOf(childWords);
        Arrays.fill(childWords, children.nextSetBit(0) / Long.SIZE, Math.ceilDiv(children.length(), Long.SIZE), 0);
        if (children.intersects(pages.freePages)
                || children.intersects(referencedPages)
                || children.get(pages.lockBytePageNumber)) {
            for (int child = children.nextSetBit(0); child >= 0; child = children.nextSetBit(child + 1)) {
                addReference(child, 1);
            }
        }
        if (children.cardinality() < childCount) {
            throw new DatabaseFormatException(pageNumbers[firstIndex], "its level references a page twice");
        }
        referencedPages.or(children);
        return children;
    }

    void addReference(int pageNumber, int depth) throws DatabaseFormatException {
        if (pageNumber != DatabaseEditor.SCHEMA_ROOT_PAGE_NUMBER || depth > 0) {
            pages.checkReference(pageNumber);
        }
        TreePage.checkDepth(pageNumber, depth);
        if (referencedPages.get(pageNumber)) {
            throw new DatabaseFormatException("page " + pageNumber + " is referenced twice");
        }
        referencedPages.set(pageNumber);
    }
}
