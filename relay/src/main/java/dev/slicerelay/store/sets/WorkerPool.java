package dev.slicerelay.store.sets;

import dev.slicerelay.store.memory.BlockHeap;
import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.memory.Prefetcher;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Divides a step of a batch among threads, each with its own {@link Worker}. Only the writer thread calls it. */
public final class WorkerPool {
    /** Waking a thread takes about as long as processing this many rows. */
    private static final int MIN_ITEMS_PER_THREAD = 256;

    /** Processes the items with indexes in [start, end). */
    @FunctionalInterface
    public interface RangeConsumer {
        void accept(Worker worker, int start, int end);
    }

    /** A row whose set is a union costs about this many times as much. */
    private static final int UNION_COST = 4;

    private final SetStore sets;
    private final BlockHeap setHeap;
    private final List<Worker> workers;

    public WorkerPool(SetStore sets) {
        this.sets = sets;
        setHeap = sets.getHeap();
        workers = IntStream.range(0, ParallelTasks.MAX_THREAD_COUNT)
                .mapToObj(index -> createWorker(sets, index))
                .toList();
    }

    private static Worker createWorker(SetStore sets, int index) {
        SetDelta delta = new SetDelta(sets);
        SetUnion union = new SetUnion(sets, delta);
        return new Worker(
                union, new BlockComparer(sets, delta), new SetMultisets(sets, delta, index), delta, new Prefetcher());
    }

    /** Returns the worker of the writer thread. */
    public Worker getWriter() {
        return workers.getFirst();
    }

    /** Returns the number of threads that {@link #processRanges} uses for {@code itemCount} items. */
    public static int getThreadCount(int itemCount) {
        return Math.clamp(itemCount / MIN_ITEMS_PER_THREAD, 1, ParallelTasks.MAX_THREAD_COUNT);
    }

    /** As {@link #getThreadCount}, for items that each compute or compare an office set. */
    public int getThreadCountForSets(int itemCount) {
        return getThreadCount(
                sets.keepsUnions() ? (int) Math.min(Integer.MAX_VALUE, (long) UNION_COST * itemCount) : itemCount);
    }

    /** Processes the indexes below {@code itemCount} in ranges of at most {@code rangeLength}. */
    public void processRanges(int itemCount, int rangeLength, RangeConsumer consumer) {
        runTasks(itemCount, Math.ceilDiv(itemCount, rangeLength), (threadIndex, task) -> {
            int start = task * rangeLength;
            consumer.accept(workers.get(threadIndex), start, start + Math.min(rangeLength, itemCount - start));
        });
    }

    /** Processes the ranges between consecutive elements of {@code bounds}, which ascend from 0. */
    public void processPartitions(int[] bounds, RangeConsumer consumer) {
        runTasks(
                bounds[bounds.length - 1],
                bounds.length - 1,
                (threadIndex, task) -> consumer.accept(workers.get(threadIndex), bounds[task], bounds[task + 1]));
    }

    /** Processes {@code tasks}, which have {@code itemCount} items in all. */
    public <T> void processTasks(List<T> tasks, int itemCount, BiConsumer<T, Worker> consumer) {
        runTasks(
                itemCount,
                tasks.size(),
                (threadIndex, task) -> consumer.accept(tasks.get(task), workers.get(threadIndex)));
    }

    private void runTasks(int itemCount, int taskCount, ParallelTasks.TaskRunner runner) {
        int threadCount = Math.min(taskCount, getThreadCountForSets(itemCount));
        if (threadCount > 1) {
            setHeap.allowConcurrentWrites();
            ParallelTasks.runTasks(taskCount, threadCount, runner);
            return;
        }
        for (int task = 0; task < taskCount; task++) {
            runner.runTask(0, task);
        }
    }

    /** Empties the workers' caches of free blocks, which a checkpoint would otherwise lose. */
    public void flushAllocators() {
        setHeap.flushAllocators();
    }
}
