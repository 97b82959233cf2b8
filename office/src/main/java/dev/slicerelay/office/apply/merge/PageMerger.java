package dev.slicerelay.office.apply.merge;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.rows.ExceptionOverlap;
import dev.slicerelay.office.apply.rows.StateTables;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.protocol.SchemaCodec;
import dev.slicerelay.sqlitefile.ConcurrentChanges;
import dev.slicerelay.sqlitefile.ConflictException;
import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.ShadowEditor;
import dev.slicerelay.sqlitefile.SortSpace;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Applies a delivery to a SQLite database by merging its sorted rows into the pages of the b-trees (docs/internals/page-merge.md). The result
 * equals that of SQL. On any doubt the merge commits nothing and is declined. Not thread-safe.
 */
public final class PageMerger {
    private static final String CONCURRENT_CHANGE_REASON = "another program has changed the database's schema or state";

    private final Dialect dialect;
    private final StateTables stateTables;
    private final PageCommitter committer;
    private boolean isRollbackFailed;

    public PageMerger(Dialect dialect, StateTables stateTables) {
        this.dialect = dialect;
        this.stateTables = stateTables;
        committer = new PageCommitter(dialect);
    }

    /** Returns false if a merge has failed and may have committed. The caller must then replace the connection. */
    public boolean isConnectionUsable() {
        return committer.isConnectionUsable() && !isRollbackFailed;
    }

    /** Returns whether a merge was declined since the last poll because the file may be damaged. */
    public boolean pollFormatError() {
        return committer.pollFormatError();
    }

    /** No transaction may be open, and none is open afterwards. */
    public MergeOutcome mergeDelivery(MergeRequest request) throws SQLException {
        try {
            return committer.commitEdit(
                    space -> prepareEdit(version -> prepareMerge(request, version, space)), request.pollWrites());
        } catch (MergeDeclinedException e) {
            return new MergeOutcome.Declined(String.valueOf(e.getMessage()));
        }
    }

    /**
     * Commits a {@link TableConversion} of about {@code rowCount} rows beside other writers, or returns why it has not. No
     * transaction may be open.
     */
    public Optional<String> convertTable(Table table, long rowCount, SqlAction pollWrites) throws SQLException {
        try {
            committer.commitOptionalEdit(
                    space -> prepareEdit(version -> new TableConversion(dialect, table, rowCount, version, space)),
                    pollWrites);
            return Optional.empty();
        } catch (MergeDeclinedException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** Prepares an edit for one version of the catalog. */
    private interface CatalogPreparation<T> {
        PageEdit<T> prepareEdit(long catalogVersion) throws IOException, SQLException;
    }

    private <T> PageEdit<T> prepareEdit(CatalogPreparation<T> preparation) throws IOException, SQLException {
        long catalogVersion = dialect.readCatalogVersion();
        try {
            return preparation.prepareEdit(catalogVersion);
        } catch (RuntimeException e) {
            // A preparation holds no snapshot, so after concurrent DDL its catalog reads may contradict each other.
            if (e instanceof MergeDeclinedException || dialect.readCatalogVersion() == catalogVersion) {
                throw e;
            }
            throw new ConflictException(CONCURRENT_CHANGE_REASON);
        }
    }

    private PreparedMerge prepareMerge(MergeRequest request, long catalogVersion, SortSpace space)
            throws IOException, SQLException {

        SchemaCreation creation =
                request.createSchema() == null ? null : planCreation(request.schema(), request.createSchema());
        LocalCatalog cached = request.cachedCatalogs().apply(catalogVersion);
        LayoutCatalog catalog = creation == null
                ? new LayoutCatalog(dialect.getSession(), cached != null ? cached : dialect.readCatalog())
                : creation.getCatalog();
        DeliveryMerge delivery = new DeliveryMerge(dialect, request.schema(), catalog, space);
        try (ExceptionOverlap exceptions = new ExceptionOverlap(request.schema(), request.pending())) {
            delivery.prepareChunks(request.chunks(), exceptions);
        }
        delivery.addLoggedChanges(request.loggedChanges());
        return new PreparedMerge(request, catalogVersion, creation, delivery, space);
    }

    private SchemaCreation planCreation(Schema schema, SqlAction createSchema) throws SQLException {
        try {
            dialect.getTransactions().beginTransaction();
            return new SchemaCreation(dialect, schema, createSchema);
        } finally {
            isRollbackFailed = true;
            dialect.getTransactions().rollbackTransaction();
            isRollbackFailed = false;
        }
    }

    /** A sorted delivery. It is valid if the database still has {@code catalogVersion}. */
    private final class PreparedMerge implements PageEdit<MergeOutcome.Merged> {
        private final MergeRequest request;
        private final long catalogVersion;
        private final @Nullable SchemaCreation creation;
        private final DeliveryMerge delivery;
        private final SortSpace space;

        PreparedMerge(
                MergeRequest request,
                long catalogVersion,
                @Nullable SchemaCreation creation,
                DeliveryMerge delivery,
                SortSpace space) {
            this.request = request;
            this.catalogVersion = catalogVersion;
            this.creation = creation;
            this.delivery = delivery;
            this.space = space;
        }

        @Override
        public long getRowCount() {
            return delivery.getRowCount();
        }

        @Override
        public MergeOutcome.Merged writePages(DatabaseEditor editor) throws IOException, SQLException {
            if (stateTables.readState().commitCount() != request.previousState().commitCount()) {
                throw new MergeDeclinedException(CONCURRENT_CHANGE_REASON);
            }
            if (dialect.readCatalogVersion() != catalogVersion) {
                throw new ConflictException(CONCURRENT_CHANGE_REASON);
            }
            if (creation != null) {
                creation.createObjects(editor, space);
                delivery.putSingletonRow(
                        "_slicerelay_schema", Map.of("definition", SchemaCodec.encodeSchema(request.schema())));
            }
            long rowCountDelta = delivery.mergeReplicatedTables(editor);
            StateTables.StoredState state = request.nextState().apply(rowCountDelta);
            delivery.putSingletonRow(
                    "_slicerelay_state",
                    Map.of(
                            "epoch", state.position().epoch(),
                            "horizon", state.position().horizon(),
                            "created_micros", state.position().createdMicros(),
                            "row_count", state.rowCount(),
                            "commit_count", state.commitCount()));
            delivery.mergeOwnTables(editor);
            return new MergeOutcome.Merged(state, rowCountDelta);
        }

        @Override
        public void rebasePages(ShadowEditor editor, ConcurrentChanges changes) throws IOException, SQLException {
            Map<Integer, Integer> movedRoots =
                    editor.rebaseChanges(changes, delivery.mergeLocalChanges(editor, changes));
            if (creation != null) {
                creation.rebaseObjects(editor, space, movedRoots);
            }
            delivery.revalidateReferences(editor, changes);
        }
    }
}
