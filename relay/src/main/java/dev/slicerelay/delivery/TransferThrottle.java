package dev.slicerelay.delivery;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each step of one transfer on one connection starts. The {@link UplinkPacer} admits the transfer to the network, and
 * a step is then encoded in a turn of the {@link TransferScheduler}. Owned by the link's thread.
 *
 * <p>A step spends <i>credit</i>, which accrues only while the link is not writable, at a rate that a slow link cannot exceed.
 *
 * <ul>
 *   <li>Without credit, as on a fast link, a step waits for the transfers with earlier deadlines.
 *   <li>With some credit it is urgent. The initial credit covers a small transfer, and fills the buffers of a large one.
 *   <li>With much credit it needs no turn. Congestion makes every link look slow, so a link gets there only by staying slow
 *       after the turns have ended the congestion (journal/transfer-order.md).
 * </ul>
 */
final class TransferThrottle {
    /** With the default step of 128 KiB, this exceeds the socket's and the link's buffers together. */
    private static final int INITIAL_CREDIT_STEP_COUNT = 5;

    private static final int SLOW_LINK_CREDIT_STEP_COUNT = 10;
    private static final int MAX_CREDIT_STEP_COUNT = 14;

    /** The blocked time that earns one step. With the default step, links up to 26 Mbit/s count as slow. */
    private static final long CREDIT_STEP_NANOS = Duration.ofMillis(40).toNanos();

    /** Short transfers overtake long ones, but only for a time that is proportional to the long one's size. */
    private static final long DEADLINE_NANOS_PER_ROW = 20_000;

    /** The first steps of a transfer with so few upserts precede the large transfers on the uplink. */
    static final long SMALL_UPSERT_COUNT = 32_768;

    /** A move gets the uplink before the loads and catch-ups that began up to this long before it. */
    private static final long BULK_DELAY_NANOS = Duration.ofHours(1).toNanos();

    private final TransferScheduler scheduler;
    private final UplinkPacer pacer;
    private final long deadlineNanos;
    private final boolean isSmall;
    private final Executor executor;
    private final Runnable grantHandler;
    private final ObjLongConsumer<Runnable> timer;
    private final long stepBytes;

    private long creditBytes;
    private TransferScheduler.@Nullable Request request;
    private TransferScheduler.@Nullable Request admission;
    private long stepCount;

    /** The bytes since the transfer last waited for the pacer. */
    private long admittedBytes;

    /** {@code executor} runs a task on the link's thread, and {@code timer} does so after a delay in nanoseconds. */
    TransferThrottle(
            TransferSchedulers schedulers,
            SessionStatus.Phase phase,
            long nowNanos,
            long upsertCount,
            Executor executor,
            Runnable grantHandler,
            ObjLongConsumer<Runnable> timer,
            int stepBytes) {
        scheduler = schedulers.getScheduler(phase);
        pacer = schedulers.pacer();
        this.executor = executor;
        // Deletes do not count, because they are small and revoke rows. The losers of a move therefore precede its
        // gainers.
        deadlineNanos = nowNanos
                + upsertCount * DEADLINE_NANOS_PER_ROW
                + (phase == SessionStatus.Phase.LIVE ? 0 : BULK_DELAY_NANOS);
        isSmall = upsertCount <= SMALL_UPSERT_COUNT;
        this.grantHandler = grantHandler;
        this.timer = timer;
        this.stepBytes = stepBytes;
        creditBytes = INITIAL_CREDIT_STEP_COUNT * this.stepBytes;
    }

    /** Returns whether the next step may start now. If not, it may start when the grant handler runs. */
    boolean tryStartStep() {
        stepCount++;
        TransferScheduler.Request previous = admission;
        admission = new TransferScheduler.Request(
                isSmall && stepCount <= INITIAL_CREDIT_STEP_COUNT,
                deadlineNanos,
                () -> executor.execute(this::onAdmitted));
        if (pacer.requestAdmission(admission, previous, timer)) {
            return tryTakeTurn();
        }
        admittedBytes = 0;
        return false;
    }

    boolean isSlowLink() {
        return creditBytes >= SLOW_LINK_CREDIT_STEP_COUNT * stepBytes;
    }

    private void onAdmitted() {
        if (tryTakeTurn()) {
            grantHandler.run();
        }
    }

    private boolean tryTakeTurn() {
        if (stepCount == 1 || isSlowLink()) {
            return true;
        }
        request = new TransferScheduler.Request(creditBytes > 0, deadlineNanos, () -> executor.execute(grantHandler));
        return scheduler.requestTurn(request, null);
    }

    /** Records the end of a step, whose chunks the link is about to write. */
    void onStepEncoded(long byteCount) {
        if (admittedBytes >= INITIAL_CREDIT_STEP_COUNT * stepBytes) {
            pacer.recordStep(byteCount);
        }
        admittedBytes += byteCount;
        // The overdraft is limited so that a link that was fast, or one large row, does not hide a slow link for long.
        creditBytes = Math.max(creditBytes - byteCount, -stepBytes);
        releaseTurn();
        long currentStepCount = stepCount;
        timer.accept(
                () -> {
                    if (stepCount == currentStepCount) {
                        releaseAll();
                    }
                },
                pacer.getTimeoutNanos());
    }

    /** Records that the link is writable again after {@code blockedNanos}. */
    void onWritable(long blockedNanos) {
        creditBytes =
                Math.min(creditBytes + stepBytes * blockedNanos / CREDIT_STEP_NANOS, MAX_CREDIT_STEP_COUNT * stepBytes);
    }

    /** Releases the turn and the admission, or leaves their queues. */
    void releaseAll() {
        releaseTurn();
        if (admission != null) {
            pacer.releaseAdmission(admission, admittedBytes, timer);
            admission = null;
            admittedBytes = 0;
        }
    }

    private void releaseTurn() {
        if (request != null) {
            scheduler.releaseTurn(request);
            request = null;
        }
    }
}
