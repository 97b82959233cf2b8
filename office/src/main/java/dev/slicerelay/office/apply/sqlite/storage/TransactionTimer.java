package dev.slicerelay.office.apply.sqlite.storage;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs where a slow write transaction has spent its time, which tells a slow disk from a busy application. Not thread-safe. */
final class TransactionTimer {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionTimer.class);
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The steps of a transaction, in their order. */
    enum Step {
        CHECKPOINT,
        WRITE_LOCK,
        STATEMENTS,
        COMMIT
    }

    private final long[] stepMillis = new long[Step.values().length];
    private long startNanos;
    private long stepStartNanos;
    private long nextLogNanos = System.nanoTime();

    void startTransaction() {
        startNanos = System.nanoTime();
        stepStartNanos = startNanos;
    }

    /** Each step must end once in a transaction that commits. */
    @SuppressWarnings("EnumOrdinal")
    void endStep(Step step) {
        long nowNanos = System.nanoTime();
        stepMillis[step.ordinal()] = TimeUnit.NANOSECONDS.toMillis(nowNanos - stepStartNanos);
        stepStartNanos = nowNanos;
        if (step == Step.COMMIT && nowNanos - startNanos >= SLOW_NANOS && nowNanos - nextLogNanos >= 0) {
            nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
            LOG.info(
                    "A slow transaction took {} ms for a checkpoint, {} for the write lock, {} for its statements and {} for its commit",
                    stepMillis[0],
                    stepMillis[1],
                    stepMillis[2],
                    stepMillis[3]);
        }
    }
}
