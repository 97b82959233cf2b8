package dev.slicerelay.delivery;

import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.protocol.Message.WriteBatch;
import dev.slicerelay.protocol.Message.WriteResult;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.protocol.WriteSigner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Checks the signature and the order of write batches at a central relay, and passes their writes to the source. Thread-safe.
 *
 * <p>A stream starts at a device's first write without a receipt. Its batches are accepted only in order, and none after a failure.
 * So whatever is lost, repeated or reordered on the way, each write reaches the source after all earlier ones. A device has one
 * stream and one call of the sink at a time. The batches that arrive during a call share the next one.
 */
public final class WriteStreams implements WriteHandler {
    /** The most that one device may leave unanswered: its window, and one write beyond that. */
    static final long MAX_OPEN_BYTES = WriteBatch.MAX_WINDOW_BYTES + MessageCodec.MAX_OFFICE_FRAME_BYTES;

    private final Function<String, List<Signer>> signers;
    private final WriteSink sink;
    private final Map<List<String>, Stream> streams = new ConcurrentHashMap<>();

    /** A secret that may sign an office's writes, by its hash. {@code device} is empty for a token without one. */
    public record Signer(String device, String secretHash) {}

    /** {@code signers} returns the present signers of an office id. */
    public WriteStreams(Function<String, List<Signer>> signers, WriteSink sink) {
        this.signers = signers;
        this.sink = sink;
    }

    @Override
    public CompletableFuture<WriteResult> submitBatch(String officeId, WriteBatch batch) {
        Signer signer = signers.apply(officeId).stream()
                .filter(candidate -> new WriteSigner(officeId, candidate.secretHash()).hasSigned(batch))
                .findAny()
                .orElse(null);
        if (signer == null) {
            return refuseBatch(batch, "the writes are not signed by a token that may write for office " + officeId);
        }
        List<String> key = List.of(officeId, signer.device());
        if (batch.batchIndex() == 0) {
            Stream previous = streams.put(key, new Stream(officeId, signer, batch.streamId()));
            if (previous != null) {
                previous.endStream("the device has started another stream");
            }
        }
        Stream stream = streams.get(key);
        return stream == null || stream.id != batch.streamId()
                ? refuseBatch(batch, "the relay does not have the start of the stream")
                : stream.addBatch(batch);
    }

    private static CompletableFuture<WriteResult> refuseBatch(WriteBatch batch, String error) {
        return CompletableFuture.completedFuture(WriteResult.forBatch(batch, error));
    }

    static String describeFailure(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        String message = Objects.requireNonNullElse(cause.getMessage(), "");
        return message.isEmpty() ? cause.getClass().getSimpleName() : message;
    }

    private record OpenBatch(WriteBatch batch, long weight, CompletableFuture<WriteResult> result) {}

    /** It calls the sink and completes results outside its lock, because either may call back. */
    private final class Stream {
        private final String officeId;
        private final Signer signer;
        private final long id;

        // Guarded by this.
        private final List<OpenBatch> openBatches = new ArrayList<>();
        private CompletableFuture<Void> call = CompletableFuture.completedFuture(null);
        private boolean isSubmitting;
        private long nextIndex;
        private long openBytes;
        private String error = "";

        Stream(String officeId, Signer signer, long id) {
            this.officeId = officeId;
            this.signer = signer;
            this.id = id;
        }

        CompletableFuture<WriteResult> addBatch(WriteBatch batch) {
            OpenBatch open = new OpenBatch(batch, batch.computeWeight(), new CompletableFuture<>());
            String refusal = tryQueueBatch(open);
            if (!refusal.isEmpty()) {
                endStream(refusal);
                return refuseBatch(batch, refusal);
            }
            var _ = open.result().exceptionally(_ -> {
                endStream("the connection has ended");
                return null;
            });
            submitOpenBatches();
            return open.result();
        }

        /** Returns the cause of a refusal, or the empty string. */
        private synchronized String tryQueueBatch(OpenBatch open) {
            if (!error.isEmpty()) {
                return error;
            } else if (open.batch().batchIndex() != nextIndex) {
                return "received batch " + open.batch().batchIndex() + " of the stream, expected " + nextIndex;
            } else if (openBytes + open.weight() > MAX_OPEN_BYTES) {
                return "the office has exceeded its window of unanswered writes";
            }
            nextIndex++;
            openBytes += open.weight();
            openBatches.add(open);
            return "";
        }

        private void submitOpenBatches() {
            List<OpenBatch> batches;
            synchronized (this) {
                if (isSubmitting || openBatches.isEmpty()) {
                    return;
                }
                isSubmitting = true;
                batches = List.copyOf(openBatches);
            }
            CompletableFuture<Void> nextCall = callSink(batches);
            boolean hasEnded;
            synchronized (this) {
                call = nextCall;
                hasEnded = !error.isEmpty();
            }
            if (hasEnded) {
                nextCall.cancel(false);
            }
            var _ = nextCall.whenComplete((_, failure) -> {
                if (failure == null) {
                    completeBatches(batches);
                } else {
                    endStream(describeFailure(failure));
                }
            });
        }

        private CompletableFuture<Void> callSink(List<OpenBatch> batches) {
            try {
                if (!signers.apply(officeId).contains(signer)) {
                    throw new IllegalStateException("the token that began the stream may no longer write");
                }
                List<OfficeWrite> writes = batches.stream()
                        .flatMap(open -> open.batch().writes().stream())
                        .toList();
                return sink.submitWrites(
                        officeId,
                        signer.device(),
                        writes,
                        batches.getLast().batch().settlement());
            } catch (RuntimeException e) {
                return CompletableFuture.failedFuture(e);
            }
        }

        private void completeBatches(List<OpenBatch> batches) {
            synchronized (this) {
                if (!error.isEmpty()) {
                    return;
                }
                openBatches.subList(0, batches.size()).clear();
                openBytes -= batches.stream().mapToLong(OpenBatch::weight).sum();
            }
            batches.forEach(open -> open.result().complete(WriteResult.forBatch(open.batch(), "")));
            synchronized (this) {
                isSubmitting = false;
            }
            submitOpenBatches();
        }

        void endStream(String cause) {
            List<OpenBatch> batches;
            CompletableFuture<Void> lastCall;
            synchronized (this) {
                if (!error.isEmpty()) {
                    return;
                }
                error = cause;
                batches = List.copyOf(openBatches);
                openBatches.clear();
                lastCall = call;
            }
            lastCall.cancel(false);
            batches.forEach(open -> open.result().complete(WriteResult.forBatch(open.batch(), cause)));
        }
    }
}
