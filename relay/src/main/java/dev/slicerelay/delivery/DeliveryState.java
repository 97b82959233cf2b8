package dev.slicerelay.delivery;

import java.util.concurrent.CompletableFuture;

/** The state of a {@link DeliveryLoop}. Each state owns the unfinished work, so that work is never lost or shared. */
sealed interface DeliveryState {
    /** No delivery is in flight. */
    record Idle() implements DeliveryState {}

    /** A delivery is being planned or encoded, or the previous session is handing over its work. */
    record Working(CompletableFuture<DeliveryWork> result) implements DeliveryState {}

    /** The office must answer a comparison query. */
    record AwaitingAnswer(Reconciliation reconciliation, ComparisonExchange exchange) implements DeliveryState {}

    /** A worker compares the office's answer with its slice. */
    record ProcessingAnswer(CompletableFuture<DeliveryWork> result, ComparisonExchange exchange)
            implements DeliveryState {}

    /** The link's outbound buffer is full. */
    record AwaitingWritable(Transfer transfer) implements DeliveryState {}

    /** The transfer is queued in the {@link TransferScheduler} or the {@link UplinkPacer}. */
    record AwaitingTurn(Transfer transfer) implements DeliveryState {}

    /** The commit is sent. The transfer stays resumable, because the link may lose its last chunks. */
    record AwaitingAck(Transfer transfer) implements DeliveryState {}

    /** The session has ended and has taken the unfinished work. */
    record Stopped() implements DeliveryState {}

    /** Lists the legal transitions. */
    default boolean allowsTransitionTo(DeliveryState next) {
        return next instanceof Stopped
                || switch (this) {
                    case Idle _ -> next instanceof Working;
                    case Working _ ->
                        next instanceof Idle
                                || next instanceof Working
                                || next instanceof AwaitingAnswer
                                || next instanceof AwaitingWritable
                                || next instanceof AwaitingTurn
                                || next instanceof AwaitingAck;
                    case AwaitingAnswer _ -> next instanceof Idle || next instanceof ProcessingAnswer;
                    case ProcessingAnswer _ ->
                        next instanceof Idle || next instanceof AwaitingAnswer || next instanceof Working;
                    case AwaitingWritable _ ->
                        next instanceof Working || next instanceof AwaitingWritable || next instanceof AwaitingTurn;
                    case AwaitingTurn _ -> next instanceof Working;
                    case AwaitingAck _ -> next instanceof Idle;
                    case Stopped _ -> false;
                };
    }

    /** Returns whether only the office can cause the next transition. */
    default boolean isAwaitingOffice() {
        return switch (this) {
            case AwaitingAnswer _, AwaitingWritable _, AwaitingAck _ -> true;
            case Idle _, Working _, ProcessingAnswer _, AwaitingTurn _, Stopped _ -> false;
        };
    }

    /** Returns the work that a later session could continue. */
    default CompletableFuture<DeliveryWork> getUnfinishedWork() {
        return switch (this) {
            case Idle _, Stopped _ -> DeliveryWork.createNone();
            case Working working -> working.result();
            case ProcessingAnswer processing -> processing.result();
            case AwaitingAnswer awaiting ->
                CompletableFuture.completedFuture(new DeliveryWork.Comparing(awaiting.reconciliation()));
            case AwaitingWritable awaiting ->
                CompletableFuture.completedFuture(new DeliveryWork.Sending(awaiting.transfer()));
            case AwaitingTurn awaiting ->
                CompletableFuture.completedFuture(new DeliveryWork.Sending(awaiting.transfer()));
            case AwaitingAck awaiting ->
                CompletableFuture.completedFuture(new DeliveryWork.Sending(awaiting.transfer()));
        };
    }
}
