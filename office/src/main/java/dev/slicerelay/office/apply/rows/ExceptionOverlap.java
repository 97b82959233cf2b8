package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.Labels;
import dev.slicerelay.office.apply.catalog.Reference;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Finds, without writing, the delivered rows that only a {@link ChangeApplier} can apply because they involve an exception. */
public final class ExceptionOverlap implements AutoCloseable {
    private final Schema schema;
    private final PendingChanges pending;
    private final List<Reference> references;
    private final Map<Integer, KeyFilter> keyFilters = new HashMap<>();

    public ExceptionOverlap(Schema schema, PendingChanges pending) {
        this.schema = schema;
        this.pending = pending;
        references = pending.listTables().isEmpty() ? List.of() : Reference.listReferences(schema);
    }

    /** Returns those of {@code rows} that have an exception, block one, or reference a row whose insert or update is one. */
    public BitSet findOverlappingRows(Message.Chunk chunk, RowBlock rows) throws SQLException {
        BitSet found = findHeldRows(chunk, () -> rows);
        boolean isDelete = chunk.operation() == Operation.DELETE;
        boolean checksLabels = pending.mayHaveChanges(chunk.table());
        for (Reference reference : references) {
            ForeignKey key = reference.getForeignKey();
            boolean hasPendingChildren = key.parentTable() == chunk.table() && pending.mayHaveChanges(key.childTable());
            checksLabels |= hasPendingChildren;
            // A merge does not look for the children of a key that is not enforced.
            if (hasPendingChildren
                    && !key.enforced()
                    && (isDelete
                            || (chunk.operation() == Operation.UPDATE
                                    && !schema.getTable(chunk.table())
                                            .keyColumns()
                                            .containsAll(key.parentColumns())))) {
                found.set(0, rows.getRowCount());
                return found;
            }
        }
        Table table = schema.getTable(chunk.table());
        for (int index :
                checksLabels ? getKeyFilter(chunk.table()).findCandidates(chunk.operation(), rows) : new int[0]) {
            Row row = rows.moveTo(index);
            byte[] key = isDelete ? RowWriter.encodeRow(row) : RowWriter.encodeKey(table, row);
            if (pending.involvesRow(Labels.formatLabel(table, key))) {
                found.set(index);
            }
        }
        return found;
    }

    /** Formatting the label of each row would cost as much as its merge. */
    private KeyFilter getKeyFilter(int tableIndex) throws SQLException {
        KeyFilter filter = keyFilters.get(tableIndex);
        if (filter == null) {
            Table table = schema.getTable(tableIndex);
            KeyFilter keys = new KeyFilter(table);
            String prefix = table.getDisplayName() + "(";
            pending.scanLabels(prefix, label -> keys.addKeyText(label.substring(prefix.length())));
            keyFilters.put(tableIndex, keys);
            return keys;
        }
        return filter;
    }

    /** Returns false if {@link #findHeldRows} finds none in any chunk. */
    public boolean mayHoldRows() {
        return references.stream()
                .anyMatch(reference ->
                        pending.mayHaveUpserts(reference.getForeignKey().parentTable()));
    }

    /** Returns the rows of {@code chunk} that reference a row whose insert or update is an exception. It opens them only if needed. */
    public BitSet findHeldRows(Message.Chunk chunk, Supplier<RowBlock> rows) throws SQLException {
        BitSet found = new BitSet();
        for (Reference reference : references) {
            ForeignKey key = reference.getForeignKey();
            if (chunk.operation() != Operation.DELETE
                    && key.childTable() == chunk.table()
                    && pending.mayHaveUpserts(key.parentTable())) {
                findPendingParents(reference, rows.get(), found);
            }
        }
        return found;
    }

    private void findPendingParents(Reference reference, RowBlock rows, BitSet found) throws SQLException {
        for (int index = 0; index < rows.getRowCount(); index++) {
            byte[] value = reference.encodeChild(rows.moveTo(index));
            if (value != null && pending.findInactiveProvider(value) != null) {
                found.set(index);
            }
        }
    }

    /** Ends the transaction in which the pending changes were read. */
    @Override
    public void close() throws SQLException {
        pending.rollbackTransaction();
    }
}
