package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Changes the b-trees of a database. Root pages keep their numbers. After any exception, the changes must be abandoned. Not
 * thread-safe.
 */
public abstract sealed class DatabaseEditor permits InPlaceEditor, ShadowEditor {
    /** The root of the rowid table sqlite_schema. */
    public static final int SCHEMA_ROOT_PAGE_NUMBER = 1;

    final DatabaseTrees initialTrees;

    private final PageStore pages;
    private final Map<Integer, List<LeafObserver>> observers = new HashMap<>();
    private boolean isUsable = true;

    /** Checks the references between b-tree pages. */
    DatabaseEditor(PageStore pages) throws IOException {
        this.pages = pages;
        initialTrees = new DatabaseTrees(pages);
        pages.source.declareGroups(initialTrees.listGroups());
    }

    /**
     * Applies all {@code changes} to the b-tree at {@code rootPageNumber}. The delete of a missing key has no effect.
     *
     * @param uniqueFieldCount the number of leading fields in which each new entry must differ from all others after
     *     the merge, unless one of those fields is NULL; or 0
     * @throws DuplicateKeyException if a new entry does not differ in those fields
     * @throws DatabaseFormatException if a page that the merge reads is damaged
     */
    public void mergeChanges(
            int rootPageNumber,
            KeyOrder order,
            ChangeCursor changes,
            int uniqueFieldCount,
            @Nullable ChangeListener listener)
            throws IOException {
        beginOperation();
        pages.claimTree(rootPageNumber, order);
        RecordConsumer duplicates = (_, _) -> {
            throw new DuplicateKeyException(rootPageNumber, uniqueFieldCount);
        };
        new TreeMerger(new PayloadStore(pages, order), rootPageNumber, changes, uniqueFieldCount, duplicates, listener)
                .mergeTree(pollObservers(rootPageNumber));
        endOperation();
    }

    /** As {@link #mergeChanges} for an index. It stores each new entry that is not unique, and passes it to {@code duplicates}. */
    public void mergeEntries(
            int rootPageNumber, KeyOrder order, ChangeCursor changes, int uniqueFieldCount, RecordConsumer duplicates)
            throws IOException {
        beginOperation();
        pages.claimTree(rootPageNumber, order);
        new TreeMerger(new PayloadStore(pages, order), rootPageNumber, changes, uniqueFieldCount, duplicates, null)
                .mergeTree(pollObservers(rootPageNumber));
        endOperation();
    }

    /** Starts an edit of the merges so far, whose pages go to a file in {@code directory}. No earlier one can then be adopted. */
    public abstract OverlayEdit openOverlay(Path directory) throws IOException;

    /** Directly follows the last change of {@code edit}, and writes those of its pages that need no write lock. */
    public void stageOverlay(OverlayEdit edit) throws IOException {}

    /**
     * Adds {@code edit}, which must stay open, to the commit, or returns false if it is no longer valid. Only the commit may follow an
     * adoption.
     */
    public boolean tryAdoptOverlay(OverlayEdit edit) throws IOException {
        beginOperation();
        boolean isAdopted = edit.tryAdopt();
        endOperation();
        return isAdopted;
    }

    /** Shows {@code observer} the leaves of the next merge into the b-tree at {@code rootPageNumber}, if any follows. */
    public void observeLeaves(int rootPageNumber, LeafObserver observer) {
        observers.computeIfAbsent(rootPageNumber, _ -> new ArrayList<>()).add(observer);
    }

    /** Removes the observers of the b-trees that have had no merge. */
    public void clearObservers() {
        observers.clear();
    }

    private List<LeafObserver> pollObservers(int rootPageNumber) {
        return Objects.requireNonNullElse(observers.remove(rootPageNumber), List.of());
    }

    /** Creates an empty b-tree and returns its root page, which the caller must enter in sqlite_schema. */
    public int createTree(KeyOrder order) throws IOException {
        beginOperation();
        int rootPageNumber = pages.allocateTreePage(0, false);
        pages.claimTree(rootPageNumber, order);
        new LevelBuilder(new PayloadStore(pages, order), true, null).finishTree(rootPageNumber);
        endOperation();
        return rootPageNumber;
    }

    /** Receives the records of a b-tree. */
    public interface RecordConsumer {
        /** {@code record} is valid only during the call. Only a rowid table has a {@code rowid}. */
        void acceptRecord(long rowid, RecordReader record) throws IOException;
    }

    /**
     * Frees a b-tree that no merge has changed, and whose row the caller must replace in sqlite_schema. Any {@code consumer} gets
     * its records in key order. Another connection's change of the b-tree is a conflict.
     */
    public void dropTree(int rootPageNumber, KeyOrder order, @Nullable RecordConsumer consumer) throws IOException {
        beginOperation();
        new TreeDropper(new PayloadStore(pages, order), consumer).dropSubtree(rootPageNumber, 0);
        endOperation();
    }

    /** Makes every connection read sqlite_schema again after the commit. */
    public void incrementSchemaCookie() {
        pages.incrementSchemaCookie();
    }

    /** Returns a cursor that sees the merges so far, and is valid until the next merge into the same b-tree. */
    public TreeCursor openCursor(int rootPageNumber, KeyOrder order) {
        return new TreeCursor(new PayloadStore(pages, order), rootPageNumber);
    }

    final void beginOperation() {
        if (!isUsable) {
            throw new IllegalStateException("the editor has committed, or a merge has not completed");
        }
        isUsable = false;
    }

    final void endOperation() {
        isUsable = true;
    }
}
