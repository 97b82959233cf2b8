package dev.slicerelay.admin;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** The rate of a counter over the last three seconds, so that the console, which reads it every two, sees each burst. Not thread-safe. */
final class RateWindow {
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Deque<Reading> readings = new ArrayDeque<>();

    private record Reading(long count, long nanos) {}

    /** Records that the counter is {@code count} at {@code nanos}, and returns its increase per second. */
    long recordCount(long count, long nanos) {
        readings.addLast(new Reading(count, nanos));
        Reading start = readings.removeFirst();
        while (!readings.isEmpty() && nanos - readings.getFirst().nanos >= WINDOW_NANOS) {
            start = readings.removeFirst();
        }
        readings.addFirst(start);
        return Math.round(Math.max(0, count - start.count) * 1e9 / Math.max(WINDOW_NANOS, nanos - start.nanos));
    }
}
