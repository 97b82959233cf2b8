package dev.slicerelay.office.apply;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checkpoints a SQLite file on a second thread, so that no commit waits for one. The writer's thread calls every method.
 *
 * <p>The WAL restarts only if a write transaction begins when all of it is checkpointed. The first pass copies the bulk
 * while commits continue, and the next one usually copies the remainder between two deliveries. If the writer leaves no
 * such gap, it completes the checkpoint itself, which bounds the WAL.
 */
final class WalCheckpointer implements AutoCloseable {
    static final long THRESHOLD_BYTES = Integer.getInteger("x.wal", 8) * 1024L * 1024;

    private static final Logger LOG = LoggerFactory.getLogger(WalCheckpointer.class);

    private final String location;
    private final SqlSession writer;
    private final long thresholdFrameCount;
    private CompletableFuture<?> pass = CompletableFuture.completedFuture(true);
    /** The size of the WAL at its first pass, or 0. */
    private long firstPassFrameCount;

    private boolean overdue;

    WalCheckpointer(String location, SqlSession writer) throws SQLException {
        this.location = location;
        this.writer = writer;
        thresholdFrameCount = THRESHOLD_BYTES / writer.queryLong("PRAGMA page_size");
    }

    /** Called after each commit. */
    void startPassIfDue() throws SQLException {
        long frameCount = writer.queryList("PRAGMA wal_checkpoint(NOOP)", result -> result.getLong(2))
                .getFirst();
        if (frameCount < thresholdFrameCount || frameCount < firstPassFrameCount) {
            firstPassFrameCount = 0;
        }
        // Growth counts from the first pass, so that one large delivery does not make the next small one wait.
        overdue = firstPassFrameCount > 0 && frameCount - firstPassFrameCount > 2 * thresholdFrameCount;
        if (frameCount >= thresholdFrameCount && pass.isDone()) {
            firstPassFrameCount = firstPassFrameCount == 0 ? frameCount : firstPassFrameCount;
            pass = CompletableFuture.runAsync(
                    this::runPass, Thread.ofPlatform().daemon().name("wal-checkpoint")::start);
        }
    }

    /** Called before each write transaction. */
    void completeOverdueCheckpoint() throws SQLException {
        if (overdue) {
            overdue = false;
            pass.join();
            writer.executeSql("PRAGMA wal_checkpoint(PASSIVE)");
        }
    }

    private void runPass() {
        try (SqlSession session = SqliteBackend.openSession(location, "PRAGMA checkpoint_fullfsync = ON")) {
            session.executeSql("PRAGMA wal_checkpoint(PASSIVE)");
        } catch (SQLException e) {
            LOG.warn("WAL checkpoint of {} failed and is retried after the next commit: {}", location, e.getMessage());
        }
    }

    @Override
    public void close() {
        pass.join();
    }
}
