package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.changelog.ChangeLog;
import dev.slicerelay.office.apply.merge.MergeOutcome;
import dev.slicerelay.office.apply.merge.MergeRequest;
import dev.slicerelay.office.apply.merge.PageMerger;
import dev.slicerelay.office.apply.migration.AdditiveChange;
import dev.slicerelay.office.apply.rows.StateTables.StoredState;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import java.sql.SQLException;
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
        boolean changesSchema = !work.schema().equals(storedSchema);
        if (storedSchema != null && changesSchema && !isAdditive(work, storedSchema)) {
            reporter.reportSchemaChange(rowCount);
            return Optional.empty();
        }
        ChangeLog changeLog = executor.getChangeLog();
        OverlayWriter writer =
                new OverlayWriter(work, storedSchema, state, nextState, drift, changeLog, !hasRemovalLimits);
        MergeRequest request = new MergeRequest(
                storedSchema,
                changesSchema ? work.schema() : work.previous().schema(),
                writer::getPending,
                work.chunks(),
                state,
                nextState,
                executor::findCatalog,
                pollWrites,
                changesSchema ? () -> writer.setMigratedState(executor.planMigration(work, storedSchema)) : null,
                changeLog.listEntries(storedSchema, work.schema(), work.chunks(), state.commitCount() + 1),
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
                writer.setMigratedState(work.previous());
            }
        }
    }

    /** A migration also drops the retired tables, and looks for orphans again. */
    private static boolean isAdditive(TransactionWork work, Schema storedSchema) {
        return work.previous().schema().equals(storedSchema)
                && work.previous().orphanTables().isEmpty()
                && AdditiveChange.isAdditive(storedSchema, work.schema());
    }
}
