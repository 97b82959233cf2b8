package dev.slicerelay.store.memory;

import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs numbered tasks on the calling thread and the common pool. Unlike a parallel stream, it assigns tasks one at a time, and
 * no task is still running when it throws, so the caller may then free the memory that the tasks use.
 */
public final class ParallelTasks {
    public static final int MAX_THREAD_COUNT = Runtime.getRuntime().availableProcessors();

    /** Runs one task. Concurrent calls have distinct values of {@code threadIndex}, and the caller's is 0. */
    @FunctionalInterface
    public interface TaskRunner {
        void runTask(int threadIndex, int task);
    }

    private final int taskCount;
    private final TaskRunner runner;
    private final AtomicInteger nextTask = new AtomicInteger();
    private final Semaphore finishedTasks = new Semaphore(0);
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    private ParallelTasks(int taskCount, TaskRunner runner) {
        this.taskCount = taskCount;
        this.runner = runner;
    }

    /** Calls {@code action} with each index below {@code taskCount}, on all processors. */
    public static void runTasks(int taskCount, IntConsumer action) {
        runTasks(taskCount, MAX_THREAD_COUNT, (_, task) -> action.accept(task));
    }

    public static void runTasks(int taskCount, int threadCount, TaskRunner runner) {
        runTasks(taskCount, threadCount, ForkJoinPool.commonPool(), runner);
    }

    /** Uses {@code helpers} in place of the common pool, as tasks must that may block. It does not wait for a helper that has yet to start. */
    public static void runTasks(int taskCount, int threadCount, Executor helpers, TaskRunner runner) {
        ParallelTasks tasks = new ParallelTasks(taskCount, runner);
        for (int index = 1; index < Math.min(taskCount, threadCount); index++) {
            int threadIndex = index;
            helpers.execute(() -> tasks.runRemainingTasks(threadIndex));
        }
        tasks.runRemainingTasks(0);
        tasks.finishedTasks.acquireUninterruptibly(taskCount);
        if (tasks.failure.get() instanceof RuntimeException exception) {
            throw exception;
        }
        if (tasks.failure.get() instanceof Error error) {
            throw error;
        }
    }

    private void runRemainingTasks(int threadIndex) {
        int finishedCount = 0;
        for (int task = nextTask.getAndIncrement(); task < taskCount; task = nextTask.getAndIncrement()) {
            try {
                if (failure.get() == null) {
                    runner.runTask(threadIndex, task);
                }
            } catch (RuntimeException | Error e) {
                failure.compareAndSet(null, e);
            }
            finishedCount++;
        }
        finishedTasks.release(finishedCount);
    }
}
