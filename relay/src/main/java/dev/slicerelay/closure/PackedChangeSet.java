package dev.slicerelay.closure;

import dev.slicerelay.store.OfficeSets;
import dev.slicerelay.store.Prefetcher;
import dev.slicerelay.store.SpillArray;
import dev.slicerelay.store.WorkerPool;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** A change set with four longs per entry: table and row, old and new set, old address, new address. */
final class PackedChangeSet implements ChangeSet {
    private static final long ENTRY_LENGTH = 4;
    private static final int ENTRIES_PER_TASK = 4096;

    private final SpillArray entries;
    private final int[] toggledSlots;

    PackedChangeSet(SpillArray entries, int[] toggledSlots) {
        this.entries = entries;
        this.toggledSlots = toggledSlots;
    }

    /** Moves the tables' net changes to {@code entries}. A row's rank among the changed rows replaces a sort. */
    static void collectEntries(List<TableGraph> tables, SpillArray entries, WorkerPool workers) {
        List<TableGraph> touched =
                tables.stream().filter(table -> table.changes.size() > 0).toList();
        int entryCount = 0;
        for (TableGraph table : touched) {
            workers.processRanges(
                    table.changes.size(), ENTRIES_PER_TASK, (_, start, end) -> removeUnchangedRows(table, start, end));
            entryCount = table.changes.rows.assignRanks(entryCount);
        }
        entries.growTo(ENTRY_LENGTH * entryCount);
        for (TableGraph table : touched) {
            workers.processRanges(
                    table.changes.size(),
                    ENTRIES_PER_TASK,
                    (_, start, end) -> writeEntries(table, start, end, entries));
            table.changes.clear();
        }
    }

    private static void removeUnchangedRows(TableGraph table, int start, int end) {
        TableChanges changes = table.changes;
        IntArrayList unchangedRows = new IntArrayList();
        for (int entry = start; entry < end; entry++) {
            int row = changes.getRow(entry);
            if (changes.getOldSet(entry) == table.getSliceLayer().getSet(row)
                    && changes.getOldAddress(entry) == table.index.getAddress(row)) {
                unchangedRows.add(row);
            }
        }
        synchronized (changes.rows) {
            unchangedRows.forEach((int row) -> changes.rows.remove(row));
        }
    }

    private static void writeEntries(TableGraph table, int start, int end, SpillArray entries) {
        TableChanges changes = table.changes;
        for (int entry = start; entry < end; entry++) {
            int row = changes.getRow(entry);
            if (changes.rows.contains(row)) {
                long index = ENTRY_LENGTH * changes.rows.getRank(row);
                int newSet = table.getSliceLayer().getSet(row);
                entries.set(index, ((long) table.tableIndex << 32) | row);
                entries.set(index + 1, ((long) changes.getOldSet(entry) << 32) | newSet);
                entries.set(index + 2, changes.getOldAddress(entry));
                entries.set(index + 3, table.index.getAddress(row));
            }
        }
    }

    @Override
    public int size() {
        return (int) (entries.size() / ENTRY_LENGTH);
    }

    @Override
    public int getTable(int entry) {
        return (int) (entries.get(ENTRY_LENGTH * entry) >>> 32);
    }

    @Override
    public int getRow(int entry) {
        return (int) entries.get(ENTRY_LENGTH * entry);
    }

    @Override
    public int getOldSet(int entry) {
        return (int) (entries.get(ENTRY_LENGTH * entry + 1) >>> 32);
    }

    @Override
    public int getNewSet(int entry) {
        return (int) entries.get(ENTRY_LENGTH * entry + 1);
    }

    @Override
    public long getOldAddress(int entry) {
        return entries.get(ENTRY_LENGTH * entry + 2);
    }

    @Override
    public long getNewAddress(int entry) {
        return entries.get(ENTRY_LENGTH * entry + 3);
    }

    @Override
    public void prefetchSets(OfficeSets sets, int fromEntry, int toEntry) {
        Prefetcher prefetcher = new Prefetcher();
        int[] setIds = new int[Prefetcher.GROUP_SIZE];
        int count = 0;
        for (int entry = fromEntry; entry < toEntry; entry++) {
            if (count == 0 || setIds[count - 2] != getOldSet(entry) || setIds[count - 1] != getNewSet(entry)) {
                setIds[count++] = getOldSet(entry);
                setIds[count++] = getNewSet(entry);
            }
            if (count == setIds.length || entry + 1 == toEntry) {
                sets.prefetchSets(prefetcher.startAt(setIds, 0, count));
                count = 0;
            }
        }
    }

    @Override
    public int[] getToggledSlots() {
        return toggledSlots.clone();
    }
}
