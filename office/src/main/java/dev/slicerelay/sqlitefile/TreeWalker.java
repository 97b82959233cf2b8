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
    private final BitSet prefetchedPages = new BitSet();

    /** The pages that no further page may reference, as the words of a {@link BitSet}. */
    private final long[] takenWords;

    /** {@link #takenWords} before the leaves of the last b-tree. */
    private final long[] previousWords;

    private int[] interiorPages = {};

    /** {@code mayBeUncached} is false if the b-trees have been walked before. */
    TreeWalker(PageStore pages, boolean mayBeUncached) {
        this.pages = pages;
        this.mayBeUncached = mayBeUncached;
        page = new RawPage(pages);
        takenWords = Arrays.copyOf(pages.freePages.toLongArray(), pages.pageCount / Long.SIZE + 1);
        previousWords = new long[takenWords.length];
        if (pages.lockBytePageNumber <= pages.pageCount) {
            takenWords[pages.lockBytePageNumber / Long.SIZE] |= 1L << pages.lockBytePageNumber;
        }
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

    /** Returns the number of leaves. It reads each level in the order of the file, so that adjacent pages share a request. */
    int walkTree(int rootPageNumber) throws IOException {
        int[] level = walkUpperLevels(rootPageNumber);
        System.arraycopy(takenWords, 0, previousWords, 0, takenWords.length);
        if (level.length == 0) {
            previousWords[rootPageNumber / Long.SIZE] ^= 1L << rootPageNumber;
            return 1;
        }
        int leafCount = 0;
        for (int index = 0; index < level.length; index++) {
            takeChildren(level, index);
            leafCount += page.getCellCount() + 1;
        }
        return leafCount;
    }

    /** Returns the pages of the last {@link #walkTree}. Its cost follows the size of the database. */
    TreePages listLastTree() {
        long[] leafWords = previousWords;
        for (int index = 0; index < leafWords.length; index++) {
            leafWords[index] ^= takenWords[index];
        }
        return new TreePages(BitSet.valueOf(leafWords), interiorPages);
    }

    /** Returns the pages of all walked b-trees. */
    BitSet listReferencedPages() {
        BitSet result = BitSet.valueOf(takenWords);
        result.andNot(pages.freePages);
        result.clear(pages.lockBytePageNumber);
        return result;
    }

    /** Starts to read the interior pages of the b-tree, and parses only the levels above the lowest of them. */
    void prefetchTree(int rootPageNumber) throws IOException {
        int[] level = walkUpperLevels(rootPageNumber);
        if (level.length > 1) {
            prefetchPages(level, 0, level.length);
        }
    }

    /** Sets {@link #interiorPages}, and returns the parents of the leaves in ascending order. */
    private int[] walkUpperLevels(int rootPageNumber) throws IOException {
        addReference(rootPageNumber, 0);
        int leafDepth = 0;
        for (page.loadPage(rootPageNumber);
                !page.isLeaf();
                page.loadPage(Encoding.readInt(page.image, page.getChildOffset(0)))) {
            TreePage.checkDepth(rootPageNumber, ++leafDepth);
        }
        int[] level = leafDepth == 0 ? new int[0] : new int[] {rootPageNumber};
        interiorPages = level;
        for (int depth = 1; depth < leafDepth; depth++) {
            int levelStart = interiorPages.length;
            int count = levelStart;
            for (int index = 0; index < level.length; index++) {
                takeChildren(level, index);
                int[] children = page.listChildren();
                if (count + children.length > interiorPages.length) {
                    interiorPages = Arrays.copyOf(interiorPages, 2 * count + children.length);
                }
                System.arraycopy(children, 0, interiorPages, count, children.length);
                count += children.length;
            }
            interiorPages = Arrays.copyOf(interiorPages, count);
            level = Arrays.copyOfRange(interiorPages, levelStart, count);
            Arrays.sort(level);
        }
        return level;
    }

    /** Loads the interior page {@code level[index]}, and adds the references to its children. */
    private void takeChildren(int[] level, int index) throws IOException {
        if (mayBeUncached && level.length > 1 && index % PREFETCHED_PAGE_COUNT == 0) {
            prefetchPages(level, index, Math.min(PREFETCHED_PAGE_COUNT, level.length - index));
        }
        page.loadPage(level[index]);
        if (page.isLeaf()) {
            throw new DatabaseFormatException(level[index], "its b-tree has leaves at different depths");
        }
        int refusedIndex = page.markChildren(takenWords);
        if (refusedIndex >= 0) {
            addReference(Encoding.readInt(page.image, page.getChildOffset(refusedIndex)), 1);
        }
    }

    private void prefetchPages(int[] level, int fromIndex, int count) {
        for (int index = fromIndex; index < fromIndex + count; index++) {
            prefetchedPages.set(level[index]);
        }
        pages.source.prefetchPages(prefetchedPages, level[fromIndex], count);
    }

    void addReference(int pageNumber, int depth) throws DatabaseFormatException {
        if (pageNumber != DatabaseEditor.SCHEMA_ROOT_PAGE_NUMBER || depth > 0) {
            pages.checkReference(pageNumber);
        }
        TreePage.checkDepth(pageNumber, depth);
        if ((takenWords[pageNumber / Long.SIZE] & 1L << pageNumber) != 0) {
            throw new DatabaseFormatException("page " + pageNumber + " is referenced twice");
        }
        takenWords[pageNumber / Long.SIZE] |= 1L << pageNumber;
    }
}
