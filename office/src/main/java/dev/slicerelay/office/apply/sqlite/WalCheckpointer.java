package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.office.apply.sql.SqlSession;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checkpoints a SQLite file on a second thread, so that no commit waits for one. The writer's thread calls every method.
 *
 * <p>The WAL restarts only if a write transaction begins when all of it is checkpointed. The second thread copies the
 * bulk while commits continue, and the writer then copies the remainder between two transactions.
 */
public final class WalCheckpointer implements AutoCloseable {
    /** A checkpoint is due at a WAL size between this and twice this. */
    public static final long THRESHOLD_BYTES = 16 * 1024L * 1024;
    /**
     * The checkpoint of a large delivery starts after one to two times this delay. Offices that share a disk get such a
     * delivery together, and the checkpoints of the first would delay the commits of the last.
     */
    private static final long LARGE_PASS_DELAY_MILLIS = 30_000;

    private static final int ROUND_COUNT = 3;
    private static final String CHECKPOINT = "PRAGMA wal_checkpoint(PASSIVE)";
    private static final Logger LOG = LoggerFactory.getLogger(WalCheckpointer.class);

    private final String location;
    private final SqlSession writer;
    private final long thresholdFrameCount;
    private long frameCount;
    private long dueFrameCount;
    /** The size at which the writer waits for {@link #pass}. */
    private long maxFrameCount;

    private @Nullable Pass pass;

    /** A background checkpoint. */
    private record Pass(CompletableFuture<Boolean> start, CompletableFuture<?> end) {}

    WalCheckpointer(String location, SqlSession writer) throws SQLException {
        this.location = location;
        this.writer = writer;
        thresholdFrameCount = THRESHOLD_BYTES / writer.queryLong("PRAGMA page_size");
    }

    /** Called after each commit. */
    void startPassIfDue() throws SQLException {
        long size = writer.queryList("PRAGMA wal_checkpoint(NOOP)", result -> result.getLong(2))
                .getFirst();
        boolean isLargeCommit = size - (size < frameCount ? 0 : frameCount) > thresholdFrameCount;
        if (pass == null || isLargeCommit) {
            maxFrameCount = 2 * size + thresholdFrameCount;
        }
        if (isLargeCommit && pass != null && pass.end().isDone()) {
            // The remainder is now too large for the writer to copy.
            pass = null;
        }
        frameCount = size;
        if (frameCount < thresholdFrameCount) {
            // Offices with equal write rates on one disk would otherwise checkpoint together.
            dueFrameCount = ThreadLocalRandom.current().nextLong(thresholdFrameCount, 2 * thresholdFrameCount);
        } else if (pass == null && frameCount >= dueFrameCount) {
            CompletableFuture<Boolean> start = CompletableFuture.completedFuture(true);
            if (isLargeCommit) {
                long delayMillis =
                        ThreadLocalRandom.current().nextLong(LARGE_PASS_DELAY_MILLIS, 2 * LARGE_PASS_DELAY_MILLIS);
                start = new CompletableFuture<Boolean>().completeOnTimeout(true, delayMillis, TimeUnit.MILLISECONDS);
            }
            pass = new Pass(
                    start,
                    start.thenRunAsync(
                            this::runPass, Thread.ofPlatform().daemon().name("wal-checkpoint")::start));
        }
    }

    /** Called before each write transaction. */
    void completePassIfDue() {
        if (pass != null && (pass.end().isDone() || frameCount >= maxFrameCount)) {
            awaitPass();
            // A reader can prevent the restart.
            dueFrameCount = frameCount + thresholdFrameCount / 8;
            runOrWarn(() -> writer.executeSql(CHECKPOINT));
        }
    }

    private void awaitPass() {
        if (pass != null) {
            pass.start().complete(true);
            pass.end().join();
            pass = null;
        }
    }

    private void runPass() {
        runOrWarn(() -> {
            try (SqlSession session = SqliteSessions.openSession(location, "PRAGMA checkpoint_fullfsync = ON")) {
                // Each round copies the commits made during the previous one, which leaves less for the writer.
                for (int round = 0; round < ROUND_COUNT; round++) {
                    session.executeSql(CHECKPOINT);
                }
            }
        });
    }

    private void runOrWarn(SqlSession.SqlAction checkpoint) {
        try {
            checkpoint.run();
        } catch (SQLException e) {
            LOG.warn("WAL checkpoint of {} failed and is retried after later commits: {}", location, e.getMessage());
        }
    }

    @Override
    public void close() {
        awaitPass();
    }
}
