package dev.slicerelay.ledger.plan;

import static dev.slicerelay.store.rows.RowImages.ABSENT;

import dev.slicerelay.closure.ChangeCursor;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Merges one office's entries of several batches into its net change: each row's first old version against its last new one.
 * Entries are ordered by row, so the merge needs no memory for them.
 *
 * <p>An entry stays in its {@link SharedSelection} if it alone gives the net change. Runs of such entries are skipped, so a move
 * costs time only where another batch has an entry.
 */
final class BatchMerger {
    private final PriorityQueue<BatchCursor> cursors = new PriorityQueue<>();
    private final NetChangeConsumer consumer;

    /** Receives a row's last entry and its versions, which may be equal. */
    @FunctionalInterface
    interface NetChangeConsumer {
        void accept(ChangeCursor last, long oldAddress, long newAddress);
    }

    private BatchMerger(NetChangeConsumer consumer) {
        this.consumer = consumer;
    }

    /** Passes each net change that does not stay in a selection to {@code consumer}, by table and row id. */
    static void mergeBatches(List<BatchCursor> cursors, NetChangeConsumer consumer) {
        BatchMerger merger = new BatchMerger(consumer);
        cursors.forEach(merger::addCursor);
        while (!merger.cursors.isEmpty()) {
            merger.mergeNextRows();
        }
    }

    private void mergeNextRows() {
        BatchCursor cursor = cursors.remove();
        long packedRow = cursor.entries.getPackedRow();
        if (packedRow < getNextPackedRow() && cursor.isSelected()) {
            cursor.skipSelectedEntries(getNextPackedRow());
            addCursor(cursor);
            return;
        }
        long oldAddress = cursor.entries.getOldAddress();
        while (getNextPackedRow() == packedRow) {
            cursor.deselectEntry();
            advanceCursor(cursor);
            cursor = cursors.remove();
        }
        ChangeCursor last = cursor.entries;
        long newAddress = last.getNewAddress();
        // A delete names only the key, which all versions share.
        boolean staysSelected = cursor.isSelected()
                && (newAddress == ABSENT ? oldAddress != ABSENT : oldAddress == last.getOldAddress());
        if (!staysSelected) {
            cursor.deselectEntry();
            consumer.accept(last, oldAddress, newAddress);
        }
        advanceCursor(cursor);
    }

    private long getNextPackedRow() {
        return cursors.isEmpty() ? Long.MAX_VALUE : cursors.element().entries.getPackedRow();
    }

    private void advanceCursor(BatchCursor cursor) {
        cursor.entries.moveToNext();
        addCursor(cursor);
    }

    private void addCursor(BatchCursor cursor) {
        if (cursor.entries.hasEntry()) {
            cursors.add(cursor);
        }
    }
}
