package dev.slicerelay.delivery;

import dev.slicerelay.protocol.Message;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The unfinished work for one office. It is handed between the link's thread, workers and successive sessions as the
 * result of a future, so it has one owner at any time.
 */
sealed interface DeliveryWork extends AutoCloseable {
    /** Returns a completed future without work. */
    static CompletableFuture<DeliveryWork> createNone() {
        return CompletableFuture.completedFuture(new None());
    }

    /** Hands this work to {@code task} on {@code worker}, and closes it if the task fails. */
    default CompletableFuture<DeliveryWork> continueOn(Executor worker, Supplier<DeliveryWork> task) {
        return CompletableFuture.supplyAsync(task, worker).whenComplete((_, failure) -> {
            if (failure != null) {
                close();
            }
        });
    }

    /** Returns what a later connection can resume of this work, and releases the rest. */
    default DeliveryWork retainResumablePart() {
        return this;
    }

    /** Records the reconnection {@code hello}, and returns whether the {@link ResumeTimer} has expired. */
    default boolean isAbandoned(Message.Hello hello, int chunkPrefixBytes, long nowNanos) {
        return switch (this) {
            case None _ -> false;
            case Comparing comparing -> comparing.reconciliation().isAbandoned(nowNanos);
            case Sending sending -> sending.transfer().isAbandoned(hello, chunkPrefixBytes, nowNanos);
        };
    }

    @Override
    void close();

    /** Nothing is in progress. */
    record None() implements DeliveryWork {
        @Override
        public void close() {}
    }

    /** The office must answer the reconciliation's query. */
    record Comparing(Reconciliation reconciliation) implements DeliveryWork {
        @Override
        public void close() {
            reconciliation.close();
        }
    }

    /** A transfer is under way, with {@code chunks} encoded and not yet sent. */
    record Sending(Transfer transfer, List<? extends Message> messages) implements DeliveryWork {
        Sending(Transfer transfer) {
            this(transfer, List.of());
        }

        @Override
        public DeliveryWork retainResumablePart() {
            if (transfer.getId() == Transfer.INLINE_ID) {
                close();
                return new None();
            }
            transfer.releaseBudget();
            return new Sending(transfer);
        }

        @Override
        public void close() {
            transfer.close();
        }
    }
}
