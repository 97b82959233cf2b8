package dev.slicerelay.delivery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Grants a limited number of turns to transfers, urgent requests first and then by deadline.
 * Transfers that share the network equally all finish
 * at the end. With turns they finish one after another, and the first offices apply their rows while the others receive.
 * Thread-safe.
 */
final class TransferScheduler {
    private final Set<Request> granted = new HashSet<>();
    private final Queue<Request> waiting = new PriorityQueue<>(Request.ORDER);
    private int turnCount;

    /** One transfer's request. {@code grantHandler} runs on any thread, and must not block. */
    record Request(boolean isUrgent, long deadlineNanos, Runnable grantHandler) {
        static final Comparator<Request> ORDER = Comparator.comparing((Request request) -> !request.isUrgent())
                .thenComparingLong(Request::deadlineNanos);
    }

    TransferScheduler(int turnCount) {
        this.turnCount = turnCount;
    }

    /**
     * Returns true if {@code request} has a turn now. Otherwise it is queued, and its handler runs once it has one. It replaces
     * {@code previous}, the granted request of the same transfer, whose turn goes to the first in the queue.
     */
    boolean requestTurn(Request request, @Nullable Request previous) {
        List<Request> newlyGranted;
        synchronized (this) {
            granted.remove(previous);
            waiting.add(request);
            newlyGranted = grantFreeTurns();
        }
        boolean isGranted = newlyGranted.remove(request);
        newlyGranted.forEach(other -> other.grantHandler().run());
        return isGranted;
    }

    /** Removes {@code request}, granted or not. */
    void releaseTurn(Request request) {
        List<Request> newlyGranted;
        synchronized (this) {
            if (!granted.remove(request)) {
                waiting.remove(request);
            }
            newlyGranted = grantFreeTurns();
        }
        newlyGranted.forEach(other -> other.grantHandler().run());
    }

    /** A lower number takes effect as the transfers request their next turns. */
    void setTurnCount(int count) {
        List<Request> newlyGranted;
        synchronized (this) {
            turnCount = count;
            newlyGranted = grantFreeTurns();
        }
        newlyGranted.forEach(other -> other.grantHandler().run());
    }

    synchronized int getGrantedCount() {
        return granted.size();
    }

    private List<Request> grantFreeTurns() {
        List<Request> requests = new ArrayList<>(1);
        while (granted.size() < turnCount && !waiting.isEmpty()) {
            requests.add(waiting.remove());
            granted.add(requests.getLast());
        }
        return requests;
    }
}
