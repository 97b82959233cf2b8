package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.office.apply.sql.SqlSession;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Copies a WAL into the database on its own thread and connection, without blocking any reader or writer. */
final class CheckpointPass {
    /** About the duration of a move. A checkpoint writes as much again, which would delay the machine's other offices. */
    private static final long MIN_POSTPONEMENT_MILLIS = 5_000;

    /** A random postponement keeps the offices of a machine from checkpointing together. */
    private static final long MAX_POSTPONEMENT_MILLIS = 30_000;

    private static final int MAX_ROUND_COUNT = 12;
    private static final Duration READER_POLL_INTERVAL = Duration.ofMillis(60);

    private final DatabaseFiles files;
    private final BooleanSupplier isMachineContended;
    private final boolean waitsForReaders;
    private final CompletableFuture<Boolean> demand = new CompletableFuture<>();
    private final CompletableFuture<?> end;
    private volatile boolean followsLargeCommit;
    private volatile boolean blocked;

    /** Starts the pass. */
    CheckpointPass(
            DatabaseFiles files,
            BooleanSupplier isMachineContended,
            boolean followsLargeCommit,
            boolean waitsForReaders) {
        this.files = files;
        this.isMachineContended = isMachineContended;
        this.followsLargeCommit = followsLargeCommit;
        this.waitsForReaders = waitsForReaders;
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

    boolean isDone() {
        return end.isDone();
    }

    /** Returns whether another connection kept the pass from copying the last frames. */
    boolean awaitEnd() {
        endPostponement();
        end.join();
        return blocked;
    }

    private void runPass() {
        boolean isPostponed = followsLargeCommit || isMachineContended.getAsBoolean();
        while (isPostponed && !demand.isDone()) {
            long delayMillis = ThreadLocalRandom.current().nextLong(MIN_POSTPONEMENT_MILLIS, MAX_POSTPONEMENT_MILLIS);
            demand.copy()
                    .completeOnTimeout(false, delayMillis, TimeUnit.MILLISECONDS)
                    .join();
            isPostponed = isMachineContended.getAsBoolean();
        }
        WalCheckpointer.runOrWarn(files, () -> {
            if (followsLargeCommit) {
                prefetchLog();
            }
            try (SqlSession session = SqliteSessions.openSession(
                    files.getPath().toUri().toString(), "PRAGMA checkpoint_fullfsync = ON")) {
                runRounds(session);
            }
        });
    }

    /** A page transaction bypasses the page cache, and SQLite reads single frames in the order of their pages. */
    private void prefetchLog() throws SQLException {
        try (InputStream input = new FileInputStream(files.getPath() + "-wal")) {
            input.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new SQLException("cannot read the WAL: " + e, e);
        }
    }

    /**
     * SQLite syncs the database file only after a round during which nothing was committed. Without such a round, the writer's
     * checkpoint would wait for every page of the pass.
     */
    private void runRounds(SqlSession session) throws SQLException {
        long previousCount = 0;
        for (int round = 0; round < MAX_ROUND_COUNT && files.isUnchanged(); round++) {
            long copiedCount = copyFrames(session);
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
