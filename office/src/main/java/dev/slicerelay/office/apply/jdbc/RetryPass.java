package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.office.apply.rows.Change;
import dev.slicerelay.office.apply.rows.ChangeApplier;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import java.util.List;

/**
 * The progress of a pass over the exceptions. Each step retries one batch of definitely blocked changes, and the last one
 * retries all others as one group. Changes that wait for another one are not tried until that one is. Not thread-safe.
 */
final class RetryPass {
    private int lastChangeId;

    /** Returns the action of the next step. A repeated transaction may run it again, on the same batch. */
    SqlConsumer<ChangeApplier> createStep(PendingChanges pending) {
        int startId = lastChangeId;
        return applier -> {
            List<Change> roots = pending.readDefiniteRoots(startId);
            lastChangeId = roots.isEmpty() ? 0 : roots.getLast().getId();
            if (roots.isEmpty()) {
                pending.queueIndefiniteRoots();
            }
            applier.retryChanges(roots);
        };
    }

    boolean hasMoreSteps() {
        return lastChangeId != 0;
    }

    void endPass() {
        lastChangeId = 0;
    }
}
