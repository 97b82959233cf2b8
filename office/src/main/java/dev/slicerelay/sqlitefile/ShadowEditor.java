package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Changes b-trees without the write lock, by shadow paging: it overwrites no page of the committed version that it reads, its
 * <em>base</em>, but writes copies to unused pages. Only the roots and the free list need the commit.
 *
 * <p>Other connections go on committing, so the editor must be <em>rebased</em> to the last commit before its own. For each step,
 * the caller gets the {@link ConcurrentChanges}, merges those that concern the b-trees that it has changed, and calls {@link
 * #rebaseChanges}. The editor's version of those b-trees then replaces the committed one. It moves its pages away from the numbers
 * that the other connections have written, and frees the pages that they have added to those b-trees.
 */
public final class ShadowEditor extends DatabaseEditor {
    private final ShadowPageStore pages;
    private final Map<Integer, BitSet> baseTreePages = new HashMap<>();
    private @Nullable ConcurrentChanges lastChanges;

    /**
     * What keeps a page that is unused in the base from being overwritten.
     *
     * @param loggedPages the pages that have a frame in the WAL
     * @param recentPages the pages that were written after the oldest snapshot of a reader
     * @param maxPageCount no reader takes a later page from the database file
     */
    public record Usage(BitSet loggedPages, BitSet recentPages, int maxPageCount) {}

    private ShadowEditor(ShadowPageStore pages) throws IOException {
        super(pages);
        this.pages = pages;
    }

    /**
     * Reads and checks the database header, the free list and the references between b-tree pages.
     *
     * @param headroomCount the number of pages that other connections can allocate without a collision
     */
    public static ShadowEditor openEditor(PageSource source, Usage usage, ShadowFile file, int headroomCount)
            throws IOException {
        PageStore base = new PageStore(source);
        return new ShadowEditor(
                new ShadowPageStore(base, new ShadowAllocator(source, base, usage, headroomCount), file));
    }

    @Override
    public OverlayEdit openOverlay(Path directory) throws IOException {
        PageSource committed = pages.getBase().source;
        if (pages.isLocked()) {
            return new OverlayEdit(pages, committed, pages.releasedPages, pages.pageCount, directory);
        }
        int pageCount = Math.max(pages.pageCount, pages.allocator.getLastReservedPage());
        return new OverlayEdit(pages, committed, pages.allocator.listLongRuns(), pageCount, directory);
    }

    @Override
    public void stageOverlay(OverlayEdit edit) throws IOException {
        beginOperation();
        pages.stageOverlay(edit);
        endOperation();
    }

    public boolean hasWriteLock() {
        return pages.isLocked();
    }

    /** Declares that the write lock is held from now on. All further pages are written by the commit. */
    public void holdFurtherPages() {
        pages.holdFurtherPages();
    }

    /**
     * Starts a step to the version {@code source}, which differs from the base only in {@code writtenPages}. Until {@link
     * #rebaseChanges}, merges and cursors still see the base. The result is valid until the next step.
     */
    public ConcurrentChanges compareVersion(PageSource source, BitSet writtenPages) throws IOException {
        beginOperation();
        if (lastChanges == null) {
            baseTreePages.putAll(initialTrees.completeLargeTrees());
        } else {
            lastChanges.advanceTreePages();
        }
        PageStore base = pages.getBase();
        PageStore next = new PageStore(source);
        int headerSize = PageStore.DATABASE_HEADER_SIZE;
        if (next.getSchemaCookie() != base.getSchemaCookie()
                || !Arrays.equals(
                        base.firstPage, headerSize, base.pageSize, next.firstPage, headerSize, base.pageSize)) {
            throw new ConflictException("another program has changed the database's schema");
        }
        BitSet changedPages = (BitSet) writtenPages.clone();
        changedPages.clear(SCHEMA_ROOT_PAGE_NUMBER);
        pages.addOverflowOwners(changedPages);
        pages.changedPages.or(changedPages);
        ConcurrentChanges changes = new ConcurrentChanges(pages, next, changedPages, baseTreePages);
        lastChanges = changes;

        pages.allocator.excludePages(changedPages, next.pageCount);
        BitSet collisions = (BitSet) pages.privatePages.clone();
        collisions.and(changedPages);
        if (!collisions.isEmpty() && !pages.isLocked()) {
            pages.allocator.increaseHeadroom(next.pageCount, collisions.cardinality());
        }
        endOperation();
        return changes;
    }

    /** Finds the pages of the claimed b-trees that only the base has, and those that only the next version has. */
    private void collectDifferingPages(ConcurrentChanges changes, BitSet supersededPages, BitSet succeedingPages)
            throws IOException {
        for (Map.Entry<Integer, KeyOrder> tree : pages.claimedTrees.entrySet()) {
            ConcurrentChanges.Difference difference = changes.findDifference(tree.getKey());
            if (difference != null) {
                changes.collectPages(changes.previous, tree.getValue(), difference.previousPages(), supersededPages);
                changes.collectPages(changes.next, tree.getValue(), difference.nextPages(), succeedingPages);
            }
        }
        // A cell keeps its overflow pages when its leaf is rewritten.
        BitSet keptPages = (BitSet) supersededPages.clone();
        keptPages.and(succeedingPages);
        keptPages.andNot(changes.writtenPages);
        supersededPages.andNot(keptPages);
        succeedingPages.andNot(keptPages);
    }

    /**
     * Makes the later version of {@code changes} the base, and returns the new roots of created b-trees by their old ones.
     *
     * @param mergedRoots the b-trees into which the caller has merged their concurrent changes
     * @throws ConflictException if both sides have changed another b-tree
     */
    public Map<Integer, Integer> rebaseChanges(ConcurrentChanges changes, Set<Integer> mergedRoots) throws IOException {
        beginOperation();
        BitSet supersededPages = new BitSet();
        BitSet succeedingPages = new BitSet();
        collectDifferingPages(changes, supersededPages, succeedingPages);
        byte[] content = new byte[pages.pageSize];
        for (int root : pages.claimedTrees.keySet()) {
            if (changes.isTreeChanged(root)) {
                if (!mergedRoots.contains(root)) {
                    throw new ConflictException("another program has changed the office's own tables");
                }
                pages.readTreePage(root, content);
                pages.writePage(root, content);
                supersededPages.clear(root);
                succeedingPages.clear(root);
            }
        }

        BitSet displacedPages = (BitSet) pages.privatePages.clone();
        displacedPages.and(changes.writtenPages);
        displacedPages.or(supersededPages);
        displacedPages.andNot(pages.releasedPages);
        Map<Integer, Integer> movedRoots = relocatePages(displacedPages);

        pages.releasedPages.andNot(supersededPages);
        if (pages.releasedPages.intersects(changes.writtenPages)
                || pages.releasedPages.intersects(changes.next.freePages)) {
            throw new ConflictException("another program has changed a page of a row that the delivery replaces");
        }
        pages.releasedPages.or(succeedingPages);
        requireUnused(pages.privatePages, changes.next);
        pages.replaceBase(changes.next);
        endOperation();
        return movedRoots;
    }

    private Map<Integer, Integer> relocatePages(BitSet displacedPages) throws IOException {
        Map<Integer, Integer> movedRoots = new HashMap<>();
        PageRelocator relocator = new PageRelocator(pages, displacedPages);
        for (int pass = 0; pass < 2 && !displacedPages.isEmpty(); pass++) {
            for (Map.Entry<Integer, KeyOrder> tree : new LinkedHashMap<>(pages.claimedTrees).entrySet()) {
                int root = tree.getKey();
                int newRoot = relocator.relocateTree(root, tree.getValue());
                if (newRoot != root) {
                    movedRoots.put(root, newRoot);
                }
            }
            relocator.searchOverflowPages();
        }
        if (!displacedPages.isEmpty()) {
            throw new ConflictException("no changed b-tree references page " + displacedPages.nextSetBit(0));
        }
        return movedRoots;
    }

    private static void requireUnused(BitSet privatePages, PageStore version) throws ConflictException {
        BitSet usedPages = privatePages.get(0, version.pageCount + 1);
        usedPages.andNot(version.freePages);
        if (!usedPages.isEmpty()) {
            throw new ConflictException(
                    "another program has allocated page " + usedPages.nextSetBit(0) + " without writing it");
        }
    }

    /** Returns the pages of the base that the commit frees. The caller must not modify the result. */
    public BitSet getReleasedPages() {
        return pages.releasedPages;
    }

    /** Commits {@code transaction}, which must directly follow the base. The pages in the {@link ShadowFile} must be durable. */
    public void commitChanges(PageTransaction transaction) throws IOException {
        beginOperation();
        pages.commitPages(transaction);
    }
}
