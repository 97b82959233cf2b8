package dev.slicerelay.office.apply.sqlite.storage;

import dev.slicerelay.office.apply.MachineQueue;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.session.NativeStatement;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import java.io.File;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
    /** With less of its disk free, a pass is not postponed, because the WALs of all offices grow meanwhile. */
    private static final int MIN_FREE_PERCENT = 15;

    private static final Logger LOG = LoggerFactory.getLogger(CheckpointPass.class);
    private static final int MAX_ROUND_COUNT = 12;
    private static final Duration READER_POLL_INTERVAL = Duration.ofMillis(60);

    private static final Duration COMMIT_POLL_INTERVAL = Duration.ofMillis(25);
    private static final int MAX_COMMIT_POLL_COUNT = 12;

    /** A batch has about this many pages, if they are spread evenly over the file. */
    private static final int WRITEBACK_PAGE_COUNT = 32;

    private static final long MIN_WRITEBACK_BYTES = 128 * 1024;

    private final DatabaseFiles files;
    private final BooleanSupplier isMachineContended;
    private final boolean waitsForReaders;
    private final CompletableFuture<Boolean> demand = new CompletableFuture<>();
    private final CompletableFuture<?> end;
    private final CheckpointLock lock;
    private volatile boolean skipsQueue;
    private volatile boolean followsLargeCommit;
    private volatile boolean blocked;
    private volatile boolean cancelled;

    /** Starts the pass. */
    CheckpointPass(
            DatabaseFiles files,
            CheckpointLock lock,
            BooleanSupplier isMachineContended,
            boolean followsLargeCommit,
            boolean waitsForReaders) {
        this.files = files;
        this.isMachineContended = isMachineContended;
        this.followsLargeCommit = followsLargeCommit;
        this.waitsForReaders = waitsForReaders;
        this.lock = lock;
        lock.tryAcquireLock();
        end = CompletableFuture.runAsync(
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

    void cancelCopy() {
        cancelled = true;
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
        if (followsLargeCommit) {
            awaitDemand(LARGE_COMMIT_DELAY);
        }
        while (!demand.isDone() && isMachineContended.getAsBoolean() && hasFreeSpace()) {
            awaitDemand(CONTENTION_POLL_INTERVAL);
        }
        MachineQueue queue = followsLargeCommit ? MachineQueue.forLargeCheckpoints() : MachineQueue.forCheckpoints();
        queue.runInTurn(() -> skipsQueue, this::copyLog);
    }

    private void awaitDemand(Duration timeout) {
        demand.copy()
                .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private boolean hasFreeSpace() {
        File file = files.getPath().toFile();
        return 100 * file.getUsableSpace() >= MIN_FREE_PERCENT * file.getTotalSpace();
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
            }
        } catch (IOException e) {
            throw new SQLException(e.getMessage(), e);
        }
    }

    /** The lock belongs to the process, so SQLite takes it over with no gap in which an application could checkpoint, and then releases it. */
    private long runRound(SqlSession session) throws SQLException {
        try {
            return copyFrames(session);
        } finally {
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
