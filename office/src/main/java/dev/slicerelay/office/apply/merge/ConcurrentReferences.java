package dev.slicerelay.office.apply.merge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.sqlitefile.ConcurrentChanges;
import dev.slicerelay.sqlitefile.ConflictException;
import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.RecordReader;
import java.io.IOException;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Examines what other connections have committed at the two ends of foreign keys that a merge has already validated. */
final class ConcurrentReferences {
    private final LayoutCatalog catalog;
    private final ConcurrentChanges changes;

    ConcurrentReferences(LayoutCatalog catalog, ConcurrentChanges changes) {
        this.catalog = catalog;
        this.changes = changes;
    }

    boolean hasRemovedKeys(TreeLayout tree) throws IOException {
        return hasUnmatchedKeys(tree, true);
    }

    private boolean hasUnmatchedKeys(TreeLayout tree, boolean isRemoval) throws IOException {
        boolean[] isFound = {false};
        changes.compareTree(
                catalog.getRootPage(tree),
                tree.order(),
                (_, previous, next) -> isFound[0] |= (isRemoval ? next : previous) == null);
        return isFound[0];
    }

    /** Passes each reference that they have added, and whose parent the merge removes, to {@code violations}. {@code editor} must have been rebased. */
    void findAddedOrphans(BoundReference key, DatabaseEditor editor, DatabaseEditor.RecordConsumer violations)
            throws IOException {
        findAddedOrphans(key, new TreeProbe(editor, catalog, requireNonNull(key.parentTree())), violations);
    }

    /** As above, for the version of the parent table that {@code mergedParents} reads. */
    void findAddedOrphans(BoundReference key, TreeProbe mergedParents, DatabaseEditor.RecordConsumer violations)
            throws IOException {
        TreeLayout parentTree = requireNonNull(key.parentTree());
        TreeLayout childTree = requireNonNull(key.childTree());
        List<Integer> positions =
                childTree.isKeyedByRowid() ? childTree.fields() : childTree.findPositions(key.childFields());
        TreeProbe committedParents =
                new TreeProbe(changes.openNextCursor(catalog.getRootPage(parentTree), parentTree.order()), parentTree);
        changes.compareTree(catalog.getRootPage(childTree), childTree.order(), (rowid, previous, entry) -> {
            if (previous == null) {
                RecordReader values = Fields.selectFields(rowid, requireNonNull(entry), positions);
                if (!Fields.hasNullInPrefix(values, positions.size())
                        && !mergedParents.containsPrefix(values, positions.size())
                        && committedParents.containsPrefix(values, positions.size())) {
                    violations.acceptRecord(0, values);
                }
            }
        });
    }

    /**
     * Returns the rowids of the rows that they have added to or changed in {@code table}, as a JSON array, or null if only a scan
     * finds those rows.
     */
    @Nullable
    String listChangedRowids(TableLayout table) throws IOException {
        int rootPage = catalog.getRootPage(table.tree());
        if (changes.mayHaveOverwrittenRecords()
                || (!table.tree().isKeyedByRowid() && changes.isTreeChanged(rootPage))) {
            return null;
        }
        StringJoiner rowids = new StringJoiner(",", "[", "]");
        changes.compareTree(rootPage, table.tree().order(), (rowid, _, row) -> {
            if (row != null) {
                rowids.add(Long.toString(rowid));
            }
        });
        return rowids.toString();
    }

    /** A referenced local value may have moved, with its children unchanged, to a row that the merge removes. */
    void requireNoAddedParents(BoundReference key) throws IOException {
        if (hasUnmatchedKeys(requireNonNull(key.parentTree()), false)) {
            throw new ConflictException("another program has changed referenced values of table "
                    + key.reference().parent());
        }
    }
}
