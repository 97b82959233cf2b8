package dev.slicerelay.office;

import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.Message;
import org.jspecify.annotations.Nullable;

/**
 * Returns an office to the relay process that holds its interrupted transfer or reconciliation, when a load balancer gives
 * several relays one address. Hello names that process, and any other rejects the connection at once.
 *
 * <p>The process may have ended. The search therefore takes no longer than the work took, which at worst doubles the cost of
 * starting again (journal/transfer-order.md). Not thread-safe.
 */
final class RelayAffinity {
    /** A balancer that chooses at random among five relays misses this often in 0.08% of searches. */
    static final int MAX_MISS_COUNT = 32;

    private @Nullable Endpoint address;
    private long relayId = Message.Hello.ANY_RELAY;
    private long workMillis;
    private long searchMillis;
    private int missCount;

    /** Returns the {@link Message.Hello#relayId} for a new connection to {@code target}. */
    long getRequiredRelayId(Endpoint target) {
        boolean isSearching = target.equals(address) && searchMillis < workMillis && missCount < MAX_MISS_COUNT;
        return isSearching ? relayId : Message.Hello.ANY_RELAY;
    }

    /** Records a connection that reached another relay, and took {@code attemptMillis}. */
    void recordMiss(long attemptMillis) {
        searchMillis += attemptMillis;
        missCount++;
    }

    /** Ends the search. The process may have stopped serving this office, as an edge does after a change of region. */
    void recordRejection() {
        workMillis = 0;
    }

    void recordWelcome(Endpoint target, long welcomingRelayId) {
        if (welcomingRelayId != relayId) {
            workMillis = 0;
        }
        address = target;
        relayId = welcomingRelayId;
        searchMillis = 0;
        missCount = 0;
    }

    /** Records {@code elapsedMillis} on a connection, after which the session has resumable work or not. */
    void recordProgress(boolean hasResumableWork, long elapsedMillis) {
        workMillis = hasResumableWork ? workMillis + elapsedMillis : 0;
    }
}
