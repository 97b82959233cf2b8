package dev.slicerelay.office.outbox;

/**
 * How long the uploader sleeps between two looks at the outbox. It follows the rate of writes, so that the CPU time of polling is
 * proportional to that of the writes, and an idle office wakes five times a second. Not thread-safe.
 */
final class PollInterval {
    static final int MIN_MILLIS = 10;
    static final int MAX_MILLIS = 200;

    private static final int POLLS_PER_WRITE = 32;
    private static final long MAX_GAP_MILLIS = (long) MAX_MILLIS * POLLS_PER_WRITE;

    /** The weight of the latest gap in the mean is one in this many. */
    private static final int SMOOTHING = 4;

    private long meanGapMillis = MAX_GAP_MILLIS;
    private long lastWriteMillis;

    PollInterval(long nowMillis) {
        lastWriteMillis = nowMillis;
    }

    /** Records that a poll has found new writes. */
    void recordWrites(long nowMillis) {
        meanGapMillis += (Math.min(nowMillis - lastWriteMillis, MAX_GAP_MILLIS) - meanGapMillis) / SMOOTHING;
        lastWriteMillis = nowMillis;
    }

    int getMillis(long nowMillis) {
        // A gap of twice the mean is still usual.
        long gapMillis = Math.max(meanGapMillis, (nowMillis - lastWriteMillis) / 2);
        return Math.clamp(gapMillis / POLLS_PER_WRITE, MIN_MILLIS, MAX_MILLIS);
    }
}
