package dev.slicerelay.closure;

import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.sets.SetMultisets;
import dev.slicerelay.store.sets.Worker;
import dev.slicerelay.store.sets.WorkerPool;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Evaluates one group of a layer's rows, on several threads if it is large.
 *
 * <p>The workers compute and store the rows' sets, and invalidate the rows that depend on them. They update the parents' multisets
 * partitioned by parent. The writer alone records the changes, for which it reads nothing but this group's arrays.
 */
final class GroupEvaluator {
    static final int MAX_ROW_COUNT = 1 << 19;
    private static final int PARTITIONS_PER_THREAD = 8;
    private static final int MAX_BUCKET_COUNT = 1 << 12;

    private final Layer layer;
    private final WorkerPool workers;
    private final int[] rows;
    private final int[] oldSets;
    private final int[] newSets;

    private int rowCount;

    GroupEvaluator(Layer layer, WorkerPool workers, SetChanges group) {
        this.layer = layer;
        this.workers = workers;
        rows = group.rows();
        oldSets = group.oldSets();
        newSets = group.newSets();
        rowCount = rows.length;
    }

    /** Passes the present rows of {@code queue} to {@code step} in groups, and returns whether there were any. */
    static boolean runRound(Layer layer, RowQueue queue, WorkerPool workers, Consumer<GroupEvaluator> step) {
        if (queue.isUnused()) {
            return false;
        }
        layer.reserveRows();
        IntArrayList group = new IntArrayList();
        Runnable finishGroup = () -> {
            step.accept(new GroupEvaluator(layer, workers, new SetChanges(group.toIntArray())));
            group.clear();
        };
        queue.takeRows().drain(row -> {
            if (group.size() == MAX_ROW_COUNT) {
                finishGroup.run();
            }
            group.add(row);
        });
        finishGroup.run();
        return true;
    }

    int getRowCount() {
        return rowCount;
    }

    int getRow(int index) {
        return rows[index];
    }

    int getOldSet(int index) {
        return oldSets[index];
    }

    /** Updates the multisets of {@code flows} and invalidates their targets, for the change of each row of the group. */
    void propagateChanges(List<Flow> flows) {
        for (int index = 0; rowCount > 0 && index < flows.size(); index++) {
            propagateChanges(flows.get(index));
        }
    }

    private void propagateChanges(Flow flow) {
        switch (flow) {
            case Flow.ToParent toParent -> updateParents(toParent, true);
            case Flow.Direct direct ->
                workers.processRanges(
                        rowCount,
                        4 * Prefetcher.GROUP_SIZE,
                        (worker, start, end) -> invalidateTargets(direct, worker, start, end));
        }
    }

    /** Adds the sets of the children in [fromRow, toRow) to the reserved multisets of {@code flow}, and invalidates no row. */
    static void addToParents(Flow.ToParent flow, int fromRow, int toRow, WorkerPool workers) {
        GroupEvaluator evaluator = new GroupEvaluator(
                flow.source(),
                workers,
                new SetChanges(IntStream.range(fromRow, toRow).toArray()));
        Arrays.fill(evaluator.oldSets, SetMultisets.NO_SET);
        flow.source().copySets(fromRow, toRow - fromRow, evaluator.newSets);
        evaluator.updateParents(flow, false);
    }

    /** Stores and records the new sets, and reduces the group to the rows that have one. */
    void updateSets(Layer.Evaluation evaluation) {
        SetChanges group = new SetChanges(rows, oldSets, newSets);
        boolean isCyclic = layer.isCyclic();
        workers.processRanges(rowCount, Prefetcher.GROUP_SIZE, (worker, start, end) -> {
            layer.computeSets(group, evaluation, start, end, worker);
            if (!isCyclic) {
                layer.storeSets(group, start, end);
            }
        });
        if (isCyclic && evaluation == Layer.Evaluation.UNMARKED) {
            deferLosses();
        }
        // One row of the group may read the set of another.
        if (isCyclic) {
            storeSets();
        }
        boolean isPublished = layer.isPublished();
        int changedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            if (newSets[index] != oldSets[index]) {
                if (isPublished) {
                    layer.table.changes.recordSet(rows[index], oldSets[index]);
                }
                rows[changedCount] = rows[index];
                oldSets[changedCount] = oldSets[index];
                newSets[changedCount++] = newSets[index];
            }
        }
        rowCount = changedCount;
    }

    void storeSets() {
        SetChanges group = new SetChanges(rows, oldSets, newSets);
        workers.processRanges(
                rowCount, 4 * Prefetcher.GROUP_SIZE, (_, start, end) -> layer.storeSets(group, start, end));
    }

    /**
     * If some rows pass gains on within the stage, the rows that would pass losses on wait. When an office moves from the end of a chain to a
     * new end, its loss would otherwise run down the whole chain, one row ahead of its return.
     */
    private void deferLosses() {
        boolean[] losesOffices = new boolean[rowCount];
        AtomicBoolean hasGains = new AtomicBoolean();
        workers.processRanges(rowCount, 4 * Prefetcher.GROUP_SIZE, (worker, start, end) -> {
            for (int index = start; index < end; index++) {
                if (oldSets[index] != newSets[index] && layer.hasInternalTargets(rows[index])) {
                    losesOffices[index] = worker.union().hasLostMembers(oldSets[index], newSets[index]);
                    if (!losesOffices[index] && !hasGains.get()) {
                        hasGains.set(true);
                    }
                }
            }
        });
        for (int index = 0; hasGains.get() && index < rowCount; index++) {
            if (losesOffices[index]) {
                layer.deferRow(rows[index], newSets[index]);
                newSets[index] = oldSets[index];
            }
        }
    }

    private void invalidateTargets(Flow.Direct flow, Worker worker, int start, int end) {
        RowInvalidator invalidator = new RowInvalidator(flow.target(), worker);
        for (int index = start; index < end; index++) {
            if (index % Prefetcher.GROUP_SIZE == 0) {
                flow.prefetchTargets(
                        worker.prefetcher().startAt(rows, index, Math.min(end, index + Prefetcher.GROUP_SIZE)));
            }
            invalidator.setInputChange(oldSets[index], newSets[index]);
            flow.visitTargets(rows[index], invalidator);
        }
        invalidator.flushRows();
    }

    private void updateParents(Flow.ToParent flow, boolean invalidatesParents) {
        int[] values = new int[rowCount];
        workers.processRanges(rowCount, 32 * Prefetcher.GROUP_SIZE, (worker, start, end) -> {
            int[] groupValues = new int[Math.min(end - start, Prefetcher.GROUP_SIZE)];
            for (int first = start; first < end; first += Prefetcher.GROUP_SIZE) {
                int limit = Math.min(end, first + Prefetcher.GROUP_SIZE);
                flow.edge()
                        .followValues(worker.prefetcher().startAt(rows, first, limit))
                        .copyIds(groupValues);
                for (int index = first; index < limit; index++) {
                    values[index] =
                            flow.childSets().coversRow(rows[index]) ? groupValues[index - first] : Slices.NOT_FOUND;
                }
            }
        });
        long[] links = new long[rowCount];
        int[] bounds = partitionByValue(values, links);
        ParentUpdate update = new ParentUpdate(flow, new SetChanges(rows, oldSets, newSets), links, invalidatesParents);
        flow.childSets().heap.prepareWrites(workers.getThreadCountForSets(rowCount));
        workers.processPartitions(bounds, update::updateMultisets);
    }

    /**
     * Lists a {@link ParentUpdate#createLink link} for each row with a value, and returns the bounds of partitions with distinct values. The
     * links ascend by their values' high bits, because the multisets of nearby values share memory pages.
     */
    private int[] partitionByValue(int[] values, long[] links) {
        int maxValue = Arrays.stream(values).max().orElse(0);
        int threadCount = workers.getThreadCountForSets(rowCount);
        int maxBucketCount = threadCount == 1 ? 1 : Math.min(MAX_BUCKET_COUNT, rowCount);
        int shift = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, maxValue) / maxBucketCount);
        int[] offsets = new int[maxBucketCount + 1];
        for (int value : values) {
            if (value != Slices.NOT_FOUND) {
                offsets[(value >> shift) + 1]++;
            }
        }
        IntArrayList bounds = IntArrayList.of(0);
        for (int bucket = 1; bucket <= maxBucketCount; bucket++) {
            offsets[bucket] += offsets[bucket - 1];
            if (offsets[bucket] - bounds.topInt() >= rowCount / (PARTITIONS_PER_THREAD * threadCount) + 1
                    || bucket == maxBucketCount) {
                bounds.add(offsets[bucket]);
            }
        }
        for (int index = 0; index < rowCount; index++) {
            if (values[index] != Slices.NOT_FOUND) {
                links[offsets[values[index] >> shift]++] = ParentUpdate.createLink(values[index], index);
            }
        }
        return bounds.toIntArray();
    }
}
