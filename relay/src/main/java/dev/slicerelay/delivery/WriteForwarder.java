package dev.slicerelay.delivery;

import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Message.WriteBatch;
import dev.slicerelay.protocol.Message.WriteResult;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Passes a connection's write batches to a {@link WriteHandler}, and all its other events to the session. It never stops reading, so
 * writes delay no acknowledgement. The link's thread owns it.
 */
final class WriteForwarder implements Link.Listener {
    private final Link.Listener session;
    private final Link link;
    private final String officeId;
    private final WriteHandler handler;
    /** The weight of each unanswered batch. */
    private final IdentityHashMap<CompletableFuture<WriteResult>, Long> openResults = new IdentityHashMap<>();

    private long openBytes;
    private boolean isClosed;

    WriteForwarder(Link.Listener session, Link link, String officeId, WriteHandler handler) {
        this.session = session;
        this.link = link;
        this.officeId = officeId;
        this.handler = handler;
    }

    @Override
    public void onMessage(Message message) {
        if (message instanceof WriteBatch batch) {
            forwardBatch(batch);
        } else {
            session.onMessage(message);
        }
    }

    private void forwardBatch(WriteBatch batch) {
        if (batch.batchIndex() == 0) {
            cancelResults();
        }
        long weight = batch.computeWeight();
        if (openBytes + weight > WriteStreams.MAX_OPEN_BYTES) {
            sendResult(WriteResult.forBatch(batch, "the office has exceeded its window of unanswered writes"));
            return;
        }
        CompletableFuture<WriteResult> result = handler.submitBatch(officeId, batch);
        openResults.put(result, weight);
        openBytes += weight;
        var _ = result.whenComplete((answer, failure) -> link.execute(() -> {
            if (openResults.remove(result) != null) {
                openBytes -= weight;
                sendResult(
                        failure == null ? answer : WriteResult.forBatch(batch, WriteStreams.describeFailure(failure)));
            }
        }));
    }

    private void sendResult(WriteResult result) {
        if (!isClosed) {
            link.send(result);
            link.flush();
        }
    }

    private void cancelResults() {
        List<CompletableFuture<WriteResult>> results = List.copyOf(openResults.keySet());
        openResults.clear();
        openBytes = 0;
        results.forEach(result -> result.cancel(false));
    }

    @Override
    public void onWritable() {
        session.onWritable();
    }

    @Override
    public void onClosed() {
        isClosed = true;
        cancelResults();
        session.onClosed();
    }
}
