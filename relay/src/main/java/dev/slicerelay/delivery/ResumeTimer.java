package dev.slicerelay.delivery;

import java.util.concurrent.TimeUnit;

/** Limits how long an office that reconnects without progress keeps its work, which pins replaced row versions. Not thread-safe. */
final class ResumeTimer {
    static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

    private long maxProgress = -1;
    private long lastProgressNanos;

    /** Records a reconnection with {@code progress}, which is at least 0, and returns whether that has not grown within the timeout. */
    boolean isExpired(long progress, long nowNanos) {
        if (progress > maxProgress) {
            maxProgress = progress;
            lastProgressNanos = nowNanos;
        }
        return nowNanos - lastProgressNanos > TIMEOUT_NANOS;
    }
}
