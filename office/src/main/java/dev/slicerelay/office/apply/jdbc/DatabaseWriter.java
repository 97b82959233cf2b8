package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.KeyComparisons;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.RemovalRefusedException;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.Dialect.ErrorClass;
import dev.slicerelay.office.apply.dialect.Transactions.ForeignKeys;
import dev.slicerelay.office.apply.merge.MergeOutcome;
import dev.slicerelay.office.apply.merge.MergeRequest;
import dev.slicerelay.office.apply.merge.PageMerger;
import dev.slicerelay.office.apply.migration.OrphanedTables;
import dev.slicerelay.office.apply.rows.DeliveredRowReader;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.office.apply.rows.StateTables;
import dev.slicerelay.office.apply.rows.StateTables.StoredState;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlText;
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
import java.util.stream.IntStream;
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
    private final TableOrders tableOrders;
    private final MergeReporter mergeReporter = new MergeReporter();
    private final RetryPass retryPass = new RetryPass();
    private final Map<String, Long> resolvedCounts = new HashMap<>();
    private StoredState state;
    private @Nullable Schema storedSchema;
    private LocalState local;
    private Message.RemovalLimits removalLimits = Message.RemovalLimits.NONE;
    private boolean usable = true;
    private boolean mayBeDamaged;
    private boolean mayHaveChildIndexes = true;

    /** Takes ownership of {@code dialect}, unless it throws. */
    DatabaseWriter(Dialect dialect, String officeId, String sourceId, DriftMonitor drift, SizeThresholds thresholds)
            throws SQLException {
        this.dialect = dialect;
        this.drift = drift;
        stateTables = new StateTables(dialect);
        orphanedTables = new OrphanedTables(dialect);
        executor = new WorkExecutor(dialect, stateTables, drift);
        rowReader = new DeliveredRowReader(dialect);
        selector = new StrategySelector(dialect, thresholds.minMergedRowCount());
        tableOrders = new TableOrders(dialect, thresholds.minArrivalOrderRowCount());
        merger = new PageMerger(dialect, stateTables);
        dialect.getTransactions().beginTransaction();
        stateTables.claimDatabase(officeId, sourceId);
        state = stateTables.readState();
        storedSchema = stateTables.readSchema();
        local = LocalState.readState(dialect, stateTables);
        try {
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

    List<Long> listStubTableIds() {
        return local.pending().listStubTableIds();
    }

    List<Warning> listWarnings() throws SQLException {
        List<Warning> warnings = new ArrayList<>(local.listWarnings());
        warnings.addAll(dialect.getRowStatements().listValueWarnings(local.schema()));
        warnings.addAll(dialect.pollStorageWarnings());
        warnings.addAll(orphanedTables.pollWarnings(local.schema()));
        warnings.addAll(dialect.getUserTypes().listWarnings());
        warnings.addAll(mergeReporter.listWarnings());
        return warnings;
    }

    Map<String, Long> pollResolvedCounts() {
        Map<String, Long> counts = Map.copyOf(resolvedCounts);
        resolvedCounts.clear();
        return counts;
    }

    long getExceptionWriteCount() {
        return stateTables.getExceptionWriteCount();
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

    /** Changes the order in which tables are stored, where that is due. It follows a commit, so it does not throw. */
    void reviseTableOrders() {
        try {
            restoreKeyOrders();
        } catch (SQLException e) {
            LOG.warn("Cannot change the storage order of a table, will retry: {}", dialect.describeError(e));
        }
    }

    private void restoreKeyOrders() throws SQLException {
        if (tableOrders.isCatalogUnchecked()) {
            runOrInvalidate(() -> tableOrders.restoreKeyOrders(local.schema(), () -> {
                checkStorage();
                pollExternalWrites();
            }));
        }
    }

    void storeFreshness(Instant time) throws SQLException {
        try {
            dialect.getTransactions().beginTransaction();
            if (!dialect.getTransactions().hasConcurrentWriters()) {
                // The write monitor attributes the first commit after a poll to this connection.
                pollExternalWrites();
            }
            boolean hasWritten = stateTables.writeFreshness(time);
            dialect.getTransactions().commitTransaction();
            // The monitor would skip another connection's commit in place of one that has written nothing.
            if (hasWritten) {
                dialect.getWriteMonitor().recordCommit();
            }
        } catch (SQLException e) {
            LOG.info("Cannot update _slicerelay_freshness, will retry: {}", dialect.describeError(e));
            runOrInvalidate(dialect.getTransactions()::rollbackTransaction);
        }
    }

    void readDeliveredRows(int table, List<byte[]> keys, ObjIntConsumer<byte[]> consumer) throws SQLException {
        try {
            rowReader.readRows(local.schema(), local.pending(), table, keys, consumer);
        } finally {
            runOrInvalidate(dialect.getTransactions()::rollbackTransaction);
            runOrInvalidate(local.pending()::rollbackTransaction);
        }
    }

    OfficeDatabase.ExceptionPage readExceptions(long cursor, int limit) throws SQLException {
        if (storedSchema == null) {
            return new OfficeDatabase.ExceptionPage(List.of(), cursor, true);
        }
        try {
            return stateTables.readExceptionPage(local.schema(), cursor, limit);
        } finally {
            runOrInvalidate(dialect.getTransactions()::rollbackTransaction);
        }
    }

    void setKeyComparisons(KeyComparisons comparisons) {
        executor.setKeyComparisons(comparisons);
    }

    void setRemovalLimits(Message.RemovalLimits limits) {
        removalLimits = limits;
    }

    void applyDelivery(Schema schema, Supplier<Position> to, Iterable<Message.Chunk> chunks, long expectedRowCount)
            throws SQLException {
        checkStorage();
        if (storedSchema == null) {
            runOrInvalidate(() -> dialect.getTransactions().prepareStorage(expectedRowCount));
        }
        restoreKeyOrders();
        if (!schema.equals(storedSchema)) {
            executor.invalidateBinding();
            executor.setScatteredTables(
                    tableOrders.findScatteredTables(local.schema(), schema, chunks, expectedRowCount));
            runOrInvalidate(() -> dialect.getUserTypes().prepareTypes(local.schema(), schema));
        }
        TransactionWork work = new TransactionWork(
                schema,
                local,
                applier -> applier.applyChunks(chunks, expectedRowCount, drift.getRowCount()),
                to,
                true,
                chunks);
        try {
            indexChildren(work, expectedRowCount);
            switch (selector.selectStrategy(compareSchema(schema), expectedRowCount, drift.getRowCount())) {
                case ApplyStrategy.Sql strategy -> runWork(work, strategy);
                case ApplyStrategy.PageMerge(ApplyStrategy.Sql fallback) -> {
                    if (!tryMerge(work, chunks, expectedRowCount)) {
                        runWork(work, fallback);
                    }
                }
            }
        } finally {
            dropChildIndexes();
        }
    }

    /** In SQLite, an index would prevent an application's DROP COLUMN. It may follow a commit, so it does not throw. */
    private void dropChildIndexes() {
        if (!mayHaveChildIndexes || !isUsable() || dialect.getTransactions().hasConcurrentWriters()) {
            return;
        }
        try {
            runOrInvalidate(() -> {
                for (String name : dialect.getSession()
                        .queryList(
                                "SELECT name FROM sqlite_schema WHERE type = 'index' AND name GLOB ?",
                                result -> result.getString(1),
                                ChildIndexes.NAME_PREFIX + "*")) {
                    dialect.getTransactions().beginTransaction();
                    commitIndexChange("DROP INDEX IF EXISTS " + SqlText.quoteName(name));
                }
            });
            mayHaveChildIndexes = false;
        } catch (SQLException e) {
            LOG.warn("Reopening the office database after a failure to drop an index: {}", dialect.describeError(e));
        }
    }

    private void commitIndexChange(String statement) throws SQLException {
        if (dialect.getTransactions().hasConcurrentWriters()) {
            // Local writers queue behind the lock request.
            dialect.getSession().executeSql("SET LOCAL lock_timeout = '2s'");
        } else {
            pollExternalWrites();
        }
        dialect.getSession().executeSql(statement);
        dialect.getTransactions().commitTransaction();
        dialect.getWriteMonitor().recordCommit();
        executor.invalidateBinding();
    }

    /** Commits each of the {@link ChildIndexes} by itself, so that its table lock ends before {@code work} of {@code rowCount} rows. */
    private void indexChildren(TransactionWork work, long rowCount) throws SQLException {
        if (storedSchema == null
                || (work.schema().equals(storedSchema)
                        && (rowCount < ChildIndexes.MIN_SCAN_COUNT || executor.hasOnlyIndexedForeignKeys(rowCount)))) {
            return;
        }
        List<String> statements = List.of();
        try {
            LocalCatalog catalog = executor.findCatalog(dialect.readCatalogVersion());
            statements = new ChildIndexes(dialect, work, storedSchema.tables().size())
                    .listStatements(catalog == null ? dialect.readCatalog() : catalog);
        } catch (SQLException e) {
            LOG.debug("Cannot look for local foreign keys without an index", e);
        } finally {
            runOrInvalidate(dialect.getTransactions()::rollbackTransaction);
        }
        for (String statement : statements) {
            dialect.getTransactions().beginTransaction();
            try {
                mayHaveChildIndexes = true;
                commitIndexChange(statement);
                LOG.debug("Indexed a local foreign key: {}", statement);
            } catch (SQLException e) {
                LOG.warn("A local foreign key slows removals, and {} failed: {}", statement, dialect.describeError(e));
                runOrInvalidate(dialect.getTransactions()::rollbackTransaction);
            }
        }
    }

    /** Throws until the storage has passed a check, if it was changed while the office was stopped or a merge has found it invalid. */
    private void checkStorage() throws SQLException {
        mayBeDamaged |= merger.pollFormatError();
        if (mayBeDamaged) {
            dialect.checkWritableStorage();
            mayBeDamaged = false;
        }
    }

    /** Returns false, with nothing changed, if the delivery needs SQL. */
    private boolean tryMerge(TransactionWork work, Iterable<Message.Chunk> chunks, long rowCount) throws SQLException {
        SchemaChange schemaChange = compareSchema(work.schema());
        if (schemaChange == SchemaChange.MIGRATION) {
            mergeReporter.reportSchemaChange(rowCount);
            return false;
        }
        if (!isMergeWithinRemovalLimits()) {
            return false;
        }
        boolean isFirstLoad = schemaChange == SchemaChange.FIRST_SCHEMA;
        long startNanos = System.nanoTime();
        MergeRequest request = new MergeRequest(
                isFirstLoad ? work.schema() : local.schema(),
                local.pending(),
                chunks,
                state,
                rowCountDelta -> createNextState(work, rowCountDelta),
                executor::findCatalog,
                this::pollExternalWrites,
                isFirstLoad ? () -> executor.createEmptyTables(work) : null);
        return switch (merger.mergeDelivery(request)) {
            case MergeOutcome.Declined(String reason) -> {
                mergeReporter.reportDecline(rowCount, reason);
                yield false;
            }
            case MergeOutcome.Merged(StoredState next, long rowCountDelta) -> {
                state = next;
                drift.addRowCount(rowCountDelta);
                if (isFirstLoad) {
                    storedSchema = work.schema();
                    local = new LocalState(storedSchema, new PendingChanges(storedSchema), List.of());
                    drift.recordNoOrphans();
                    work.previous().pending().close();
                }
                dialect.getWriteMonitor().recordCommit();
                pollAfterLongCommit();
                mergeReporter.reportMerge(rowCount, System.nanoTime() - startNanos);
                yield true;
            }
        };
    }

    private boolean isMergeWithinRemovalLimits() throws SQLException {
        if (storedSchema == null || removalLimits.limits().isEmpty()) {
            return true;
        }
        try {
            return RemovalCheck.allowsMerge(dialect, executor, storedSchema, removalLimits);
        } finally {
            runOrInvalidate(dialect.getTransactions()::rollbackTransaction);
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
        indexChildren(work, getExceptionCount(ExceptionEntry.State.RETAINED));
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
                SqlAttempt attempt = beginAttempt(strategy, compareSchema(work.schema()));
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
                SqlAction attachChildren = dialect.detachInheritanceChildren(listChangedTables(work));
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

    /** Returns the tables, as stored, that {@code work} delivers with another definition. */
    private List<Table> listChangedTables(TransactionWork work) {
        if (compareSchema(work.schema()) != SchemaChange.MIGRATION) {
            return List.of();
        }
        Schema previous = work.previous().schema();
        SchemaDiff diff = SchemaDiff.between(previous, work.schema());
        return IntStream.range(0, previous.tables().size())
                .filter(index -> diff.getNextIndex(index) != SchemaDiff.ABSENT)
                .mapToObj(previous::getTable)
                .filter(table -> !work.schema().tables().contains(table))
                .toList();
    }

    private SqlAttempt beginAttempt(ApplyStrategy.Sql strategy, SchemaChange schemaChange) throws SQLException {
        boolean isBulk = strategy instanceof ApplyStrategy.Bulk;
        // A migration may rebuild a table by dropping it, which would cascade.
        ForeignKeys foreignKeys =
                isBulk || schemaChange == SchemaChange.MIGRATION ? ForeignKeys.SUSPENDED : ForeignKeys.ENFORCED;
        if (strategy == ApplyStrategy.Isolating.ORPHAN_SCAN) {
            foreignKeys = ForeignKeys.SCANNED;
        }
        boolean isFirstLoad = strategy instanceof ApplyStrategy.Direct && schemaChange == SchemaChange.FIRST_SCHEMA;
        dialect.getTransactions().beginTransaction(foreignKeys, isBulk || isFirstLoad);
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
        state = next;
        storedSchema = work.schema();
        local = result.state();
        dialect.getWriteMonitor().recordCommit();
        drift.addRowCount(result.rowCountDelta());
        local.pending().getResolvedCounts().forEach((table, count) -> resolvedCounts.merge(table, count, Long::sum));
        runOrInvalidate(local.pending()::commitTransaction);
        result.afterCommit().run();
        if (!local.schema().equals(work.previous().schema())) {
            pollAfterLongCommit();
        }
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
