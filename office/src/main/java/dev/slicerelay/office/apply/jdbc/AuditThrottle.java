package dev.slicerelay.office.apply.jdbc;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Suspends an audit while large deliveries occupy the machine, and after 90 s of that slows it to a tenth of a core. A low
 * thread priority would also delay the office's own deliveries, which wait for every thread at each garbage collection. Not thread-safe.
 */
final class AuditThrottle {
    private static final int ROWS_PER_CLOCK_READ = 1024;
    private static final Duration WORK_INTERVAL = Duration.ofMillis(20);
    private static final Duration PAUSE = Duration.ofMillis(180);

    private static final int MAX_SUSPENDED_PAUSE_COUNT = 500;

    private final BooleanSupplier shouldPause;
    private int rowCount;
    private int pauseCount;
    private long intervalStartNanos = System.nanoTime();

    AuditThrottle(BooleanSupplier shouldPause) {
        this.shouldPause = shouldPause;
    }

    void recordRow() {
        if (++rowCount % ROWS_PER_CLOCK_READ == 0) {
            pauseIfDue();
        }
    }

    private void pauseIfDue() {
        if (System.nanoTime() - intervalStartNanos >= WORK_INTERVAL.toNanos()) {
            while (shouldPause.getAsBoolean()) {
                LockSupport.parkNanos(PAUSE.toNanos());
                if (++pauseCount >= MAX_SUSPENDED_PAUSE_COUNT) {
                    break;
                }
            }
            intervalStartNanos = System.nanoTime();
        }
    }
}
