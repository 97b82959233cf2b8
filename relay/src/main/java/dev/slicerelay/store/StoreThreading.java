package dev.slicerelay.store;

import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * How a store works between batches.
 *
 * @param compactionExecutor runs one job at a time, which reads and writes the image log
 * @param writeLock excludes the store's readers while the writer thread installs a job's results
 */
public record StoreThreading(Executor compactionExecutor, Lock writeLock) {
    /** Returns the threading of a store that one thread uses. */
    public static StoreThreading createSingleThreaded() {
        return new StoreThreading(Runnable::run, new ReentrantLock());
    }
}
