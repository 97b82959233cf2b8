package dev.slicerelay.ledger;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.store.OfficeSets;
import dev.slicerelay.store.ParallelTasks;
import dev.slicerelay.store.SetStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Computes the {@link RebuildDifference} between a {@link StoreSummary} and a store that has just been built. */
final class StoreComparison {
    private final long maxByteCount;
    private final StoreSummary summary;
    private final Slices slices;
    private final Schema schema;
    private final int[] slotMap = new int[SetStore.MAX_SLOTS];
    private final BitSet commonSlots = new BitSet();
    private final BitSet extendedTables = new BitSet();
    private final AtomicLong byteCount = new AtomicLong();

    /** By the new table index. A table is absent if its offices must be compared. */
    private final Map<Integer, ChangedKeys> changedKeys = new ConcurrentHashMap<>();

    private final Map<Integer, Integer> newTablesByOld = new TreeMap<>();

    StoreComparison(StoreSummary summary, Slices slices, long maxByteCount) {
        this.maxByteCount = maxByteCount;
        this.summary = summary;
        this.slices = slices;
        schema = slices.getDefinition().getOfficeSchema();
        Arrays.fill(slotMap, Slices.NOT_FOUND);
        summary.getSlotsById().forEach((id, slot) -> slotMap[slot] = slices.findOfficeSlot(id));
        Arrays.stream(slotMap).filter(slot -> slot >= 0).forEach(commonSlots::set);
        Schema previous = summary.getSchema();
        for (int table = 0; table < schema.tables().size(); table++) {
            for (int oldTable = 0; oldTable < previous.tables().size(); oldTable++) {
                if (previous.catalogId() == schema.catalogId()
                        && preservesHashes(previous.getTable(oldTable), schema.getTable(table))) {
                    newTablesByOld.put(oldTable, table);
                    changedKeys.put(table, new ChangedKeys());
                    extendedTables.set(table, !schema.getTable(table).hasSameLayout(previous.getTable(oldTable)));
                }
            }
        }
    }

    /** Returns whether an office's migration keeps each row's key and hash. Appended NULLs do not change a hash. */
    private static boolean preservesHashes(Table previous, Table next) {
        List<Column> columns = next.columns();
        int keptCount = previous.columns().size();
        return previous.id() == next.id()
                && previous.keyColumns().equals(next.keyColumns())
                && columns.size() >= keptCount
                && Column.getLayout(previous.columns()).equals(Column.getLayout(columns.subList(0, keptCount)))
                && columns.stream().skip(keptCount).allMatch(column -> column.initialValue() == null);
    }

    /** The store must stay at {@code buildHorizon} during the call. */
    RebuildDifference computeDifference(long buildHorizon) {
        summary.scanChanges(
                slotMap,
                (oldTable, key, horizon, concerned, holders) -> addChanges(
                        newTablesByOld.getOrDefault(oldTable, Slices.NOT_FOUND),
                        List.of(new ChangedKeys.Change(key, horizon, concerned, holders))));
        List<StoreSummary.Block> blocks = summary.getRowBlocks();
        List<BitSet> matchedRows =
                schema.tables().stream().map(_ -> new BitSet()).toList();
        ParallelTasks.runTasks(blocks.size(), index -> compareBlock(blocks.get(index), matchedRows));
        ParallelTasks.runTasks(matchedRows.size(), table -> addUnmatchedRows(table, matchedRows.get(table)));
        return new RebuildDifference(
                Set.copyOf(summary.getPositions()),
                commonSlots,
                Map.copyOf(changedKeys),
                extendedTables,
                Map.copyOf(newTablesByOld),
                buildHorizon);
    }

    private void addUnmatchedRows(int table, BitSet matchedRows) {
        int rowLimit = slices.getRowLimit(table);
        for (int row = matchedRows.nextClearBit(0);
                row < rowLimit && changedKeys.containsKey(table);
                row = matchedRows.nextClearBit(row + 1)) {
            int set = slices.getSet(table, row);
            if (set != OfficeSets.EMPTY) {
                addChanges(
                        table,
                        List.of(new ChangedKeys.Change(
                                slices.readKey(table, row),
                                ChangedKeys.REBUILD_HORIZON,
                                StoreSummary.copySlots(slices, set),
                                new BitSet())));
            }
        }
    }

    private void compareBlock(StoreSummary.Block block, List<BitSet> matchedRows) {
        int table = newTablesByOld.getOrDefault(block.table(), Slices.NOT_FOUND);
        if (!changedKeys.containsKey(table)) {
            return;
        }
        BlockComparison comparison = new BlockComparison(table);
        summary.scanRows(block, slotMap, comparison);
        addChanges(table, comparison.changes);
        synchronized (matchedRows) {
            comparison.rows.forEach((int row) -> matchedRows.get(table).set(row));
        }
    }

    /** Leaves the table to the comparison with each office if the changes exceed the memory limit. */
    private void addChanges(int table, List<ChangedKeys.Change> changes) {
        changedKeys.computeIfPresent(table, (_, keys) -> {
            long previousBytes = keys.getByteCount();
            changes.forEach(keys::addChange);
            if (changes.isEmpty() || byteCount.addAndGet(keys.getByteCount() - previousBytes) <= maxByteCount) {
                return keys;
            }
            byteCount.addAndGet(-keys.getByteCount());
            return null;
        });
    }

    /** Looks up the rows of one block in the new store. */
    private final class BlockComparison implements StoreSummary.RowConsumer {
        final List<ChangedKeys.Change> changes = new ArrayList<>();
        final IntArrayList rows = new IntArrayList();
        private final int table;
        private final RowReader reader;
        private int lastSet = OfficeSets.EMPTY;
        private BitSet lastSlots = new BitSet();

        BlockComparison(int table) {
            this.table = table;
            reader = new RowReader(schema.getTable(table).columns());
        }

        @Override
        public void accept(byte[] key, long hash, BitSet oldSlots) {
            int row = slices.findRow(table, key);
            int set = row == Slices.NOT_FOUND ? OfficeSets.EMPTY : slices.getSet(table, row);
            if (set != lastSet) {
                lastSet = set;
                lastSlots = StoreSummary.copySlots(slices, set);
            }
            boolean hasNewVersion = false;
            if (set != OfficeSets.EMPTY) {
                rows.add(row);
                hasNewVersion = reader.wrap(slices.getImages().readImage(slices.getAddress(table, row)))
                                .computeHash()
                        != hash;
            }
            if (hasNewVersion || !oldSlots.equals(lastSlots)) {
                changes.add(new ChangedKeys.Change(
                        key,
                        ChangedKeys.REBUILD_HORIZON,
                        StoreSummary.findConcerned(oldSlots, lastSlots, hasNewVersion),
                        oldSlots));
            }
        }
    }
}
