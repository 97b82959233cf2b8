package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.Dialect.ErrorClass;
import dev.slicerelay.office.apply.migration.Migration;
import dev.slicerelay.office.apply.rows.ApplyMode;
import dev.slicerelay.office.apply.rows.BulkLoad;
import dev.slicerelay.office.apply.rows.Change;
import dev.slicerelay.office.apply.rows.ChangeApplier;
import dev.slicerelay.office.apply.rows.ChangeWriter;
import dev.slicerelay.office.apply.rows.OrphanEvictor;
import dev.slicerelay.office.apply.rows.PendingChanges;
import dev.slicerelay.office.apply.rows.StateTables;
import dev.slicerelay.office.apply.rows.StateTables.StoredState;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.protocol.Message;
import java.sql.SQLException;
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

    private final Dialect dialect;
    private final StateTables stateTables;
    private final DriftMonitor drift;
    private StoredState state;
    private @Nullable Schema storedSchema;
    private PendingChanges pending;
    /** The stored schema bound to the catalog at {@link #catalogVersion}, or null. */
    private @Nullable BoundSchema boundSchema;

    private long catalogVersion;
    private List<String> schemaProblems = List.of();
    private int retryCursor;
    private boolean usable = true;

    /** What one transaction does. It commits even without any effect on rows or exceptions if {@code isDelivery}. */
    private record Work(
            Schema schema,
            PendingChanges pending,
            SqlConsumer<ChangeApplier> action,
            Supplier<Position> to,
            boolean isDelivery) {}

    /** Takes ownership of {@code dialect}, unless it throws. */
    DatabaseWriter(Dialect dialect, String officeId, String sourceId, DriftMonitor drift) throws SQLException {
        this.dialect = dialect;
        this.drift = drift;
        stateTables = new StateTables(dialect);
        dialect.beginTransaction(false);
        stateTables.claimDatabase(officeId, sourceId);
        state = stateTables.readState();
        storedSchema = stateTables.readSchema();
        PendingChanges loaded =
                new PendingChanges(storedSchema == null ? new Schema(0, List.of(), List.of()) : storedSchema);
        try {
            stateTables.scanExceptions(change -> loaded.putChange(change, PendingChanges.Phase.SAVED));
            loaded.commitTransaction();
            dialect.commitTransaction();
        } catch (SQLException e) {
            loaded.close();
            throw e;
        }
        pending = loaded;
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
        return pending.getCommittedCount(exceptionState);
    }

    List<Integer> listExceptionTables() {
        return pending.listTables();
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
            return stateTables.readExceptionPage(storedSchema, cursor, limit);
        } finally {
            runOrInvalidate(dialect::rollbackTransaction);
        }
    }

    void applyDelivery(Schema schema, Supplier<Position> to, Iterable<Message.Chunk> chunks, long expectedRowCount)
            throws SQLException {
        PendingChanges previous = pending;
        boolean sameSchema = schema.equals(storedSchema);
        PendingChanges next = sameSchema ? previous : new PendingChanges(schema);
        try {
            runWork(
                    new Work(
                            schema,
                            next,
                            applier -> applier.applyChunks(chunks, expectedRowCount, drift.getRowCount()),
                            to,
                            true),
                    selectMode(sameSchema, expectedRowCount));
        } finally {
            if (!sameSchema) {
                (schema.equals(storedSchema) ? previous : next).close();
            }
        }
    }

    private ApplyMode selectMode(boolean sameSchema, long expectedRowCount) throws SQLException {
        if (!sameSchema) {
            return storedSchema == null ? ApplyMode.DIRECT : ApplyMode.CHECKED;
        }
        return BulkLoad.shouldUseBulkMode(expectedRowCount, drift.getRowCount()) && dialect.allowsBulkMode()
                ? ApplyMode.BULK
                : ApplyMode.DIRECT;
    }

    /**
     * Retries one batch of definitely blocked changes. The last step of a pass retries all others as one group. Changes
     * that wait for another one are not tried until that one is. Returns whether the pass has more steps.
     */
    boolean retryExceptions() throws SQLException {
        if (storedSchema == null || (pending.listTables().isEmpty() && schemaProblems.isEmpty())) {
            retryCursor = 0;
            return false;
        }
        if (!schemaProblems.isEmpty()) {
            boundSchema = null;
        }
        int cursor = retryCursor;
        runWork(
                new Work(
                        storedSchema,
                        pending,
                        applier -> {
                            List<Change> roots = pending.readDefiniteRoots(cursor);
                            retryCursor = roots.isEmpty() ? 0 : roots.getLast().getId();
                            if (roots.isEmpty()) {
                                pending.queueIndefiniteRoots();
                            }
                            applier.retryChanges(roots);
                        },
                        state::position,
                        false),
                ApplyMode.CHECKED);
        return retryCursor != 0;
    }

    private void runWork(Work work, ApplyMode firstMode) throws SQLException {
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
                if (mode == ApplyMode.SCANNED) {
                    dialect.scanForOrphansAtCommit();
                }
                if (dialect.canMaskViolations()) {
                    pollExternalWrites();
                    mode = mode == ApplyMode.DIRECT && storedSchema != null && drift.mayHaveOrphans()
                            ? ApplyMode.CHECKED
                            : mode;
                }
                committed = attemptWork(work, mode);
                return;
            } catch (SQLException e) {
                ApplyMode fallback = mode.getFallback();
                ErrorClass errorClass = dialect.classifyError(e);
                if (fallback == null
                        || !(errorClass.isCausedByRow()
                                || (errorClass == ErrorClass.STATEMENT && assumesSameCatalog(mode)))) {
                    boundSchema = null;
                    throw e;
                }
                LOG.debug("Repeating a transaction that failed in mode {}", mode, e);
                mode = fallback;
                lastFailure = e;
            } finally {
                if (!committed) {
                    lastFailure = rollbackWork(work).orElse(lastFailure);
                }
            }
        }
        throw lastFailure != null ? lastFailure : new SQLException("the connection is no longer usable");
    }

    /** Returns whether the version is read only after the writes, which saves a round trip. The fallback reads it first. */
    private boolean assumesSameCatalog(ApplyMode mode) {
        return mode == ApplyMode.DIRECT && dialect.hasConcurrentWriters();
    }

    /** Returns whether it committed. */
    private boolean attemptWork(Work work, ApplyMode mode) throws SQLException {
        boolean sameSchema = work.schema().equals(storedSchema);
        BoundSchema bound = boundSchema;
        if (bound == null
                || !sameSchema
                || (!assumesSameCatalog(mode) && dialect.readCatalogVersion() != catalogVersion)) {
            attemptWithMigration(work, mode, sameSchema);
            return true;
        }
        ChangeApplier applier = new ChangeApplier(dialect, bound, work.pending(), mode, () -> {});
        applyRows(work, applier);
        if (!saveExceptions(work, bound, applier.getWriter()) && !work.isDelivery()) {
            return false;
        }
        // Rebuilding an index changes the version but no definition.
        long nextCatalogVersion = mode == ApplyMode.BULK ? dialect.readCatalogVersion() : catalogVersion;
        commitWork(work, applier.getWriter().getRowCountDelta());
        catalogVersion = nextCatalogVersion;
        return true;
    }

    private void attemptWithMigration(Work work, ApplyMode mode, boolean sameSchema) throws SQLException {
        boundSchema = null;
        boolean isFirstSchema = storedSchema == null;
        if (!sameSchema) {
            stateTables.replaceSchema(work.schema());
        }
        catalogVersion = dialect.readCatalogVersion();
        Migration migration = new Migration(dialect, storedSchema, work.schema());
        BoundSchema bound = migration.prepareTables();
        if (migration.hasChangedCatalog()) {
            catalogVersion = dialect.readCatalogVersion();
        }
        ChangeApplier applier =
                new ChangeApplier(dialect, bound, work.pending(), mode, migration::createPostponedIndexes);
        applyRows(work, applier);
        if (!sameSchema) {
            new OrphanEvictor(dialect, bound, work.pending(), applier.getWriter())
                    .evictOrphans(migration.listUncheckedKeys());
        }
        migration.finishTables();
        saveExceptions(work, bound, applier.getWriter());
        boolean needsRecount = migration.mayHaveChangedRowCount();
        long rowCount = needsRecount ? migration.countRows() : 0;
        commitWork(
                work,
                needsRecount
                        ? rowCount - drift.getRowCount()
                        : applier.getWriter().getRowCountDelta());
        if (needsRecount) {
            drift.setRowCount(rowCount);
        }
        if (isFirstSchema) {
            drift.recordNoOrphans();
        } else if (migration.hasRestoredObjects()) {
            drift.recordExternalWrite();
        }
        if (!migration.getProblems().isEmpty() && !migration.getProblems().equals(schemaProblems)) {
            LOG.warn("Some indexes or triggers cannot be created yet: {}", migration.getProblems());
        }
        schemaProblems = migration.getProblems();
        boundSchema = migration.hasChangedCatalog() ? null : bound;
    }

    private void applyRows(Work work, ChangeApplier applier) throws SQLException {
        work.action().accept(applier);
        applier.finishChanges();
        // A cascading foreign key that was added after the catalog was read has not been checked.
        if (dialect.hasConcurrentWriters() && dialect.readCatalogVersion() != catalogVersion) {
            throw new RejectedWriteException("the office database's constraints changed during the transaction");
        }
    }

    private boolean saveExceptions(Work work, BoundSchema bound, ChangeWriter writer) throws SQLException {
        return work.pending().isInTransaction()
                && work.pending()
                        .saveChanges(
                                stateTables,
                                changes -> writer.readStoredSizes(bound.getTable(changes.getFirst().table), changes));
    }

    private void commitWork(Work work, long rowCountDelta) throws SQLException {
        StoredState next =
                new StoredState(work.to().get(), drift.getRowCount() + rowCountDelta, state.commitCount() + 1);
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
        pending = work.pending();
        drift.addRowCount(rowCountDelta);
        runOrInvalidate(pending::commitTransaction);
    }

    /** Returns the failure of the rollback, if any. */
    private Optional<SQLException> rollbackWork(Work work) {
        try {
            dialect.rollbackTransaction();
            work.pending().rollbackTransaction();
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
            pending.close();
        }
    }
}
