package dev.slicerelay.delivery;

import dev.slicerelay.ledger.Ledger;
import java.util.ArrayList;
import java.util.List;

/** The tasks of idle sessions that wait for a new horizon. Thread-safe. */
final class HorizonWaiters {
    private List<Runnable> tasks = new ArrayList<>();

    /** Runs {@code task} once {@code ledger} has passed {@code horizon}. */
    void runAfterHorizon(Ledger ledger, long horizon, Runnable task) {
        synchronized (this) {
            if (ledger.getHead().horizon() <= horizon) {
                tasks.add(task);
                return;
            }
        }
        task.run();
    }

    void notifyNewHorizon() {
        List<Runnable> dueTasks;
        synchronized (this) {
            dueTasks = tasks;
            tasks = new ArrayList<>();
        }
        dueTasks.forEach(Runnable::run);
    }
}
