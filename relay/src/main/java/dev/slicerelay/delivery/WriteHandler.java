package dev.slicerelay.delivery;

import dev.slicerelay.protocol.Message.WriteBatch;
import dev.slicerelay.protocol.Message.WriteResult;
import java.util.concurrent.CompletableFuture;

/** Takes the write batches of all sessions towards the source. Thread-safe. */
@FunctionalInterface
public interface WriteHandler {
    /** The handler of a relay that cannot reach the source's receipts. */
    WriteHandler UNAVAILABLE = (_, batch) ->
            CompletableFuture.completedFuture(WriteResult.forBatch(batch, "this relay does not accept writes"));

    /** Handles one office's batches in the order of the calls, without blocking. Cancelling the result ends the batch's stream. */
    CompletableFuture<WriteResult> submitBatch(String officeId, WriteBatch batch);
}
