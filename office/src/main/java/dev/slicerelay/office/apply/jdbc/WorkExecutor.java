package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.migration.Migration;
import dev.slicerelay.office.apply.rows.ApplyMode;
import dev.slicerelay.office.apply.rows.ChangeApplier;
import dev.slicerelay.office.apply.rows.ChangeWriter;
import dev.slicerelay.office.apply.rows.OrphanEvictor;
import dev.slicerelay.office.apply.rows.StateTables;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes a {@link TransactionWork} inside the open transaction of a {@link DatabaseWriter}. It caches the binding of the
 * schema to the catalog, and migrates first if either has changed. Not thread-safe.
 */
final class WorkExecutor {
    private static final Logger LOG = LoggerFactory.getLogger(WorkExecutor.class);

    private final Dialect dialect;
    private final StateTables stateTables;
    private final DriftMonitor drift;

    /** The stored schema bound to the catalog at {@link #catalogVersion}, or null. */
    private @Nullable BoundSchema boundSchema;

    private long catalogVersion;
    private List<String> schemaProblems = List.of();

    /** Uncommitted work. The caller runs {@code afterCommit} once the commit has succeeded. */
    record Result(long rowCountDelta, Runnable afterCommit) {}

    WorkExecutor(Dialect dialect, StateTables stateTables, DriftMonitor drift) {
        this.dialect = dialect;
        this.stateTables = stateTables;
        this.drift = drift;
    }

    /** Returns whether the last migration could not create some index or trigger. */
    boolean hasSchemaProblems() {
        return !schemaProblems.isEmpty();
    }

    /** Makes the next work read the catalog and migrate. */
    void invalidateBinding() {
        boundSchema = null;
    }

    /** Returns nothing if the work needs no commit. */
    Optional<Result> executeWork(TransactionWork work, ApplyMode mode, @Nullable Schema storedSchema)
            throws SQLException {
        BoundSchema bound = boundSchema;
        if (bound == null
                || !work.schema().equals(storedSchema)
                || (!assumesSameCatalog(mode) && dialect.readCatalogVersion() != catalogVersion)) {
            return Optional.of(executeWithMigration(work, mode, storedSchema));
        }
        ChangeApplier applier = new ChangeApplier(dialect, bound, work.pending(), mode, () -> {});
        applyRows(work, applier);
        if (!saveExceptions(work, bound, applier.getWriter()) && !work.isDelivery()) {
            return Optional.empty();
        }
        // Rebuilding an index changes the version but no definition.
        long nextCatalogVersion = mode == ApplyMode.BULK ? dialect.readCatalogVersion() : catalogVersion;
        return Optional.of(
                new Result(applier.getWriter().getRowCountDelta(), () -> catalogVersion = nextCatalogVersion));
    }

    /** Returns whether the version is read only after the writes, which saves a round trip. The fallback reads it first. */
    boolean assumesSameCatalog(ApplyMode mode) {
        return mode == ApplyMode.DIRECT && dialect.hasConcurrentWriters();
    }

    private Result executeWithMigration(TransactionWork work, ApplyMode mode, @Nullable Schema storedSchema)
            throws SQLException {
        boundSchema = null;
        boolean sameSchema = work.schema().equals(storedSchema);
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
        if (!sameSchema) {
            migration.scanInitialUpdates(bound, chunk -> applier.applyChunks(List.of(chunk), 0, 0));
        }
        applyRows(work, applier);
        if (!sameSchema) {
            new OrphanEvictor(dialect, bound, work.pending(), applier.getWriter())
                    .evictOrphans(migration.listUncheckedKeys());
        }
        migration.finishTables();
        saveExceptions(work, bound, applier.getWriter());
        boolean needsRecount = migration.mayHaveChangedRowCount();
        long rowCount = needsRecount ? migration.countRows() : 0;
        long rowCountDelta = needsRecount
                ? rowCount - drift.getRowCount()
                : applier.getWriter().getRowCountDelta();
        return new Result(rowCountDelta, () -> {
            if (needsRecount) {
                drift.setRowCount(rowCount);
            }
            recordMigration(migration, bound, storedSchema == null);
        });
    }

    private void recordMigration(Migration migration, BoundSchema bound, boolean isFirstSchema) {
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

    private void applyRows(TransactionWork work, ChangeApplier applier) throws SQLException {
        work.action().accept(applier);
        applier.finishChanges();
        // A cascading foreign key that was added after the catalog was read has not been checked.
        if (dialect.hasConcurrentWriters() && dialect.readCatalogVersion() != catalogVersion) {
            throw new RejectedWriteException("the office database's constraints changed during the transaction");
        }
    }

    private boolean saveExceptions(TransactionWork work, BoundSchema bound, ChangeWriter writer) throws SQLException {
        return work.pending().isInTransaction()
                && work.pending()
                        .saveChanges(
                                stateTables,
                                changes -> writer.readStoredSizes(bound.getTable(changes.getFirst().table), changes));
    }
}
