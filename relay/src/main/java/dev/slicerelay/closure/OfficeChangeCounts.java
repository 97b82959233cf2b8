package dev.slicerelay.closure;

import java.util.BitSet;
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
        BitSet affectedSlots = changes.findAffectedSlots();
        return slotsByOffice.entrySet().stream()
                .filter(entry ->
                        affectedSlots.get(entry.getValue()) && changes.countEntries(entry.getValue()) >= minRowCount)
                .map(entry -> new OfficeChangeCounts(
                        entry.getKey(),
                        changes.countEntries(ChangeSet.GAINS, entry.getValue()),
                        changes.countEntries(ChangeSet.LOSSES, entry.getValue()),
                        changes.countEntries(ChangeSet.UPDATES, entry.getValue())))
                .toList();
    }
}
