package dev.slicerelay.delivery;

import dev.slicerelay.protocol.Message;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** A session's unanswered {@link Message.FreshnessCheck}s. Owned by the link's thread. */
final class FreshnessChecks {
    /** The oldest check stays, so that a lagging office gets answers, and so does the latest. */
    private static final int MAX_PENDING_COUNT = 2;

    private final Deque<PendingCheck> checks = new ArrayDeque<>(MAX_PENDING_COUNT);

    private static final class PendingCheck {
        final Message.FreshnessCheck message;
        final long receivedNanos;
        /** A horizon that includes every commit before {@code receivedNanos}. */
        long requiredHorizon = Long.MAX_VALUE;

        PendingCheck(Message.FreshnessCheck message, long receivedNanos) {
            this.message = message;
            this.receivedNanos = receivedNanos;
        }
    }

    void addCheck(Message.FreshnessCheck check, long nowNanos) {
        if (checks.size() == MAX_PENDING_COUNT) {
            checks.removeLast();
        }
        checks.add(new PendingCheck(check, nowNanos));
    }

    /** Echoes the latest check that an office at {@code officeHorizon} satisfies, if any. */
    void answerChecks(Readiness.@Nullable Confirmation confirmation, long officeHorizon, Link link) {
        if (checks.isEmpty() || confirmation == null) {
            return;
        }

        recordConfirmation(
                confirmation.asOfNanos(), confirmation.ledger().getHead().horizon());
        Message.FreshnessCheck satisfied = pollSatisfiedCheck(officeHorizon);
        if (satisfied != null) {
            link.send(satisfied);
            link.flush();
        }
    }

    /** Records that {@code headHorizon} includes everything that the source committed before {@code asOfNanos}. */
    void recordConfirmation(long asOfNanos, long headHorizon) {
        for (PendingCheck check : checks) {
            if (asOfNanos - check.receivedNanos >= 0) {
                check.requiredHorizon = Math.min(check.requiredHorizon, headHorizon);
            }
        }
    }

    /** Removes the checks that an office at {@code officeHorizon} satisfies, and returns the latest of them. */
    Message.@Nullable FreshnessCheck pollSatisfiedCheck(long officeHorizon) {
        Message.FreshnessCheck latest = null;
        while (!checks.isEmpty() && checks.getFirst().requiredHorizon <= officeHorizon) {
            latest = checks.removeFirst().message;
        }
        return latest;
    }
}
