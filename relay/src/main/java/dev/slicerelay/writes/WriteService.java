package dev.slicerelay.writes;

import dev.slicerelay.delivery.WriteSink;
import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Settlement;
import dev.slicerelay.source.Source;
import dev.slicerelay.writes.WriteSession.UnavailableException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Schedules the writes that a relay receives onto source transactions. It holds no connection while offices do not write. */
public final class WriteService implements WriteSink, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WriteService.class);
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration FAST_TRANSACTION_TIME = Duration.ofMillis(150);

    /** The office then sends the write again. This is below its own timeout, so that it learns the cause. */
    private static final Duration MAX_LOCK_WAIT = Duration.ofSeconds(20);

    private static final int MAX_TRANSACTION_FAILURE_COUNT = 5;
    private static final long MAX_QUEUED_BYTES = Runtime.getRuntime().maxMemory() / 16;
    private static final int BYTES_PER_WRITE = 200;

    private final Source source;
    private final SliceHistory history;
    private final BooleanSupplier hasReceipts;
    private final ToLongFunction<String> firstHorizons;
    private final SourceRules.Cache rules;
    private final WriteMaintenance maintenance;
    private final Map<Lane, LaneQueue> queues = new EnumMap<>(Lane.class);
    private final List<Thread> threads = new ArrayList<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final DeviceStates devices = new DeviceStates();

    /**
     * Starts the workers.
     *
     * @param hasReceipts tells whether the relay's definition has the table of receipts, without which no office can write
     * @param firstHorizons gives the horizon since which an office id has belonged to its present branch
     */
    public WriteService(
            Source source, SliceHistory history, BooleanSupplier hasReceipts, ToLongFunction<String> firstHorizons) {
        this.firstHorizons = firstHorizons;
        this.source = source;
        this.history = history;
        this.hasReceipts = hasReceipts;
        rules = new SourceRules.Cache(source);
        maintenance = new WriteMaintenance(source, rules, hasReceipts);
        for (Lane lane : Lane.values()) {
            queues.put(lane, new LaneQueue(lane));
            for (int index = 0; index < lane.connectionCount; index++) {
                threads.add(Thread.ofPlatform()
                        .name("writes-" + threads.size())
                        .daemon()
                        .unstarted(() -> runWorker(lane)));
            }
        }
        threads.add(Thread.ofPlatform().name("write-maintenance").daemon().unstarted(maintenance::runMaintenance));
        threads.forEach(Thread::start);
    }

    @Override
    public CompletableFuture<Void> submitWrites(
            String officeId, String deviceName, List<OfficeWrite> writes, Settlement settlement) {
        if (!hasReceipts.getAsBoolean()) {
            return refuseWrites("the relay is not ready, or its rules have no \"writes\" section");
        }
        Device device = new Device(officeId, deviceName);
        maintenance.settleReceipts(device, settlement);
        if (writes.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        long byteCount = writes.stream()
                .mapToLong(write -> BYTES_PER_WRITE + write.operations().length())
                .sum();
        // A small submission always fits, so that returning backlogs do not stop the other offices.
        if (queuedBytes.get() > MAX_QUEUED_BYTES && byteCount > MAX_QUEUED_BYTES / 50_000) {
            return refuseWrites("the relay has too many undecided writes");
        }
        queuedBytes.addAndGet(byteCount);
        Submission submission = new Submission(
                device,
                List.copyOf(writes),
                firstHorizons.applyAsLong(officeId),
                devices.getProgress(device),
                devices.findDecision(device),
                List.of(history.getHead(), settlement.position()));
        var _ = submission.result.whenComplete((_, _) -> queuedBytes.addAndGet(-byteCount));
        getQueue(submission.getLane()).addSubmission(submission);
        return submission.result;
    }

    private static CompletableFuture<Void> refuseWrites(String cause) {
        return CompletableFuture.failedFuture(new IllegalStateException(cause));
    }

    private LaneQueue getQueue(Lane lane) {
        return Objects.requireNonNull(queues.get(lane));
    }

    private void runWorker(Lane lane) {
        try (WriteSession session = new WriteSession(source, rules, history, lane)) {
            long lastUseNanos = System.nanoTime();
            while (!Thread.currentThread().isInterrupted()) {
                Map<Submission, Integer> counts = getQueue(lane).takeSubmissions(IDLE_TIMEOUT);
                if (!counts.isEmpty()) {
                    runTransaction(session, counts);
                    lastUseNanos = System.nanoTime();
                } else if (System.nanoTime() - lastUseNanos >= IDLE_TIMEOUT.toNanos()) {
                    session.close();
                }
            }
        } catch (InterruptedException _) {
            LOG.debug("A worker for office writes has stopped");
        }
    }

    private void runTransaction(WriteSession session, Map<Submission, Integer> counts) {
        List<Submission> submissions = List.copyOf(counts.keySet());
        long startNanos = System.nanoTime();
        try {
            List<DeviceBatch> batches = new ArrayList<>();
            counts.forEach((submission, count) -> batches.add(submission.createBatch(count)));
            Long epoch = session.decideWrites(batches);
            // In the shared lane, one wait for the ledger serves many devices.
            boolean wasFast =
                    System.nanoTime() - startNanos - session.getLastWaitNanos() < FAST_TRANSACTION_TIME.toNanos();
            for (int index = 0; index < batches.size(); index++) {
                if (epoch == null) {
                    requeueSubmission(submissions.get(index), Duration.ZERO);
                } else {
                    continueSubmission(submissions.get(index), batches.get(index), epoch, wasFast);
                }
            }
        } catch (UnavailableException e) {
            LOG.debug("Cannot decide office writes", e);
            // The cause can name the source's address and tables.
            submissions.forEach(submission -> failSubmission(submission, "the source cannot take writes now"));
        } catch (SQLException e) {
            LOG.info("A transaction with office writes failed, and is repeated: {}", e.getMessage());
            submissions.forEach(this::repeatSubmission);
        } catch (RuntimeException e) {
            LOG.warn(
                    "Cannot decide the writes of {}",
                    submissions.stream().map(submission -> submission.device).toList(),
                    e);
            submissions.forEach(this::repeatSubmission);
        }
    }

    private void continueSubmission(Submission submission, DeviceBatch batch, long epoch, boolean wasFast) {
        Duration delay = submission.recordCommit(batch, epoch, wasFast);
        if (batch.obstacle == DeviceBatch.Obstacle.NEW_HISTORY) {
            devices.putDecision(submission, null);
            failSubmission(submission, "the source has been restored, and has lost earlier writes");
        } else if (submission.getWrites().isEmpty()) {
            devices.putDecision(submission, submission.getDecision());
            devices.putProgress(submission);
            submission.result.complete(null);
        } else if (batch.obstacle == DeviceBatch.Obstacle.LOCKED && submission.hasWaited(MAX_LOCK_WAIT)) {
            devices.putProgress(submission);
            failSubmission(
                    submission,
                    "the next write keeps waiting for a lock at the source, or a trigger there reports a lock error");
        } else {
            requeueSubmission(submission, delay);
        }
    }

    private void repeatSubmission(Submission submission) {
        Duration delay = submission.recordTransactionFailure();
        if (submission.getTransactionFailureCount() > MAX_TRANSACTION_FAILURE_COUNT) {
            failSubmission(
                    submission, "the source's transaction for the next write fails; the relay's log has the cause");
        } else {
            requeueSubmission(submission, delay);
        }
    }

    private void failSubmission(Submission submission, String cause) {
        submission.result.completeExceptionally(new IllegalStateException(cause));
    }

    private void requeueSubmission(Submission submission, Duration delay) {
        devices.putProgress(submission);
        LaneQueue queue = getQueue(submission.getLane());
        if (delay.isZero()) {
            queue.addSubmission(submission);
        } else {
            CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
                    .execute(() -> queue.addSubmission(submission));
        }
    }

    /** Stops the workers without waiting for them. Offices send the undecided writes to another relay. */
    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }
}
