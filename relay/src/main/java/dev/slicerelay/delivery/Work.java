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
sealed interface Work extends AutoCloseable {
    /** Returns a completed future without work. */
    static CompletableFuture<Work> createNone() {
        return CompletableFuture.completedFuture(new None());
    }

    /** Hands this work to {@code task} on {@code worker}, and closes it if the task fails. */
    default CompletableFuture<Work> continueOn(Executor worker, Supplier<Work> task) {
        return CompletableFuture.supplyAsync(task, worker).whenComplete((_, failure) -> {
            if (failure != null) {
                close();
            }
        });
    }

    /** Returns what a later connection can resume of this work, and releases the rest. */
    default Work retainResumablePart() {
        return this;
    }

    @Override
    void close();

    /** Nothing is in progress. */
    record None() implements Work {
        @Override
        public void close() {}
    }

    /** The office must answer the reconciliation's query. */
    record Comparing(Reconciliation reconciliation) implements Work {
        @Override
        public void close() {
            reconciliation.close();
        }
    }

    /** A transfer is under way, with {@code chunks} encoded and not yet sent. */
    record Sending(Transfer transfer, List<Message.Chunk> chunks) implements Work {
        Sending(Transfer transfer) {
            this(transfer, List.of());
        }

        @Override
        public Work retainResumablePart() {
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
