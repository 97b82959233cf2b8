package dev.slicerelay.office.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Settlement;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.OutboxReader;
import dev.slicerelay.protocol.AppliedWrite;
import dev.slicerelay.protocol.Message.WriteBatch;
import dev.slicerelay.protocol.Message.WriteResult;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.protocol.WriteSigner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WriteUploaderTest {
    private final TreeMap<Long, OfficeWrite> pending = new TreeMap<>();
    private final Queue<WriteBatch> batches = new ArrayDeque<>();
    private long nowMillis;
    private long streamCount;
    private boolean isDatabaseFailing;

    private final WriteUploader uploader = new WriteUploader(
            FakeReader::new,
            message -> batches.add((WriteBatch) message),
            new OutboxSession.Environment(
                    () -> nowMillis,
                    () -> ++streamCount,
                    () -> new WriteSigner("7", "ab".repeat(32)),
                    OutboxSession.Environment.DISABLED.poller()));

    @Test
    void pipelinesWritesAndSendsOneThatCommitsLate() {
        addWrite(2, 10);
        pollAfter(1);
        addWrite(3, 10);
        pollAfter(1);
        addWrite(1, 10);
        pollAfter(1);
        pollAfter(2000);

        assertThat(batches)
                .extracting(WriteUploaderTest::describeBatch)
                .containsExactly("1/0 [2]", "1/1 [3]", "1/2 [1]");
    }

    @Test
    void restartsAtTheFirstPendingWriteAfterAFailureOrATimeout() {
        addWrite(1, 10);
        addWrite(2, 10);
        pollAfter(1);
        WriteBatch first = batches.remove();
        pending.remove(1L);
        uploader.addResult(WriteResult.forBatch(first, "no source"));
        pollAfter(1);
        assertThat(batches).isEmpty();

        pollAfter(1000);
        uploader.addResult(WriteResult.forBatch(first, ""));
        pollAfter(31_000);
        pollAfter(1000);
        assertThat(batches).extracting(WriteUploaderTest::describeBatch).containsExactly("2/0 [2]", "3/0 [2]");
    }

    @Test
    void sendsAnAnsweredWriteAgainIfItsReceiptStaysAway() {
        addWrite(1, 10);
        List<Long> sentSeconds = new ArrayList<>();
        while (nowMillis < 100_000) {
            pollAfter(1000);
            if (!batches.isEmpty()) {
                sentSeconds.add(nowMillis / 1000);
                answerBatch();
            }
        }
        assertThat(sentSeconds).containsExactly(1L, 13L, 35L, 77L);
    }

    @Test
    void reportsTheBacklogAndOnlyAPersistentFailure() {
        addWrite(1, 10);
        while (uploader.getPersistentError().isEmpty() && nowMillis < 60_000) {
            pollAfter(100);
            Optional.ofNullable(batches.poll())
                    .ifPresent(batch -> uploader.addResult(WriteResult.forBatch(batch, "no source")));
        }
        assertThat(nowMillis).isBetween(25_000L, 45_000L);
        assertThat(uploader.getPendingCount()).isOne();

        pollAfter(10_000);
        answerBatch();
        pollAfter(1);
        assertThat(uploader.getPersistentError()).isEmpty();
    }

    @Test
    void reportsARelayThatNeverAnswers() {
        addWrite(1, 10);
        while (uploader.getPersistentError().isEmpty() && nowMillis < 70_000) {
            pollAfter(100);
        }

        assertThat(uploader.getPersistentError()).contains("has not answered");
    }

    @Test
    void keepsSendingAndRepeatsNothingWhileTheSessionAppliesADelivery() {
        addWrite(0, 1000);
        pollAfter(1);
        answerBatch();
        uploader.recordRead(nowMillis, true);
        for (long nonce = 1; nonce <= 300; nonce++) {
            addWrite(nonce, 1000);
            pollAfter(1000);
        }

        assertThat(batches).extracting(WriteBatch::streamId).containsOnly(1L);
        assertThat(batches).flatExtracting(WriteBatch::writes).hasSize(300);

        // The timeouts continue afterwards.
        while (streamCount == 1 && nowMillis < 320_000) {
            uploader.recordRead(nowMillis, false);
            pollAfter(250);
        }
        assertThat(nowMillis).isBetween(309_000L, 312_000L);
    }

    @Test
    void blockedSessionLeavesNoMoreUnansweredThanTheRelayAccepts() {
        LongStream.range(0, 5000).forEach(nonce -> addWrite(nonce, 1000));
        uploader.recordRead(nowMillis, true);
        while (nowMillis < 3_600_000) {
            pollAfter(10_000);
        }

        assertThat(batches.stream().mapToLong(WriteBatch::computeWeight).sum())
                .isBetween(WriteBatch.MAX_WINDOW_BYTES / 2L, (long) WriteBatch.MAX_WINDOW_BYTES);
    }

    @Test
    void pollsOftenOnlyWhileWritesAreFrequent() {
        pollAfter(1);
        assertThat(uploader.poll()).isEqualTo(PollInterval.MAX_MILLIS);
        for (long nonce = 0; nonce < 20; nonce++) {
            addWrite(nonce, 10);
            pollAfter(100);
            answerBatch();
        }
        assertThat(uploader.poll()).isEqualTo(PollInterval.MIN_MILLIS);

        pending.clear();
        pollAfter(60_000);
        assertThat(uploader.poll()).isEqualTo(PollInterval.MAX_MILLIS);
    }

    @Test
    void recoversFromAFailingDatabase() {
        addWrite(1, 10);
        isDatabaseFailing = true;
        pollAfter(1);
        isDatabaseFailing = false;
        pollAfter(1000);

        assertThat(batches).extracting(WriteUploaderTest::describeBatch).containsExactly("2/0 [1]");
    }

    @Test
    void reportsASettledNumberOnce() {
        uploader.setSettlement(new Settlement(5, Position.NONE));
        pollAfter(1);
        pollAfter(2000);

        assertThat(batches).extracting(batch -> batch.settlement().number()).containsExactly(5L);
    }

    @Test
    void boundsABacklogWithoutReceipts() {
        LongStream.range(0, 20_000)
                .forEach(nonce -> addWrite(nonce, nonce % 1000 == 0 ? OfficeWrite.MAX_OPERATIONS_BYTES : 300));
        List<Long> sent = new ArrayList<>();
        for (int step = 0; step < 200; step++) {
            pollAfter(10);
            pollAfter(10);
            assertThat(batches.stream().mapToLong(WriteBatch::computeWeight).sum())
                    .isLessThan(WriteBatch.MAX_WINDOW_BYTES + MessageCodec.MAX_OFFICE_FRAME_BYTES);
            while (!batches.isEmpty()) {
                assertThat(MessageCodec.encodeMessage(batches.peek()).length)
                        .isLessThanOrEqualTo(MessageCodec.MAX_OFFICE_FRAME_BYTES);
                answerBatch().writes().forEach(write -> sent.add(write.nonce()));
            }
        }
        assertThat(sent)
                .isEqualTo(LongStream.range(0, WriteUploader.MAX_SENT_COUNT)
                        .boxed()
                        .toList());
    }

    @Test
    void keepsTheQueueOfASlowLinkShort() {
        long bytesPerMilli = 32;
        LongStream.range(0, 5000).forEach(nonce -> addWrite(nonce, 300));
        long carriedBytes = 0;
        long totalBytes = 0;
        while (nowMillis < 40_000) {
            pollAfter(10);
            carriedBytes = batches.isEmpty() ? 0 : carriedBytes + 10 * bytesPerMilli;
            while (!batches.isEmpty() && carriedBytes >= batches.peek().computeWeight()) {
                WriteBatch batch = answerBatch();
                carriedBytes -= batch.computeWeight();
                totalBytes += batch.computeWeight();
                batch.writes().forEach(write -> pending.remove(write.nonce()));
            }
            long queuedBytes =
                    batches.stream().mapToLong(WriteBatch::computeWeight).sum() - carriedBytes;
            assertThat(queuedBytes / bytesPerMilli)
                    .as("queueing delay in milliseconds")
                    .isLessThan(1500);
        }
        assertThat(totalBytes).isGreaterThan(nowMillis * bytesPerMilli * 9 / 10);
    }

    private void addWrite(long nonce, int length) {
        pending.put(nonce, new OfficeWrite("w" + nonce, nonce, Position.NONE, 0, "x".repeat(length)));
    }

    private void pollAfter(long millis) {
        nowMillis += millis;
        uploader.poll();
    }

    private WriteBatch answerBatch() {
        WriteBatch batch = batches.remove();
        uploader.addResult(WriteResult.forBatch(batch, ""));
        return batch;
    }

    private static String describeBatch(WriteBatch batch) {
        return batch.streamId() + "/" + batch.batchIndex() + " "
                + batch.writes().stream().map(OfficeWrite::nonce).toList();
    }

    private final class FakeReader implements OutboxReader {
        @Override
        public long readVersion() {
            if (isDatabaseFailing) {
                throw new OfficeDatabaseException("disk error");
            }
            return pending.size();
        }

        @Override
        public List<Long> listPendingNonces(int limit) {
            return pending.keySet().stream().limit(limit).toList();
        }

        @Override
        public List<AppliedWrite> listLostWrites(List<Position> epochEnds) {
            return List.of();
        }

        @Override
        public long countPendingWrites() {
            return pending.size();
        }

        @Override
        public Position readPosition() {
            return Position.NONE;
        }

        @Override
        public Optional<OfficeWrite> findWrite(long nonce) {
            return Optional.ofNullable(pending.get(nonce));
        }

        @Override
        public void close() {}
    }
}
