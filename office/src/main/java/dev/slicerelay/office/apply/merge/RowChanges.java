package dev.slicerelay.office.apply.merge;

import dev.slicerelay.sqlitefile.ChangeCursor;
import dev.slicerelay.sqlitefile.ChangeSorter;
import dev.slicerelay.sqlitefile.Collation;
import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.KeyOrder;
import dev.slicerelay.sqlitefile.RecordBatch;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.RecordWriter;
import dev.slicerelay.sqlitefile.SortSpace;
import dev.slicerelay.sqlitefile.SortedRun;
import dev.slicerelay.sqlitefile.TreeCursor;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last change of each key of one table, in the order of the table's b-tree.
 *
 * <p>The key is usually that of the b-tree. In a table with a <em>hidden rowid</em> it is a unique index instead. The changes are
 * then sorted by that index, as the key followed by the row, and are given their rowids under the write lock.
 */
final class RowChanges {
    private final TableLayout layout;
    private final TreeLayout keyTree;
    private final int[] keyFields;
    private final boolean isKeyRowid;
    private final boolean hasHiddenRowid;
    /** False if different keys can compare equal, as 0.0 and -0.0 do. A delete must then not hit the row with the other key. */
    private final boolean isKeyBytewise;

    private final SortSpace space;
    private final ChangeSorter sorter;
    private final RecordWriter writer = new RecordWriter();
    private final RecordReader reader = new RecordReader();

    RowChanges(TableLayout layout, List<String> keyColumns, boolean hasFloatKey, SortSpace space) {
        this.layout = layout;
        this.space = space;
        TreeLayout unique = layout.findUniqueTree(layout.findFields(keyColumns));
        hasHiddenRowid = layout.tree().isKeyedByRowid() && layout.rowidField() < 0;
        if (unique == null
                || !(hasHiddenRowid || unique.name().equals(layout.tree().name()))) {
            throw new MergeDeclinedException(layout.getName(), "has another primary key than " + keyColumns);
        }
        keyTree = unique;
        keyFields = Fields.toArray(unique.getUniqueFields());
        isKeyRowid = unique.isKeyedByRowid();
        isKeyBytewise = !hasFloatKey && unique.hasBinaryUniqueFields();
        sorter = new ChangeSorter(
                space,
                hasHiddenRowid
                        ? KeyOrder.createIndexOrder(
                                unique.collations().subList(0, keyFields.length).toArray(new Collation[0]),
                                new boolean[keyFields.length])
                        : unique.order());
    }

    /** Returns the fields of the key, in the order that a delete has them. */
    List<Integer> getKeyFields() {
        return keyTree.getUniqueFields();
    }

    KeyOrder getOrder() {
        return sorter.getOrder();
    }

    boolean hasHiddenRowid() {
        return hasHiddenRowid;
    }

    /** {@code rowid} is ignored unless it is the key. */
    void putRow(long rowid, RecordReader row) throws IOException {
        if (isKeyRowid) {
            sorter.addRow(rowid, row.getBytes(), row.getOffset(), row.getLength());
        } else if (hasHiddenRowid) {
            writer.startRecord();
            for (int field : keyFields) {
                writer.appendField(row, field);
            }
            writer.appendBlob(row.getBytes(), row.getOffset(), row.getLength());
            writer.finishRecord();
            sorter.addEntry(writer.getBytes(), writer.getOffset(), writer.getLength(), false);
        } else {
            sorter.addEntry(row.getBytes(), row.getOffset(), row.getLength(), false);
        }
    }

    /** Adds encoded rows, or the keys of deleted ones. */
    void addChanges(RecordBatch batch, boolean isDelete) throws IOException {
        if (isDelete || !hasHiddenRowid) {
            sorter.addChanges(batch);
            return;
        }
        for (int row = 0; row < batch.getRowCount(); row++) {
            putRow(0, batch.readRecord(row));
        }
    }

    /** Requires a table without a hidden rowid. */
    void addRun(SortedRun run) throws IOException {
        sorter.addRun(run);
    }

    void deleteRow(RecordReader key) throws IOException {
        if (Fields.hasNullInPrefix(key, keyFields.length)) {
            throw new MergeDeclinedException(layout.getName(), "has a row with NULL in its key");
        }
        sorter.addEntry(key.getBytes(), key.getOffset(), key.getLength(), true);
    }

    /** Sorts the changes, and returns whether a key has occurred more than once. */
    boolean sortChanges() throws IOException {
        boolean hasRepeatedKey = sorter.hasDroppedChanges();
        if (hasRepeatedKey && !isKeyBytewise) {
            throw createEqualKeysFailure();
        }
        return hasRepeatedKey;
    }

    /** Returns the changes in the order of {@code tree}, each starting with its key, or null if that is not the key's tree. */
    @Nullable
    ChangeCursor findKeyCursor(TreeLayout tree) throws IOException {
        return !hasHiddenRowid && tree.name().equals(keyTree.name()) ? sorter.openKeyCursor() : null;
    }

    /** Must precede the merge of the table's indexes. */
    ChangeCursor openCursor(DatabaseEditor editor, LayoutCatalog catalog) throws IOException {
        ChangeCursor change = sorter.openCursor();
        if (!hasHiddenRowid) {
            return change;
        }
        ChangeSorter resolved = new ChangeSorter(space, KeyOrder.ROWID);
        TreeCursor index = editor.openCursor(catalog.getRootPage(keyTree), keyTree.order());
        long maxRowid = editor.openCursor(catalog.getRootPage(layout.tree()), KeyOrder.ROWID)
                .findMaxRowid();
        while (change.advanceChange()) {
            long rowid;
            if (index.seekPrefix(Fields.readChange(change, reader), keyFields.length)) {
                RecordReader entry = index.readRecord();
                if (entry.getFieldCount() <= keyFields.length || !entry.isInteger(keyFields.length)) {
                    throw new MergeDeclinedException("index " + keyTree.name() + " has an entry without a rowid");
                }
                rowid = entry.getInteger(keyFields.length);
                requireIdenticalKey(change, entry);
                if (change.isDelete()) {
                    resolved.addRowDelete(rowid);
                }
            } else if (maxRowid == Long.MAX_VALUE) {
                throw new MergeDeclinedException(layout.getName(), "has the largest possible rowid");
            } else {
                rowid = change.isDelete() ? 0 : ++maxRowid;
            }
            if (!change.isDelete()) {
                resolved.addRow(
                        rowid,
                        reader.getBytes(),
                        reader.getFieldOffset(keyFields.length),
                        reader.getFieldLength(keyFields.length));
            }
        }
        sorter.discardChanges();
        return resolved.openCursor();
    }

    /** Checks that {@code stored}, which starts with a key equal to that of {@code change}, is the row to change. */
    void requireIdenticalKey(ChangeCursor change, RecordReader stored) throws IOException {
        if (!isKeyBytewise && !Fields.hasIdenticalPrefix(Fields.readChange(change, reader), stored, keyFields.length)) {
            throw createEqualKeysFailure();
        }
    }

    void discardChanges() {
        sorter.discardChanges();
    }

    private MergeDeclinedException createEqualKeysFailure() {
        return new MergeDeclinedException(layout.getName(), "may have different keys that compare equal");
    }
}
