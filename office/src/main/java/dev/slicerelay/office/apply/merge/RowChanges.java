package dev.slicerelay.office.apply.merge;

import dev.slicerelay.sqlitefile.ChangeCursor;
import dev.slicerelay.sqlitefile.ChangeSorter;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.SortSpace;
import java.io.IOException;
import java.util.List;

/**
 * The last change of each key of one table, in the order of the table's b-tree.
 *
 * <p>The key is usually that of the b-tree. In a table with a <em>hidden rowid</em> it is a unique index instead, and the changes
 * are identified by their rowids, which {@link ArrivingRows} finds.
 */
final class RowChanges {
    private final TableLayout layout;
    private final TreeLayout keyTree;
    private final int[] keyFields;
    private final boolean hasHiddenRowid;
    /** False if different keys can compare equal, as 0.0 and -0.0 do. A delete must then not hit the row with the other key. */
    private final boolean isKeyBytewise;

    private final ChangeSorter sorter;
    private final RecordReader reader = new RecordReader();

    RowChanges(TableLayout layout, List<String> keyColumns, boolean hasFloatKey, SortSpace space) {
        this.layout = layout;
        TreeLayout unique = layout.findUniqueTree(layout.findFields(keyColumns));
        hasHiddenRowid = layout.tree().isKeyedByRowid() && layout.rowidField() < 0;
        if (unique == null
                || !(hasHiddenRowid || unique.name().equals(layout.tree().name()))) {
            throw new MergeDeclinedException(layout.getName(), "has another primary key than " + keyColumns);
        }
        keyTree = unique;
        keyFields = Fields.toArray(unique.getUniqueFields());
        isKeyBytewise = !hasFloatKey && unique.hasBinaryUniqueFields();
        sorter = new ChangeSorter(space, layout.tree().order());
    }

    /** Returns the table's b-tree, or with a hidden rowid the key's index. */
    TreeLayout getKeyTree() {
        return keyTree;
    }

    /** Returns the fields of the key, in the order that a delete has them. */
    List<Integer> getKeyFields() {
        return keyTree.getUniqueFields();
    }

    ChangeSorter getSorter() {
        return sorter;
    }

    boolean hasHiddenRowid() {
        return hasHiddenRowid;
    }

    /** {@code rowid} is ignored in a table WITHOUT ROWID. */
    void putRow(long rowid, RecordReader row) throws IOException {
        if (layout.tree().isKeyedByRowid()) {
            sorter.addRow(rowid, row.getBytes(), row.getOffset(), row.getLength());
        } else {
            sorter.addEntry(row.getBytes(), row.getOffset(), row.getLength(), false);
        }
    }

    /** Sorts {@code keys}, which are in the order of the key, and returns whether one has occurred more than once. */
    boolean sortKeys(ChangeSorter keys) throws IOException {
        boolean hasRepeatedKey = keys.hasDroppedChanges();
        if (hasRepeatedKey && !isKeyBytewise) {
            throw createEqualKeysFailure();
        }
        return hasRepeatedKey;
    }

    /** Checks that {@code stored}, which starts with a key equal to that of {@code change}, is the row to change. */
    void requireIdenticalKey(ChangeCursor change, RecordReader stored) throws IOException {
        if (!isKeyBytewise && !Fields.hasIdenticalPrefix(Fields.readChange(change, reader), stored, keyFields.length)) {
            throw createEqualKeysFailure();
        }
    }

    private MergeDeclinedException createEqualKeysFailure() {
        return new MergeDeclinedException(layout.getName(), "may have different keys that compare equal");
    }
}
