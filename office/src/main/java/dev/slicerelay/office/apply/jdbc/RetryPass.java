package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.office.apply.rows.Change;
import dev.slicerelay.office.apply.rows.ChangeApplier;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.office.apply.rows.RetryPlanner;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a pass over the exceptions. Few exceptions are retried in one step. Many are retried in batches, and then in
 * the groups that a {@link RetryPlanner} has found, so that deliveries continue between the steps. Not thread-safe.
 */
final class RetryPass {
    private @Nullable PendingChanges retriedChanges;
    private @Nullable SqlConsumer<ChangeApplier> nextStep;

    /** Returns the action of the next step. A repeated transaction may run it again, on the same batch. */
    SqlConsumer<ChangeApplier> createStep(PendingChanges pending) {
        SqlConsumer<ChangeApplier> step = selectStep(pending);
        return applier -> {
            applier.beginRetry();
            step.accept(applier);
        };
    }

    private SqlConsumer<ChangeApplier> selectStep(PendingChanges pending) {
        // A migration replaces the changes.
        if (nextStep != null && pending.equals(retriedChanges)) {
            return nextStep;
        }
        endPass();
        retriedChanges = pending;
        return pending.exceedsRetryBatch()
                ? applier -> retryBatch(applier, pending, new RetryPlanner(pending), 0)
                : applier -> retryAll(applier, pending);
    }

    boolean hasMoreSteps() {
        return nextStep != null;
    }

    void endPass() {
        nextStep = null;
    }

    private static void retryAll(ChangeApplier applier, PendingChanges pending) throws SQLException {
        List<Change> roots = pending.readRetryBatch(0, List.of());
        while (!roots.isEmpty()) {
            applier.retryChanges(roots);
            roots = pending.readRetryBatch(roots.getLast().getId(), List.of());
        }
        pending.queueIndefiniteChanges();
    }

    private void retryBatch(ChangeApplier applier, PendingChanges pending, RetryPlanner planner, int afterId)
            throws SQLException {
        int lastId = planner.retryBatch(applier, afterId);
        nextStep = lastId == 0 ? _ -> planGroups(pending, planner) : next -> retryBatch(next, pending, planner, lastId);
    }

    private void planGroups(PendingChanges pending, RetryPlanner planner) throws SQLException {
        if (planner.addNewConflictTables()) {
            nextStep = applier -> retryBatch(applier, pending, planner, 0);
        } else {
            List<int[]> groups = planner.listGroups();
            nextStep = groups.isEmpty() ? null : _ -> queueGroup(pending, planner, groups, 0);
        }
    }

    /** A group that fails may reveal what else it needs, so the last one is followed by a new plan. */
    private void queueGroup(PendingChanges pending, RetryPlanner planner, List<int[]> groups, int index)
            throws SQLException {
        pending.queueChanges(groups.get(index));
        nextStep = index + 1 == groups.size()
                ? _ -> planGroups(pending, planner)
                : _ -> queueGroup(pending, planner, groups, index + 1);
    }
}
