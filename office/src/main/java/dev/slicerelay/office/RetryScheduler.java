package dev.slicerelay.office;

import java.util.function.BooleanSupplier;

/**
 * Schedules the passes over an office's exceptions. A pass consists of bounded steps, so that deliveries continue between
 * them. Owned by the thread that drives the {@link OfficeSession}.
 */
final class RetryScheduler {
    private static final long INTERVAL_MILLIS = 5_000;
    private static final long LARGE_LIST_INTERVAL_MILLIS = 25_000;
    private static final long MIN_GAP_MILLIS = 3_000;

    private final BooleanSupplier step;
    private boolean inPass;
    private long nextPassMillis;

    /** True from the start of a pass until the first check after its end, which tells when it ended. */
    private boolean awaitsEndTime;

    /** Creates a scheduler of {@code step}, which returns whether its pass has more steps. */
    RetryScheduler(BooleanSupplier step, long nowMillis) {
        this.step = step;
        nextPassMillis = nowMillis + INTERVAL_MILLIS;
    }

    boolean isInPass() {
        return inPass;
    }

    /** Returns whether a pass is due, or one has begun and {@code mayContinuePass} is true. */
    boolean isStepDue(long nowMillis, boolean mayContinuePass) {
        if (awaitsEndTime && !inPass) {
            // Passes that outlast their interval would otherwise follow each other, and leave no time to read
            // deliveries.
            nextPassMillis = Math.max(nextPassMillis, nowMillis + MIN_GAP_MILLIS);
            awaitsEndTime = false;
        }
        return inPass ? mayContinuePass : nowMillis >= nextPassMillis;
    }

    void requestPass(long nowMillis) {
        nextPassMillis = nowMillis;
        awaitsEndTime = false;
    }

    void runStep(long nowMillis, long exceptionCount) {
        if (!inPass) {
            boolean isLargeList = exceptionCount > ExceptionReporter.PAGE_ENTRY_COUNT;
            nextPassMillis = nowMillis + (isLargeList ? LARGE_LIST_INTERVAL_MILLIS : INTERVAL_MILLIS);
            awaitsEndTime = true;
        }
        // A step that throws ends the pass.
        inPass = false;
        inPass = step.getAsBoolean();
    }
}
