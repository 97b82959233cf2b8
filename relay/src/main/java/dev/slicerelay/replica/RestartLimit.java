package dev.slicerelay.replica;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Detects a change whose preparation later changes keep restarting, as repeated DDL does. Owned by the capture thread. */
final class RestartLimit {
    /** A change of columns counts twice while another change is pending, because it replaces both definitions. */
    private static final int MAX_DEFINITION_COUNT = 8;

    private static final long MIN_AGE_NANOS = Duration.ofSeconds(20).toNanos();

    private final LongSupplier nanoClock;
    private int definitionCount;
    private long lastDefinitionId;
    private long firstStartNanos;

    RestartLimit(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Records the start of a preparation, and returns whether the change is overdue. A retry of one definition is no restart. */
    boolean recordStart(long definitionId) {
        if (definitionCount == 0) {
            firstStartNanos = nanoClock.getAsLong();
        }
        if (definitionCount == 0 || definitionId != lastDefinitionId) {
            definitionCount++;
        }
        lastDefinitionId = definitionId;
        return definitionCount > MAX_DEFINITION_COUNT && nanoClock.getAsLong() - firstStartNanos >= MIN_AGE_NANOS;
    }

    /** States that no change is pending or being prepared. */
    void resetCount() {
        definitionCount = 0;
    }
}
