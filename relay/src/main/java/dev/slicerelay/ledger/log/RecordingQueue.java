package dev.slicerelay.ledger.log;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.ledger.proof.ProofRecorder;
import dev.slicerelay.model.Position;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records batches in the {@link MembershipLog} in the background, in order. Recording reads the old version of each row that
 * moves, so the feed never waits for it. If the queue outgrows its memory, the log starts again instead, which costs the offices
 * that are behind a reconciliation. Only the capture thread adds tasks.
 */
public final class RecordingQueue {
    private static final Logger LOG = LoggerFactory.getLogger(RecordingQueue.class);
    private static final long TASK_OVERHEAD_BYTES = 512;

    /** A very large batch is mostly on disk, so the queue holds at least this many of any size. */
    private static final int MIN_BATCH_COUNT = 16;

    private final MembershipLog log;
    private final ProofRecorder proofs;
    private final Slices slices;
    private final Executor executor;
    private final long maxByteCount;
    private final AtomicLong byteCount = new AtomicLong();

    /** Completes after the last task. A failure is permanent. */
    private volatile CompletableFuture<Void> lastTask = CompletableFuture.completedFuture(null);

    /** The queued batches up to this horizon are not worth recording, because a restart follows. */
    private volatile long restartHorizon;

    private boolean isSkipping;

    public RecordingQueue(
            MembershipLog log, ProofRecorder proofs, Slices slices, Executor executor, long maxByteCount) {
        this.log = log;
        this.proofs = proofs;
        this.slices = slices;
        this.executor = executor;
        this.maxByteCount = maxByteCount;
    }

    /** Queues the batch that ends at {@code position}. Its old versions must stay readable until {@code release} runs. */
    public void addBatch(Position position, ChangeSet changes, Runnable release) {
        if (lastTask.isDone()) {
            lastTask.join();
        }
        long batchBytes = Math.min(TASK_OVERHEAD_BYTES + changes.getByteCount(), maxByteCount / MIN_BATCH_COUNT);
        if (byteCount.get() + batchBytes > maxByteCount) {
            skipBatch(position);
            release.run();
            return;
        }
        isSkipping = false;
        byteCount.addAndGet(batchBytes);
        lastTask = lastTask.thenRunAsync(
                () -> {
                    try {
                        if (position.horizon() > restartHorizon) {
                            MembershipRecorder.recordBatch(log, slices, position, changes);
                            proofs.recordBatch(position.horizon(), changes);
                        } else {
                            restartAt(position);
                        }
                    } finally {
                        byteCount.addAndGet(-batchBytes);
                        release.run();
                    }
                },
                executor);
    }

    private void skipBatch(Position position) {
        if (!isSkipping) {
            LOG.warn("Rows move faster than the relay can log them; offices that are offline will be reconciled");
        }
        isSkipping = true;
        restartHorizon = position.horizon();
        lastTask = lastTask.thenRunAsync(() -> restartAt(position), executor);
    }

    private void restartAt(Position position) {
        log.restartAt(position);
        proofs.restartAt(position.horizon());
    }

    /** Waits until the log has the entries of every added batch. Any thread may call it. */
    public void awaitBatches() {
        lastTask.join();
    }

    /** See {@link MembershipLog#prepareFlush}. Later batches are recorded while the file is written. */
    public CompletableFuture<Void> flushLog(long checkpointHorizon) {
        CompletableFuture<List<Runnable>> sealed = lastTask.thenApplyAsync(
                _ -> List.of(log.prepareFlush(checkpointHorizon), proofs.prepareFlush()), executor);
        lastTask = sealed.thenRun(() -> {});
        return sealed.thenAcceptAsync(tasks -> tasks.forEach(Runnable::run), executor);
    }
}
