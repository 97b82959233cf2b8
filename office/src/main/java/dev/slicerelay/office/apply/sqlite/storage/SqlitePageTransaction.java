package dev.slicerelay.office.apply.sqlite.storage;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.sqlitefile.PageSource;
import dev.slicerelay.sqlitefile.PageTransaction;
import dev.slicerelay.sqlitefile.wal.WalIndexHeader;
import dev.slicerelay.sqlitefile.wal.WalPosition;
import dev.slicerelay.sqlitefile.wal.WalTransaction;
import java.io.IOException;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteCommitListener;
import org.sqlite.SQLiteConnection;
import org.sqlite.core.DB;

/**
 * A page transaction whose write lock is held by an empty SQL transaction of the write connection. Until {@link #close}, that
 * connection may only run queries, which see the previous state. If {@link #close} throws, the connection is closed.
 */
public final class SqlitePageTransaction implements PageTransaction, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SqlitePageTransaction.class);
    private static final int MAX_PRIMING_COUNT = 20;

    private final SqlSession session;
    private final WriteAheadLog log;
    private final LockMonitor lock;
    private final long initialDataVersion;
    private final WalPosition startPosition;
    private final WalTransaction pages;
    private boolean closed;

    /** Notices the end of the SQL transaction. SQLite rolls it back by itself after some errors, even those of a query. */
    private static final class LockMonitor implements SQLiteCommitListener, BooleanSupplier {
        private final DB connection;
        private boolean released;

        LockMonitor(DB connection) {
            this.connection = connection;
        }

        @Override
        public void onCommit() {
            released = true;
        }

        @Override
        public void onRollback() {
            released = true;
        }

        @Override
        public boolean getAsBoolean() {
            return !released && !connection.isClosed();
        }
    }

    private SqlitePageTransaction(SqlSession session, WriteAheadLog log) throws SQLException, IOException {
        this.session = session;
        this.log = log;
        initialDataVersion = log.readDataVersion();
        startPosition = WalPosition.fromHeader(log.files().getWalIndex().readHeader());
        lock = new LockMonitor(((SQLiteConnection) session.getConnection()).getDatabase());
        pages = new WalTransaction(log.files().getWalFiles(), log.files().getPrefetchingFile(), lock);
        lock.connection.addCommitListener(lock);
    }

    public static SqlitePageTransaction beginTransaction(SqlSession session, WriteAheadLog log) throws SQLException {
        SqlitePageTransaction transaction = null;
        try {
            log.files().requireUnchanged();
            log.beginTransaction();
            primeLog(log);
            transaction = new SqlitePageTransaction(session, log);
            return transaction;
        } catch (IOException e) {
            throw new SQLException("cannot append to the WAL of " + log.files().getPath() + ": " + e.getMessage(), e);
        } finally {
            if (transaction == null) {
                log.rollbackTransaction();
            }
        }
    }

    /** Only a commit by SQLite restarts a checkpointed WAL, or writes the header of an empty one. */
    private static void primeLog(WriteAheadLog log) throws SQLException, IOException {
        WalIndexFile walIndex = log.files().getWalIndex();
        boolean isRestartPossible = walIndex.isRestartPossible();
        // Another connection can truncate the WAL between the two transactions.
        for (int count = 0;
                (count == 0 && isRestartPossible) || walIndex.readHeader().getFrameCount() == 0;
                count++) {
            if (count == MAX_PRIMING_COUNT) {
                throw new IOException("another connection has truncated it " + count + " times");
            }
            log.commitPrimingWrite();
            log.beginTransaction();
        }
    }

    WalTransaction getPages() {
        return pages;
    }

    @Override
    public PageSource getBase() {
        return pages.getBase();
    }

    @Override
    public int getPageSize() {
        return pages.getPageSize();
    }

    @Override
    public int getPageCount() {
        return pages.getPageCount();
    }

    @Override
    public void readPage(int pageNumber, byte[] target) throws IOException {
        pages.readPage(pageNumber, target);
    }

    @Override
    public void prefetchPages(BitSet pageNumbers, int start, int count) {
        pages.prefetchPages(pageNumbers, start, count);
    }

    @Override
    public void declareGroups(List<BitSet> groups) {
        pages.declareGroups(groups);
    }

    @Override
    public void writePage(int pageNumber, byte[] content) throws IOException {
        pages.writePage(pageNumber, content);
    }

    @Override
    public void commitPages(int pageCount) throws IOException {
        pages.commitPages(pageCount);
    }

    /** Releases the write lock, and discards the pages unless they are committed. */
    @Override
    public void close() throws SQLException {
        if (closed) {
            return;
        }
        closed = true;
        boolean isReusable = false;
        try {
            closePages();
            releaseLock();
            isReusable = true;
        } finally {
            if (!isReusable) {
                session.close();
            }
        }
    }

    private void closePages() {
        log.files().endMerge();
        try {
            pages.close();
        } catch (IOException e) {
            LOG.debug("Cannot free the disk space of a page transaction", e);
        }
    }

    private void releaseLock() throws SQLException {
        if (pages.isInDoubt() || lock.connection.isClosed()) {
            throw new SQLException("the outcome of a commit to " + log.files().getPath() + " is unknown");
        }
        lock.connection.removeCommitListener(lock);
        WalIndexHeader published = pages.getPublishedHeader();
        if (published == null) {
            log.rollbackTransaction();
            return;
        }
        if (lock.released) {
            throw new SQLException("the SQL transaction ended before its page transaction");
        }
        log.checkpointer().reserveCheckpoint();
        // ROLLBACK would adopt the new wal-index header and keep the cached pages, which the next commit would write
        // back.
        session.executeUpdate("COMMIT");
        log.endPageCommit(initialDataVersion, startPosition, published);
    }
}
