package dev.slicerelay.office.apply.merge;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.rows.ExceptionOverlap;
import dev.slicerelay.office.apply.rows.PlaceholderRows;
import dev.slicerelay.office.apply.rows.StateTables;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sqlite.PageAccess;
import dev.slicerelay.office.apply.sqlite.SqlitePageTransaction;
import dev.slicerelay.protocol.SchemaCodec;
import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.DatabaseFormatException;
import dev.slicerelay.sqlitefile.PageTransaction;
import dev.slicerelay.sqlitefile.SortSpace;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies a delivery to a SQLite database by merging its sorted rows into the pages of the b-trees (docs/internals/page-merge.md). The result
 * equals that of SQL. On any doubt the merge commits nothing and is declined. Not thread-safe.
 */
public final class PageMerger {
    private static final long SORT_MEMORY_BYTES = 6L * 1024 * 1024;
    private static final String CONCURRENT_CHANGE_REASON = "another program has changed the database's schema or state";

    private final Dialect dialect;
    private final StateTables stateTables;
    private boolean isConnectionUsable = true;
    private boolean hasFormatError;

    public PageMerger(Dialect dialect, StateTables stateTables) {
        this.dialect = dialect;
        this.stateTables = stateTables;
    }

    /** Returns false if a merge has failed and may have committed. The caller must then replace the connection. */
    public boolean isConnectionUsable() {
        return isConnectionUsable;
    }

    /** Returns whether a merge was declined since the last poll because the file may be damaged. */
    public boolean pollFormatError() {
        boolean result = hasFormatError;
        hasFormatError = false;
        return result;
    }

    /** No transaction may be open, and none is open afterwards. */
    public MergeOutcome mergeDelivery(MergeRequest request) throws SQLException {
        PageAccess access = requireNonNull(PageAccess.findAccess(dialect));
        String unsupportedReason = access.findUnsupportedReason();
        if (unsupportedReason != null) {
            return new MergeOutcome.Declined(unsupportedReason);
        }
        try (SortSpace space = new SortSpace(requireNonNull(access.getPath().getParent()), SORT_MEMORY_BYTES)) {
            long catalogVersion = dialect.readCatalogVersion();
            PreparedMerge prepared;
            try {
                prepared = prepareMerge(request, catalogVersion, space);
            } catch (MergeDeclinedException | IOException | SQLException e) {
                return declineMerge(e);
            } catch (RuntimeException e) {
                // A preparation holds no snapshot, so after concurrent DDL its catalog reads may contradict each other.
                if (dialect.readCatalogVersion() == catalogVersion) {
                    throw e;
                }
                return new MergeOutcome.Declined(CONCURRENT_CHANGE_REASON);
            }
            MergeOutcome outcome;
            try (SqlitePageTransaction transaction = access.beginPageTransaction()) {
                isConnectionUsable = false;
                outcome = commitMerge(request, prepared, transaction);
            }
            isConnectionUsable = true;
            return outcome;
        } catch (IOException e) {
            throw new SQLException("cannot commit a page merge: " + e.getMessage(), e);
        }
    }

    /** Rethrows a failure, such as a lock timeout, after which the whole delivery is retried. */
    private MergeOutcome declineMerge(Exception cause) throws SQLException {
        if (cause instanceof SQLException error && dialect.classifyError(error) == Dialect.ErrorClass.TRANSIENT) {
            throw error;
        }
        hasFormatError |= cause instanceof DatabaseFormatException;
        return new MergeOutcome.Declined(cause.getMessage() == null ? cause.toString() : cause.getMessage());
    }

    /** What was done without the write lock. It is valid if the database still has {@code catalogVersion}. */
    private record PreparedMerge(
            long catalogVersion, @Nullable SchemaCreation creation, DeliveryMerge delivery, SortSpace space) {}

    private PreparedMerge prepareMerge(MergeRequest request, long catalogVersion, SortSpace space)
            throws IOException, SQLException {
        if (!request.pending().listTables().isEmpty()
                && !PlaceholderRows.readRows(dialect, request.schema())
                        .findReturningRows(request.chunks())
                        .isEmpty()) {
            throw new MergeDeclinedException("a row returns that is stored under a placeholder key");
        }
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
        return new PreparedMerge(catalogVersion, creation, delivery, space);
    }

    private SchemaCreation planCreation(Schema schema, SqlAction createSchema) throws SQLException {
        try {
            dialect.getTransactions().beginTransaction();
            return new SchemaCreation(dialect, schema, createSchema);
        } finally {
            isConnectionUsable = false;
            dialect.getTransactions().rollbackTransaction();
            isConnectionUsable = true;
        }
    }

    private MergeOutcome commitMerge(MergeRequest request, PreparedMerge prepared, PageTransaction transaction)
            throws IOException, SQLException {
        DatabaseEditor editor;
        MergeOutcome.Merged merged;
        try {
            editor = new DatabaseEditor(transaction);
            merged = writePages(request, prepared, editor);
        } catch (MergeDeclinedException | IOException | SQLException e) {
            return declineMerge(e);
        }
        editor.commitChanges();
        return merged;
    }

    private MergeOutcome.Merged writePages(MergeRequest request, PreparedMerge prepared, DatabaseEditor editor)
            throws IOException, SQLException {
        request.onLocked().run();
        if (stateTables.readState().commitCount() != request.previousState().commitCount()
                || dialect.readCatalogVersion() != prepared.catalogVersion()) {
            throw new MergeDeclinedException(CONCURRENT_CHANGE_REASON);
        }
        DeliveryMerge delivery = prepared.delivery();
        if (prepared.creation() != null) {
            prepared.creation().createObjects(editor, prepared.space());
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
}
