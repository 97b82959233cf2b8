package dev.slicerelay.admin;

import java.util.concurrent.TimeUnit;

/** Simultaneous readings of the source's clock and of {@link System#nanoTime}, which convert between the two. */
record SourceClock(long nowMicros, long nowNanos) {
    private static final long MIN_STEP_MICROS = TimeUnit.SECONDS.toMicros(2);

    long toMicros(long nanos) {
        return nowMicros + TimeUnit.NANOSECONDS.toMicros(nanos - nowNanos);
    }

    long toNanos(long micros) {
        return nowNanos + TimeUnit.MICROSECONDS.toNanos(micros - nowMicros);
    }

    long subtractMillis(long ageMillis) {
        return nowNanos - TimeUnit.MILLISECONDS.toNanos(ageMillis);
    }

    boolean hasSteppedSince(SourceClock earlier) {
        return Math.abs(nowMicros - earlier.toMicros(nowNanos)) > MIN_STEP_MICROS;
    }
}
