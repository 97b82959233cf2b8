package dev.slicerelay.office.apply.merge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.Transactions.ForeignKeys;
import dev.slicerelay.office.apply.dialect.Transactions.Workload;
import dev.slicerelay.office.apply.rows.StateTables;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sqlite.PageAccess;
import dev.slicerelay.protocol.SchemaCodec;
import dev.slicerelay.sqlitefile.ConcurrentChanges;
import dev.slicerelay.sqlitefile.ConflictException;
import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.ShadowEditor;
import dev.slicerelay.sqlitefile.SortSpace;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a delivery to a SQLite database by merging its sorted rows into the pages of the b-trees (docs/internals/page-merge.md). The result
 * equals that of SQL. On any doubt the merge commits nothing and is declined. Not thread-safe.
 */
public final class PageMerger {
    private static final Logger LOG = LoggerFactory.getLogger(PageMerger.class);
    private static final String CONCURRENT_CHANGE_REASON = "another program has changed the database's schema or state";

    private final Dialect dialect;
    private final StateTables stateTables;
    private final PageCommitter committer;
    private boolean isRollbackFailed;
    /** What has stopped one merge of several segments, such as a cycle of foreign keys, would probably stop the next too. */
    private boolean hasDeclinedSplit;

    private boolean isFirstAttempt;
    private boolean isAttemptSplit;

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
        Map<Integer, String> declinedTables = new HashMap<>();
        isFirstAttempt = true;
        isAttemptSplit = false;
        while (true) {
            try {
                return committer.commitEdit(
                        space -> prepareEdit(version -> prepareMerge(request, declinedTables, version, space)),
                        request.pollWrites());
            } catch (MergeDeclinedException e) {
                if (isAttemptSplit) {
                    LOG.debug("Repeating a page merge when its delivery is complete: {}", e.getMessage());
                    hasDeclinedSplit = true;
                    isAttemptSplit = false;
                } else if (!addDeclinedTables(request.schema(), e, declinedTables)) {
                    return new MergeOutcome.Declined(String.valueOf(e.getMessage()));
                }
            }
        }
    }

    /** Returns whether {@code decline} names a replicated table that was not among {@code declinedTables}. */
    private static boolean addDeclinedTables(
            Schema schema, MergeDeclinedException decline, Map<Integer, String> declinedTables) {
        int initialCount = declinedTables.size();
        for (int table = 0; table < schema.tables().size(); table++) {
            String name = Statements.foldAsciiCase(schema.getTable(table).getDisplayName());
            if (decline.getTables().stream()
                    .anyMatch(other -> Statements.foldAsciiCase(other.name()).equals(name))) {
                declinedTables.putIfAbsent(table, String.valueOf(decline.getMessage()));
            }
        }
        return declinedTables.size() > initialCount;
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

    private PreparedMerge prepareMerge(
            MergeRequest request, Map<Integer, String> declinedTables, long catalogVersion, SortSpace space)
            throws IOException, SQLException {
        // An office that has exceptions would probably leave rows of a later segment to SQL.
        boolean maySplit = isFirstAttempt
                && !hasDeclinedSplit
                && request.migrate() == null
                && request.pending().get().listTables().isEmpty();
        isFirstAttempt = false;
        isAttemptSplit = false;
        request.remainderWriter().discardChanges();
        SchemaExtension extension = request.migrate() == null ? null : planExtension(request, request.migrate());
        LocalCatalog cached = request.cachedCatalogs().apply(catalogVersion);
        LayoutCatalog catalog = extension == null
                ? new LayoutCatalog(dialect.getSession(), cached != null ? cached : dialect.readCatalog())
                : extension.getCatalog();
        MergePlan plan = new MergePlan(dialect, request.schema(), catalog, request.chunks(), declinedTables);
        SegmentedMerge delivery = new SegmentedMerge(
                dialect, request, new Remainder(request.schema(), catalog, plan, space), space, maySplit);
        isAttemptSplit = delivery.isSplit();
        return new PreparedMerge(request, catalogVersion, extension, delivery, space);
    }

    private SchemaExtension planExtension(MergeRequest request, SqlAction migrate) throws SQLException {
        try {
            dialect.getTransactions()
                    .beginTransaction(
                            request.storedSchema() == null ? ForeignKeys.ENFORCED : ForeignKeys.SUSPENDED,
                            Workload.OTHER);
            return new SchemaExtension(dialect, request.storedSchema(), request.schema(), migrate);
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
        private final @Nullable SchemaExtension extension;
        private final SegmentedMerge delivery;
        private final SortSpace space;
        private final RemainderRunner remainder;

        PreparedMerge(
                MergeRequest request,
                long catalogVersion,
                @Nullable SchemaExtension extension,
                SegmentedMerge delivery,
                SortSpace space) {
            this.request = request;
            this.catalogVersion = catalogVersion;
            this.extension = extension;
            this.delivery = delivery;
            this.space = space;
            remainder = new RemainderRunner(
                    delivery.getRemainder(), request, requireNonNull(PageAccess.findAccess(dialect)));
        }

        @Override
        public long getRowCount() {
            return delivery.estimateRowCount() + remainder.estimateEquivalentRowCount();
        }

        @Override
        public MergeOutcome.Merged writePages(DatabaseEditor editor) throws IOException, SQLException {
            if (stateTables.readState().commitCount() != request.previousState().commitCount()) {
                throw new MergeDeclinedException(CONCURRENT_CHANGE_REASON);
            }
            if (dialect.readCatalogVersion() != catalogVersion) {
                throw new ConflictException(CONCURRENT_CHANGE_REASON);
            }
            if (extension != null) {
                extension.createObjects(editor, space);
                delivery.getLastSegment()
                        .putSingletonRow(
                                "_slicerelay_schema", Map.of("definition", SchemaCodec.encodeSchema(request.schema())));
                delivery.getLastSegment().putRows(SchemaExtension.EXCEPTION_TABLE, extension.getExceptions());
            }
            long mergedRowCountDelta = delivery.mergeReplicatedTables(editor);
            StateTables.StoredState state = request.nextState().apply(mergedRowCountDelta);
            delivery.getLastSegment()
                    .putSingletonRow(
                            "_slicerelay_state",
                            Map.of(
                                    "epoch", state.position().epoch(),
                                    "horizon", state.position().horizon(),
                                    "created_micros", state.position().createdMicros(),
                                    "row_count", state.rowCount(),
                                    "commit_count", state.commitCount()));
            delivery.getLastSegment().mergeOwnTables(editor);
            return remainder.startRemainder(editor, new MergeOutcome.Merged(state, mergedRowCountDelta, null));
        }

        @Override
        public MergeOutcome.Merged completePages(DatabaseEditor editor, MergeOutcome.Merged result)
                throws IOException, SQLException {
            return remainder.completeRemainder(editor);
        }

        @Override
        public void close() throws IOException {
            remainder.close();
        }

        @Override
        public boolean rebasePages(ShadowEditor editor, ConcurrentChanges changes) throws IOException, SQLException {
            Map<Integer, Integer> movedRoots =
                    editor.rebaseChanges(changes, delivery.mergeLocalChanges(editor, changes));
            if (extension != null) {
                extension.rebaseObjects(editor, space, movedRoots);
            }
            delivery.revalidateReferences(editor, changes);
            return remainder.rebaseRemainder(editor, changes);
        }
    }
}
