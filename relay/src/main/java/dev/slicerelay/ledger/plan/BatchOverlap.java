package dev.slicerelay.ledger.plan;

import dev.slicerelay.closure.ChangeCursor;
import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.ledger.window.Batch;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Detects large batches that change the same rows of an office, as a move and its inverse do. Merging those costs each office
 * every row, whereas the membership log cancels them as bitmaps.
 */
final class BatchOverlap {
    static final int LARGE_ENTRY_COUNT = 16_384;
    private static final int SAMPLE_SIZE = 16;

    private BatchOverlap() {}

    /** Estimates whether most of the office's rows in its largest batch are also in another large one. */
    static boolean hasLargeOverlap(List<Batch> batches, int slot) {
        List<ChangeSet> largeChanges = batches.stream()
                .map(Batch::getChanges)
                .filter(changes -> changes.countEntries(slot) >= LARGE_ENTRY_COUNT)
                .sorted(Comparator.comparingInt(changes -> changes.countEntries(slot)))
                .toList();
        if (largeChanges.size() < 2) {
            return false;
        }
        ChangeSet largest = largeChanges.getLast();
        List<ChangeSet> others = largeChanges.subList(0, largeChanges.size() - 1);
        int balance = IntStream.range(0, SAMPLE_SIZE)
                .mapToLong(sample -> findPackedRow(largest, slot, largest.size() / SAMPLE_SIZE * sample))
                .filter(row -> row != Long.MAX_VALUE)
                .mapToInt(row -> others.stream().anyMatch(other -> containsRow(other, slot, row)) ? 1 : -1)
                .sum();
        return balance > 0;
    }

    private static boolean containsRow(ChangeSet changes, int slot, long packedRow) {
        return findPackedRow(changes, slot, changes.findEntry(0, packedRow)) == packedRow;
    }

    /** Returns the office's first row from {@code minEntry} on, or {@link Long#MAX_VALUE}. */
    private static long findPackedRow(ChangeSet changes, int slot, int minEntry) {
        ChangeCursor cursor = new ChangeCursor(changes, slot);
        cursor.moveTo(minEntry);
        return cursor.getPackedRow();
    }
}
