package dev.slicerelay.closure;

import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.sets.SetMultisets;
import dev.slicerelay.store.sets.WorkerPool;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one group of rows of an acyclic layer, on several threads if it is large.
 *
 * <p>The rows do not depend on each other, so the workers compute and store their sets concurrently. They then update the
 * parents' multisets, partitioned by parent. The writer alone records the changes and invalidates the dependent rows, for
 * which it reads nothing but this group's arrays.
 */
final class GroupEvaluator {
    static final int MAX_ROW_COUNT = 1 << 17;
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
                evaluateGroup(layer, group.toIntArray(), null, workers);
                group.clear();
            }
            group.add(row);
        });
        evaluateGroup(layer, group.toIntArray(), null, workers);
    }

    /** Evaluates distinct rows. If {@code inputs} is not null, it has the only changes of their inputs. */
    static void evaluateGroup(Layer layer, int[] rows, @Nullable InputChanges inputs, WorkerPool workers) {
        GroupEvaluator evaluator = new GroupEvaluator(layer, workers, rows);
        evaluator.updateSets(inputs);
        if (evaluator.rowCount == 0) {
            return;
        }
        for (Flow flow : layer.getExternalOutputs()) {
            if (flow instanceof Flow.ToParent toParent) {
                evaluator.updateParents(toParent).notifyParents();
            } else {
                evaluator.invalidateTargets(flow);
            }
        }
    }

    /** Adds the sets of the children in [fromRow, toRow) to the reserved multisets of {@code flow}, and invalidates no row. */
    static void addToParents(Flow.ToParent flow, int fromRow, int toRow, WorkerPool workers) {
        GroupEvaluator evaluator = new GroupEvaluator(
                flow.source(), workers, IntStream.range(fromRow, toRow).toArray());
        Arrays.fill(evaluator.oldSets, SetMultisets.NO_SET);
        flow.source().copySets(fromRow, toRow - fromRow, evaluator.newSets);
        evaluator.updateParents(flow);
    }

    /** Stores and records the new sets, and reduces the group to the rows that have one. */
    private void updateSets(@Nullable InputChanges inputs) {
        SetChanges group = new SetChanges(rows, oldSets, newSets);
        long[] addresses = new long[rowCount];
        workers.processRanges(rowCount, Prefetcher.GROUP_SIZE, (worker, start, end) -> {
            layer.updateSets(group, inputs, start, end, worker);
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

    private ParentUpdate updateParents(Flow.ToParent flow) {
        int[] values = new int[rowCount];
        workers.processRanges(rowCount, 32 * Prefetcher.GROUP_SIZE, (_, start, end) -> {
            for (int index = start; index < end; index++) {
                values[index] = flow.findCountedValue(rows[index]);
            }
        });
        long[] links = new long[rowCount];
        int[] bounds = partitionByValue(values, links);
        ParentUpdate update = new ParentUpdate(flow, new SetChanges(rows, oldSets, newSets), links);
        flow.childSets().heap.prepareWrites(rowCount);
        workers.processPartitions(bounds, update::updateMultisets);
        return update;
    }

    /** Distributes a {@link ParentUpdate#createLink link} for each row with a value, and returns the partitions' bounds. */
    private int[] partitionByValue(int[] values, long[] links) {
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
                links[offsets[getPartition(values[index], partitionCount)]++] =
                        ParentUpdate.createLink(values[index], index);
            }
        }
        return bounds;
    }

    /** Runs of 16 values, which share a cache line of handles, have one partition. */
    private static int getPartition(int value, int partitionCount) {
        return (int) ((Integer.toUnsignedLong((value >> 4) * 0x9E3779B1) * partitionCount) >>> 32);
    }
}
