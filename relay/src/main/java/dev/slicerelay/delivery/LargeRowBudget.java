package dev.slicerelay.delivery;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Limits the total size of the large rows that transfers are encoding, until their links take them. Each office has at most one chunk in
 * memory, which bounds the total only while chunks are small. Requests are granted in order, so a long transfer cannot
 * keep the budget by requesting it again at once. Thread-safe.
 */
final class LargeRowBudget {
    private final long limitBytes;

    /** The granted requests, followed by the waiting ones. */
    private final Map<Object, Integer> byteCountsByOwner = new LinkedHashMap<>();

    LargeRowBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /**
     * Queues a request unless {@code owner} has one. Succeeds if earlier requests leave any part of the budget, so a row of any size can be sent.
     */
    synchronized boolean tryReserveBytes(Object owner, int byteCount) {
        byteCountsByOwner.put(owner, byteCount);
        long availableBytes = limitBytes;
        for (Map.Entry<Object, Integer> request : byteCountsByOwner.entrySet()) {
            if (availableBytes <= 0 || request.getKey().equals(owner)) {
                break;
            }
            availableBytes -= request.getValue();
        }
        return availableBytes > 0;
    }

    /** Removes the request of {@code owner}, granted or not. */
    synchronized void releaseBytes(Object owner) {
        byteCountsByOwner.remove(owner);
    }
}
