package dev.slicerelay.office.outbox;

import dev.slicerelay.protocol.Message.WriteBatch;

/**
 * The number of bytes that an office leaves unanswered. It follows the time that a batch takes, so that a backlog fills a fast link,
 * and delays the acknowledgement of a delivery on a slow one by less than a second. Not thread-safe.
 */
final class UploadWindow {
    static final long MIN_BYTES = 4 * 1024;

    private static final long INITIAL_BYTES = 16 * 1024;

    /** The time that a batch may take beyond the fastest one. */
    private static final long TARGET_DELAY_MILLIS = 250;

    private long limitBytes = INITIAL_BYTES;
    private long minMillis = Long.MAX_VALUE;

    long getLimitBytes() {
        return limitBytes;
    }

    /** Records that a batch of {@code weight} was answered after {@code elapsedMillis}. A whole window doubles or halves the limit. */
    void recordAnswer(long weight, long elapsedMillis) {
        minMillis = Math.min(minMillis, elapsedMillis);
        boolean isFast = elapsedMillis - minMillis <= TARGET_DELAY_MILLIS;
        // A small batch does not show that the link can carry more.
        long change = isFast ? (4 * weight >= limitBytes ? weight : 0) : -weight / 2;
        limitBytes = Math.clamp(limitBytes + change, MIN_BYTES, WriteBatch.MAX_WINDOW_BYTES);
    }
}
