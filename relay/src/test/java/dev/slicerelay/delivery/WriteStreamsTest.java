package dev.slicerelay.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.delivery.WriteStreams.Signer;
import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Settlement;
import dev.slicerelay.protocol.Message.WriteResult;
import dev.slicerelay.protocol.WriteSigner;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriteStreamsTest {
    private static final Signer FIRST_TILL = new Signer("till-1", "ab".repeat(32));
    private static final Signer SECOND_TILL = new Signer("till-2", "cd".repeat(32));

    private final List<Signer> signers = new ArrayList<>(List.of(FIRST_TILL, SECOND_TILL));
    private final List<String> calls = new ArrayList<>();
    private final List<CompletableFuture<Void>> callResults = new ArrayList<>();
    private final WriteStreams streams = new WriteStreams(_ -> signers, (officeId, device, writes, _) -> {
        calls.add(officeId + "/" + device + " "
                + writes.stream().map(OfficeWrite::writeId).toList());
        callResults.add(new CompletableFuture<>());
        return callResults.getLast();
    });

    @Test
    void keepsOneCallForEachDeviceAndMergesWhatWaits() {
        CompletableFuture<WriteResult> first = submitBatch(FIRST_TILL, 1, 0, "a");
        var _ = submitBatch(FIRST_TILL, 1, 1, "b");
        CompletableFuture<WriteResult> third = submitBatch(FIRST_TILL, 1, 2, "c");
        var _ = submitBatch(SECOND_TILL, 1, 0, "x");
        assertThat(first).isNotDone();
        callResults.getFirst().complete(null);

        assertThat(calls).containsExactly("7/till-1 [a]", "7/till-2 [x]", "7/till-1 [b, c]");
        assertThat(first).isCompletedWithValue(new WriteResult(1, 0, ""));
        assertThat(third).isNotDone();
    }

    @Test
    void passesNothingAfterAFailure() {
        var _ = submitBatch(FIRST_TILL, 1, 0, "a");
        CompletableFuture<WriteResult> second = submitBatch(FIRST_TILL, 1, 1, "b");
        callResults.getFirst().completeExceptionally(new IllegalStateException("no source"));

        assertThat(second).isCompletedWithValue(new WriteResult(1, 1, "no source"));
        assertThat(submitBatch(FIRST_TILL, 1, 2, "c")).isCompletedWithValue(new WriteResult(1, 2, "no source"));
        assertThat(calls).hasSize(1);
    }

    @Test
    void refusesAGapAnUnknownStreamAndAnotherOfficesBatch() {
        assertThat(submitBatch(FIRST_TILL, 1, 1, "b").join().error()).contains("start of the stream");
        assertThat(streams.submitBatch(
                                "8",
                                new WriteSigner("7", FIRST_TILL.secretHash())
                                        .signBatch(1, 0, List.of(), Settlement.NONE))
                        .join()
                        .error())
                .contains("not signed");
        var _ = submitBatch(FIRST_TILL, 1, 0, "a");
        callResults.getFirst().complete(null);
        assertThat(submitBatch(FIRST_TILL, 1, 2, "c").join().error()).contains("expected 1");
        assertThat(submitBatch(FIRST_TILL, 1, 1, "b").join().error()).isNotEmpty();
        assertThat(calls).containsExactly("7/till-1 [a]");
    }

    @Test
    void cancelsTheCallOfAStreamThatEnds() {
        CompletableFuture<WriteResult> replaced = submitBatch(FIRST_TILL, 1, 0, "a");
        CompletableFuture<WriteResult> closed = submitBatch(FIRST_TILL, 2, 0, "a");
        assertThat(replaced.join().error()).contains("another stream");
        closed.cancel(false);

        assertThat(callResults).hasSize(2).allMatch(CompletableFuture::isCancelled);
    }

    @Test
    void dropsTheWaitingWritesOfARevokedToken() {
        var _ = submitBatch(FIRST_TILL, 1, 0, "a");
        CompletableFuture<WriteResult> waiting = submitBatch(FIRST_TILL, 1, 1, "b");
        signers.remove(FIRST_TILL);
        callResults.getFirst().complete(null);

        assertThat(waiting.join().error()).contains("may no longer write");
        assertThat(calls).hasSize(1);
    }

    @Test
    void boundsTheUnansweredBytes() {
        String large = "x".repeat(OfficeWrite.MAX_OPERATIONS_BYTES);
        assertThat(submitBatch(FIRST_TILL, 1, 0, large)).isNotDone();
        assertThat(submitBatch(FIRST_TILL, 1, 1, large).join().error()).contains("window");
    }

    private CompletableFuture<WriteResult> submitBatch(Signer signer, long streamId, long batchIndex, String writeId) {
        List<OfficeWrite> writes = List.of(new OfficeWrite(writeId, 1, Position.NONE, 0, "[]"));
        return streams.submitBatch(
                "7",
                new WriteSigner("7", signer.secretHash()).signBatch(streamId, batchIndex, writes, Settlement.NONE));
    }
}
