package dev.slicerelay.delivery;

import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.RowGroup;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.Operation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Keeps a plan that is older than the office's connection from sending what has since left its slice.
 *
 * <p>A row that left or changed is dropped; the catch-up that follows the plan sends it again or deletes it. If the office
 * never got the row, that delete is dropped too, because it would reveal the key.
 */
final class ResumeFilter {
    private static final int NOT_SENT = Integer.MAX_VALUE;

    private final Ledger ledger;
    private final String officeId;
    private final Map<TableKey, DroppedInsert> droppedInserts = new HashMap<>();

    /** The indexes of the chunk that dropped an insert, and of the first later chunk that sent the row. */
    private record DroppedInsert(int droppedIndex, int sentIndex) {}

    private record TableKey(int table, ByteBuffer key) {}

    ResumeFilter(Ledger ledger, String officeId) {
        this.ledger = ledger;
        this.officeId = officeId;
    }

    boolean hasDroppedInserts() {
        return !droppedInserts.isEmpty();
    }

    /** Records that the office did not receive the chunks from {@code chunkIndex} on. */
    void rewindTo(int chunkIndex) {
        droppedInserts.values().removeIf(insert -> insert.droppedIndex() >= chunkIndex);
        droppedInserts.replaceAll((_, insert) ->
                insert.sentIndex() < chunkIndex ? insert : new DroppedInsert(insert.droppedIndex(), NOT_SENT));
    }

    /** Returns the entries to send in chunk {@code chunkIndex}. {@code staleHorizon} is the plan's target if it is stale. */
    List<RowGroup.Entry> filterEntries(
            RowGroup group, List<RowGroup.Entry> entries, int chunkIndex, OptionalLong staleHorizon) {
        Table table = ledger.getSchema().getTable(group.table());
        RowReader reader = new RowReader(table.columns());
        List<RowGroup.Entry> kept = new ArrayList<>();
        for (RowGroup.Entry entry : entries) {
            byte[] key = group.operation() == Operation.DELETE
                    ? entry.image()
                    : RowWriter.encodeKey(table, reader.wrap(entry.image()));
            TableKey tableKey = new TableKey(group.table(), ByteBuffer.wrap(key));
            DroppedInsert dropped = droppedInserts.get(tableKey);
            if (group.operation() == Operation.DELETE) {
                if (dropped == null || dropped.sentIndex() != NOT_SENT) {
                    kept.add(entry);
                }
            } else if (staleHorizon.isEmpty()
                    || ledger.isRowCurrent(officeId, group.table(), key, staleHorizon.getAsLong())) {
                kept.add(entry);
                if (dropped != null && dropped.sentIndex() == NOT_SENT) {
                    droppedInserts.put(tableKey, new DroppedInsert(dropped.droppedIndex(), chunkIndex));
                }
            } else if (group.operation() == Operation.INSERT) {
                droppedInserts.put(tableKey, new DroppedInsert(chunkIndex, NOT_SENT));
            }
        }
        return kept;
    }
}
