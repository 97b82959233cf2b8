package dev.slicerelay.closure;

import dev.slicerelay.store.sets.SetStore;
import dev.slicerelay.store.sets.SetUnion;
import dev.slicerelay.store.sets.Worker;
import dev.slicerelay.store.sets.WorkerPool;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the rows to which a new layer gives other offices than their slices have. */
final class LayerDifference {
    private static final int ROWS_PER_TASK = 1 << 16;
    private static final int CACHE_BITS = 12;

    private LayerDifference() {}

    /** Adds those rows to the changes of {@code table}, on all processors. */
    static void recordRows(StoredTable table, Layer layer, WorkerPool workers) {
        Map<Worker, long[]> caches = new ConcurrentHashMap<>();
        workers.processRanges(table.getRowLimit(), ROWS_PER_TASK, (worker, fromRow, toRow) -> {
            long[] equalPairs = caches.computeIfAbsent(worker, _ -> new long[1 << CACHE_BITS]);
            int[] oldSets = new int[toRow - fromRow];
            int[] newSets = new int[oldSets.length];
            table.sliceSets.copyInts(fromRow, oldSets.length, oldSets);
            layer.copySets(fromRow, newSets.length, newSets);
            IntArrayList offsets = findDifferences(oldSets, newSets, equalPairs, layer.getSets(), worker.union());
            synchronized (table.changes) {
                offsets.forEach((int offset) -> table.changes.recordSet(fromRow + offset, oldSets[offset]));
            }
        });
    }

    /** {@code equalPairs} caches the ids of sets with equal members, because the rows under one parent share both. */
    private static IntArrayList findDifferences(
            int[] oldSets, int[] newSets, long[] equalPairs, SetStore sets, SetUnion union) {
        IntArrayList offsets = new IntArrayList();
        for (int offset = 0; offset < oldSets.length; offset++) {
            long pair = ((long) oldSets[offset] << 32) | newSets[offset];
            int entry = (int) ((pair * 0x9E3779B97F4A7C15L) >>> -CACHE_BITS);
            if (oldSets[offset] == newSets[offset] || equalPairs[entry] == pair) {
                continue;
            }
            // The change set compares unions faster.
            if (!sets.isUnion(oldSets[offset])
                    && !sets.isUnion(newSets[offset])
                    && union.hasEqualMembers(oldSets[offset], newSets[offset])) {
                equalPairs[entry] = pair;
            } else {
                offsets.add(offset);
            }
        }
        return offsets;
    }
}
