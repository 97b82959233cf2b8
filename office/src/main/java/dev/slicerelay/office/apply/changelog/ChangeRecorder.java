package dev.slicerelay.office.apply.changelog;

import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowStub;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The changes of the logged tables in one transaction, which {@link ChangeLog} stores before the commit. Not thread-safe. */
public final class ChangeRecorder {
    /** Records nothing, and may be shared. */
    public static final ChangeRecorder NONE = new ChangeRecorder(Map.of());

    /** By table id. */
    private final Map<Long, TableChanges> tables;

    /** Tests a key of the table with an index. */
    @FunctionalInterface
    public interface KeyFilter {
        boolean test(int table, byte[] key) throws SQLException;
    }

    ChangeRecorder(Map<Long, TableChanges> tables) {
        this.tables = tables;
    }

    Collection<TableChanges> listTables() {
        return tables.values();
    }

    /** Returns whether it matters which rows of {@code table} a write has affected. */
    public boolean needsKeys(Table table) {
        TableChanges changes = tables.get(table.id());
        return changes != null && !changes.isWholeTable();
    }

    /** Records a write of all {@code rows}, which are keys for a delete. */
    public void addRows(Table table, Operation operation, RowBatch rows) {
        TableChanges changes = tables.get(table.id());
        for (int index = 0; changes != null && !changes.isWholeTable() && index < rows.size(); index++) {
            changes.addKey(operation, encodeKey(table, operation, rows, index));
        }
    }

    private static byte[] encodeKey(Table table, Operation operation, RowBatch rows, int index) {
        return operation == Operation.DELETE
                ? RowWriter.encodeRow(rows.getRow(index))
                : RowWriter.encodeKey(table, rows.getRow(index));
    }

    /** Records a write whose rows are unknown. */
    public void addWholeTable(Table table) {
        TableChanges changes = tables.get(table.id());
        if (changes != null) {
            changes.markWholeTable();
        }
    }

    /** Records the rows of {@code chunks} that are not {@code unapplied}. It does no harm if {@link #addRows} has some of them too. */
    public void addChunks(Schema schema, Iterable<Message.Chunk> chunks, KeyFilter unapplied) throws SQLException {
        if (tables.isEmpty()) {
            return;
        }
        Map<Integer, Long> rowCounts = new HashMap<>();
        chunks.forEach(chunk -> rowCounts.merge(chunk.table(), (long) chunk.rowCount(), Long::sum));
        rowCounts.forEach((table, rowCount) -> {
            if (rowCount > TableChanges.MAX_ENTRY_COUNT) {
                addWholeTable(schema.getTable(table));
            }
        });
        if (rowCounts.keySet().stream().map(schema::getTable).noneMatch(this::needsKeys)) {
            return;
        }
        for (Message.Chunk chunk : chunks) {
            Table table = schema.getTable(chunk.table());
            TableChanges changes = tables.get(table.id());
            if (changes != null && !changes.isWholeTable() && RowStub.findImage(chunk) == null) {
                RowBatch rows = RowBatch.fromBlock(ChunkCodec.decodeChunk(schema, chunk));
                for (int index = 0; index < rows.size(); index++) {
                    byte[] key = encodeKey(table, chunk.operation(), rows, index);
                    if (!unapplied.test(chunk.table(), key)) {
                        changes.addKey(chunk.operation(), key);
                    }
                }
            }
        }
    }

    /** Returns the action that forgets the later writes. */
    public Runnable createSavepoint() {
        if (tables.isEmpty()) {
            return () -> {};
        }
        List<Runnable> rollbacks =
                tables.values().stream().map(TableChanges::createSavepoint).toList();
        return () -> rollbacks.forEach(Runnable::run);
    }
}
