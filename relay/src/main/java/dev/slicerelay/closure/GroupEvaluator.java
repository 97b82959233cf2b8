package dev.slicerelay.closure;

import dev.slicerelay.store.Prefetcher;
import dev.slicerelay.store.SetMultisets;
import dev.slicerelay.store.SetStore;
import dev.slicerelay.store.SetUnion;
import dev.slicerelay.store.Storage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Evaluates the rows of an acyclic layer in groups, and a large group on several threads.
 *
 * <p>The rows do not depend on each other, so the workers compute their sets concurrently, and only read. The writer then
 * stores the sets. Last, the workers update the parents' multisets, each for its own share of the parents. Only the writer
 * allocates or frees memory, so the result does not depend on the threads' timing.
 */
final class GroupEvaluator {
    private static final int MAX_ROW_COUNT = 1 << 14;
    private static final int MIN_ROWS_PER_WORKER = 1 << 10;
    private static final int MAX_WORKER_COUNT = 8;

    private record Worker(int index, SetUnion union, SetMultisets multisets, Prefetcher prefetcher) {}

    @FunctionalInterface
    private interface RangeConsumer {
        void accept(Worker worker, int start, int end);
    }

    private final SetStore sets;
    private final List<Worker> workers;
    private final int[] rows = new int[MAX_ROW_COUNT];
    private final int[] oldSets = new int[MAX_ROW_COUNT];
    private final int[] newSets = new int[MAX_ROW_COUNT];

    /** The members of each new set that is {@link SetUnion#NEW_SET}. */
    private final long[][] newMembers = new long[MAX_ROW_COUNT][];

    private final int[] values = new int[MAX_ROW_COUNT];
    private final boolean[] needsAllocation = new boolean[MAX_ROW_COUNT];
    private int rowCount;

    GroupEvaluator(Storage storage) {
        sets = storage.getSets();
        workers = IntStream.range(
                        0, Math.min(MAX_WORKER_COUNT, Runtime.getRuntime().availableProcessors()))
                .mapToObj(index -> new Worker(
                        index, new SetUnion(sets), storage.getMultisets().createView(), new Prefetcher()))
                .toList();
    }

    void evaluateRows(Layer layer, RowSet invalidRows) {
        invalidRows.drain(row -> {
            rows[rowCount++] = row;
            if (rowCount == MAX_ROW_COUNT) {
                evaluateGroup(layer);
            }
        });
        evaluateGroup(layer);
    }

    private void evaluateGroup(Layer layer) {
        runOnRanges((worker, start, end) -> computeSets(layer, worker, start, end));
        storeChangedSets(layer);
        for (Flow flow : layer.getExternalOutputs()) {
            if (flow instanceof Flow.ToParent toParent) {
                updateParents(toParent);
            } else {
                invalidateTargets(flow);
            }
        }
        rowCount = 0;
    }

    private void computeSets(Layer layer, Worker worker, int start, int end) {
        layer.prefetchInputs(() -> worker.prefetcher().startAt(rows, start, end));
        for (int index = start; index < end; index++) {
            oldSets[index] = layer.getSet(rows[index]);
            layer.addInputs(rows[index], false, worker.union());
            newSets[index] = worker.union().finishWithoutAllocation(oldSets[index]);
            if (newSets[index] == SetUnion.NEW_SET) {
                newMembers[index] = worker.union().copyMembers();
            }
        }
    }

    /** Stores the new sets, and reduces the group to the rows that have one. */
    private void storeChangedSets(Layer layer) {
        int changedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            if (index % Prefetcher.GROUP_SIZE == 0) {
                sets.prefetchSets(workers.getFirst().prefetcher().startAt(oldSets, index, getRangeEnd(index)));
            }
            if (newSets[index] != oldSets[index]) {
                int newSet = newSets[index] == SetUnion.NEW_SET ? sets.createSet(newMembers[index]) : newSets[index];
                layer.changeSet(rows[index], oldSets[index], newSet);
                rows[changedCount] = rows[index];
                oldSets[changedCount] = oldSets[index];
                newSets[changedCount++] = newSet;
            }
        }
        rowCount = changedCount;
    }

    private void invalidateTargets(Flow flow) {
        for (int index = 0; index < rowCount; index++) {
            if (index % Prefetcher.GROUP_SIZE == 0 && flow instanceof Flow.ToChildren toChildren) {
                toChildren.prefetchChildren(workers.getFirst().prefetcher().startAt(rows, index, getRangeEnd(index)));
            }
            flow.propagateChange(rows[index], oldSets[index], newSets[index]);
        }
    }

    private void updateParents(Flow.ToParent flow) {
        runOnRanges((_, start, end) -> {
            for (int index = start; index < end; index++) {
                values[index] = flow.edge().getValue(rows[index]);
            }
        });
        runOnWorkers(worker -> updateMultisets(flow, worker));
        for (int index = 0; index < rowCount; index++) {
            if (needsAllocation[index]) {
                needsAllocation[index] = false;
                flow.propagateChange(rows[index], oldSets[index], newSets[index]);
            } else if (values[index] != Slices.NOT_FOUND) {
                flow.invalidateParent(values[index], oldSets[index], newSets[index]);
            }
        }
    }

    private void updateMultisets(Flow.ToParent flow, Worker worker) {
        int workerCount = getWorkerCount();
        IntArrayList ownIndexes = new IntArrayList(rowCount / workerCount);
        IntArrayList ownValues = new IntArrayList(rowCount / workerCount);
        for (int index = 0; index < rowCount; index++) {
            // Runs of 16 values share a cache line of handles.
            if (values[index] != Slices.NOT_FOUND && (values[index] >> 4) % workerCount == worker.index()) {
                ownIndexes.add(index);
                ownValues.add(values[index]);
            }
        }
        for (int own = 0; own < ownIndexes.size(); own++) {
            if (own % Prefetcher.GROUP_SIZE == 0) {
                int end = Math.min(ownValues.size(), own + Prefetcher.GROUP_SIZE);
                flow.prefetchMultisets(worker.prefetcher().startAt(ownValues.elements(), own, end));
            }
            int index = ownIndexes.getInt(own);
            if (!worker.multisets().tryReplaceSet(flow.handles(), values[index], oldSets[index], newSets[index])) {
                needsAllocation[index] = true;
            }
        }
    }

    /** Splits the group among the workers, in ranges of at most {@link Prefetcher#GROUP_SIZE} rows. */
    private void runOnRanges(RangeConsumer consumer) {
        int stride = getWorkerCount() * Prefetcher.GROUP_SIZE;
        runOnWorkers(worker -> {
            for (int start = worker.index() * Prefetcher.GROUP_SIZE; start < rowCount; start += stride) {
                consumer.accept(worker, start, getRangeEnd(start));
            }
        });
    }

    private void runOnWorkers(Consumer<Worker> task) {
        if (getWorkerCount() == 1) {
            task.accept(workers.getFirst());
        } else {
            workers.subList(0, getWorkerCount()).parallelStream().forEach(task);
        }
    }

    private int getWorkerCount() {
        return Math.clamp(rowCount / MIN_ROWS_PER_WORKER, 1, workers.size());
    }

    private int getRangeEnd(int start) {
        return Math.min(rowCount, start + Prefetcher.GROUP_SIZE);
    }
}
