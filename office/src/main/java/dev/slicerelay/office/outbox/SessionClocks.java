package dev.slicerelay.office.outbox;

/**
 * The clocks of the uploader's timeouts. Answers and receipts arrive through the session's thread, which reads nothing while it applies a
 * delivery or waits for its turn to. That time is no evidence against the relay. Thread-safe.
 */
final class SessionClocks {
    /** A session that is not blocked reads several times in this interval. */
    static final long MAX_READ_INTERVAL_MILLIS = 1_000;

    private boolean isStarted;
    private boolean isReceiving;
    private long lastReadMillis;
    private long blockedMillis;
    private long blockedOrReceivingMillis;

    /** Records that the session's thread is about to read. {@code isInDelivery} holds from a delivery's first message to its commit. */
    synchronized void recordRead(long nowMillis, boolean isInDelivery) {
        blockedOrReceivingMillis = nowMillis - getReceiptMillis(nowMillis);
        blockedMillis = getBlockedMillis(nowMillis);
        isStarted = true;
        isReceiving = isInDelivery;
        lastReadMillis = nowMillis;
    }

    /** Returns the total time for which the session could read no answer. */
    synchronized long getBlockedMillis(long nowMillis) {
        return blockedMillis + getExcessMillis(nowMillis);
    }

    /** Returns the time on a clock that stops while the session is blocked, or receives a delivery that later receipts must follow. */
    synchronized long getReceiptMillis(long nowMillis) {
        return nowMillis
                - blockedOrReceivingMillis
                - (isReceiving ? Math.max(0, nowMillis - lastReadMillis) : getExcessMillis(nowMillis));
    }

    private long getExcessMillis(long nowMillis) {
        return isStarted ? Math.max(0, nowMillis - lastReadMillis - MAX_READ_INTERVAL_MILLIS) : 0;
    }
}
