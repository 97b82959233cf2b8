package dev.slicerelay.testkit;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions that other processes bring about. */
public final class Polling {
    private static final Duration INTERVAL = Duration.ofMillis(50);

    private Polling() {}

    /** Returns once {@code condition} is true; saves {@link Diagnostics} and throws with {@code description} after {@code timeout}. */
    public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("Timed out after " + timeout.toSeconds() + " s waiting until "
                        + description + Diagnostics.saveCurrentState());
            }
            sleep(INTERVAL);
        }
    }

    public static void sleep(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted while sleeping", e);
        }
    }
}
