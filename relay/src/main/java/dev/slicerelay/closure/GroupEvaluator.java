package dev.slicerelay.closure;

import dev.slicerelay.store.Prefetcher;
import dev.slicerelay.store.WorkerPool;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Evaluates one group of rows of an acyclic layer, on several threads if it is large.
 *
 * <p>The rows do not depend on each other, so the workers compute and store their sets concurrently. They then update the
 * parents' multisets, partitioned by parent. The writer alone records the changes and invalidates the dependent rows, for
 * which it reads nothing but this group's arrays.
 */
final class GroupEvaluator {
    private static final int MAX_ROW_COUNT = 1 << 17;
    private static final int PARTITIONS_PER_THREAD = 4;

    private final Layer layer;
    private final WorkerPool workers;
    private final int[] rows;
    private final int[] oldSets;
    private final int[] newSets;
    private int rowCount;

    private GroupEvaluator(Layer layer, WorkerPool workers, int[] rows) {
        this.layer = layer;
        this.workers = workers;
        this.rows = rows;
        rowCount = rows.length;
        oldSets = new int[rowCount];
        newSets = new int[rowCount];
    }

    static void evaluateRows(Layer layer, RowSet invalidRows, WorkerPool workers) {
        IntArrayList group = new IntArrayList();
        invalidRows.drain(row -> {
            if (group.size() == MAX_ROW_COUNT) {
                new GroupEvaluator(layer, workers, group.toIntArray()).evaluateGroup();
                group.clear();
            }
            group.add(row);
        });
        new GroupEvaluator(layer, workers, group.toIntArray()).evaluateGroup();
    }

    private void evaluateGroup() {
        updateSets();
        for (Flow flow : layer.getExternalOutputs()) {
            if (flow instanceof Flow.ToParent toParent) {
                updateParents(toParent);
            } else {
                invalidateTargets(flow);
            }
        }
    }

    /** Stores and records the new sets, and reduces the group to the rows that have one. */
    private void updateSets() {
        long[] addresses = new long[rowCount];
        workers.processRanges(rowCount, Prefetcher.GROUP_SIZE, (worker, start, end) -> {
            layer.updateSets(rows, oldSets, newSets, start, end, worker);
            for (int index = start; index < end; index++) {
                addresses[index] = layer.table.index.getAddress(rows[index]);
            }
        });
        int changedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            if (newSets[index] != oldSets[index]) {
                layer.recordChange(rows[index], addresses[index], oldSets[index]);
                rows[changedCount] = rows[index];
                oldSets[changedCount] = oldSets[index];
                newSets[changedCount++] = newSets[index];
            }
        }
        rowCount = changedCount;
    }

    private void invalidateTargets(Flow flow) {
        for (int index = 0; index < rowCount; index++) {
            if (index % Prefetcher.GROUP_SIZE == 0 && flow instanceof Flow.ToChildren toChildren) {
                int end = Math.min(rowCount, index + Prefetcher.GROUP_SIZE);
                toChildren.prefetchChildren(workers.getWriter().prefetcher().startAt(rows, index, end));
            }
            flow.propagateChange(rows[index], oldSets[index], newSets[index]);
        }
    }

    private void updateParents(Flow.ToParent flow) {
        int[] values = new int[rowCount];
        workers.processRanges(rowCount, 32 * Prefetcher.GROUP_SIZE, (_, start, end) -> {
            for (int index = start; index < end; index++) {
                values[index] = flow.edge().getValue(rows[index]);
            }
        });
        int[] indexes = new int[rowCount];
        boolean[] mayLose = new boolean[rowCount];
        workers.processPartitions(partitionByValue(values, indexes), (worker, start, end) -> {
            for (int first = start; first < end; first += Prefetcher.GROUP_SIZE) {
                int[] range = Arrays.copyOfRange(indexes, first, Math.min(end, first + Prefetcher.GROUP_SIZE));
                prefetchMultisets(flow, range, values, worker.prefetcher());
                for (int index : range) {
                    flow.updateMultiset(worker.multisets(), values[index], oldSets[index], newSets[index]);
                    if (flow.target().isCyclic() && worker.union().hasLostMembers(oldSets[index], newSets[index])) {
                        mayLose[index] = true;
                    }
                }
            }
        });
        for (int index = 0; index < rowCount; index++) {
            if (values[index] != Slices.NOT_FOUND) {
                flow.invalidateParent(values[index], oldSets[index], newSets[index], mayLose[index]);
            }
        }
    }

    private static void prefetchMultisets(Flow.ToParent flow, int[] indexes, int[] values, Prefetcher prefetcher) {
        int[] selected = new int[indexes.length];
        for (int index = 0; index < indexes.length; index++) {
            selected[index] = values[indexes[index]];
        }
        flow.prefetchMultisets(prefetcher.startAt(selected, 0, selected.length));
    }

    /** Sorts the indexes of the rows that have a value into {@code indexes}, and returns the bounds of the partitions. */
    private int[] partitionByValue(int[] values, int[] indexes) {
        int threadCount = WorkerPool.getThreadCount(rowCount);
        int partitionCount = threadCount == 1 ? 1 : PARTITIONS_PER_THREAD * threadCount;
        int[] bounds = new int[partitionCount + 1];
        for (int value : values) {
            if (value != Slices.NOT_FOUND) {
                bounds[getPartition(value, partitionCount) + 1]++;
            }
        }
        for (int partition = 0; partition < partitionCount; partition++) {
            bounds[partition + 1] += bounds[partition];
        }
        int[] offsets = bounds.clone();
        for (int index = 0; index < rowCount; index++) {
            if (values[index] != Slices.NOT_FOUND) {
                indexes[offsets[getPartition(values[index], partitionCount)]++] = index;
            }
        }
        return bounds;
    }

    /** Runs of 16 values, which share a cache line of handles, have one partition. */
    private static int getPartition(int value, int partitionCount) {
        return (int) ((Integer.toUnsignedLong((value >> 4) * 0x9E3779B1) * partitionCount) >>> 32);
    }
}
