package dev.slicerelay.control;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What has happened to the row of one office id since it was last tracked. The order of its change records is unknown. */
final class OfficeChanges {
    private final List<Update> updates = new ArrayList<>();
    private final List<OfficeRow> insertedRows = new ArrayList<>();

    /** How often each version was added, minus how often it was removed. */
    private final Map<OfficeRow, Integer> netCounts = new HashMap<>();

    private @Nullable OfficeRow deletedRow;
    private @Nullable OfficeRow tableRow;
    private boolean hasTakenId;

    private record Update(OfficeRow oldRow, OfficeRow newRow, boolean isCertain) {}

    /** Adds an update that kept the id. Unless {@code isCertain}, the record may have another layout, and then matches no row. */
    void addUpdate(OfficeRow oldRow, OfficeRow newRow, boolean isCertain) {
        if (!oldRow.equals(newRow)) {
            updates.add(new Update(oldRow, newRow, isCertain));
            if (isCertain) {
                countRow(oldRow, -1);
                countRow(newRow, 1);
            }
        }
    }

    /** If {@code hadOtherId}, an update has given this id to {@code row}. */
    void addInsert(OfficeRow row, boolean hadOtherId) {
        insertedRows.add(row);
        hasTakenId |= hadOtherId;
        countRow(row, 1);
    }

    void addDelete(OfficeRow row) {
        deletedRow = row;
        countRow(row, -1);
    }

    /** States the row that the table has at the end. */
    void setTableRow(OfficeRow row) {
        tableRow = row;
    }

    @Nullable
    OfficeRow getTableRow() {
        return tableRow;
    }

    boolean hasInsert() {
        return !insertedRows.isEmpty();
    }

    boolean hasDelete() {
        return deletedRow != null;
    }

    boolean hasTakenId() {
        return hasTakenId;
    }

    /** Returns how many rows the records have added: -1, 0 or 1. */
    int countAddedRows() {
        return netCounts.values().stream().mapToInt(Integer::intValue).sum();
    }

    /** Returns the last version, which may have been deleted. It is empty if the records cancel each other. */
    Optional<OfficeRow> findLastRow() {
        return Optional.ofNullable(tableRow)
                .or(() -> netCounts.entrySet().stream()
                        .filter(count -> count.getValue() > 0)
                        .map(Map.Entry::getKey)
                        .findAny())
                .or(() -> Optional.ofNullable(deletedRow).filter(_ -> countAddedRows() < 0));
    }

    /** Returns whether every version, and the table's row, has the values of {@code known} in {@code columnIds}. */
    boolean keepsValues(OfficeRow known, List<String> columnIds) {
        List<@Nullable Long> expected = known.selectHashes(columnIds);
        List<OfficeRow> rows = listArrivals(true);
        updates.stream().filter(Update::isCertain).map(Update::newRow).forEach(rows::add);
        return rows.stream().allMatch(row -> row.selectHashes(columnIds).equals(expected));
    }

    /**
     * Returns whether a chain of updates leads from {@code known} to every inserted version, in {@code columnIds}. With {@code
     * includesTableRow}, one must lead to the table's row too.
     */
    boolean continuesRow(OfficeRow known, List<String> columnIds, boolean includesTableRow) {
        List<OfficeRow> arrivals = listArrivals(includesTableRow);
        if (arrivals.isEmpty()) {
            return true;
        }
        Map<List<@Nullable Long>, List<List<@Nullable Long>>> successors = new HashMap<>();
        updates.forEach(update -> successors
                .computeIfAbsent(update.oldRow.selectHashes(columnIds), _ -> new ArrayList<>())
                .add(update.newRow.selectHashes(columnIds)));
        Set<List<@Nullable Long>> reached = new HashSet<>();
        Deque<List<@Nullable Long>> queue = new ArrayDeque<>(List.of(known.selectHashes(columnIds)));
        while (!queue.isEmpty()) {
            List<@Nullable Long> version = queue.remove();
            if (reached.add(version)) {
                queue.addAll(successors.getOrDefault(version, List.of()));
            }
        }
        return arrivals.stream().allMatch(row -> reached.contains(row.selectHashes(columnIds)));
    }

    private List<OfficeRow> listArrivals(boolean includesTableRow) {
        List<OfficeRow> rows = new ArrayList<>(insertedRows);
        if (includesTableRow && tableRow != null) {
            rows.add(tableRow);
        }
        return rows;
    }

    private void countRow(OfficeRow row, int addend) {
        netCounts.merge(row, addend, (count, added) -> count + added == 0 ? null : count + added);
    }
}
