package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.changelog.ChangeLog;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.merge.RemainderWriter;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.office.apply.rows.StateTables;
import dev.slicerelay.office.apply.rows.StateTables.StoredState;
import dev.slicerelay.office.apply.strategy.ApplyStrategy;
import dev.slicerelay.office.apply.strategy.SqlAttempt;
import dev.slicerelay.office.apply.strategy.StrategySelector;
import dev.slicerelay.office.apply.strategy.StrategySelector.SchemaChange;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link WorkExecutor} in the overlay of one delivery's merge. The pending changes stay uncommitted until the merge has committed
 * or {@link #discardChanges} is called. Not thread-safe.
 */
final class OverlayWriter implements RemainderWriter {
    private final TransactionWork work;
    private final StoredState previousState;
    private final LongFunction<StoredState> nextState;
    private final DriftMonitor drift;
    private final ChangeLog changeLog;
    private final boolean mayRefuseRows;
    private final @Nullable Schema storedSchema;
    /** The state in the merged pages. */
    private LocalState mergedState;

    private LocalState state;
    private long exceptionWriteCount;
    private boolean needsAudit;

    /**
     * @param work the delivery, whose action is ignored
     * @param nextState see {@link dev.slicerelay.office.apply.merge.MergeRequest}
     * @param mayRefuseRows false if only a count of the rows can show that the delivery keeps its removal limits after a refusal
     */
    OverlayWriter(
            TransactionWork work,
            @Nullable Schema storedSchema,
            StoredState previousState,
            LongFunction<StoredState> nextState,
            DriftMonitor drift,
            ChangeLog changeLog,
            boolean mayRefuseRows) {
        this.changeLog = changeLog;
        this.work = work;
        this.previousState = previousState;
        this.nextState = nextState;
        this.drift = drift;
        this.mayRefuseRows = mayRefuseRows;
        this.storedSchema = storedSchema;
        mergedState = work.previous();
        state = mergedState;
    }

    /** Discards all changes, and takes ownership of {@code migrated} unless it is the delivery's previous state. */
    void setMigratedState(LocalState migrated) throws SQLException {
        discardChanges();
        if (mergedState.pending() != work.previous().pending()) {
            mergedState.pending().close();
        }
        mergedState = migrated;
        state = migrated;
    }

    PendingChanges getPending() {
        return mergedState.pending();
    }

    @Override
    public OptionalLong writeChanges(Dialect overlay, long mergedRowCountDelta, Work remainder) throws SQLException {
        ApplyStrategy.Sql strategy = remainder.countTriggeredRows() >= StrategySelector.MIN_BULK_ROW_COUNT
                ? new ApplyStrategy.Direct(true)
                : ApplyStrategy.Isolating.SAVEPOINTS;
        while (true) {
            discardChanges();
            try {
                return runAttempt(overlay, remainder, strategy, mergedRowCountDelta);
            } catch (SQLException e) {
                Optional<ApplyStrategy.Sql> fallback = strategy.findFallback();
                if (fallback.isEmpty() || !overlay.classifyError(e).isCausedByRow()) {
                    throw e;
                }
                strategy = fallback.get();
            } finally {
                overlay.getTransactions().rollbackTransaction();
            }
        }
    }

    private OptionalLong runAttempt(
            Dialect overlay, Work remainder, ApplyStrategy.Sql strategy, long mergedRowCountDelta) throws SQLException {
        StateTables stateTables = new StateTables(overlay);
        DriftMonitor overlayDrift = new DriftMonitor();
        overlayDrift.setRowCount(drift.getRowCount() + mergedRowCountDelta);
        overlay.getTransactions()
                .beginTransaction(
                        StrategySelector.selectForeignKeys(strategy, SchemaChange.NONE),
                        StrategySelector.selectWorkload(strategy, SchemaChange.NONE));
        // Triggers see the previous position. Merged rows may lack their parents, which would mask SQLite's count of
        // violations.
        stateTables.writeState(nextState.apply(mergedRowCountDelta), previousState);
        Set<String> missingRows = mayRefuseRows ? Set.of() : listMissingRows(overlay);
        long commitCount = previousState.commitCount() + 1;
        WorkExecutor executor = new WorkExecutor(
                overlay, stateTables, overlayDrift, changeLog.takeOverCommit(overlay, storedSchema, commitCount));
        WorkExecutor.Result result = executor.executeWork(
                        new TransactionWork(work.schema(), mergedState, remainder::applyChunks, work.to(), true),
                        new SqlAttempt(strategy, false),
                        work.schema())
                .orElseThrow();
        state = result.state();
        if (!remainder.isValid(state.pending())) {
            return OptionalLong.empty();
        }
        if (!mayRefuseRows && !missingRows.containsAll(listMissingRows(overlay))) {
            throw new SQLException("a delivery with a removal limit has a refused row");
        }
        executor.recordChunks(work, remainder::isAppliedBySql);
        executor.writeChangeLog(commitCount);
        long rowCountDelta = mergedRowCountDelta + result.rowCountDelta();
        stateTables.writeState(previousState, nextState.apply(rowCountDelta));
        overlay.getTransactions().commitTransaction();
        result.afterCommit().run();
        exceptionWriteCount = stateTables.getExceptionWriteCount();
        needsAudit = overlayDrift.isAuditRequested();
        return OptionalLong.of(rowCountDelta);
    }

    private static Set<String> listMissingRows(Dialect overlay) throws SQLException {
        return new HashSet<>(overlay.getSession()
                .queryList("SELECT label FROM _slicerelay_exception WHERE NOT present", result -> result.getString(1)));
    }

    @Override
    public void discardChanges() throws SQLException {
        if (state.pending() != mergedState.pending()) {
            state.pending().close();
        }
        state = mergedState;
        state.pending().rollbackTransaction();
        exceptionWriteCount = 0;
        needsAudit = false;
    }

    long getExceptionWriteCount() {
        return exceptionWriteCount;
    }

    /** Follows the merge's commit. The caller takes ownership of the result's pending changes, and must commit them. */
    LocalState takeState() throws SQLException {
        if (mergedState.pending() != state.pending()
                && mergedState.pending() != work.previous().pending()) {
            mergedState.pending().close();
        }
        if (needsAudit) {
            drift.recordExternalWrite();
        }
        return state;
    }
}
