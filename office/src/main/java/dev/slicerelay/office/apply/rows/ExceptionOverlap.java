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
import java.util.List;

/** Finds, without writing, the delivered rows that only a {@link ChangeApplier} can apply because they involve an exception. */
public final class ExceptionOverlap implements AutoCloseable {
    private final Schema schema;
    private final PendingChanges pending;
    private final List<Reference> references;

    public ExceptionOverlap(Schema schema, PendingChanges pending) {
        this.schema = schema;
        this.pending = pending;
        references = pending.listTables().isEmpty() ? List.of() : Reference.listReferences(schema);
    }

    /** Returns whether one of {@code rows} has an exception, blocks one, or references a row whose insert or update is one. */
    public boolean overlapsChunk(Message.Chunk chunk, RowBlock rows) throws SQLException {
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
                return true;
            }
            if (!isDelete
                    && key.childTable() == chunk.table()
                    && pending.mayHaveUpserts(key.parentTable())
                    && hasPendingParent(reference, rows)) {
                return true;
            }
        }
        Table table = schema.getTable(chunk.table());
        for (int index = 0; checksLabels && index < rows.getRowCount(); index++) {
            Row row = rows.moveTo(index);
            byte[] key = isDelete ? RowWriter.encodeRow(row) : RowWriter.encodeKey(table, row);
            if (pending.involvesRow(Labels.formatLabel(table, key))) {
                return true;
            }
        }
        return false;
    }

    private boolean hasPendingParent(Reference reference, RowBlock rows) throws SQLException {
        for (int index = 0; index < rows.getRowCount(); index++) {
            byte[] value = reference.encodeChild(rows.moveTo(index));
            if (value != null && pending.findInactiveProvider(value) != null) {
                return true;
            }
        }
        return false;
    }

    /** Ends the transaction in which the pending changes were read. */
    @Override
    public void close() throws SQLException {
        pending.rollbackTransaction();
    }
}
