package dev.slicerelay.office.apply.merge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.Statements;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.sqlitefile.ConcurrentChanges;
import dev.slicerelay.sqlitefile.ConflictException;
import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.RecordReader;
import dev.slicerelay.sqlitefile.TreeCursor;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Carries the local values that other connections have written during a merge over to the merged rows of one table. The result is
 * that of their commits followed by the delivery. Any other change to the table is a conflict.
 */
final class LocalChanges {
    private final TableLayout layout;
    private final LayoutCatalog catalog;
    private final ConcurrentChanges changes;
    private final int rootPage;

    LocalChanges(TableLayout layout, LayoutCatalog catalog, ConcurrentChanges changes) {
        this.layout = layout;
        this.catalog = catalog;
        this.changes = changes;
        rootPage = catalog.getRootPage(layout.tree());
    }

    /** Returns whether any row may have changed. */
    boolean findChangedRows() throws IOException {
        // A value that was overwritten on an overflow page shows only in its indexes.
        TreeCursor rows = changes.openNextCursor(rootPage, layout.tree().order());
        List<TreeLayout> trees = layout.listAllTrees();
        for (TreeLayout index : trees.subList(1, trees.size())) {
            changes.compareTree(catalog.getRootPage(index), index.order(), (_, removed, added) -> {
                RecordReader entry = added != null ? added : requireRow(removed);
                RecordReader key = Fields.selectFields(
                        0, entry, index.findPositions(layout.tree().fields()));
                requireRow(rows.findRecord(layout.tree().isKeyedByRowid() ? key.getInteger(0) : 0, key));
                changes.includeRecord(rootPage, rows);
            });
        }
        return changes.isTreeChanged(rootPage);
    }

    private RecordReader requireRow(@Nullable RecordReader row) throws ConflictException {
        if (row == null) {
            throw createEditFailure();
        }
        return row;
    }

    private ConflictException createEditFailure() {
        return new ConflictException("another program has edited the replicated rows of table " + layout.getName());
    }

    /**
     * Updates the merged rows, or the saved values of those that the delivery has deleted.
     *
     * @param localFields the table's local fields, with saved values that are yet to be merged
     * @param update a merge of the table that takes the key and the local fields from its rows, and keeps the others
     */
    void mergeChangedRows(DatabaseEditor editor, LocalFields localFields, TableMerge update)
            throws IOException, SQLException {
        List<Integer> keyFields = update.getRows().getKeyFields();
        TreeProbe mergedKeys = new TreeProbe(editor, catalog, requireNonNull(layout.findUniqueTree(keyFields)));
        boolean replaysLocalValues = mayDeleteTriggersReadLocalValues(localFields);
        changes.compareTree(rootPage, layout.tree().order(), (rowid, previousRecord, record) -> {
            RecordReader previousRow = localFields.completeRecord(requireRow(previousRecord));
            RecordReader row = update.getLocalFields().completeRecord(requireRow(record));
            for (int field = 0; field < layout.fields().size(); field++) {
                if (!localFields.isLocal(field) && !Fields.isIdentical(previousRow, row, field)) {
                    throw createEditFailure();
                }
            }
            if (mergedKeys.containsPrefix(Fields.selectFields(rowid, row, keyFields), keyFields.size())) {
                update.putRow(rowid, row);
            } else if (replaysLocalValues) {
                throw new ConflictException("another program has changed a local value of a deleted row of table "
                        + layout.getName() + ", which a trigger reads");
            } else {
                localFields.replaceSavedValues(rowid, previousRow, row);
            }
        });
        update.sortChanges();
        update.mergeChanges(editor, catalog);
    }

    /** A replay gives them each row as the merge has found it. A generated column may depend on a local one. */
    private boolean mayDeleteTriggersReadLocalValues(LocalFields localFields) {
        Set<String> names = catalog.listTriggerNames(layout.getName(), Operation.DELETE);
        return layout.local().columns().stream()
                .filter(column -> names.contains(Statements.foldAsciiCase(column.name())))
                .anyMatch(column -> column.generated() || localFields.isLocal(layout.findRecordField(column.name())));
    }
}
