package dev.slicerelay.closure;

import java.util.List;
import java.util.Map;

/** How many rows one batch adds to an office's slice, removes from it, and updates in it. */
public record OfficeChangeCounts(String office, long gainedRows, long lostRows, long updatedRows) {
    /** Returns the counts of each of {@code slotsByOffice} that has at least {@code minRowCount} changes. */
    public static List<OfficeChangeCounts> listLargeChanges(
            ChangeSet changes, Map<String, Integer> slotsByOffice, int minRowCount) {
        if (changes.size() < minRowCount) {
            return List.of();
        }
        int[] totals = new int[changes.getSlotLimit()];
        boolean hasLargeChange = false;
        for (int slot : changes.findAffectedSlots().stream().toArray()) {
            totals[slot] = changes.countEntries(slot);
            hasLargeChange |= totals[slot] >= minRowCount;
        }
        if (!hasLargeChange) {
            return List.of();
        }
        long[] gains = countRows(changes, ChangeSet.GAINS);
        long[] losses = countRows(changes, ChangeSet.LOSSES);
        return slotsByOffice.entrySet().stream()
                .filter(entry -> entry.getValue() < totals.length && totals[entry.getValue()] >= minRowCount)
                .map(entry -> {
                    int slot = entry.getValue();
                    return new OfficeChangeCounts(
                            entry.getKey(), gains[slot], losses[slot], totals[slot] - gains[slot] - losses[slot]);
                })
                .toList();
    }

    private static long[] countRows(ChangeSet changes, int kind) {
        long[] counts = new long[changes.getSlotLimit()];
        for (int block = 0; block < changes.getBlockCount(); block++) {
            changes.scanMasks(kind, block, (slot, mask) -> counts[slot] += Long.bitCount(mask));
        }
        return counts;
    }
}
