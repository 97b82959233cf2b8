package dev.slicerelay.simulation;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** One run of a node. Its tasks wait while it is paused, and never run once it is killed. */
final class SimulatedProcess {
    private final Environment environment;
    private final Queue<Runnable> dueTasks = new ArrayDeque<>();
    private long pausedUntilNanos;
    private boolean isAlive = true;

    SimulatedProcess(Environment environment) {
        this.environment = environment;
    }

    boolean isAlive() {
        return isAlive;
    }

    boolean isResponsive() {
        return isAlive && environment.queue.getNanos() >= pausedUntilNanos;
    }

    void kill() {
        isAlive = false;
    }

    void pauseUntil(long endNanos) {
        pausedUntilNanos = endNanos;
        environment.queue.scheduleAt(endNanos, this::runDueTasks);
    }

    void scheduleAt(long dueNanos, Runnable task) {
        environment.queue.scheduleAt(dueNanos, () -> {
            dueTasks.add(task);
            runDueTasks();
        });
    }

    /** Runs {@code task} at random intervals until the process is killed. */
    void repeatTask(double minMillis, double maxMillis, Runnable task) {
        scheduleAt(environment.chooseDeadline(minMillis, maxMillis), () -> {
            task.run();
            repeatTask(minMillis, maxMillis, task);
        });
    }

    /** Returns the model of a thread pool, whose tasks complete in any order. */
    Executor createPool(double maxDelayMillis) {
        return task -> scheduleAt(environment.chooseDeadline(0.01, maxDelayMillis), task);
    }

    /** As {@link #createPool}, for tasks that take the store's read lock. They wait while {@code isWriteLocked}. */
    Executor createReaderPool(double maxDelayMillis, BooleanSupplier isWriteLocked) {
        Executor pool = createPool(maxDelayMillis);
        return task -> pool.execute(() -> runReader(task, isWriteLocked));
    }

    private void runReader(Runnable task, BooleanSupplier isWriteLocked) {
        if (isWriteLocked.getAsBoolean()) {
            scheduleAt(environment.chooseDeadline(1, 50), () -> runReader(task, isWriteLocked));
        } else {
            task.run();
        }
    }

    /** Returns the model of one thread, whose tasks run in submission order. */
    Executor createThread(double maxDelayMillis) {
        Queue<Runnable> tasks = new ArrayDeque<>();
        Executor pool = createPool(maxDelayMillis);
        return task -> {
            tasks.add(task);
            pool.execute(() -> tasks.remove().run());
        };
    }

    private void runDueTasks() {
        while (isResponsive() && !dueTasks.isEmpty()) {
            dueTasks.remove().run();
        }
    }
}
