package dev.slicerelay.office;

import dev.slicerelay.protocol.Message;
import org.jspecify.annotations.Nullable;

/**
 * Limits the bytes of exception pages in a connection's buffers, behind which each acknowledgement waits. The echo of a {@link
 * Message.FreshnessCheck} proves that the relay has read everything before it.
 */
final class ExceptionWindow {
    private static final long MIN_WINDOW_BYTES = 48 * 1024;
    private static final long TARGET_DELAY_MILLIS = 5_000;
    private static final long MAX_GROWTH_FACTOR = 4;

    /** A relay echoes no check while it withholds deliveries. */
    private static final long ECHO_TIMEOUT_MILLIS = 45_000;

    private long windowBytes;
    private long sentBytes;
    private @Nullable AwaitedCheck awaitedCheck;

    private record AwaitedCheck(long sentMillis, long monotonicMillis) {}

    /** The window is unlimited unless the session {@code sendsChecks}. */
    ExceptionWindow(boolean sendsChecks) {
        windowBytes = sendsChecks ? MIN_WINDOW_BYTES : Long.MAX_VALUE;
    }

    boolean isOpen(long nowMillis) {
        return sentBytes < windowBytes
                || (awaitedCheck != null && nowMillis - awaitedCheck.monotonicMillis() >= ECHO_TIMEOUT_MILLIS);
    }

    boolean needsCheck() {
        return sentBytes >= windowBytes && awaitedCheck == null;
    }

    void recordPage(int byteCount) {
        sentBytes += byteCount;
    }

    void recordCheck(Message.FreshnessCheck check, long nowMillis) {
        if (needsCheck()) {
            awaitedCheck = new AwaitedCheck(check.sentMillis(), nowMillis);
        }
    }

    void recordEcho(long sentMillis, long nowMillis) {
        if (awaitedCheck != null && sentMillis >= awaitedCheck.sentMillis()) {
            long measuredBytes =
                    sentBytes * TARGET_DELAY_MILLIS / Math.max(1, nowMillis - awaitedCheck.monotonicMillis());
            windowBytes = Math.clamp(measuredBytes, MIN_WINDOW_BYTES, windowBytes * MAX_GROWTH_FACTOR);
            sentBytes = 0;
            awaitedCheck = null;
        }
    }
}
