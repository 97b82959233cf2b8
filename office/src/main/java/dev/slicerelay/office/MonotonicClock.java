package dev.slicerelay.office;

import java.util.concurrent.TimeUnit;

/** The clock of an office's real connections. */
final class MonotonicClock {
    private MonotonicClock() {}

    static long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
