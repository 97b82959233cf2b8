package dev.slicerelay.ledger.plan;

import dev.slicerelay.closure.ChangeCursor;
import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.ledger.window.TableIndexes;
import dev.slicerelay.model.Position;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** The batches after an office's cursor, pinned until closed. */
public final class RecentChanges implements AutoCloseable {

    /** The decoded rows of a few such intervals fit the cache of the {@link LivePlanner}. */
    static final int INTERVAL_ENTRY_COUNT = 1 << 15;

    private final BatchWindow.Pin pin;
    private final int slot;
    private final List<Batch> batches = new ArrayList<>();

    /** The result of {@link ChangeSet#listEntries} for each of {@link #batches}, and the end of each. */
    private final IntArrayList listedEntries = new IntArrayList();

    private final IntArrayList listedEntryBounds = IntArrayList.of(0);
    private final Position end;

    private long entryCount;
    private int maxBatchEntryCount;
    private boolean officeToggled;

    public RecentChanges(BatchWindow.Pin pin, int slot, long minEndHorizon, int largeEntryCount) {
        this(pin, slot, findEndHorizon(pin, slot, minEndHorizon, largeEntryCount));
    }

    public RecentChanges(BatchWindow.Pin pin, int slot, long endHorizon) {
        this.pin = pin;
        this.slot = slot;
        Batch last = pin.skipUnaffectedBatches(slot, endHorizon);

        for (Batch batch = last.getNext();
                batch != null && batch.getPosition().horizon() <= endHorizon;
                batch = batch.getNext()) {
            int count = batch.getChanges().listEntries(slot, listedEntries);
            if (count > 0) {
                listedEntryBounds.add(listedEntries.size());
                batches.add(batch);
            }
            entryCount += count;
            maxBatchEntryCount = Math.max(maxBatchEntryCount, count);
            officeToggled |= batch.togglesOffice(slot);
            last = batch;
        }
        end = last.getPosition();
    }

    /**
     * Ends a range that is longer than {@link #INTERVAL_ENTRY_COUNT} entries with the batch that reaches the next multiple of that. The
     * offices of an overloaded relay then take the same batches at the same time, and share the work on them. Otherwise a row would cost
     * more the further the relay is behind, and it would never catch up (journal/many-sessions.md).
     */
    public static RecentChanges limitToInterval(
            BatchWindow.Pin pin, int slot, long minEndHorizon, int largeEntryCount) {
        Batch start = pin.skipUnaffectedBatches(slot, Long.MAX_VALUE);
        long startSequence = getEndSequence(start);
        Batch end = null;
        for (Batch batch = start.getNext(); batch != null; batch = batch.getNext()) {
            if (end == null
                    && batch.getPosition().horizon() >= minEndHorizon
                    && getEndSequence(batch) / INTERVAL_ENTRY_COUNT > startSequence / INTERVAL_ENTRY_COUNT) {
                end = batch;
            }
            if (end != null && getEndSequence(batch) - startSequence > INTERVAL_ENTRY_COUNT) {
                return new RecentChanges(pin, slot, end.getPosition().horizon());
            }
        }
        return new RecentChanges(pin, slot, minEndHorizon, largeEntryCount);
    }

    private static long getEndSequence(Batch batch) {
        return batch.getFirstSequence() + batch.getChanges().size();
    }

    /**
     * Ends the range with its last large batch, if any. Offices plan at different times, and merging each one's later batches
     * would give them different versions of the same rows, and therefore different chunks.
     */
    private static long findEndHorizon(BatchWindow.Pin pin, int slot, long minEndHorizon, int largeEntryCount) {
        long endHorizon = Long.MAX_VALUE;
        for (Batch batch = pin.skipUnaffectedBatches(slot, endHorizon).getNext();
                batch != null;
                batch = batch.getNext()) {
            if (batch.getPosition().horizon() >= minEndHorizon
                    && batch.getChanges().size() > largeEntryCount
                    && batch.getChanges().countEntries(slot) > largeEntryCount) {
                endHorizon = batch.getPosition().horizon();
            }
        }
        return endHorizon;
    }

    public Position getEnd() {
        return end;
    }

    /** Returns an upper bound of the number of changed rows, and so of the cost of planning them. */
    public long getEntryCount() {
        return entryCount;
    }

    int getMaxBatchEntryCount() {
        return maxBatchEntryCount;
    }

    /** Receives an entry, and whether the office has its row before and after the batch. */
    @FunctionalInterface
    interface EntryConsumer {
        void accept(Batch batch, int entry, boolean hadRow, boolean hasRow);
    }

    /** Visits the office's entries in the order of their batches. */
    void scanEntries(EntryConsumer consumer) {
        for (int index = 0; index < batches.size(); index++) {
            Batch batch = batches.get(index);
            int start = listedEntryBounds.getInt(index);
            int limit = listedEntryBounds.getInt(index + 1);
            for (int rank = start; rank < limit; rank++) {
                int listed = listedEntries.getInt(rank);
                consumer.accept(batch, listed >>> 2, (listed & 1) != 0, (listed & 2) != 0);
            }
            if (start == limit) {
                for (ChangeCursor cursor = new ChangeCursor(batch.getChanges(), slot);
                        cursor.hasEntry();
                        cursor.moveToNext()) {
                    consumer.accept(batch, cursor.getEntry(), cursor.hadRow(), cursor.hasRow());
                }
            }
        }
    }

    /** Returns false if the office needs a catch-up or a reconciliation instead. */
    public boolean isMergeable() {
        return !officeToggled
                && (entryCount < 2 * BatchOverlap.LARGE_ENTRY_COUNT || !BatchOverlap.hasLargeOverlap(batches, slot));
    }

    public BatchWindow.Pin getPin() {
        return pin;
    }

    public int getSlot() {
        return slot;
    }

    /**
     * Writes the net change of all but {@code skippedTables}, as selections from {@code sharedRows} where that pays. The batches may
     * precede a change of the schema.
     */
    public void writeDifference(
            TableIndexes tableIndexes, BitSet skippedTables, SharedRowStore sharedRows, PlanBuilder builder) {
        IntUnaryOperator writtenTables = tableId -> {
            int table = tableIndexes.findIndex(tableId);
            return table == Slices.NOT_FOUND || skippedTables.get(table) ? Slices.NOT_FOUND : table;
        };
        List<BatchCursor> cursors = new ArrayList<>();
        for (Batch batch : batches) {
            List<SharedSelection> selections = sharedRows.selectRows(batch, slot, writtenTables);
            builder.addSelections(selections);
            // The offices that plan at the same time sort different tables.
            selections.forEach(selection -> selection.rows().trySortEntries(batch.getChanges()));
            selections.forEach(selection -> selection.rows().sortEntries(batch.getChanges()));
            cursors.add(new BatchCursor(batch, slot, selections));
        }
        BatchMerger.mergeBatches(cursors, (last, oldAddress, newAddress) -> {
            int table = writtenTables.applyAsInt(last.getTableId());
            if (table != Slices.NOT_FOUND) {
                builder.changeRow(table, last.getRow(), oldAddress, newAddress);
            }
        });
    }

    @Override
    public void close() {
        pin.close();
    }
}
