package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sqlite.PageAccess;
import dev.slicerelay.office.apply.sqlite.storage.ShadowTransaction;
import dev.slicerelay.office.apply.sqlite.storage.SqlitePageTransaction;
import dev.slicerelay.sqlitefile.ConflictException;
import dev.slicerelay.sqlitefile.DatabaseFormatException;
import dev.slicerelay.sqlitefile.InPlaceEditor;
import dev.slicerelay.sqlitefile.ShadowEditor;
import dev.slicerelay.sqlitefile.SortSpace;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits a {@link PageEdit}. It writes the pages beside other writers if it can. After repeated conflicts with them it holds the
 * write lock throughout, so that no application can starve an edit. Not thread-safe.
 */
final class PageCommitter {
    private static final Logger LOG = LoggerFactory.getLogger(PageCommitter.class);
    private static final long SORT_MEMORY_BYTES = 6L * 1024 * 1024;
    private static final int MAX_CONFLICT_COUNT = 2;

    /** An application writes fewer pages than the merge does rows by about this factor. */
    private static final int ROWS_PER_HEADROOM_PAGE = 256;

    private static final int MIN_HEADROOM_COUNT = 8;
    private static final int MAX_HEADROOM_COUNT = 4096;

    private final Dialect dialect;
    private boolean isConnectionUsable = true;
    private boolean hasFormatError;

    /** Does the work of an attempt that needs no page of the database. */
    interface Preparation<T> {
        PageEdit<T> prepareEdit(SortSpace space) throws IOException, SQLException;
    }

    PageCommitter(Dialect dialect) {
        this.dialect = dialect;
    }

    /** Returns false if an edit has failed and may have committed. */
    boolean isConnectionUsable() {
        return isConnectionUsable;
    }

    boolean pollFormatError() {
        boolean result = hasFormatError;
        hasFormatError = false;
        return result;
    }

    /**
     * No transaction may be open, and none is open afterwards.
     *
     * @param pollWrites polls the write monitor
     * @throws MergeDeclinedException if nothing was committed, and another attempt would not help
     */
    <T> T commitEdit(Preparation<T> preparation, SqlAction pollWrites) throws SQLException {
        return commitEdit(preparation, pollWrites, true);
    }

    /** As {@link #commitEdit(Preparation, SqlAction)}, for an edit that can wait. It is declined instead of holding the write lock. */
    <T> T commitOptionalEdit(Preparation<T> preparation, SqlAction pollWrites) throws SQLException {
        return commitEdit(preparation, pollWrites, false);
    }

    private <T> T commitEdit(Preparation<T> preparation, SqlAction pollWrites, boolean mayHoldLock)
            throws SQLException {
        PageAccess access = Objects.requireNonNull(PageAccess.findAccess(dialect));
        String unsupportedReason = access.findUnsupportedReason();
        if (unsupportedReason != null) {
            throw new MergeDeclinedException(unsupportedReason);
        }
        for (int conflictCount = 0; ; conflictCount++) {
            try (SortSpace space = new SortSpace(access.getDirectory(), SORT_MEMORY_BYTES);
                    PageEdit<T> edit = runUncommitted(() -> preparation.prepareEdit(space))) {
                T result = conflictCount < MAX_CONFLICT_COUNT ? tryCommitShadowed(access, edit, pollWrites) : null;
                if (result == null && !mayHoldLock) {
                    throw new MergeDeclinedException("its pages would have to be written under the write lock");
                }
                return result != null ? result : commitInPlace(access, edit, pollWrites);
            } catch (ConflictException e) {
                if (conflictCount == MAX_CONFLICT_COUNT || !mayHoldLock) {
                    throw createDecline(e);
                }
                LOG.info(
                        "Repeating a page merge{}: {}",
                        conflictCount + 1 < MAX_CONFLICT_COUNT ? "" : " under the write lock",
                        e.getMessage());
            } catch (IOException e) {
                throw new SQLException("cannot commit a page merge: " + e.getMessage(), e);
            }
        }
    }

    private <T> @Nullable T tryCommitShadowed(PageAccess access, PageEdit<T> edit, SqlAction pollWrites)
            throws IOException, SQLException {
        ShadowTransaction transaction = access.createShadowTransaction(pollWrites);
        try (Closer closer = new Closer(transaction::close)) {
            if (!runUncommitted(transaction::tryBegin)) {
                LOG.info("A page merge holds the write lock, because another program is running a long checkpoint");
                return null;
            }
            T result = runUncommitted(() -> writeShadowed(transaction, edit));
            closer.runCommit(transaction::commitChanges);
            return result;
        }
    }

    private <T> T writeShadowed(ShadowTransaction transaction, PageEdit<T> edit) throws IOException, SQLException {
        try {
            ShadowEditor editor = transaction.openEditor(
                    Math.clamp(edit.getRowCount() / ROWS_PER_HEADROOM_PAGE, MIN_HEADROOM_COUNT, MAX_HEADROOM_COUNT));
            T result = edit.writePages(editor);
            transaction.catchUp(changes -> {
                try {
                    return edit.rebasePages(editor, changes);
                } catch (MergeDeclinedException e) {
                    // The other connections may have undone the cause since.
                    throw new ConflictException("after another program's commit, " + e.getMessage());
                }
            });
            return edit.completePages(editor, result);
        } catch (IOException | SQLException | RuntimeException e) {
            transaction.requireValid();
            throw e;
        }
    }

    private <T> T commitInPlace(PageAccess access, PageEdit<T> edit, SqlAction pollWrites)
            throws IOException, SQLException {
        SqlitePageTransaction transaction = access.beginPageTransaction();
        try (Closer closer = new Closer(transaction::close)) {
            InPlaceEditor editor = runUncommitted(() -> {
                pollWrites.run();
                return new InPlaceEditor(transaction);
            });
            T result = runUncommitted(() -> edit.completePages(editor, edit.writePages(editor)));
            closer.runCommit(editor::commitChanges);
            return result;
        }
    }

    private interface Step<T> {
        T run() throws IOException, SQLException;
    }

    /** Turns a failure into a decline, except a conflict and one, such as a lock timeout, after which the delivery is retried. */
    private <T> T runUncommitted(Step<T> step) throws ConflictException, SQLException {
        try {
            return step.run();
        } catch (ConflictException e) {
            throw e;
        } catch (IOException e) {
            hasFormatError |= e instanceof DatabaseFormatException;
            throw createDecline(e);
        } catch (SQLException e) {
            if (dialect.classifyError(e) == Dialect.ErrorClass.TRANSIENT) {
                throw e;
            }
            throw createDecline(e);
        }
    }

    private static MergeDeclinedException createDecline(Exception cause) {
        return new MergeDeclinedException(cause.getMessage() == null ? cause.toString() : cause.getMessage());
    }

    private interface Commit {
        void run() throws IOException;
    }

    /** Ends a transaction. The connection stays usable only if that succeeds, and no commit has failed. */
    private final class Closer implements AutoCloseable {
        private final SqlAction closeTransaction;
        private boolean hasFailedCommit;

        Closer(SqlAction closeTransaction) {
            this.closeTransaction = closeTransaction;
            isConnectionUsable = false;
        }

        void runCommit(Commit commit) throws IOException {
            hasFailedCommit = true;
            commit.run();
            hasFailedCommit = false;
        }

        @Override
        public void close() throws SQLException {
            closeTransaction.run();
            isConnectionUsable = !hasFailedCommit;
        }
    }
}
