package dev.slicerelay.delivery;

import dev.slicerelay.delivery.SessionStatus.Phase;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The {@link DeliveryState} of one session, and the hand-over of its work to workers and back. Owned by the link's thread.
 *
 * <p>When the ledger gets a successor, a transfer that has begun finishes under the old schema, because it reads only the immutable
 * rows of its plan. Any other work may have read a batch of the successor, so it is discarded, whether it succeeded or failed.
 */
final class DeliveryStateMachine {
    private final LongSupplier nanoClock;
    private final SessionExecutor executor;
    private final SessionSlice slice;
    private final Runnable discardHandler;

    private DeliveryState state = new DeliveryState.Idle();
    private Phase phase = Phase.CONNECTING;
    private long stateEnteredNanos;

    /** When the state was entered, or the office last read or answered a part of what the state awaits. */
    private long lastProgressNanos;

    /** {@code discardHandler} runs in the idle state, after work was discarded. */
    DeliveryStateMachine(
            LongSupplier nanoClock, SessionExecutor executor, SessionSlice slice, Runnable discardHandler) {
        this.nanoClock = nanoClock;
        this.executor = executor;
        this.slice = slice;
        this.discardHandler = discardHandler;
    }

    DeliveryState getState() {
        return state;
    }

    boolean isIdle() {
        return state instanceof DeliveryState.Idle;
    }

    void enterState(DeliveryState next) {
        if (!state.allowsTransitionTo(next)) {
            throw new IllegalStateException("illegal delivery transition from " + state + " to " + next);
        }
        state = next;
        stateEnteredNanos = nanoClock.getAsLong();
        lastProgressNanos = stateEnteredNanos;
    }

    /** Returns what {@code status} shows of the state. */
    Phase getPhase() {
        return phase;
    }

    void setPhase(Phase next) {
        phase = next;
    }

    long getNanosInState() {
        return nanoClock.getAsLong() - stateEnteredNanos;
    }

    void recordProgress() {
        lastProgressNanos = nanoClock.getAsLong();
    }

    long getNanosWithoutProgress() {
        return nanoClock.getAsLong() - lastProgressNanos;
    }

    /** Enters the working state with {@code work}, which the link's thread is about to continue. */
    void holdWork(DeliveryWork work) {
        enterState(new DeliveryState.Working(CompletableFuture.completedFuture(work)));
    }

    /** Enters the working state until a worker has completed {@code result}. See {@link #continueAfter}. */
    void awaitWork(CompletableFuture<DeliveryWork> result, boolean readsHead, Consumer<DeliveryWork> continuation) {
        enterState(new DeliveryState.Working(result));
        continueAfter(result, readsHead, continuation);
    }

    /** If the ledger has a successor by then, discards a {@code result} that failed or {@code readsHead}. */
    void continueAfter(CompletableFuture<DeliveryWork> result, boolean readsHead, Consumer<DeliveryWork> continuation) {
        executor.continueAfter(result.exceptionally(_ -> new DeliveryWork.None()), work -> {
            if (slice.getLedger().hasSuccessor() && (readsHead || result.isCompletedExceptionally())) {
                discardWork(work);
            } else {
                continuation.accept(result.join());
            }
        });
    }

    void discardWork(DeliveryWork work) {
        work.close();
        enterState(new DeliveryState.Idle());
        discardHandler.run();
    }
}
