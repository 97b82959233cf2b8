package dev.slicerelay.ledger.plan;

import dev.slicerelay.protocol.Operation;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * The entries of {@link SharedRows} that one office's plan takes, as offsets from the first. One thread uses it.
 *
 * @param before those that the office has before the batch
 * @param after those that it has after the batch
 * @param release ends the plan's use of {@code rows}
 */
record SharedSelection(SharedRows rows, BitSet before, BitSet after, Runnable release) {
    /** Returns the first entry from {@code entry} on that cannot be selected. */
    int findUnsharedEntry(int entry) {
        int fromEntry = rows.getRange().fromEntry();
        return entry < fromEntry ? entry : fromEntry + rows.getEntries().findUnrankedOffset(entry - fromEntry);
    }

    void removeEntry(int entry) {
        before.clear(entry - rows.getRange().fromEntry());
        after.clear(entry - rows.getRange().fromEntry());
    }

    /** Visits the selected rows of each operation in key order, in groups of up to {@code groupRowCount}. */
    void scanGroups(int groupRowCount, Consumer<SelectedGroup> consumer) {
        BitSet updates = (BitSet) before.clone();
        updates.and(after);
        BitSet inserts = (BitSet) after.clone();
        inserts.andNot(before);
        BitSet deletes = (BitSet) before.clone();
        deletes.andNot(after);
        scanGroups(Operation.UPDATE, updates, groupRowCount, consumer);
        scanGroups(Operation.INSERT, inserts, groupRowCount, consumer);
        scanGroups(Operation.DELETE, deletes, groupRowCount, consumer);
    }

    private void scanGroups(Operation operation, BitSet offsets, int groupRowCount, Consumer<SelectedGroup> consumer) {
        BitSet ranks = rows.getEntries().findRanks(offsets);
        for (int first = ranks.nextSetBit(0); first >= 0; ) {
            int end = findGroupEnd(ranks, first, groupRowCount);
            SelectedGroup group = new SelectedGroup(rows, operation, first, ranks.get(first, end));
            rows.recordGroup(group);
            consumer.accept(group);
            first = ranks.nextSetBit(end);
        }
    }

    /**
     * A group ends when it is full, or before an aligned interval of {@code groupRowCount} ranks that are all selected. The
     * groups of two selections that differ in a few rows therefore become equal again.
     */
    private static int findGroupEnd(BitSet ranks, int first, int groupRowCount) {
        int end = first;
        for (int remaining = groupRowCount; remaining > 0 && end < ranks.length(); ) {
            int intervalEnd = (end / groupRowCount + 1) * groupRowCount;
            if (end > first && ranks.get(end, intervalEnd).cardinality() == groupRowCount) {
                break;
            }
            int next = Math.min(intervalEnd, Math.max(end + remaining, ranks.nextSetBit(end)));
            remaining -= ranks.get(end, next).cardinality();
            end = next;
        }
        return end;
    }
}
