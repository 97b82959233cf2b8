package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.office.apply.sql.SqlSession;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checkpoints a SQLite file on a second thread, so that no commit waits for one. The writer's thread calls every method.
 *
 * <p>The WAL restarts only if a write transaction begins when all of it is checkpointed. The second thread copies the
 * bulk while commits continue, and the writer then copies the remainder between two transactions.
 */
public final class WalCheckpointer {
    /** A checkpoint is due at a WAL size between three quarters of this and all of it. */
    public static final long THRESHOLD_BYTES = 16 * 1024L * 1024;

    /** The size to which a restarted WAL is truncated. It has room for the commits during a checkpoint. */
    static final long RETAINED_BYTES = THRESHOLD_BYTES + THRESHOLD_BYTES / 8;
    /**
     * While large deliveries queue for the machine, a checkpoint is postponed by random steps of up to this. It would delay
     * their commits, and so would the checkpoints of all offices at once afterwards.
     */
    private static final long MAX_POSTPONEMENT_MILLIS = 30_000;

    private static final int MAX_ROUND_COUNT = 12;
    private static final String CHECKPOINT = "PRAGMA wal_checkpoint(PASSIVE)";
    private static final Logger LOG = LoggerFactory.getLogger(WalCheckpointer.class);

    private final DatabaseFiles files;
    private final SqlSession writer;
    private final BooleanSupplier isMachineContended;
    private final long thresholdFrameCount;
    private long frameCount;
    private long dueFrameCount;
    /** The size at which the writer waits for {@link #pass}. */
    private long maxFrameCount;

    private @Nullable Pass pass;

    /** A background checkpoint. Completing {@code demand} ends its postponement. */
    private record Pass(CompletableFuture<Boolean> demand, CompletableFuture<?> end) {}

    WalCheckpointer(DatabaseFiles files, SqlSession writer, long pageSize, BooleanSupplier isMachineContended) {
        this.isMachineContended = isMachineContended;
        this.files = files;
        this.writer = writer;
        thresholdFrameCount = THRESHOLD_BYTES / pageSize;
    }

    /** Called after each commit. */
    void startPassIfDue() throws SQLException {
        long size = countFrames(writer);
        boolean isLargeCommit = size - (size < frameCount ? 0 : frameCount) > thresholdFrameCount;
        if (pass == null || isLargeCommit) {
            maxFrameCount = 2 * size + thresholdFrameCount;
        }
        if (isLargeCommit && pass != null && pass.end().isDone()) {
            // The remainder is now too large for the writer to copy.
            pass = null;
        }
        frameCount = size;
        long minDueFrameCount = thresholdFrameCount * 3 / 4;
        if (frameCount < minDueFrameCount) {
            // Offices with equal write rates on one disk would otherwise checkpoint together.
            dueFrameCount = ThreadLocalRandom.current().nextLong(minDueFrameCount, thresholdFrameCount);
        } else if (pass != null && frameCount >= maxFrameCount - thresholdFrameCount / 4) {
            // A postponed pass gets time to end before the writer has to wait for it.
            pass.demand().complete(true);
        } else if (pass == null && frameCount >= dueFrameCount) {
            CompletableFuture<Boolean> demand = new CompletableFuture<>();
            pass = new Pass(
                    demand,
                    CompletableFuture.runAsync(
                            () -> runPass(demand), Thread.ofPlatform().daemon().name("wal-checkpoint")::start));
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

    /** Moves all content into the database file, unless another connection prevents that. The writer must close afterwards. */
    void emptyLog() {
        awaitPass();
        runOrWarn(() -> {
            writer.executeSql("PRAGMA busy_timeout = 0");
            writer.executeSql("PRAGMA wal_checkpoint(TRUNCATE)");
        });
    }

    void awaitPass() {
        if (pass != null) {
            pass.demand().complete(true);
            pass.end().join();
            pass = null;
        }
    }

    private void runPass(CompletableFuture<Boolean> demand) {
        while (!demand.isDone() && isMachineContended.getAsBoolean()) {
            long delayMillis = ThreadLocalRandom.current().nextLong(MAX_POSTPONEMENT_MILLIS);
            demand.copy()
                    .completeOnTimeout(false, delayMillis, TimeUnit.MILLISECONDS)
                    .join();
        }
        runOrWarn(() -> {
            try (SqlSession session = SqliteSessions.openSession(
                    files.getPath().toUri().toString(), "PRAGMA checkpoint_fullfsync = ON")) {
                // SQLite syncs the database file only after a round during which nothing was committed. Without such a
                // round, the writer's checkpoint would wait for every page of the pass.
                for (int round = 0; round < MAX_ROUND_COUNT && files.isUnchanged(); round++) {
                    long copiedFrameCount = new NativeStatement(session.prepareStatement(CHECKPOINT)).queryLong(2);
                    if (copiedFrameCount >= countFrames(session)) {
                        break;
                    }
                }
            }
        });
    }

    private static long countFrames(SqlSession session) throws SQLException {
        return new NativeStatement(session.prepareStatement("PRAGMA wal_checkpoint(NOOP)")).queryLong(1);
    }

    private void runOrWarn(SqlSession.SqlAction checkpoint) {
        try {
            // The pages of an unlinked WAL would overwrite those that other connections have committed since.
            if (files.isUnchanged()) {
                checkpoint.run();
            }
        } catch (SQLException e) {
            LOG.warn(
                    "WAL checkpoint of {} failed and is retried after later commits: {}",
                    files.getPath(),
                    e.getMessage());
        }
    }
}
