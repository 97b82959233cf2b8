package dev.slicerelay.office.apply.sqlite.storage;

import dev.slicerelay.office.apply.MachineQueue;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.session.NativeStatement;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteErrorCode;

/**
 * Copies a WAL into the database on its own thread and connection, without blocking any reader or writer. It first waits until the
 * machine has finished its large deliveries, and then for a turn among the machine's checkpoints.
 *
 * <p>Meanwhile it holds the {@link CheckpointLock}. An application's commit would otherwise bypass the queue, and take seconds.
 */
final class CheckpointPass {
    /** The first offices of a move commit before the machine is contended. */
    private static final Duration LARGE_COMMIT_DELAY = Duration.ofSeconds(3);

    private static final Duration CONTENTION_POLL_INTERVAL = Duration.ofSeconds(1);
    /** With less free disk space, a pass is not postponed, because the WALs of all offices grow meanwhile. */
    static final long MIN_FREE_BYTES = 1L << 30;

    private static final Logger LOG = LoggerFactory.getLogger(CheckpointPass.class);
    private static final int MAX_ROUND_COUNT = 12;
    private static final Duration READER_POLL_INTERVAL = Duration.ofMillis(60);

    private static final Duration COMMIT_POLL_INTERVAL = Duration.ofMillis(25);
    private static final Duration INTERRUPT_INTERVAL = Duration.ofMillis(1);
    private static final int MAX_COMMIT_POLL_COUNT = 12;

    /** A batch has about this many pages, if they are spread evenly over the file. */
    private static final int WRITEBACK_PAGE_COUNT = 32;

    private static final long MIN_WRITEBACK_BYTES = 128 * 1024;

    private final DatabaseFiles files;
    private final BooleanSupplier isPostponed;
    private final boolean waitsForReaders;
    private final CompletableFuture<Boolean> demand = new CompletableFuture<>();
    private final CompletableFuture<Boolean> end = new CompletableFuture<>();
    /** Follows {@link #end}. A cancelled pass starts the writeback of its pages between the two. */
    private final CompletableFuture<?> threadEnd;

    private final CheckpointLock lock;
    private volatile boolean skipsQueue;
    private volatile boolean followsLargeCommit;
    private volatile boolean blocked;
    private volatile boolean cancelled;
    private boolean hasCopied;

    /** The connection that is in a checkpoint. Guarded by this. */
    private @Nullable SqlSession copyingSession;

    /** Starts the pass. */
    CheckpointPass(
            DatabaseFiles files,
            CheckpointLock lock,
            BooleanSupplier isPostponed,
            boolean followsLargeCommit,
            boolean waitsForReaders) {
        this.files = files;
        this.isPostponed = isPostponed;
        this.followsLargeCommit = followsLargeCommit;
        this.waitsForReaders = waitsForReaders;
        this.lock = lock;
        lock.tryAcquireLock();
        threadEnd = CompletableFuture.runAsync(
                this::runPass, Thread.ofPlatform().daemon().name("wal-checkpoint")::start);
    }

    /** Runs one checkpoint that waits for nothing, and returns the number of frames that are now in the database. */
    static long copyFrames(SqlSession session) throws SQLException {
        return new NativeStatement(session.prepareStatement("PRAGMA wal_checkpoint(PASSIVE)")).queryLong(2);
    }

    static long countFrames(SqlSession session) throws SQLException {
        return new NativeStatement(session.prepareStatement("PRAGMA wal_checkpoint(NOOP)")).queryLong(1);
    }

    void recordLargeCommit() {
        followsLargeCommit = true;
    }

    void endPostponement() {
        demand.complete(true);
    }

    /** Also ends the wait for a turn. */
    void startCopy() {
        skipsQueue = true;
        endPostponement();
    }

    /** Returns whether the pass has only small commits, so that repeating its work costs less than waiting for it. */
    boolean isInterruptible() {
        return !followsLargeCommit && !waitsForReaders;
    }

    /** Waits for the end of the pass, which starts no further checkpoint. It interrupts a running one if {@link #isInterruptible}. */
    void cancelCopy() {
        cancelled = true;
        startCopy();
        // SQLite ignores an interrupt that precedes the statement.
        while (isInterruptible() && !end.isDone()) {
            interruptCopy();
            LockSupport.parkNanos(INTERRUPT_INTERVAL.toNanos());
        }
        end.join();
    }

    /** An interrupted checkpoint leaves the wal-index as a killed one does. */
    private synchronized void interruptCopy() {
        try {
            if (copyingSession != null) {
                copyingSession
                        .getConnection()
                        .unwrap(SQLiteConnection.class)
                        .getDatabase()
                        .interrupt();
            }
        } catch (SQLException e) {
            LOG.debug("Cannot interrupt the checkpoint of {}", files.getPath(), e);
        }
    }

    private synchronized void setCopyingSession(@Nullable SqlSession session) {
        copyingSession = session;
    }

    /** Follows {@link #cancelCopy}, and waits until the pass no longer uses the files. */
    void awaitThreadEnd() {
        threadEnd.join();
    }

    /** Must follow the end of the pass. */
    boolean hasCopied() {
        return hasCopied;
    }

    boolean isDone() {
        return end.isDone();
    }

    /** Returns whether another connection kept the pass from copying the last frames. */
    boolean awaitEnd() {
        startCopy();
        end.join();
        return blocked;
    }

    private void runPass() {
        try {
            if (followsLargeCommit) {
                awaitDemand(LARGE_COMMIT_DELAY);
            }
            awaitEndOfPostponement();
            MachineQueue queue =
                    followsLargeCommit ? MachineQueue.forLargeCheckpoints() : MachineQueue.forCheckpoints();
            queue.runInTurn(() -> skipsQueue, this::copyLog);
            end.complete(true);
        } catch (RuntimeException | Error e) {
            end.completeExceptionally(e);
        }
        if (cancelled && hasCopied && DatabaseFiles.isPlatformSupported()) {
            startWriteback();
        }
    }

    /** The sync of the merge that has cancelled the pass would otherwise wait for these scattered pages. */
    private void startWriteback() {
        try {
            files.getNativeDatabase().startWriteback(0, 0);
        } catch (IOException | SQLException e) {
            LOG.debug("Cannot start the writeback of {}", files.getPath(), e);
        }
    }

    private void awaitEndOfPostponement() {
        while (!demand.isDone() && isPostponed.getAsBoolean() && hasFreeSpace()) {
            awaitDemand(CONTENTION_POLL_INTERVAL);
        }
    }

    private void awaitDemand(Duration timeout) {
        demand.copy()
                .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private boolean hasFreeSpace() {
        return files.getPath().toFile().getUsableSpace() >= MIN_FREE_BYTES;
    }

    private void copyLog() {
        if (cancelled) {
            return;
        }
        try {
            if (followsLargeCommit) {
                prefetchLog();
            }
        } catch (IOException e) {
            LOG.debug("Cannot prepare the checkpoint of {}", files.getPath(), e);
        }
        WalCheckpointer.runOrWarn(files, () -> {
            try (SqlSession session = SqliteSessions.openSession(
                    files.getPath().toUri().toString(), "PRAGMA checkpoint_fullfsync = ON")) {
                if (!followsLargeCommit && !waitsForReaders && DatabaseFiles.isPlatformSupported()) {
                    copyGradually(session);
                }
                runRounds(session);
            }
        });
        lock.releaseLock();
    }

    /**
     * Copies the frames so far, and sends their pages to the disk in small batches. SQLite's sync would queue thousands of scattered
     * writes ahead of the next commit. SQLite omits that sync while a reader keeps it from copying the last commit.
     */
    private void copyGradually(SqlSession session) throws SQLException {
        long frameCount;
        try (SqlSession reader =
                SqliteSessions.openSession(files.getPath().toUri() + "?mode=ro", "BEGIN", "PRAGMA schema_version")) {
            frameCount = countFrames(session);
            for (int count = 0;
                    count < MAX_COMMIT_POLL_COUNT && !skipsQueue && countFrames(session) == frameCount;
                    count++) {
                LockSupport.parkNanos(COMMIT_POLL_INTERVAL.toNanos());
            }
            if (skipsQueue) {
                return;
            }
            runRound(session);
            SqliteSessions.rollbackSession(reader);
        }
        long length = files.getPath().toFile().length();
        long step = Math.max(MIN_WRITEBACK_BYTES, length / Math.max(1, frameCount / WRITEBACK_PAGE_COUNT));
        try {
            for (long offset = 0; offset < length && !skipsQueue; offset += step) {
                files.getNativeDatabase().awaitWriteback(offset, step);
                awaitEndOfPostponement();
            }
        } catch (IOException e) {
            throw new SQLException(e.getMessage(), e);
        }
    }

    /** The lock belongs to the process, so SQLite takes it over with no gap in which an application could checkpoint, and then releases it. */
    private long runRound(SqlSession session) throws SQLException {
        hasCopied = true;
        setCopyingSession(session);
        try {
            return copyFrames(session);
        } catch (SQLException e) {
            if (cancelled && e.getErrorCode() == SQLiteErrorCode.SQLITE_INTERRUPT.code) {
                return 0;
            }
            throw e;
        } finally {
            setCopyingSession(null);
            lock.releaseLock();
            lock.tryAcquireLock();
        }
    }

    /** A page transaction bypasses the page cache, and SQLite reads single frames in the order of their pages. */
    private void prefetchLog() throws IOException {
        try (InputStream input = new FileInputStream(files.getPath() + "-wal")) {
            input.transferTo(OutputStream.nullOutputStream());
        }
    }

    /**
     * SQLite syncs the database file only after a round during which nothing was committed. Without such a round, the writer's
     * checkpoint would wait for every page of the pass.
     */
    private void runRounds(SqlSession session) throws SQLException {
        long previousCount = 0;
        for (int round = 0; round < MAX_ROUND_COUNT && !cancelled && files.isUnchanged(); round++) {
            long copiedCount = runRound(session);
            if (cancelled) {
                return;
            }
            boolean isComplete = copiedCount >= countFrames(session);
            blocked = !isComplete && copiedCount == previousCount;
            if (isComplete || (blocked && !waitsForReaders)) {
                return;
            }
            if (blocked) {
                LockSupport.parkNanos(READER_POLL_INTERVAL.toNanos());
            }
            previousCount = copiedCount;
        }
    }
}
