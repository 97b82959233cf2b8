package dev.slicerelay.ledger;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.ChangeSet.Side;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.store.rows.RowImages;

/**
 * One key as one office had it at a horizon in the window. Unlike a view, finding it reads none of the office's other changes.
 *
 * @param address that of the row's version, or {@link RowImages#ABSENT} if it was outside the slice
 */
public record RecentRow(int row, long address) {
    public boolean isInSlice() {
        return address != RowImages.ABSENT;
    }

    /** Returns this state, which is that at {@code head}, as it was at the earlier batch {@code start}. */
    RecentRow undoBatches(Batch start, long head, int tableId, int slot) {
        long packedRow = ChangeSet.packRow(tableId, row);
        for (Batch batch = start.getNext();
                batch != null && batch.getPosition().horizon() <= head;
                batch = batch.getNext()) {
            ChangeSet changes = batch.getChanges();
            int entry = changes.findEntry(0, packedRow);
            if (entry < changes.size() && changes.getPackedRow(entry) == packedRow) {
                int block = entry / ChangeSet.BLOCK_SIZE;
                long bit = 1L << (entry % ChangeSet.BLOCK_SIZE);
                if ((changes.getMask(Side.BEFORE, block, slot) & bit) != 0) {
                    return new RecentRow(row, changes.getOldAddress(entry));
                }
                if ((changes.getMask(Side.AFTER, block, slot) & bit) != 0) {
                    return new RecentRow(row, RowImages.ABSENT);
                }
            }
        }
        return this;
    }
}
