package dev.slicerelay.closure;

import dev.slicerelay.store.StoreResources;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.memory.SpillArray;
import dev.slicerelay.store.sets.BlockComparer;
import dev.slicerelay.store.sets.Worker;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Turns the {@link TableChanges} of one batch into its {@link ChangeSet}, on several threads if they are large. */
final class ChangeSetBuilder {
    private static final int ENTRIES_PER_TASK = 128 * ChangeSet.BLOCK_SIZE;
    private static final int MAX_COUNTED_SLOTS_PER_ENTRY = 8;
    private static final int TASKS_PER_THREAD = 8;
    private static final int MAX_DENSE_ROW_SPAN = 8 * ChangeSet.BLOCK_SIZE;

    private final List<TableGraph> tables;
    private final StoreResources resources;
    private final int slotLimit;

    private final SpillArray words;
    private final Map<Worker, ChangeBlockWriter> writers = new ConcurrentHashMap<>();

    private boolean isLarge;

    /** Comparing the sets of a row before its block is formed doubles their cost, which matters in a large batch and for unions. */
    private boolean comparesMembers;

    /** The change set is stored in {@code words}, which the caller closes. */
    ChangeSetBuilder(List<TableGraph> tables, StoreResources resources, int slotLimit, SpillArray words) {
        this.tables = tables;
        this.resources = resources;
        this.slotLimit = slotLimit;
        this.words = words;
    }

    /** Returns the net changes, and clears those of the tables. */
    ChangeSet buildChangeSet(int[] toggledSlots) {
        List<TableGraph> touched = new ArrayList<>();
        Int2IntOpenHashMap tableIndexesById = new Int2IntOpenHashMap(0);
        for (int table = 0; table < tables.size(); table++) {
            if (tables.get(table).changes.size() > 0) {
                touched.add(tables.get(table));
                tableIndexesById.put(tables.get(table).getId(), table);
            }
        }
        touched.sort(Comparator.comparingInt(TableGraph::getId));
        isLarge = touched.stream().mapToLong(table -> table.changes.size()).sum() >= BlockComparer.MIN_BATCH_SIZE;
        comparesMembers = !isLarge && !resources.getSets().keepsUnions();
        try (SpillArray order = resources.createSpillArray()) {
            touched.forEach(table -> appendOrder(tableIndexesById.get(table.getId()), order));
            int size = (int) order.size();
            long[] descriptors = new long[Math.ceilDiv(size, ChangeSet.BLOCK_SIZE) * ChangeSet.DESCRIPTOR_LENGTH];
            resources
                    .getWorkers()
                    .processRanges(
                            size,
                            computeTaskLength(size),
                            (worker, start, end) -> writeBlocks(order, start, end, descriptors, worker));
            boolean hasReinsertedRows = touched.stream().anyMatch(table -> table.changes.hasReinsertedRows);
            touched.forEach(table -> table.changes.clear());
            SlotMaps maps = new SlotMaps(words, slotLimit);
            return new ChangeSet(
                    maps,
                    descriptors,
                    size,
                    summarizeSlots(maps, descriptors, size),
                    toggledSlots,
                    tableIndexesById,
                    hasReinsertedRows);
        }
    }

    /** Returns a number of whole blocks. The entries of some tables cost far more than others, so each thread gets several tasks. */
    private int computeTaskLength(int size) {
        int threadCount = resources.getWorkers().getThreadCountForSets(size);
        return threadCount == 1
                ? ENTRIES_PER_TASK
                : Math.clamp(
                        size / (TASKS_PER_THREAD * threadCount) & -ChangeSet.BLOCK_SIZE,
                        ChangeSet.BLOCK_SIZE,
                        ENTRIES_PER_TASK);
    }

    /** Returns null if the summary would be large for a batch of this size. */
    private @Nullable SlotSummary summarizeSlots(SlotMaps maps, long[] descriptors, int size) {
        return size <= ChangeSet.BLOCK_SIZE || size < slotLimit / MAX_COUNTED_SLOTS_PER_ENTRY
                ? null
                : new SlotSummary(maps, descriptors, size, resources.getWorkers());
    }

    /** Appends the table and the index of each net change by row id. A row's rank among the changed rows replaces a sort. */
    private void appendOrder(int tableIndex, SpillArray order) {
        TableGraph table = tables.get(tableIndex);
        TableChanges changes = table.changes;
        resources
                .getWorkers()
                .processRanges(
                        comparesMembers ? changes.size() : changes.getWrittenRowCount(),
                        ENTRIES_PER_TASK,
                        (worker, start, end) -> removeUnchangedRows(table, start, end, worker));
        order.growTo(changes.rows.assignRanks((int) order.size()));
        resources.getWorkers().processRanges(changes.size(), ENTRIES_PER_TASK, (_, start, end) -> {
            for (int index = start; index < end; index++) {
                int row = changes.getRow(index);
                if (changes.rows.contains(row)) {
                    order.set(changes.rows.getRank(row), ChangeSet.packRow(tableIndex, index));
                }
            }
        });
    }

    private void removeUnchangedRows(TableGraph table, int start, int end, Worker worker) {
        TableChanges changes = table.changes;
        IntArrayList unchangedRows = new IntArrayList();
        int[] rows = new int[Prefetcher.GROUP_SIZE / 2];
        int[] sets = new int[Prefetcher.GROUP_SIZE];
        for (int first = start; first < end; first += rows.length) {
            int rowCount = Math.min(rows.length, end - first);
            for (int index = 0; index < rowCount; index++) {
                rows[index] = changes.getRow(first + index);
            }
            table.index.prefetchAddresses(worker.prefetcher().startAt(rows, 0, rowCount));
            int count = 0;
            for (int index = first; index < first + rowCount; index++) {
                int row = changes.getRow(index);
                if (changes.getOldAddress(index) == table.index.getAddress(row)) {
                    sets[2 * count] = changes.getOldSet(index);
                    sets[2 * count + 1] = table.rows.getSet(row);
                    rows[count++] = row;
                }
            }
            resources.getSets().prefetchHeaders(worker.prefetcher().startAt(sets, 0, comparesMembers ? 2 * count : 0));
            for (int index = 0; index < count; index++) {
                int oldSet = sets[2 * index];
                int newSet = sets[2 * index + 1];
                if (comparesMembers ? worker.union().hasEqualMembers(oldSet, newSet) : oldSet == newSet) {
                    unchangedRows.add(rows[index]);
                }
            }
        }
        synchronized (changes.rows) {
            unchangedRows.forEach((int row) -> changes.rows.remove(row));
        }
    }

    private void writeBlocks(SpillArray order, int start, int end, long[] descriptors, Worker worker) {
        ChangeBlockWriter writer = writers.computeIfAbsent(worker, this::createWriter);
        for (int first = start; first < end; first += ChangeSet.BLOCK_SIZE) {
            int limit = Math.min(end, first + ChangeSet.BLOCK_SIZE);
            for (int entry = first; entry < limit; ) {
                entry = addEntries(order, entry, limit, writer, worker.prefetcher());
            }
            writer.finishBlock();
        }
        writer.copyBlocks(words, descriptors, start / ChangeSet.BLOCK_SIZE);
    }

    private ChangeBlockWriter createWriter(Worker worker) {
        ChangeBlockWriter writer =
                new ChangeBlockWriter(resources.getSets(), slotLimit, worker.delta(), worker.prefetcher());
        if (isLarge) {
            writer.setComparer(worker.comparer());
        }
        return writer;
    }

    /** Adds the entries from {@code start} on that are in its table and below {@code limit}, and returns the next one. */
    private int addEntries(SpillArray order, int start, int limit, ChangeBlockWriter writer, Prefetcher prefetcher) {
        int tableIndex = (int) (order.get(start) >>> 32);
        TableGraph table = tables.get(tableIndex);
        int[] indexes = new int[limit - start];
        int[] rows = new int[limit - start];
        int count = 0;
        for (; start + count < limit && order.get(start + count) >>> 32 == tableIndex; count++) {
            indexes[count] = (int) order.get(start + count);
            rows[count] = table.changes.getRow(indexes[count]);
        }
        if (rows[count - 1] - rows[0] > MAX_DENSE_ROW_SPAN) {
            table.index.prefetchAddresses(prefetcher.startAt(rows, 0, count));
        }
        long[] addresses = new long[count];
        int[] sets = new int[count];
        table.index.copyAddresses(rows, count, addresses);
        prefetcher.startAt(rows, 0, count).followValues(table.rows.sliceSets).copyIds(sets);
        for (int offset = 0; offset < count; offset++) {
            int index = indexes[offset];
            writer.addEntry(
                    ChangeSet.packRow(table.getId(), rows[offset]),
                    index < table.changes.getWrittenRowCount() ? table.changes.getOldAddress(index) : addresses[offset],
                    addresses[offset],
                    table.changes.getOldSet(index),
                    sets[offset]);
        }
        return start + count;
    }
}
