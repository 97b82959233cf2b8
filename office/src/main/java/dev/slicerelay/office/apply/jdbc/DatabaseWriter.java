package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.Dialect.ErrorClass;
import dev.slicerelay.office.apply.rows.ApplyMode;
import dev.slicerelay.office.apply.rows.BulkLoad;
import dev.slicerelay.office.apply.rows.StateTables;
import dev.slicerelay.office.apply.rows.StateTables.StoredState;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.protocol.Message;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The write connection, its transactions, and the committed state that is cached with it. An instance that is no longer
 * {@link #isUsable usable} must be closed and replaced. Not thread-safe.
 */
final class DatabaseWriter implements AutoCloseable {

    private static final Logger LOG = LoggerFactory.getLogger(DatabaseWriter.class);
    private static final String DEADLOCK_DETECTED = "40P01";

    private final Dialect dialect;
    private final StateTables stateTables;
    private final DriftMonitor drift;
    private final WorkExecutor executor;
    private final RetryPass retryPass = new RetryPass();
    private StoredState state;
    private @Nullable Schema storedSchema;
    private LocalState local;
    private boolean usable = true;

    /** Takes ownership of {@code dialect}, unless it throws. */
    DatabaseWriter(Dialect dialect, String officeId, String sourceId, DriftMonitor drift) throws SQLException {
        this.dialect = dialect;
        this.drift = drift;
        stateTables = new StateTables(dialect);
        executor = new WorkExecutor(dialect, stateTables, drift);
        dialect.beginTransaction(false);
        stateTables.claimDatabase(officeId, sourceId);
        state = stateTables.readState();
        storedSchema = stateTables.readSchema();
        local = LocalState.readState(dialect, stateTables);
        try {
            dialect.commitTransaction();
        } catch (SQLException e) {
            local.pending().close();
            throw e;
        }
        drift.setRowCount(state.rowCount());
        if (storedSchema != null) {
            // Nothing was watching the database before this connection.
            drift.recordExternalWrite();
        }
    }

    /** Returns false if the connection is lost, or the cached state may differ from the database's. */
    boolean isUsable() {
        return usable;
    }

    Position getPosition() {
        return state.position();
    }

    @Nullable
    Schema getSchema() {
        return storedSchema;
    }

    long getExceptionCount(ExceptionEntry.State exceptionState) {
        return local.pending().getCommittedCount(exceptionState);
    }

    List<Integer> listExceptionTables() {
        int tableCount = storedSchema == null ? 0 : storedSchema.tables().size();
        return local.pending().listTables().stream()
                .filter(table -> table < tableCount)
                .toList();
    }

    List<Warning> listWarnings() throws SQLException {
        List<Warning> warnings = new ArrayList<>(local.listWarnings());
        warnings.addAll(dialect.getRowStatements().listValueWarnings(local.schema()));
        return warnings;
    }

    long getExceptionWriteCount() {
        return stateTables.getExceptionWriteCount();
    }

    String describeError(SQLException error) {
        return dialect.describeError(error);
    }

    void pollExternalWrites() throws SQLException {
        runOrInvalidate(() -> {
            if (dialect.pollExternalWrites()) {
                drift.recordExternalWrite();
            }
        });
    }

    OfficeDatabase.ExceptionPage readExceptions(long cursor, int limit) throws SQLException {
        if (storedSchema == null) {
            return new OfficeDatabase.ExceptionPage(List.of(), cursor, true);
        }
        try {
            return stateTables.readExceptionPage(local.schema(), cursor, limit);
        } finally {
            runOrInvalidate(dialect::rollbackTransaction);
        }
    }

    void applyDelivery(Schema schema, Supplier<Position> to, Iterable<Message.Chunk> chunks, long expectedRowCount)
            throws SQLException {
        if (storedSchema == null) {
            runOrInvalidate(() -> dialect.prepareStorage(expectedRowCount));
        }
        runWork(
                new TransactionWork(
                        schema,
                        local,
                        applier -> applier.applyChunks(chunks, expectedRowCount, drift.getRowCount()),
                        to,
                        true),
                selectMode(schema.equals(storedSchema), expectedRowCount));
    }

    private ApplyMode selectMode(boolean sameSchema, long expectedRowCount) throws SQLException {
        if (!sameSchema) {
            return storedSchema == null ? ApplyMode.DIRECT : ApplyMode.MIGRATING;
        }
        return BulkLoad.shouldUseBulkMode(expectedRowCount, drift.getRowCount()) && dialect.allowsBulkMode()
                ? ApplyMode.BULK
                : ApplyMode.DIRECT;
    }

    /** Runs one step of a {@link RetryPass}, and returns whether the pass has more steps. */
    boolean retryExceptions() throws SQLException {
        if (storedSchema == null || (local.pending().listTables().isEmpty() && !executor.hasSchemaProblems())) {
            retryPass.endPass();
            return false;
        }
        if (executor.hasSchemaProblems()) {
            executor.invalidateBinding();
        }
        runWork(
                new TransactionWork(storedSchema, local, retryPass.createStep(local.pending()), state::position, false),
                ApplyMode.CHECKED);
        return retryPass.hasMoreSteps();
    }

    /** A long transaction would meet another deadlock on every attempt, so it is repeated under table locks. */
    private void runWork(TransactionWork work, ApplyMode firstMode) throws SQLException {
        try {
            runAttempts(work, firstMode, List.of());
        } catch (SQLException e) {
            if (!usable || !DEADLOCK_DETECTED.equals(e.getSQLState())) {
                throw e;
            }
            LOG.info("Repeating a transaction with table locks, after a deadlock with a local transaction");
            runAttempts(work, firstMode, work.previous().schema().tables());
        }
    }

    private void runAttempts(TransactionWork work, ApplyMode firstMode, List<Table> lockedTables) throws SQLException {
        // A migration may rebuild a table by dropping it, which would cascade.
        boolean migrating = storedSchema != null && !storedSchema.equals(work.schema());
        ApplyMode mode = firstMode;
        SQLException lastFailure = null;
        while (usable) {
            boolean committed = false;
            try {
                if (mode == ApplyMode.BULK || (mode == ApplyMode.DIRECT && storedSchema == null)) {
                    dialect.prepareLoad();
                }
                dialect.beginTransaction(migrating || mode == ApplyMode.BULK || mode == ApplyMode.SCANNED);
                dialect.excludeWriters(lockedTables);
                if (mode == ApplyMode.SCANNED) {
                    dialect.scanForOrphansAtCommit();
                }
                if (dialect.canMaskViolations()) {
                    pollExternalWrites();
                    mode = mode == ApplyMode.DIRECT
                                    && storedSchema != null
                                    && (drift.mayHaveOrphans()
                                            || !local.orphanTables().isEmpty())
                            ? ApplyMode.CHECKED
                            : mode;
                }
                Optional<WorkExecutor.Result> result = executor.executeWork(work, mode, storedSchema);
                if (result.isPresent()) {
                    commitWork(work, result.get());
                    committed = true;
                }
                return;
            } catch (SQLException e) {
                ApplyMode fallback = mode.getFallback();
                ErrorClass errorClass = dialect.classifyError(e);
                if (fallback == null
                        || !(errorClass.isCausedByRow()
                                || (errorClass == ErrorClass.STATEMENT && executor.assumesSameCatalog(mode)))) {
                    executor.invalidateBinding();
                    throw e;
                }
                LOG.debug("Repeating a transaction that failed in mode {}", mode, e);
                mode = fallback;
                lastFailure = e;
            } finally {
                if (!committed) {
                    lastFailure = rollbackWork().orElse(lastFailure);
                }
            }
        }
        throw lastFailure != null ? lastFailure : new SQLException("the connection is no longer usable");
    }

    /** Commits, and closes the pending changes that a migration has replaced, or has created in vain. */
    private void commitWork(TransactionWork work, WorkExecutor.Result result) throws SQLException {
        try {
            commitState(work, result);
        } finally {
            for (LocalState candidate : List.of(work.previous(), result.state())) {
                if (candidate.pending() != local.pending()) {
                    candidate.pending().close();
                }
            }
        }
    }

    private void commitState(TransactionWork work, WorkExecutor.Result result) throws SQLException {
        StoredState next =
                new StoredState(work.to().get(), drift.getRowCount() + result.rowCountDelta(), state.commitCount() + 1);
        runOrInvalidate(() -> stateTables.writeState(state, next));
        try {
            dialect.commitTransaction();
        } catch (SQLException e) {
            // Only a constraint violation proves that the commit did not take effect.
            usable = dialect.classifyError(e).isCausedByRow();
            throw e;
        }
        state = next;
        storedSchema = work.schema();
        local = result.state();
        drift.addRowCount(result.rowCountDelta());
        runOrInvalidate(local.pending()::commitTransaction);
        result.afterCommit().run();
    }

    /** Returns the failure of the rollback, if any. */
    private Optional<SQLException> rollbackWork() {
        try {
            dialect.rollbackTransaction();
            local.pending().rollbackTransaction();
            return Optional.empty();
        } catch (SQLException e) {
            usable = false;
            return Optional.of(e);
        }
    }

    private void runOrInvalidate(SqlAction action) throws SQLException {
        boolean wasUsable = usable;
        usable = false;
        action.run();
        usable = wasUsable;
    }

    @Override
    public void close() throws SQLException {
        try (dialect) {
            local.pending().close();
        }
    }
}
