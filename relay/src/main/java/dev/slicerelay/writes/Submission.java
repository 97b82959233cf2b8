package dev.slicerelay.writes;

import dev.slicerelay.io.Backoff;
import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Position;
import dev.slicerelay.writes.DeviceBatch.Decision;
import dev.slicerelay.writes.DeviceBatch.Refusal;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The undecided writes of one call, and what has kept the first from being decided. The worker that has taken it owns it. */
final class Submission {
    /** A write is rejected after this many transient errors, which takes about ten seconds. */
    private static final int MAX_FAILURE_COUNT = 9;

    private static final int INITIAL_BACKOFF_MILLIS = 20;
    private static final int MAX_LOCK_BACKOFF_MILLIS = 1000;
    private static final int MAX_FAILURE_BACKOFF_MILLIS = 5000;

    final Device device;
    final CompletableFuture<Void> result = new CompletableFuture<>();

    private final long firstHorizon;
    private final List<Position> senderPositions;
    private final DeviceStates.Progress earlierProgress;
    private List<OfficeWrite> writes;
    private Lane lane;
    private @Nullable Decision previous;
    private @Nullable Refusal refusal;
    private int waitCount;
    private int failureCount;
    private int transactionFailureCount;
    private long waitStartNanos = System.nanoTime();

    Submission(
            Device device,
            List<OfficeWrite> writes,
            long firstHorizon,
            DeviceStates.Progress progress,
            @Nullable Decision previous,
            List<Position> senderPositions) {
        this.senderPositions = senderPositions;
        this.device = device;
        this.writes = writes;
        this.firstHorizon = firstHorizon;
        lane = progress.lane();
        earlierProgress = progress;
        failureCount = countEarlierFailures();
        this.previous = previous;
    }

    private int countEarlierFailures() {
        return !writes.isEmpty() && writes.getFirst().nonce() == earlierProgress.nonce()
                ? earlierProgress.failureCount()
                : 0;
    }

    DeviceStates.Progress getProgress() {
        return new DeviceStates.Progress(
                lane, writes.isEmpty() ? 0 : writes.getFirst().nonce(), failureCount);
    }

    /** Returns whether no write has been decided for {@code duration}. */
    boolean hasWaited(Duration duration) {
        return System.nanoTime() - waitStartNanos >= duration.toNanos();
    }

    Lane getLane() {
        return lane;
    }

    /** Returns the last decision, once there is one. */
    Decision getDecision() {
        return Objects.requireNonNull(previous);
    }

    List<OfficeWrite> getWrites() {
        return writes;
    }

    DeviceBatch createBatch(int writeCount) {
        DeviceBatch batch = new DeviceBatch(device, writes.subList(0, writeCount), firstHorizon);
        batch.previous = previous;
        batch.senderPositions = senderPositions;
        batch.refusal = refusal;
        batch.isLastAttempt = failureCount >= MAX_FAILURE_COUNT;
        batch.mayTimeOut = lane == Lane.SLOW;
        return batch;
    }

    /** Takes in a committed transaction, and returns the delay before the next. {@code wasFast} lets the device share one again. */
    Duration recordCommit(DeviceBatch batch, long epoch, boolean wasFast) {
        if (batch.decidedCount > 0) {
            writes = writes.subList(batch.decidedCount, writes.size());
            previous = new Decision(batch.attempts.get(batch.decidedCount - 1).key, epoch);
            refusal = null;
            waitCount = 0;
            waitStartNanos = System.nanoTime();
            failureCount = countEarlierFailures();
            transactionFailureCount = 0;
            lane = wasFast ? Lane.SHARED : lane;
        }
        switch (batch.obstacle) {
            case NONE, NEW_HISTORY -> {}
            case BUSY -> {
                return computeBackoff(waitCount++, MAX_LOCK_BACKOFF_MILLIS);
            }
            case LOCKED -> {
                leaveSharedLane();
                return waitCount++ == 0 ? Duration.ZERO : computeBackoff(waitCount, MAX_LOCK_BACKOFF_MILLIS);
            }
            case SLOW -> lane = Lane.SLOW;
            case FAILED -> {
                leaveSharedLane();
                return computeBackoff(failureCount++, MAX_FAILURE_BACKOFF_MILLIS);
            }
            case UNPROVEN -> {
                // A search of the ledger can take as long as a catch-up.
                leaveSharedLane();
                boolean isFirst = refusal == null;
                refusal = isFirst ? new Refusal(System.nanoTime(), new HashSet<>()) : refusal;
                boolean isNewOperation = batch.exhaustedOperation != null
                        && Objects.requireNonNull(refusal).exhaustedOperations().add(batch.exhaustedOperation);
                if (!isFirst && !isNewOperation) {
                    return computeBackoff(waitCount++, MAX_LOCK_BACKOFF_MILLIS);
                }
            }
        }
        return Duration.ZERO;
    }

    /** Takes in an error of the whole transaction, and returns the delay before the next attempt. */
    Duration recordTransactionFailure() {
        leaveSharedLane();
        return computeBackoff(transactionFailureCount++, MAX_FAILURE_BACKOFF_MILLIS);
    }

    /** Returns whether the first write has just left the shared lane. */
    boolean hasBrieflyWaited() {
        return lane == Lane.CONTENDED
                && failureCount + transactionFailureCount == 0
                && (waitCount == 1 || (waitCount == 0 && refusal != null));
    }

    int getTransactionFailureCount() {
        return transactionFailureCount;
    }

    private void leaveSharedLane() {
        lane = lane == Lane.SHARED ? Lane.CONTENDED : lane;
    }

    private static Duration computeBackoff(int count, int maxMillis) {
        return Duration.ofMillis(
                Backoff.computeJitteredDelay(INITIAL_BACKOFF_MILLIS, maxMillis, count, ThreadLocalRandom.current()));
    }
}
