package dev.slicerelay.delivery;

import dev.slicerelay.protocol.Message;
import java.util.List;

/**
 * The unfinished work for one office. It is handed between the link's thread, workers and successive sessions as the
 * result of a future, so it has one owner at any time.
 */
sealed interface Work extends AutoCloseable {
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
        @Override
        public void close() {
            transfer.close();
        }
    }
}
