package dev.slicerelay.office.apply.sqlite.storage;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.session.NativeStatement;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.sqlitefile.wal.WalIndexHeader;
import dev.slicerelay.sqlitefile.wal.WalPosition;
import dev.slicerelay.sqlitefile.wal.WalSnapshot;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The transactions of the write connection, for as long as its database is in WAL mode. Not thread-safe. */
public final class WriteAheadLog {
    private final SqlSession writer;
    private final DatabaseFiles files;
    private final WalCheckpointer checkpointer;
    private final WriteLock writeLock;
    private final TransactionTimer timer = new TransactionTimer();
    private boolean primed;

    /** The part of {@code PRAGMA data_version} that this connection's page transactions have caused. */
    private long ownVersionCount;

    private @Nullable WalPosition lastPageCommitStart;
    private @Nullable WalPosition lastPageCommitEnd;
    private WalSnapshot.Frames stagedFrames = new WalSnapshot.Frames(0, new BitSet());

    private WriteAheadLog(SqlSession writer, DatabaseFiles files, WalCheckpointer checkpointer) {
        this.writer = writer;
        this.files = files;
        this.checkpointer = checkpointer;
        writeLock = new WriteLock(writer, files.getWalIndex(), checkpointer);
    }

    public static WriteAheadLog openLog(Path database, SqlSession writer, BooleanSupplier isMachineContended)
            throws SQLException {
        // The writer's first read creates the WAL and recovers it.
        writer.queryLong("PRAGMA schema_version");
        long pageSize = writer.queryLong("PRAGMA page_size");
        DatabaseFiles files = new DatabaseFiles(database);
        return new WriteAheadLog(writer, files, new WalCheckpointer(files, writer, pageSize, isMachineContended));
    }

    public DatabaseFiles files() {
        return files;
    }

    public WriteLock writeLock() {
        return writeLock;
    }

    public WalCheckpointer checkpointer() {
        return checkpointer;
    }

    /** Returns a number that changes when another connection commits. */
    public long readDataVersion() throws SQLException {
        return new NativeStatement(writer.prepareStatement("PRAGMA data_version")).queryLong(0) - ownVersionCount;
    }

    public void beginTransaction() throws SQLException {
        timer.startTransaction();
        checkpointer.prepareTransaction();
        timer.endStep(TransactionTimer.Step.CHECKPOINT);
        writeLock.beginTransaction();
        timer.endStep(TransactionTimer.Step.WRITE_LOCK);
    }

    /**
     * The first commit overwrites any that a failed writer has left unpublished, with which a later recovery would replace
     * the state that this transaction has read. That never extends the WAL, so an office can open on a full disk.
     */
    public void commitTransaction() throws SQLException {
        timer.endStep(TransactionTimer.Step.STATEMENTS);
        if (primed || !files.mayHaveUnpublishedFrames()) {
            writer.executeUpdate("COMMIT");
            primed = true;
            writeLock.endTransaction();
        } else {
            commitPrimingWrite();
        }
        timer.endStep(TransactionTimer.Step.COMMIT);
        checkpointer.startPassIfDue();
    }

    /** Commits the open transaction with a frame for page 1, even if nothing has changed. */
    void commitPrimingWrite() throws SQLException {
        writer.executeSql("PRAGMA user_version = " + writer.queryLong("PRAGMA user_version"));
        writer.executeUpdate("COMMIT");
        writeLock.endTransaction();
        primed = true;
    }

    /**
     * Follows the COMMIT that ends a published page transaction. SQLite increments data_version once for all commits since
     * its last read, so the increment is ours only if {@code published} is still the last commit after that read.
     */
    void endPageCommit(long previousDataVersion, WalPosition start, WalIndexHeader published) throws SQLException {
        lastPageCommitStart = start;
        lastPageCommitEnd = WalPosition.fromHeader(published);
        writeLock.endTransaction();
        long increment = readDataVersion() - previousDataVersion;
        if (increment == 0) {
            throw new SQLException("the write connection has kept its snapshot after a page transaction");
        }
        if (files.getWalIndex().readHeader().hasSameCommit(published)) {
            ownVersionCount += increment;
        }
        checkpointer.startPassAfterMerge();
    }

    /** Returns the end of this connection's last page commit if its frames directly follow {@code start}, and otherwise null. */
    @Nullable
    public WalPosition findPageCommitEnd(WalPosition start) {
        return start.equals(lastPageCommitStart) ? lastPageCommitEnd : null;
    }

    /** Returns the frames in which the last {@link ShadowTransaction} has written unused pages. */
    public WalSnapshot.Frames getStagedFrames() {
        return stagedFrames;
    }

    void setStagedFrames(WalSnapshot.Frames frames) {
        stagedFrames = frames;
    }

    public void rollbackTransaction() throws SQLException {
        SqliteSessions.rollbackSession(writer);
        writeLock.endTransaction();
    }

    /** Closes the write connection, unless a failure has closed it, and then the files. {@code observer} runs before and after the WAL is emptied. */
    public void closeWriter(Runnable observer) throws SQLException {
        try (files;
                writer) {
            if (writer.getConnection().isClosed()) {
                writeLock.endTransaction();
                checkpointer.awaitPass();
            } else {
                rollbackTransaction();
                checkpointer.awaitPass();
                observer.run();
                checkpointer.emptyLog();
                observer.run();
            }
        }
    }
}
