package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.ArrivingChunks;
import dev.slicerelay.office.apply.DeliveredKeys;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.RemovalRefusedException;
import dev.slicerelay.office.apply.changelog.ChangeLog;
import dev.slicerelay.office.apply.dialect.AmountStorage.MissingDigitsColumnException;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.Dialect.ErrorClass;
import dev.slicerelay.office.apply.dialect.Transactions.ForeignKeys;
import dev.slicerelay.office.apply.merge.PageMerger;
import dev.slicerelay.office.apply.merge.RowPrefetcher;
import dev.slicerelay.office.apply.migration.OrphanedTables;
import dev.slicerelay.office.apply.outbox.OutboxObjects;
import dev.slicerelay.office.apply.rows.DeliveredRowReader;
import dev.slicerelay.office.apply.rows.OverwrittenValues;
import dev.slicerelay.office.apply.rows.StateTables;
import dev.slicerelay.office.apply.rows.StateTables.StoredState;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.strategy.ApplyStrategy;
import dev.slicerelay.office.apply.strategy.SizeThresholds;
import dev.slicerelay.office.apply.strategy.SqlAttempt;
import dev.slicerelay.office.apply.strategy.StrategySelector;
import dev.slicerelay.office.apply.strategy.StrategySelector.SchemaChange;
import dev.slicerelay.protocol.Message;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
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
    private final OrphanedTables orphanedTables;
    private final WorkExecutor executor;
    private final StrategySelector selector;
    private final DeliveredRowReader rowReader;
    private final PageMerger merger;
    private final DeliveryMerger deliveryMerger;
    private final ChildIndexer childIndexer;
    private final TableOrders tableOrders;
    private final RowPrefetcher prefetcher;
    private final MergeReporter mergeReporter;
    private final RetryPass retryPass = new RetryPass();
    private final Map<String, Long> resolvedCounts = new HashMap<>();
    private StoredState state;
    private @Nullable Schema storedSchema;
    private LocalState local;
    private Message.RemovalLimits removalLimits = Message.RemovalLimits.NONE;
    private int repairChunkCount;
    private boolean usable = true;
    private boolean mayBeDamaged;

    /** Takes ownership of {@code dialect}, unless it throws. */
    DatabaseWriter(Dialect dialect, String officeId, String sourceId, DriftMonitor drift, SizeThresholds thresholds)
            throws SQLException {
        this.dialect = dialect;
        this.drift = drift;
        stateTables = new StateTables(dialect);
        orphanedTables = new OrphanedTables(dialect);
        executor = new WorkExecutor(dialect, stateTables, drift, new ChangeLog(dialect));
        childIndexer = new ChildIndexer(dialect, executor, this::pollExternalWrites, this::runOrInvalidate);
        rowReader = new DeliveredRowReader(dialect);
        selector = new StrategySelector(dialect, thresholds.minMergedRowCount());
        merger = new PageMerger(dialect, stateTables);
        mergeReporter = new MergeReporter(thresholds.minMergedRowCount());
        deliveryMerger = new DeliveryMerger(merger, executor, drift, mergeReporter, this::pollExternalWrites);
        prefetcher = new RowPrefetcher(dialect, executor::findCatalog);
        tableOrders = new TableOrders(dialect, merger, thresholds, this::runOrInvalidate, () -> {
            checkStorage();
            pollExternalWrites();
        });
        dialect.getTransactions().beginTransaction();
        stateTables.claimDatabase(officeId, sourceId);
        state = stateTables.readState();
        storedSchema = stateTables.readSchema();
        OutboxObjects.createIfMissing(dialect, storedSchema);
        executor.getChangeLog().readState();
        local = LocalState.readState(dialect, stateTables);
        try {
            executor.getUnkeyedRows().readRows(local.schema());
            dialect.getTransactions().commitTransaction();
            if (dialect.getWriteMonitor().pollWrites(local.schema()) && storedSchema != null) {
                drift.recordExternalWrite();
                mayBeDamaged = true;
            }
        } catch (SQLException e) {
            local.pending().close();
            throw e;
        }
        drift.setRowCount(state.rowCount());
    }

    /** Returns false if the connection is lost, or the cached state may differ from the database's. */
    boolean isUsable() {
        return usable && merger.isConnectionUsable();
    }

    OutboxTransactions getOutbox() {
        return new OutboxTransactions(dialect, this::pollExternalWrites, this::runOrInvalidate);
    }

    Position getPosition() {
        return state.position();
    }

    @Nullable
    Schema getSchema() {
        return storedSchema;
    }

    long getExceptionCount(ExceptionEntry.State exceptionState) {
        return local.pending().getCommittedCount(exceptionState)
                + executor.getUnkeyedRows().countEntries(exceptionState);
    }

    List<Long> listStubTableIds() {
        return local.pending().listStubTableIds();
    }

    List<Warning> listWarnings() throws SQLException {
        List<Warning> warnings = new ArrayList<>(local.listWarnings());
        warnings.addAll(dialect.getAmountStorage().listWarnings(local.schema()));
        warnings.addAll(dialect.pollStorageWarnings());
        warnings.addAll(orphanedTables.pollWarnings(local.schema()));
        warnings.addAll(dialect.getUserTypes().listWarnings());
        warnings.addAll(mergeReporter.listWarnings());
        warnings.addAll(executor.getChangeLog().listWarnings());
        return warnings;
    }

    String pollSlowPath() {
        return mergeReporter.pollSlowPath();
    }

    boolean wasMergeDeclined() {
        return mergeReporter.wasDeclined();
    }

    Map<String, Long> pollResolvedCounts() {
        Map<String, Long> counts = Map.copyOf(resolvedCounts);
        resolvedCounts.clear();
        return counts;
    }

    long getExceptionWriteCount() {
        return stateTables.getExceptionWriteCount()
                + deliveryMerger.getExceptionWriteCount()
                + executor.getUnkeyedRows().getVersion();
    }

    String describeError(SQLException error) {
        return dialect.describeError(error);
    }

    void pollExternalWrites() throws SQLException {
        runOrInvalidate(() -> {
            if (dialect.getWriteMonitor().pollWrites(local.schema())) {
                drift.recordExternalWrite();
            } else if (drift.isVerified()) {
                dialect.getWriteMonitor().saveVerifiedState();
            }
        });
    }

    /** See {@link dev.slicerelay.office.apply.dialect.UserTypes#convertColumns}. It may follow a commit, so it does not throw. */
    void convertColumns() {
        try {
            runOrInvalidate(() -> {
                if (dialect.getUserTypes().convertColumns(local.schema())) {
                    executor.invalidateBinding();
                }
                dialect.getTransactions().rollbackTransaction();
            });
        } catch (SQLException e) {
            LOG.warn("Reopening the office database after a conversion of column types: {}", dialect.describeError(e));
        }
    }

    void reviseTableOrders(boolean isAudited) {
        tableOrders.reviseOrders(local.schema(), drift.getRowCount(), isAudited);
    }

    void storeFreshness(Instant time) throws SQLException {
        try {
            getOutbox().commitUnchecked(() -> stateTables.writeFreshness(time));
        } catch (SQLException e) {
            if (!isUsable()) {
                // The next connection may find another position, which only a new session reports.
                throw e;
            }
            LOG.info("Cannot update _slicerelay_freshness, will retry: {}", dialect.describeError(e));
            endTransaction();
        }
    }

    void readDeliveredRows(int table, List<byte[]> keys, ObjIntConsumer<byte[]> consumer) throws SQLException {
        try {
            rowReader.readRows(local.schema(), local.pending(), table, keys, consumer);
        } finally {
            endTransaction();
            runOrInvalidate(local.pending()::rollbackTransaction);
        }
    }

    OfficeDatabase.ExceptionPage readExceptions(long cursor, int limit) throws SQLException {
        if (storedSchema == null) {
            return new OfficeDatabase.ExceptionPage(List.of(), cursor, true);
        }
        try {
            return executor.getUnkeyedRows().readPage(stateTables, local.schema(), cursor, limit);
        } finally {
            endTransaction();
        }
    }

    void setRemovalLimits(Message.RemovalLimits limits) {
        removalLimits = limits;
    }

    void setLoggedTables(List<String> tableNames) {
        executor.getChangeLog().setTableNames(tableNames);
    }

    void prepareChangeLog(Schema schema) throws SQLException {
        getOutbox().prepareChangeLog(executor.getChangeLog(), storedSchema, schema, state.commitCount());
    }

    void setRepairChunkCount(int chunkCount) {
        repairChunkCount = chunkCount;
    }

    void applyDelivery(
            Schema schema,
            Supplier<Position> to,
            Iterable<Message.Chunk> chunks,
            DeliveredKeys keys,
            long expectedRowCount)
            throws SQLException {
        checkStorage();
        if (storedSchema == null) {
            runOrInvalidate(() -> dialect.getTransactions().prepareStorage(expectedRowCount));
            getOutbox().createTables(schema);
        }
        prepareChangeLog(schema);
        tableOrders.repairRowids(local.schema());
        if (!schema.equals(storedSchema)) {
            executor.invalidateBinding();
            executor.setScatteredTables(
                    tableOrders.findScatteredTables(local.schema(), schema, chunks, expectedRowCount));
            runOrInvalidate(() -> dialect.getUserTypes().prepareTypes(local.schema(), schema));
        } else {
            prefetcher.prefetchRowsIfCold(schema, chunks, expectedRowCount);
        }
        boolean overwritesRows = OverwrittenValues.overwritesRows(chunks, repairChunkCount);
        TransactionWork work = new TransactionWork(
                schema,
                local,
                applier -> {
                    if (overwritesRows) {
                        applier.saveOverwrittenValues(chunks, repairChunkCount);
                        orphanedTables.requestScan();
                    }
                    applier.applyChunks(chunks, expectedRowCount, drift.getRowCount());
                },
                to,
                true,
                chunks,
                keys);
        try {
            switch (executor.updatesKeys(work)
                    ? ApplyStrategy.Isolating.SAVEPOINTS
                    : selector.selectStrategy(
                            schema, compareSchema(schema), chunks, expectedRowCount, drift.getRowCount())) {
                case ApplyStrategy.Sql strategy -> runDelivery(work, strategy, expectedRowCount);
                case ApplyStrategy.PageMerge(ApplyStrategy.Sql fallback) -> {
                    if (overwritesRows || !tryMergeWithDigitsColumns(work, expectedRowCount)) {
                        runDelivery(work, fallback, expectedRowCount);
                    }
                }
            }
        } finally {
            prefetcher.recordDeliveryEnd();
            dropChildIndexes();
        }
    }

    /** A page merge needs no child index, whose creation would block local writers. */
    private void runDelivery(TransactionWork work, ApplyStrategy.Sql strategy, long rowCount) throws SQLException {
        ArrivingChunks.awaitWriteLockPermission(work.chunks());
        childIndexer.createIndexes(work, storedSchema, rowCount);
        runWork(work, strategy);
    }

    private void dropChildIndexes() {
        if (isUsable()) {
            childIndexer.dropIndexes();
        }
    }

    /** Throws until the storage has passed a check, if it was changed while the office was stopped or a merge has found it invalid. */
    void checkStorage() throws SQLException {
        mayBeDamaged |= merger.pollFormatError();
        if (mayBeDamaged) {
            dialect.checkWritableStorage();
            mayBeDamaged = false;
        }
    }

    private boolean tryMergeWithDigitsColumns(TransactionWork work, long rowCount) throws SQLException {
        try {
            return tryMerge(work, rowCount);
        } catch (MissingDigitsColumnException _) {
            dialect.getAmountStorage().requestColumns(work.schema(), work.chunks());
            executor.invalidateBinding();
            // The merge needs the columns in its layouts. A first load adds the columns of its new tables itself.
            runOrInvalidate(() -> {
                dialect.getTransactions().beginTransaction();
                pollExternalWrites();
                boolean hasWritten = dialect.getAmountStorage().completeMigration(work.schema());
                dialect.getTransactions().commitTransaction();
                if (hasWritten) {
                    dialect.getWriteMonitor().recordCommit();
                }
            });

            return tryMergeWithDigitsColumns(work, rowCount);
        }
    }

    /** Returns false, with nothing changed, if the delivery needs SQL. */
    private boolean tryMerge(TransactionWork work, long rowCount) throws SQLException {
        if (!isMergeWithinRemovalLimits()) {
            return false;
        }
        boolean isFirstLoad = storedSchema == null;
        Optional<DeliveryMerger.Commit> commit = deliveryMerger.tryMerge(
                work,
                rowCount,
                storedSchema,
                storedSchema != null && !removalLimits.limits().isEmpty(),
                state,
                rowCountDelta -> createNextState(work, rowCountDelta));
        if (commit.isEmpty()) {
            return false;
        }
        recordCommit(
                work, commit.get().state(), commit.get().local(), commit.get().rowCountDelta());
        if (isFirstLoad) {
            drift.recordNoOrphans();
        }
        if (work.previous().pending() != local.pending()) {
            work.previous().pending().close();
        }
        pollAfterLongCommit();
        return true;
    }

    private boolean isMergeWithinRemovalLimits() throws SQLException {
        if (storedSchema == null || removalLimits.limits().isEmpty()) {
            return true;
        }
        try {
            return RemovalCheck.allowsMerge(dialect, executor, storedSchema, removalLimits);
        } finally {
            endTransaction();
        }
    }

    /** Precedes the local writers that have waited, after whose commits the monitor would have to examine ours too. */
    private void pollAfterLongCommit() {
        try {
            pollExternalWrites();
        } catch (SQLException e) {
            LOG.warn("Reopening the office database after a commit: {}", dialect.describeError(e));
        }
    }

    private StoredState createNextState(TransactionWork work, long rowCountDelta) {
        return new StoredState(work.to().get(), drift.getRowCount() + rowCountDelta, state.commitCount() + 1);
    }

    private SchemaChange compareSchema(Schema schema) {
        if (storedSchema == null) {
            return SchemaChange.FIRST_SCHEMA;
        }
        return schema.equals(storedSchema) ? SchemaChange.NONE : SchemaChange.MIGRATION;
    }

    /** Runs one step of a {@link RetryPass}, and returns whether the pass has more steps. */
    boolean retryExceptions() throws SQLException {
        if (storedSchema == null || (local.pending().listTables().isEmpty() && !executor.hasSchemaProblems())) {
            retryPass.endPass();
            dropChildIndexes();
            return false;
        }
        if (executor.hasSchemaProblems()) {
            executor.invalidateBinding();
        }
        TransactionWork work =
                new TransactionWork(storedSchema, local, retryPass.createStep(local.pending()), state::position, false);
        checkStorage();
        prepareChangeLog(storedSchema);
        childIndexer.createIndexes(work, storedSchema, getExceptionCount(ExceptionEntry.State.RETAINED));
        runWork(work, ApplyStrategy.Isolating.SAVEPOINTS);
        if (!retryPass.hasMoreSteps()) {
            dropChildIndexes();
        }
        return retryPass.hasMoreSteps();
    }

    /** A long transaction would meet another deadlock on every attempt, so it is repeated under table locks. */
    private void runWork(TransactionWork work, ApplyStrategy.Sql firstStrategy) throws SQLException {
        checkStorage();
        try {
            runAttempts(work, firstStrategy, List.of());
        } catch (MissingDigitsColumnException _) {
            dialect.getAmountStorage().requestColumns(work.schema(), work.chunks());
            executor.invalidateBinding();
            runWork(work, firstStrategy);
        } catch (SQLException e) {
            if (!usable || !DEADLOCK_DETECTED.equals(e.getSQLState())) {
                throw e;
            }
            LOG.info("Repeating a transaction with table locks, after a deadlock with a local transaction");
            runAttempts(work, firstStrategy, work.previous().schema().tables());
        }
    }

    private void runAttempts(TransactionWork work, ApplyStrategy.Sql firstStrategy, List<Table> lockedTables)
            throws SQLException {
        ApplyStrategy.Sql strategy = firstStrategy;
        SQLException lastFailure = null;
        while (usable) {
            boolean committed = false;
            boolean assumesSameCatalog = false;
            try {
                SqlAttempt attempt = beginAttempt(
                        strategy,
                        executor.mayRebuildTable(work) ? SchemaChange.MIGRATION : compareSchema(work.schema()));
                dialect.getTransactions().watchTables(work.schema().tables());
                dialect.getTransactions().excludeWriters(lockedTables);
                if (compareSchema(work.schema()) == SchemaChange.MIGRATION) {
                    dialect.getRowStatements()
                            .guardMigration(work.previous().schema().tables());
                }
                assumesSameCatalog = executor.assumesSameCatalog(attempt);
                RemovalCheck removalCheck = RemovalCheck.beginCheck(
                        dialect,
                        executor,
                        storedSchema,
                        work.schema(),
                        work.isDelivery() ? removalLimits : Message.RemovalLimits.NONE);
                SqlAction attachChildren = dialect.detachInheritanceChildren(
                        compareSchema(work.schema()) == SchemaChange.MIGRATION ? work.listChangedTables() : List.of());
                Optional<WorkExecutor.Result> result = executor.executeWork(work, attempt, storedSchema);
                attachChildren.run();
                if (result.isPresent()) {
                    commitWork(work, result.get(), removalCheck);
                    committed = true;
                }
                return;
            } catch (SQLException e) {
                Optional<ApplyStrategy.Sql> fallback = strategy.findFallback();
                ErrorClass errorClass = dialect.classifyError(e);
                if (fallback.isEmpty()
                        || !(errorClass.isCausedByRow()
                                || (errorClass == ErrorClass.STATEMENT && assumesSameCatalog))) {
                    executor.invalidateBinding();
                    throw e;
                }
                LOG.debug("Repeating a transaction that failed with strategy {}", strategy, e);
                mergeReporter.reportRepetition();
                strategy = fallback.get();
                lastFailure = e;
            } finally {
                if (!committed) {
                    lastFailure = rollbackWork().orElse(lastFailure);
                }
            }
        }
        throw lastFailure != null ? lastFailure : new SQLException("the connection is no longer usable");
    }

    private SqlAttempt beginAttempt(ApplyStrategy.Sql strategy, SchemaChange schemaChange) throws SQLException {
        ForeignKeys foreignKeys = StrategySelector.selectForeignKeys(strategy, schemaChange);
        dialect.getTransactions()
                .beginTransaction(foreignKeys, StrategySelector.selectWorkload(strategy, schemaChange));
        boolean mayMaskViolations = false;
        if (dialect.getTransactions().canMaskViolations()) {
            pollExternalWrites();
            mayMaskViolations = storedSchema != null
                    && (drift.mayHaveOrphans() || !local.orphanTables().isEmpty());
        }
        return new SqlAttempt(strategy, foreignKeys == ForeignKeys.ENFORCED && !mayMaskViolations);
    }

    /** Commits, and closes the pending changes that a migration has replaced, or has created in vain. */
    private void commitWork(TransactionWork work, WorkExecutor.Result result, RemovalCheck removalCheck)
            throws SQLException {
        try {
            removalCheck.checkRemovals();
            executor.writeChangeLog(state.commitCount() + 1);
            commitState(work, result);
        } catch (RemovalRefusedException e) {
            executor.invalidateBinding();
            throw e;
        } finally {
            for (LocalState candidate : List.of(work.previous(), result.state())) {
                if (candidate.pending() != local.pending()) {
                    candidate.pending().close();
                }
            }
        }
    }

    private void commitState(TransactionWork work, WorkExecutor.Result result) throws SQLException {
        StoredState next = createNextState(work, result.rowCountDelta());
        runOrInvalidate(() -> stateTables.writeState(state, next));
        try {
            dialect.getTransactions().commitTransaction();
        } catch (SQLException e) {
            // Only a constraint violation proves that the commit did not take effect.
            usable = dialect.classifyError(e).isCausedByRow();
            throw e;
        }
        recordCommit(work, next, result.state(), result.rowCountDelta());
        result.afterCommit().run();
        if (!local.schema().equals(work.previous().schema())) {
            pollAfterLongCommit();
        }
    }

    private void recordCommit(TransactionWork work, StoredState next, LocalState nextLocal, long rowCountDelta)
            throws SQLException {
        state = next;
        storedSchema = work.schema();
        local = nextLocal;
        dialect.getWriteMonitor().recordCommit();
        drift.addRowCount(rowCountDelta);
        local.pending().getResolvedCounts().forEach((table, count) -> resolvedCounts.merge(table, count, Long::sum));
        runOrInvalidate(local.pending()::commitTransaction);
    }

    /** Returns the failure of the rollback, if any. */
    private Optional<SQLException> rollbackWork() {
        try {
            dialect.getTransactions().rollbackTransaction();
            local.pending().rollbackTransaction();
            return Optional.empty();
        } catch (SQLException e) {
            usable = false;
            return Optional.of(e);
        }
    }

    private void endTransaction() throws SQLException {
        runOrInvalidate(dialect.getTransactions()::rollbackTransaction);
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
