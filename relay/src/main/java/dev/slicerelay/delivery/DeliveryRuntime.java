package dev.slicerelay.delivery;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The clock, randomness and threads of sessions. The thread counts of the executors are the quotas of their kinds of work,
 * and their first-in, first-out order shares each quota fairly.
 *
 * @param random thread-safe
 * @param liveExecutor plans and encodes the deliveries to current offices that are too large for a link's thread
 * @param largeLiveExecutor takes the largest of those, so that the others do not queue behind the plans of a reassignment
 * @param catchUpExecutor plans small catch-ups, so that they do not queue behind large ones
 * @param planningExecutor plans large catch-ups, reconciliations and first loads
 * @param bulkExecutor encodes them
 * @param auditExecutor compares the rows of current offices
 */
public record DeliveryRuntime(
        LongSupplier nanoClock,
        RandomGenerator random,
        Executor liveExecutor,
        Executor largeLiveExecutor,
        Executor catchUpExecutor,
        Executor planningExecutor,
        Executor bulkExecutor,
        Executor auditExecutor) {
    long getNanos() {
        return nanoClock.getAsLong();
    }

    /** Returns a positive random id. */
    long createId() {
        return random.nextLong(1, Long.MAX_VALUE);
    }
}
