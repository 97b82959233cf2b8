package dev.slicerelay.io;

import java.util.random.RandomGenerator;

/** Exponential backoff. */
public final class Backoff {
    private static final int MAX_EXPONENT = 16;

    private Backoff() {}

    /** Returns {@code initialMillis} doubled for each failure, up to {@code maxMillis}. */
    public static int computeDelay(long initialMillis, long maxMillis, int failureCount) {
        return (int) Math.min(maxMillis, initialMillis << Math.min(failureCount, MAX_EXPONENT));
    }

    /** Returns a random delay from half of {@link #computeDelay} to all of it. */
    public static int computeJitteredDelay(
            long initialMillis, long maxMillis, int failureCount, RandomGenerator random) {
        int delayMillis = computeDelay(initialMillis, maxMillis, failureCount);
        return random.nextInt(delayMillis / 2, delayMillis + 1);
    }
}
