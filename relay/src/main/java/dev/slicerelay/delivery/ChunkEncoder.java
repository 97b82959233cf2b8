package dev.slicerelay.delivery;

import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.plan.ColumnComparer;
import dev.slicerelay.ledger.plan.RowGroup;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message.Chunk;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.PartialChunk;
import dev.slicerelay.protocol.RowStub;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Turns row groups into chunks. Thread-safe. */
final class ChunkEncoder {

    private final Ledger ledger;
    private final int chunkBytes;

    private final LargeRowBudget budget;

    ChunkEncoder(Ledger ledger, DeliveryOptions options, LargeRowBudget budget) {
        this.ledger = ledger;
        chunkBytes = options.chunkBytes();
        this.budget = budget;
    }

    LargeRowBudget getBudget() {
        return budget;
    }

    /** Returns the size of a row that is larger than a chunk should be, and 0 for any other row. */
    int getLargeRowBytes(RowGroup group, int row) {
        int byteCount = group.getStoredBytes(ledger.getImages(), row);
        return byteCount > chunkBytes ? byteCount : 0;
    }

    /** Encodes as many rows from {@code firstRow} on as fit in one chunk, which may be a {@link PartialChunk} if {@code omitsValues}. */
    Chunk encodeGroup(RowGroup group, int firstRow, boolean omitsValues) {
        return group.gatherChunk(ledger.getSchema(), ledger.getImages(), firstRow, chunkBytes)
                .orElseGet(() -> encodeEntries(group, readEntries(group, firstRow), omitsValues));
    }

    /** Returns the ids of the rows from {@code firstRow} on that one chunk may have. */
    int[] readRowIds(RowGroup group, int firstRow) {
        return group.readRowIds(ledger.getImages(), firstRow, chunkBytes);
    }

    /** See {@link RowGroup#gatherRows}. */
    Optional<Chunk> gatherRows(RowGroup group, int[] rowIndexes) {
        return group.gatherRows(ledger.getSchema(), ledger.getImages(), rowIndexes, chunkBytes);
    }

    List<RowGroup.Entry> readEntries(RowGroup group, int firstRow) {
        return group.readEntries(ledger.getSchema(), ledger.getImages(), firstRow, chunkBytes);
    }

    Chunk encodeEntries(RowGroup group, List<RowGroup.Entry> entries, boolean omitsValues) {
        List<byte[]> images = new ArrayList<>(entries.size());
        for (RowGroup.Entry entry : entries) {
            if (group.operation() != Operation.DELETE
                    && RowStub.needsStub(ledger.getSchema().getTable(group.table()), entry.image())) {
                return RowStub.encodeChunk(ledger.getSchema(), group.table(), group.operation(), entry.image());
            }
            images.add(entry.image());
        }
        if (group.operation() != Operation.UPDATE) {
            return ChunkCodec.encodeChunk(ledger.getSchema(), group.table(), group.operation(), null, images);
        }
        PartialChunk.Encoder encoder = new PartialChunk.Encoder(ledger.getSchema(), group.table());
        entries.forEach(entry -> encoder.addRow(entry.image(), omitsValues ? entry.oldImage() : null));
        return encoder.encodeChunk(findChangedColumns(group.table(), entries));
    }

    private @Nullable BitSet findChangedColumns(int table, List<RowGroup.Entry> entries) {
        ColumnComparer comparer = new ColumnComparer(ledger.getSchema().getTable(table));
        BitSet changed = new BitSet();
        entries.forEach(entry -> comparer.addChangedColumns(entry.oldImage(), entry.image(), changed));
        return comparer.toChunkColumns(changed);
    }
}
