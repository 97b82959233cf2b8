package dev.slicerelay.ledger.plan;

import dev.slicerelay.closure.ChangeCursor;
import dev.slicerelay.ledger.window.Batch;
import java.util.List;

/** One office's position in a batch while several are merged. Cursors are ordered by row, and then by horizon. */
final class BatchCursor implements Comparable<BatchCursor> {
    final ChangeCursor entries;

    private final Batch batch;
    private final List<SharedSelection> selections;
    private int selectionIndex;

    /** {@code selections} are in entry order. */
    BatchCursor(Batch batch, int slot, List<SharedSelection> selections) {
        this.batch = batch;
        this.selections = selections;
        entries = new ChangeCursor(batch.getChanges(), slot);
    }

    private long getHorizon() {
        return batch.getPosition().horizon();
    }

    /** Returns whether the current entry is in a selection. */
    boolean isSelected() {
        int entry = entries.getEntry();
        while (selectionIndex < selections.size()
                && selections.get(selectionIndex).rows().getRange().toEntry() <= entry) {
            selectionIndex++;
        }
        return selectionIndex < selections.size()
                && selections.get(selectionIndex).findUnsharedEntry(entry) > entry;
    }

    void deselectEntry() {
        if (isSelected()) {
            selections.get(selectionIndex).removeEntry(entries.getEntry());
        }
    }

    /** Moves from a {@link #isSelected selected} entry past the following ones, but not past {@code packedRowLimit}. */
    void skipSelectedEntries(long packedRowLimit) {
        int entry = entries.getEntry();
        entries.moveTo(Math.min(
                selections.get(selectionIndex).findUnsharedEntry(entry),
                batch.getChanges().findEntry(entry + 1, packedRowLimit)));
    }

    @Override
    public int compareTo(BatchCursor other) {
        int order = Long.compare(entries.getPackedRow(), other.entries.getPackedRow());
        return order != 0 ? order : Long.compare(getHorizon(), other.getHorizon());
    }
}
