package dev.slicerelay.delivery;

/**
 * Limits the total size of the large rows that transfers are encoding or sending. Each office has at most one chunk in
 * memory, which bounds the total only while chunks are small. Thread-safe.
 */
final class LargeRowBudget {
    private long availableBytes;

    LargeRowBudget(long limitBytes) {
        availableBytes = limitBytes;
    }

    /** Succeeds while any part of the budget is left, so a row of any size can be sent. */
    synchronized boolean tryReserveBytes(int byteCount) {
        if (availableBytes <= 0) {
            return false;
        }
        availableBytes -= byteCount;
        return true;
    }

    synchronized void releaseBytes(int byteCount) {
        availableBytes += byteCount;
    }
}
