package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.DeliveredKeys;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.changelog.ChangeLog;
import dev.slicerelay.office.apply.changelog.ChangeRecorder;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.migration.KeyMigration;
import dev.slicerelay.office.apply.migration.Migration;
import dev.slicerelay.office.apply.migration.ReferenceChanges;
import dev.slicerelay.office.apply.migration.TableRemovals;
import dev.slicerelay.office.apply.migration.UpdatedKeys;
import dev.slicerelay.office.apply.outbox.OutboxObjects;
import dev.slicerelay.office.apply.rows.ChangeApplier;
import dev.slicerelay.office.apply.rows.ChangeWriter;
import dev.slicerelay.office.apply.rows.ExceptionMigration;
import dev.slicerelay.office.apply.rows.KeyUpdater;
import dev.slicerelay.office.apply.rows.OrphanEvictor;
import dev.slicerelay.office.apply.rows.OrphanTable;
import dev.slicerelay.office.apply.rows.OutdatedLabels;
import dev.slicerelay.office.apply.rows.OutdatedReferences;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.office.apply.rows.StateTables;
import dev.slicerelay.office.apply.rows.UnconvertedValues;
import dev.slicerelay.office.apply.rows.UnkeyedRows;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.strategy.ApplyStrategy;
import dev.slicerelay.office.apply.strategy.SqlAttempt;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes a {@link TransactionWork} inside the open transaction of a {@link DatabaseWriter}. It caches the binding of the
 * schema to the catalog, and migrates first if either has changed. Not thread-safe.
 */
final class WorkExecutor {
    private static final Logger LOG = LoggerFactory.getLogger(WorkExecutor.class);

    /** Up to this size, a delivery does not ask a database server whether a local foreign key has just been added. */
    private static final int MAX_LIVE_ROW_COUNT = 1000;

    private final Dialect dialect;
    private final StateTables stateTables;
    private final DriftMonitor drift;
    private final UnkeyedRowList unkeyedRows;
    private final ChangeLog changeLog;

    /** The stored schema bound to the catalog at {@link #catalogVersion}, or null. */
    private @Nullable BoundSchema boundSchema;

    /** The last binding in which every foreign key was found to have an index. */
    private @Nullable BoundSchema indexedSchema;

    private Set<Long> scatteredTableIds = Set.of();
    private ChangeRecorder recorder = ChangeRecorder.NONE;
    private long catalogVersion;
    private boolean mayHaveUnconvertedValues;
    private boolean isPlanning;
    private List<String> schemaProblems = List.of();

    /**
     * Uncommitted work. The caller runs {@code afterCommit} once the commit has succeeded. If {@code state} has new pending
     * changes, the caller closes them or the previous ones.
     */
    record Result(LocalState state, long rowCountDelta, Runnable afterCommit) {}

    WorkExecutor(Dialect dialect, StateTables stateTables, DriftMonitor drift, ChangeLog changeLog) {
        this.dialect = dialect;
        this.stateTables = stateTables;
        this.drift = drift;
        unkeyedRows = new UnkeyedRowList(dialect);
        this.changeLog = changeLog;
    }

    /** Returns whether the last migration could not create some index, trigger or primary key. */
    boolean hasSchemaProblems() {
        return !schemaProblems.isEmpty() || unkeyedRows.hasTables();
    }

    /** Returns the cached catalog if it is that of {@code version}, and otherwise null. */
    @Nullable
    LocalCatalog findCatalog(long version) {
        return boundSchema != null && version == catalogVersion ? boundSchema.getCatalog() : null;
    }

    /** Returns whether the cached catalog shows that {@code rowCount} changes need no {@link ChildIndexes}. It begins no transaction. */
    boolean hasOnlyIndexedForeignKeys(long rowCount) throws SQLException {
        BoundSchema bound = boundSchema;
        if (bound == null
                || (dialect.getTransactions().hasConcurrentWriters()
                        ? rowCount > MAX_LIVE_ROW_COUNT
                        : dialect.readCatalogVersion() != catalogVersion)) {
            return false;
        }
        if (bound != indexedSchema && ChildIndexes.hasOnlyIndexedKeys(dialect, bound.getSchema(), bound.getCatalog())) {
            indexedSchema = bound;
        }
        return bound == indexedSchema;
    }

    UnkeyedRowList getUnkeyedRows() {
        return unkeyedRows;
    }

    /** Returns whether {@code work} is a retry that may give a table its primary key back. */
    boolean mayRebuildTable(TransactionWork work) {
        return !work.isDelivery() && unkeyedRows.hasTables();
    }

    /** Returns whether {@code work} may update a key in place, after which each of its rows must be checked. No transaction may be open. */
    boolean updatesKeys(TransactionWork work) throws SQLException {
        if (work.keys().listTables().isEmpty()) {
            return unkeyedRows.hasTables();
        }
        try {
            LocalCatalog catalog = findCatalog(dialect.readCatalogVersion());
            return unkeyedRows.hasTables()
                    || createUpdatedKeys(work)
                            .concernsLocalData(catalog == null ? dialect.readCatalog() : catalog, work.schema());
        } finally {
            if (dialect.getTransactions().hasConcurrentWriters()) {
                dialect.getTransactions().rollbackTransaction();
            }
        }
    }

    private UpdatedKeys createUpdatedKeys(TransactionWork work) {
        return new UpdatedKeys(
                dialect, work.keys(), work.chunks(), work.previous().schema());
    }

    /** Runs the action of {@code work} between the updates of keys and their corrections. */
    private void applyChanges(
            TransactionWork work,
            SqlAttempt attempt,
            BoundSchema bound,
            PendingChanges pending,
            ChangeApplier applier,
            @Nullable KeyMigration keys)
            throws SQLException {
        if (!(attempt.strategy() instanceof ApplyStrategy.Isolating)
                || (work.keys().listTables().isEmpty()
                        && !unkeyedRows.hasTables()
                        && (keys == null || !keys.hasReplacedKeys()))) {
            work.action().accept(applier);
            return;
        }
        for (UnkeyedRows rows : UnkeyedRows.listTables(dialect, bound)) {
            if (rows.restoreKeys(work.chunks())) {
                recorder.addWholeTable(rows.getTable().getTable());
                continueAfterDdl(bound, attempt);
            }
        }
        KeyUpdater updater = new KeyUpdater(
                dialect, bound, pending, applier.getWriter(), work.chunks(), () -> continueAfterDdl(bound, attempt));
        createUpdatedKeys(work).updateKeys(bound, updater, pending, keys);
        work.action().accept(applier);
        updater.scanCorrections(applier::applyCheckedChunk);
        // The updates of keys, and their cascades, have bypassed the writer.
        recorder.addChunks(bound.getSchema(), work.chunks(), pending::hasChange);
        bound.getSchema().foreignKeys().stream()
                .filter(key -> work.keys().listTables().contains(key.parentTable())
                        && pending.listTables().contains(key.childTable()))
                .forEach(key -> recorder.addWholeTable(bound.getSchema().getTable(key.childTable())));
    }

    /** A suspension of triggers changes the catalog, and defers all constraints. */
    private void continueAfterDdl(BoundSchema bound, SqlAttempt attempt) throws SQLException {
        catalogVersion = dialect.readCatalogVersion();
        if (attempt.strategy() != ApplyStrategy.Isolating.SAVEPOINTS
                && dialect.getTransactions().canDeferLocalConstraints()) {
            dialect.getTransactions().makeLocalConstraintsImmediate(bound).run();
        }
    }

    /** Names the tables that a later migration creates in arrival order. */
    void setScatteredTables(Set<Long> tableIds) {
        scatteredTableIds = tableIds;
    }

    ChangeLog getChangeLog() {
        return changeLog;
    }

    /** Follows {@link #executeWork}, and records that a page merge has written the rows of {@code delivery} other than {@code sqlRows}. */
    void recordChunks(TransactionWork delivery, ChangeRecorder.KeyFilter sqlRows) throws SQLException {
        recorder.addChunks(delivery.schema(), delivery.chunks(), sqlRows);
    }

    /** Follows {@link #executeWork}, whose transaction will be commit {@code commitCount}. */
    void writeChangeLog(long commitCount) throws SQLException {
        changeLog.writeEntries(recorder, commitCount);
        recorder = ChangeRecorder.NONE;
    }

    /** Makes the next work read the catalog and migrate. */
    void invalidateBinding() {
        boundSchema = null;
    }

    /** Returns nothing if the work needs no commit. */
    Optional<Result> executeWork(TransactionWork work, SqlAttempt attempt, @Nullable Schema storedSchema)
            throws SQLException {
        recorder = changeLog.createRecorder(storedSchema, work.schema());
        BoundSchema bound = boundSchema;
        if (bound == null
                || !work.schema().equals(storedSchema)
                || (!assumesSameCatalog(attempt) && dialect.readCatalogVersion() != catalogVersion)
                || unkeyedRows.hasTables()) {
            return Optional.of(executeWithMigration(work, attempt, storedSchema));
        }
        LocalState previous = work.previous();
        ChangeApplier applier = new ChangeApplier(dialect, bound, previous.pending(), attempt, () -> {});
        applier.getWriter().setRecorder(recorder);
        applyChanges(work, attempt, bound, previous.pending(), applier, null);
        finishChanges(applier);
        boolean changedExceptions = saveExceptions(previous.pending(), bound, applier.getWriter());
        if (changedExceptions) {
            pruneUnconvertedValues(bound);
        }
        LocalState next = pruneOrphans(previous, previous.orphanTables(), bound, applier.getWriter());
        if (!changedExceptions && next.equals(previous) && !work.isDelivery()) {
            return Optional.empty();
        }
        // Rebuilding an index changes the version but no definition.
        long nextCatalogVersion =
                attempt.strategy() instanceof ApplyStrategy.Bulk ? dialect.readCatalogVersion() : catalogVersion;
        return Optional.of(
                new Result(next, applier.getWriter().getRowCountDelta(), () -> catalogVersion = nextCatalogVersion));
    }

    /** Returns whether the version is read only after the writes, which saves a round trip. The fallback reads it first. */
    boolean assumesSameCatalog(SqlAttempt attempt) {
        return attempt.strategy() instanceof ApplyStrategy.Direct
                && attempt.trustsForeignKeys()
                && dialect.getTransactions().hasConcurrentWriters();
    }

    /**
     * Runs the migration of {@code delivery} without its rows, in a transaction that the caller must roll back. The caller must also close
     * the pending changes of the result.
     */
    LocalState planMigration(TransactionWork delivery, @Nullable Schema storedSchema) throws SQLException {
        TransactionWork work =
                new TransactionWork(delivery.schema(), delivery.previous(), _ -> {}, delivery.to(), true);
        recorder = ChangeRecorder.NONE;
        isPlanning = true;
        try {
            LocalState state = executeWithMigration(
                            work, new SqlAttempt(new ApplyStrategy.Direct(false), storedSchema == null), storedSchema)
                    .state();
            state.pending().commitTransaction();
            return state;
        } finally {
            isPlanning = false;
        }
    }

    private Result executeWithMigration(TransactionWork work, SqlAttempt attempt, @Nullable Schema storedSchema)
            throws SQLException {
        boundSchema = null;
        catalogVersion = dialect.readCatalogVersion();
        LocalState previous = work.previous();
        boolean sameSchema = work.schema().equals(storedSchema);
        OutboxObjects outbox = new OutboxObjects(dialect, storedSchema, work.schema());
        outbox.detachViews();
        int replicatedCount = storedSchema == null ? 0 : storedSchema.tables().size();
        TableRemovals removals =
                new TableRemovals(dialect, previous.schema(), replicatedCount, work.schema(), !sameSchema);
        LocalState state = storeSchema(previous, work.schema(), removals, sameSchema);
        Result result = null;
        try (KeyMigration keys = new KeyMigration(
                dialect,
                work.chunks(),
                work.keys(),
                previous.pending(),
                attempt.strategy() instanceof ApplyStrategy.Isolating)) {
            Migration migration =
                    new Migration(dialect, storedSchema == null ? null : previous.schema(), removals, keys);
            Result migrated = runMigration(migration, keys, work, attempt, state, storedSchema);
            result = removals.listBlockableTables().isEmpty()
                    ? migrated
                    : new Result(
                            dropEmptiedTables(migrated.state(), work.schema()),
                            migrated.rowCountDelta(),
                            migrated.afterCommit());
            outbox.updateObjects();
            return result;
        } finally {
            if (state.pending() != previous.pending()
                    && (result == null || state.pending() != result.state().pending())) {
                state.pending().close();
            }
        }
    }

    /** Returns {@code previous} if neither the delivered schema nor the local one changes. */
    private LocalState storeSchema(LocalState previous, Schema delivered, TableRemovals removals, boolean sameSchema)
            throws SQLException {
        if (sameSchema && removals.getLocalSchema().equals(previous.schema())) {
            return previous;
        }
        // After a schema change, the orphans of replicated tables are looked for again.
        Map<Integer, Integer> keptTables = new TreeMap<>(removals.getRetiredIndexes());
        for (int table = 0; sameSchema && table < delivered.tables().size(); table++) {
            keptTables.put(table, table);
        }
        Map<Integer, Integer> exceptionTables = new TreeMap<>(keptTables);
        exceptionTables.putAll(
                new ExceptionMigration(stateTables, previous.schema(), removals.getReplicatedCount(), delivered)
                        .convertExceptions());
        stateTables.replaceSchema(delivered, removals.getLocalSchema(), exceptionTables, keptTables);
        return LocalState.readState(dialect, stateTables);
    }

    private Result runMigration(
            Migration migration,
            KeyMigration keys,
            TransactionWork work,
            SqlAttempt attempt,
            LocalState state,
            @Nullable Schema storedSchema)
            throws SQLException {
        boolean sameSchema = work.schema().equals(storedSchema);

        BoundSchema bound = prepareTables(migration, sameSchema);
        ChangeApplier applier =
                new ChangeApplier(dialect, bound, state.pending(), attempt, migration::createPostponedIndexes);
        ChangeWriter writer = applier.getWriter();
        writer.setRecorder(recorder);

        if (!sameSchema) {
            migration.scanChanges(bound, state.pending(), applier::applyCheckedChunk);
        }
        // A retry step reads the previous pending changes.
        if (work.isDelivery() || state.equals(work.previous())) {
            applyChanges(work, attempt, bound, state.pending(), applier, keys);
        }
        if (!sameSchema) {
            keys.scanDeletes(
                    bound,
                    new OutdatedReferences(
                            dialect, bound, state.pending(), writer, () -> continueAfterDdl(bound, attempt)),
                    applier::applyCheckedChunk);
            ReferenceChanges references = migration.getReferenceChanges();
            if (references.hasRemovedKeys()) {
                state.pending().queueWaitingChanges();
            }
            applier.finishChanges();
            migration.createPostponedIndexes();
            List<ForeignKey> uncheckedKeys =
                    references.listSuspectKeys(work.previous().orphanTables());
            new OrphanEvictor(dialect, bound, state.pending(), writer, uncheckedKeys)
                    .evictOrphans(migration.getUnconvertedValues());
        }
        boolean altersTables = !sameSchema || !work.isDelivery();
        int unkeyedCount = altersTables ? applier.deleteUnkeyedRows(keys::hasReplacedKeys) : 0;
        finishChanges(applier);
        if (!sameSchema) {
            new OutdatedLabels(dialect, state.pending(), writer)
                    .renameLabels(work.previous().schema(), bound);
        }
        migration.finishTables();
        saveMigratedExceptions(migration, state.pending(), bound, writer);
        LocalState next = pruneOrphans(state, new OrphanTable(dialect).readTables(), bound, writer);
        Runnable unkeyedRowsUpdate = unkeyedRows.finishWork(bound, altersTables);
        boolean hasRetiredTables = !work.previous().schema().equals(storedSchema)
                || !state.schema().equals(work.schema());
        boolean needsRecount = !isPlanning && (migration.mayHaveChangedRowCount() || (!sameSchema && hasRetiredTables));
        long rowCount = needsRecount ? countRows(work.schema()) : 0;
        return new Result(
                next, needsRecount ? rowCount - drift.getRowCount() : writer.getRowCountDelta() - unkeyedCount, () -> {
                    unkeyedRowsUpdate.run();
                    if (needsRecount) {
                        drift.setRowCount(rowCount);
                    }
                    recordMigration(migration, storedSchema == null);
                    boundSchema = migration.isBindingCurrent()
                                    && UnkeyedRows.listTables(dialect, bound).isEmpty()
                                    && (sameSchema || !hasRetiredTables)
                            ? bound
                            : null;
                });
    }

    /** Runs the steps of a migration that precede its row changes. */
    private BoundSchema prepareTables(Migration migration, boolean sameSchema) throws SQLException {
        BoundSchema bound = migration.prepareTables(table -> scatteredTableIds.contains(table.id()));
        if (isPlanning && migration.hasRestoredObjects()) {
            throw new RejectedWriteException("a table or column has been dropped by hand");
        }
        if (!sameSchema) {
            dialect.getUserTypes().renameLabels(bound);
        }

        if (migration.hasChangedCatalog()) {
            catalogVersion = dialect.readCatalogVersion();
        }

        return bound;
    }

    private void saveMigratedExceptions(
            Migration migration, PendingChanges pending, BoundSchema bound, ChangeWriter writer) throws SQLException {
        migration.getUnconvertedValues().saveEntries(dialect, bound, pending, writer);
        mayHaveUnconvertedValues = UnconvertedValues.hasEntries(dialect);
        saveExceptions(pending, bound, writer);
        pruneUnconvertedValues(bound);
    }

    /** Drops the tables that were retired only because a row might have stayed in them. */
    private LocalState dropEmptiedTables(LocalState state, Schema delivered) throws SQLException {
        TableRemovals removals =
                new TableRemovals(dialect, state.schema(), delivered.tables().size(), delivered, true);
        try (KeyMigration keys = new KeyMigration(dialect, List.of(), new DeliveredKeys(), state.pending(), true)) {
            new Migration(dialect, state.schema(), removals, keys).prepareTables(_ -> false);
        }
        return storeSchema(state, delivered, removals, true);
    }

    /** Returns {@code state} with those of {@code tables} that still have an orphan. */
    private LocalState pruneOrphans(LocalState state, List<Integer> tables, BoundSchema bound, ChangeWriter writer)
            throws SQLException {
        List<Integer> remaining = new ArrayList<>();
        for (int table : tables) {
            if (new OrphanTable(dialect).pruneEntries(bound, state.pending(), writer, table)) {
                remaining.add(table);
            }
        }
        return new LocalState(state.schema(), state.pending(), remaining);
    }

    private void pruneUnconvertedValues(BoundSchema bound) throws SQLException {
        if (mayHaveUnconvertedValues) {
            UnconvertedValues.pruneEntries(dialect, bound.getSchema());
        }
    }

    private long countRows(Schema schema) throws SQLException {
        long count = stateTables.countRetiredRows(schema);
        for (Table table : schema.tables()) {
            count += dialect.getSession()
                    .queryLong("SELECT count(*) FROM " + dialect.readRowSource(dialect.getTableName(table)));
        }
        return count;
    }

    private void recordMigration(Migration migration, boolean isFirstSchema) {
        if (isFirstSchema) {
            drift.recordNoOrphans();
        } else if (migration.hasRestoredObjects() || migration.hasUnconvertedRows()) {
            drift.recordExternalWrite();
        }
        if (!migration.getProblems().isEmpty() && !migration.getProblems().equals(schemaProblems)) {
            LOG.warn("Some indexes or triggers cannot be created yet: {}", migration.getProblems());
        }
        schemaProblems = migration.getProblems();
    }

    private void finishChanges(ChangeApplier applier) throws SQLException {
        applier.finishChanges();
        // A cascading foreign key that was added after the catalog was read has not been checked.
        if (dialect.getTransactions().hasConcurrentWriters() && dialect.readCatalogVersion() != catalogVersion) {
            throw new RejectedWriteException("the office database's constraints changed during the transaction");
        }
    }

    private boolean saveExceptions(PendingChanges pending, BoundSchema bound, ChangeWriter writer) throws SQLException {
        return pending.isInTransaction()
                && pending.saveChanges(
                        stateTables,
                        changes -> writer.readStoredSizes(bound.getTable(changes.getFirst().table), changes));
    }
}
