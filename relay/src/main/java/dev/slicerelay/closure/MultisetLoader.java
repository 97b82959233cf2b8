package dev.slicerelay.closure;

import dev.slicerelay.store.memory.PagedArray;
import dev.slicerelay.store.memory.PagedMemory;
import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.sets.WorkerPool;
import java.util.List;

/** Builds {@link ChildSets} from complete edges and from the present sets of the children. */
final class MultisetLoader {
    private static final int VALUES_PER_TASK = 1 << 10;

    /** Takes the elements in [start, end), which are at most {@link Prefetcher#GROUP_SIZE}. */
    @FunctionalInterface
    interface ReferenceConsumer {
        void accept(int[] values, int[] childSets, int start, int end, Prefetcher prefetcher);
    }

    private MultisetLoader() {}

    static void addChildren(ChildSets childSets, BuildQueue.Range range, WorkerPool workers) {
        int valueLimit = childSets.domain.index().getIdLimit();
        childSets.handles.reserveBytes((long) valueLimit * Integer.BYTES);
        // The sort visits every value, which would dominate the cost of a few children.
        if (range.fromRow() == 0 && childSets.isBuilt() && valueLimit <= range.toRow()) {
            createMultisets(childSets, valueLimit, workers);
            return;
        }
        for (Flow.ToParent flow : childSets.flows) {
            int toRow = Math.min(range.toRow(), flow.source().getRowLimit());
            for (long row = range.fromRow(); row < toRow; row += GroupEvaluator.MAX_ROW_COUNT) {
                GroupEvaluator.addToParents(
                        flow, (int) row, (int) Math.min(toRow, row + GroupEvaluator.MAX_ROW_COUNT), workers);
            }
        }
    }

    /**
     * Groups the sets of all children by value with a counting sort, and creates each multiset at its final size. Growing all
     * of them together leaves smaller blocks on the free lists.
     */
    private static void createMultisets(ChildSets childSets, int valueLimit, WorkerPool workers) {
        try (PagedMemory temporary = new PagedMemory()) {
            PagedArray offsets = temporary.createArray();
            PagedArray sortedSets = temporary.createArray();
            offsets.reserveBytes((long) valueLimit * Long.BYTES);
            visitReferences(childSets.flows, valueLimit, (values, _, start, end, prefetcher) -> {
                followOffsets(prefetcher.startAt(values, start, end), offsets);
                for (int item = start; item < end; item++) {
                    offsets.setLong(values[item], offsets.getLong(values[item]) + 1);
                }
            });
            long offset = 0;
            for (int value = 0; value < valueLimit; value++) {
                long count = offsets.getLong(value);
                offsets.setLong(value, offset);
                offset += count;
            }
            sortedSets.reserveBytes(offset * Integer.BYTES);
            visitReferences(childSets.flows, valueLimit, (values, sets, start, end, prefetcher) -> {
                followOffsets(prefetcher.startAt(values, start, end), offsets).followValues(sortedSets);
                for (int item = start; item < end; item++) {
                    long index = offsets.getLong(values[item]);
                    sortedSets.setInt(index, sets[item]);
                    offsets.setLong(values[item], index + 1);
                }
            });
            childSets.heap.prepareWrites(workers.getThreadCountForSets(valueLimit));
            workers.processRanges(valueLimit, VALUES_PER_TASK, (worker, fromValue, toValue) -> {
                for (int value = fromValue; value < toValue; value++) {
                    long start = value == 0 ? 0 : offsets.getLong(value - 1);
                    long end = offsets.getLong(value);
                    if (end > start) {
                        childSets.handles.setInt(
                                value, worker.getMultisets(childSets.heap).createMultiset(sortedSets, start, end));
                    }
                }
            });
        }
    }

    /** Continues a chain of values to the low halves of their offsets. */
    private static Prefetcher followOffsets(Prefetcher values, PagedArray offsets) {
        return values.followRecords(offsets, 0, Long.BYTES / Integer.BYTES, 0);
    }

    /** Each task scans all references, which is cheap, and passes on those to its own range of values. */
    private static void visitReferences(List<Flow.ToParent> flows, int valueLimit, ReferenceConsumer consumer) {
        int taskCount = WorkerPool.getThreadCount(valueLimit);
        ParallelTasks.runTasks(taskCount, task -> {
            for (Flow.ToParent flow : flows) {
                flow.edge()
                        .scanChildren(
                                flow.source(),
                                (int) ((long) valueLimit * task / taskCount),
                                (int) (valueLimit * (task + 1L) / taskCount),
                                consumer);
            }
        });
    }
}
