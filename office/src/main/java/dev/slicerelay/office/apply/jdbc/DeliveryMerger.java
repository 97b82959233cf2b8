package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.merge.MergeOutcome;
import dev.slicerelay.office.apply.merge.MergeRequest;
import dev.slicerelay.office.apply.merge.PageMerger;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.office.apply.rows.StateTables.StoredState;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Applies a {@link TransactionWork} as a page merge, and reports the outcome. Not thread-safe. */
final class DeliveryMerger {
    private final PageMerger merger;
    private final WorkExecutor executor;
    private final DriftMonitor drift;
    private final MergeReporter reporter;
    private final SqlAction pollWrites;
    private long exceptionWriteCount;

    /** A merge that is committed. The caller commits the pending changes of {@code local}, and closes any that they replace. */
    record Commit(StoredState state, LocalState local, long rowCountDelta) {}

    DeliveryMerger(
            PageMerger merger,
            WorkExecutor executor,
            DriftMonitor drift,
            MergeReporter reporter,
            SqlAction pollWrites) {
        this.merger = merger;
        this.executor = executor;
        this.drift = drift;
        this.reporter = reporter;
        this.pollWrites = pollWrites;
    }

    /** Returns a number that grows when a merge changes the exceptions. */
    long getExceptionWriteCount() {
        return exceptionWriteCount;
    }

    /** Returns nothing, with nothing changed, if the delivery needs the SQL path. */
    Optional<Commit> tryMerge(
            TransactionWork work,
            long rowCount,
            @Nullable Schema storedSchema,
            boolean hasRemovalLimits,
            StoredState state,
            LongFunction<StoredState> nextState)
            throws SQLException {
        long startNanos = System.nanoTime();
        boolean isFirstLoad = storedSchema == null;
        LocalState local = isFirstLoad
                ? new LocalState(work.schema(), new PendingChanges(work.schema()), List.of())
                : work.previous();
        OverlayWriter writer = new OverlayWriter(
                new TransactionWork(work.schema(), local, work.action(), work.to(), true, work.chunks(), work.keys()),
                state,
                nextState,
                drift,
                executor.getChangeLog(),
                !hasRemovalLimits);
        MergeRequest request = new MergeRequest(
                local.schema(),
                local.pending(),
                work.chunks(),
                state,
                nextState,
                executor::findCatalog,
                pollWrites,
                isFirstLoad ? () -> executor.createEmptyTables(work) : null,
                executor.getChangeLog()
                        .listEntries(storedSchema, work.schema(), work.chunks(), state.commitCount() + 1),
                writer);
        boolean isCommitted = false;
        try {
            switch (merger.mergeDelivery(request)) {
                case MergeOutcome.Declined(String reason) -> {
                    reporter.reportDecline(rowCount, reason);
                    return Optional.empty();
                }
                case MergeOutcome.Merged merged -> {
                    isCommitted = true;
                    exceptionWriteCount += writer.getExceptionWriteCount();
                    reporter.reportMerge(rowCount, System.nanoTime() - startNanos, merged.largestSqlTable());
                    return Optional.of(new Commit(merged.state(), writer.takeState(), merged.rowCountDelta()));
                }
            }
        } finally {
            if (!isCommitted) {
                writer.discardChanges();
                if (isFirstLoad) {
                    local.pending().close();
                }
            }
        }
    }
}
