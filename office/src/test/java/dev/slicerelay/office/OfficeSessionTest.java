package dev.slicerelay.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.MachineQueue;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.protocol.ComparisonQuery;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.Token;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class OfficeSessionTest {
    private static final Schema SCHEMA = new Schema(
            1,
            List.of(new Table(
                    1,
                    "public",
                    "item",
                    List.of(new Column(1, "id", ValueKind.INTEGER, 0, "bigint", true)),
                    List.of(0),
                    List.of(),
                    List.of())),
            List.of());
    private static final Position FIRST = new Position(7, 10, 0);
    private static final Message.Chunk INSERTS = new Message.Chunk(0, Operation.INSERT, null, 2, new byte[3]);
    private static final Message.Chunk DELETES = new Message.Chunk(0, Operation.DELETE, null, 1, new byte[4]);
    private static final int SPOOL_MEMORY_BYTES = 1024;
    private static final Message.Chunk LARGE_INSERTS =
            new Message.Chunk(0, Operation.INSERT, null, 1, new byte[SPOOL_MEMORY_BYTES]);
    private static final ComparisonQuery QUERY = new ComparisonQuery(List.of(ComparisonQuery.Scope.forTable(0)), false);

    @TempDir
    static Path spoolDirectory;

    @TempDir
    static Path queueDirectory;

    private final FakeOfficeDatabase database = new FakeOfficeDatabase();
    private final Queue<Runnable> comparisonTasks = new ArrayDeque<>();
    private final Recorder recorder = new Recorder();
    private final List<Thread> applyThreads = new ArrayList<>();
    private final MachineQueue queue = new MachineQueue(queueDirectory.resolve("lock"), 1, Duration.ofHours(1));
    private long nowMillis;
    private final OfficeSession session = new OfficeSession(
            database,
            new Spool(spoolDirectory, SPOOL_MEMORY_BYTES),
            new OfficeSession.Environment(
                    () -> nowMillis,
                    () -> Instant.ofEpochMilli(nowMillis),
                    comparisonTasks::add,
                    task -> applyThreads.add(Thread.ofPlatform().daemon().start(task)),
                    queue),
            recorder);

    @Test
    void resumesTransferAfterReconnect() {
        reconnectSession();
        receiveMessages(new Message.Begin(Position.NONE, 5, 0, 3), INSERTS);
        assertThat(reconnectSession())
                .returns(5L, Message.Hello::transferId)
                .returns(1, Message.Hello::spooledChunkCount);
        assertThat(database.appliedChunks).isEmpty();
        nowMillis = 20;
        receiveMessages(new Message.Begin(Position.NONE, 5, 1, 3), DELETES, new Message.Commit(FIRST));
        assertThat(database.appliedChunks).containsExactly(INSERTS, DELETES);
        assertThat(recorder.sent).endsWith(new Message.Ack(database.getReport()));
        assertThat(recorder.deliveries)
                .containsExactly(new AppliedDelivery(
                        FIRST,
                        Set.of("item"),
                        3,
                        7,
                        Instant.EPOCH,
                        Instant.ofEpochMilli(20),
                        Instant.ofEpochMilli(20)));
        assertThat(session.isIdle()).isTrue();
    }

    @Test
    void reportsDeliveryWhoseCommitResponseWasLost() {
        reconnectSession();
        database.failure = new OfficeDatabaseException("the connection was reset");
        assertThatThrownBy(() ->
                        receiveMessages(new Message.Begin(Position.NONE, 0, 0, 2), INSERTS, new Message.Commit(FIRST)))
                .isSameAs(database.failure);
        database.failure = null;
        reconnectSession();
        assertThat(recorder.deliveries).isEmpty();

        database.position = FIRST;
        reconnectSession();
        reconnectSession();

        assertThat(recorder.deliveries)
                .singleElement()
                .returns(FIRST, AppliedDelivery::position)
                .returns(Set.of("item"), AppliedDelivery::tables);
    }

    @Test
    void discardsSpoolWhenRelayRestartsTransfer() {
        reconnectSession();
        receiveMessages(new Message.Begin(Position.NONE, 5, 0, 3), INSERTS);
        reconnectSession();
        receiveMessages(new Message.Begin(Position.NONE, 6, 0, 1), DELETES, new Message.Commit(FIRST));
        assertThat(database.appliedChunks).containsExactly(DELETES);
    }

    @Test
    void startsTransactionNearEndOfSlowTransferAndCommitsItOnce() {
        startStreaming();
        receiveMessages(new Message.RetryParked());
        receiveChunkEachSecond(4);
        assertThat(database.retryCount).isZero();
        assertThat(database.position).isEqualTo(Position.NONE);
        receiveMessages(new Message.Commit(FIRST));
        assertThat(database.appliedChunks).hasSize(10);
        assertThat(database.transactionCount).isOne();
        assertThat(recorder.sent).endsWith(new Message.Ack(database.getReport()));
        advanceClock(1);
        assertThat(database.retryCount).isOne();
    }

    @Test
    void rollsBackWhileLinkIsSilentAndAppliesSpoolLater() throws InterruptedException {
        startStreaming();
        advanceClock(3_000);
        assertThat(applyThreads.getFirst().join(Duration.ofSeconds(30))).isTrue();
        assertThat(database.appliedChunks).isEmpty();
        receiveChunkEachSecond(4);
        receiveMessages(new Message.Commit(FIRST));
        assertThat(database.appliedChunks).hasSize(10);
    }

    @Test
    void rollsBackOnDisconnectAndKeepsSpool() {
        startStreaming();
        assertThat(reconnectSession().spooledChunkCount()).isEqualTo(6);
        assertThat(database.appliedChunks).isEmpty();
        receiveMessages(new Message.Begin(Position.NONE, 5, 6, 6), new Message.Commit(FIRST));
        assertThat(database.appliedChunks).hasSize(6);
        assertThat(database.transactionCount).isEqualTo(2);
    }

    static List<List<Message>> listInvalidSequences() {
        return List.of(
                List.of(INSERTS),
                List.of(new Message.Commit(FIRST)),
                List.of(new Message.Welcome(SCHEMA)),
                List.of(new Message.Begin(Position.NONE, 0, 0, 0)),
                List.of(new Message.Begin(FIRST, 5, 1, 0)),
                List.of(new Message.Begin(FIRST, 5, 0, 0), INSERTS, new Message.Begin(FIRST, 6, 1, 0)),
                List.of(new Message.Begin(FIRST, 0, 0, 0), INSERTS, new Message.Commit(new Position(7, 9, 0))));
    }

    @ParameterizedTest
    @MethodSource("listInvalidSequences")
    void rejectsInvalidSequence(List<Message> messages) {
        database.position = FIRST;
        reconnectSession();
        assertThatThrownBy(() -> messages.forEach(session::onMessage)).isInstanceOf(MalformedDataException.class);
        assertThat(database.appliedChunks).isEmpty();
        assertThat(reconnectSession().transferId()).isZero();
    }

    @Test
    void reportsFailedApplyUntilDeliverySucceeds() {
        reconnectSession();
        database.failure = new OfficeDatabaseException("disk full");
        receiveMessages(new Message.Begin(Position.NONE, 5, 0, 2), INSERTS);
        assertThatThrownBy(() -> receiveMessages(new Message.Commit(FIRST))).isSameAs(database.failure);
        assertThat(recorder.takeMessages(Message.Ack.class)).isEmpty();
        database.failure = null;
        assertThat(reconnectSession().report().error()).isEqualTo("disk full");
        receiveMessages(new Message.Begin(Position.NONE, 5, 1, 2), new Message.Commit(FIRST));
        assertThat(database.appliedChunks).containsExactly(INSERTS);
        assertThat(recorder.sent).endsWith(new Message.Ack(database.getReport()));
    }

    @Test
    void backsOffAndRarelyRepeatsTransferWhileDiskIsFull() {
        database.failure = new OfficeDatabaseException("disk full");
        int attemptCount = 0;
        int transferCount = 0;
        for (long endMillis = nowMillis + 3_600_000; nowMillis < endMillis; attemptCount++) {
            int spooledChunkCount = reconnectSession().spooledChunkCount();
            receiveMessages(new Message.Begin(Position.NONE, 5, spooledChunkCount, 2));
            if (spooledChunkCount == 0) {
                receiveMessages(INSERTS);
                transferCount++;
            }
            assertThatThrownBy(() -> receiveMessages(new Message.Commit(FIRST))).isSameAs(database.failure);
            assertThat(session.getEarliestReconnectMillis()).isBetween(nowMillis, nowMillis + 30_000);
            nowMillis = Math.max(nowMillis + 100, session.getEarliestReconnectMillis());
        }
        assertThat(attemptCount).isBetween(120, 150);
        assertThat(transferCount).isEqualTo(8);
        database.failure = null;
        reconnectSession();
        receiveMessages(new Message.Begin(Position.NONE, 5, 1, 2), new Message.Commit(FIRST));
        assertThat(database.appliedChunks).containsExactly(INSERTS);
    }

    @Test
    void sendsSmallExceptionListBeforeAckWithinFrameLimit() {
        reconnectSession();
        recorder.sent.clear();
        database.setExceptions(ExceptionReporter.PAGE_ENTRY_COUNT, "x".repeat(2_000_000));
        receiveMessages(new Message.Begin(Position.NONE, 0, 0, 0), new Message.Commit(FIRST));
        assertThat(recorder.sent.getLast()).isInstanceOf(Message.Ack.class);
        List<Message.ExceptionPage> pages = recorder.takeMessages(Message.ExceptionPage.class);
        assertCompleteList(pages, ExceptionReporter.PAGE_ENTRY_COUNT);
        assertThat(pages)
                .allMatch(page -> MessageCodec.encodeMessage(page).length <= MessageCodec.MAX_OFFICE_FRAME_BYTES);
    }

    @Test
    void throttlesLargeExceptionListWithoutDelayingAck() {
        reconnectSession();
        recorder.sent.clear();
        database.setExceptions(100_000, "refused");
        receiveMessages(new Message.Begin(Position.NONE, 0, 0, 0), new Message.Commit(FIRST));
        assertThat(recorder.sent).hasExactlyElementsOfTypes(Message.ExceptionPage.class, Message.Ack.class);
        advanceClock(1_000);
        assertCompleteList(recorder.takeMessages(Message.ExceptionPage.class), 100_000);
        database.setExceptions(99_999, "refused");
        advanceClock(3_000);
        assertThat(recorder.takeMessages(Message.ExceptionPage.class)).isEmpty();
        advanceClock(60_000);
        assertCompleteList(recorder.takeMessages(Message.ExceptionPage.class), 99_999);
    }

    @Test
    void announcesChangeOfLargeListWithSameLengthBeforeAck() {
        database.setExceptions(100_000, "first");
        reconnectSession();
        advanceClock(1_000);
        recorder.sent.clear();
        database.setExceptions(100_000, "second");
        receiveMessages(new Message.Begin(Position.NONE, 0, 0, 0), new Message.Commit(FIRST));
        assertThat(recorder.sent)
                .containsExactly(
                        new Message.ExceptionPage(true, false, List.of()), new Message.Ack(database.getReport()));
    }

    @Test
    void retriesExceptionsWhileDisconnected() {
        database.setExceptions(10_000, "refused");
        for (int period = 0; period < 10; period++) {
            database.retryCount = 0;
            advanceClock(30_000);
            assertThat(database.retryCount).isPositive();
        }
    }

    @Test
    void completesRetryPassOnRequestAndReportsResult() {
        database.setExceptions(2, "refused");
        reconnectSession();
        database.setExceptions(0, "");
        database.remainingRetryStepCount = 3;
        receiveMessages(new Message.RetryParked());
        advanceClock(100);
        assertThat(database.retryCount).isEqualTo(4);
        assertThat(recorder.sent)
                .endsWith(new Message.ExceptionPage(true, true, List.of()), new Message.Status(database.getReport()));
    }

    @Test
    void opensSnapshotAtOnceAndAppliesDeliveriesDuringComparison() {
        reconnectSession();
        receiveMessages(new Message.ComparisonRequest(1, QUERY));
        assertThat(database.openComparisonCount).isOne();
        receiveMessages(
                new Message.ComparisonRequest(2, QUERY),
                new Message.Begin(Position.NONE, 0, 0, 0),
                new Message.Commit(FIRST));
        assertThat(recorder.takeMessages(Message.Ack.class)).hasSize(1);
        assertThat(session.isIdle()).isFalse();
        runComparisonTasks();
        assertThat(recorder.takeMessages(Message.ComparisonPage.class))
                .map(Message.ComparisonPage::comparisonId)
                .containsExactly(2L);
        receiveMessages(new Message.EndComparison(2));
        runComparisonTasks();
        assertThat(database.openComparisonCount).isZero();
    }

    @Test
    void auditDelaysFailbackButNotFailover() {
        reconnectSession();
        receiveMessages(new Message.ComparisonRequest(1, QUERY));
        assertThat(session.hasResumableWork()).isTrue();
        receiveMessages(new Message.Begin(Position.NONE, 0, 0, 0), new Message.Commit(FIRST));
        assertThat(session.hasResumableWork()).isFalse();
        assertThat(session.isIdle()).isFalse();
    }

    @Test
    void waitsForFirstLoadOnlyUntilItBegins() {
        reconnectSession();
        receiveMessages(new Message.ComparisonRequest(1, QUERY));
        assertThat(session.isWaitingForFirstLoad()).isTrue();
        receiveMessages(new Message.Begin(Position.NONE, 0, 0, 0));
        assertThat(session.isWaitingForFirstLoad()).isFalse();
        receiveMessages(new Message.Commit(FIRST));
        assertThat(session.isWaitingForFirstLoad()).isFalse();
    }

    @Test
    void reportsNoErrorForAComparisonWhoseSnapshotWasReleased() {
        reconnectSession();
        database.failure = new CancellationException();
        receiveMessages(new Message.ComparisonRequest(1, QUERY));
        runComparisonTasks();
        assertThat(recorder.closed).isTrue();
        OfficeReport report = reconnectSession().report();
        assertThat(report.error()).isEmpty();
        assertThat(report.auditRequested()).isTrue();
    }

    @Test
    void closesLinkAndReportsFailedComparison() {
        reconnectSession();
        database.failure = new OfficeDatabaseException("I/O error");
        receiveMessages(new Message.ComparisonRequest(1, QUERY));
        runComparisonTasks();
        assertThat(recorder.closed).isTrue();
        assertThat(reconnectSession().report().error()).isEqualTo("I/O error");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void confirmsTokenOnlyIfStored(boolean stored) {
        reconnectSession();
        recorder.tokenWritable = stored;
        receiveMessages(new Message.NewToken(new Token("1", 1, "a".repeat(64), "b".repeat(64)).formatLine()));
        assertThat(recorder.takeMessages(Message.NewToken.class)).hasSize(stored ? 1 : 0);
    }

    private Message.Hello reconnectSession() {
        session.onDisconnected();
        recorder.sent.clear();
        session.onConnected(recorder, "1", new byte[Token.SECRET_BYTES], Message.Hello.ANY_RELAY);
        receiveMessages(new Message.Heartbeat(true), new Message.Welcome(SCHEMA));
        return (Message.Hello) recorder.sent.getFirst();
    }

    @Test
    @Timeout(value = 1, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void disconnectionTakesAStreamingDeliveryOutOfTheMachinesQueue() {
        queue.runInTurn(() -> false, () -> {
            reconnectSession();
            receiveHalfOfDelivery(Position.NONE, 500_000);
            await().until(queue::isContended);

            session.onDisconnected();
        });

        assertThat(database.appliedChunks).isEmpty();
        assertThat(session.hasResumableWork()).isTrue();
    }

    /** Receives the first chunk of a second delivery at an office that would merge it. */
    private void startPageMerge() {
        database.blocksLocalWriters = true;
        database.expectsPageMerge = true;
        receiveMessages(new Message.Begin(Position.NONE, 0, 0, 0), new Message.Commit(FIRST));
        receiveMessages(new Message.Begin(FIRST, 5, 0, 3));
        receiveChunkEachSecond(1);
    }

    @Test
    void pageMergeStartsDuringTheTransferAndTakesNoWriteLockBeforeItsEnd() {
        reconnectSession();
        startPageMerge();

        await().until(() -> applyThreads.getFirst().getState() == Thread.State.WAITING);
        assertThat(database.transactionCount).isOne();
        receiveMessages(INSERTS, new Message.Commit(new Position(7, 11, 0)));
        assertThat(database.transactionCount).isEqualTo(2);
        assertThat(database.appliedChunks).hasSize(2);
    }

    @Test
    void pageMergeWithoutAFreeTurnStartsAfterTheTransfer() {
        reconnectSession();
        queue.runInTurn(() -> false, () -> {
            startPageMerge();
            await().until(() -> !applyThreads.getFirst().isAlive());
        });

        receiveMessages(INSERTS, new Message.Commit(new Position(7, 11, 0)));
        assertThat(database.appliedChunks).hasSize(2);
    }

    @Test
    void migrationWithoutRowsWaitsForATurn() {
        reconnectSession();
        receiveMessages(new Message.Begin(Position.NONE, 0, 0, 0), new Message.Commit(FIRST));
        Schema next = new Schema(2, SCHEMA.tables(), List.of());
        receiveMessages(new Message.NewSchema(next), new Message.Begin(FIRST, 0, 0, 0));
        Thread commit = new Thread(() -> receiveMessages(new Message.Commit(FIRST)));

        queue.runInTurn(() -> false, () -> {
            commit.start();
            await().until(() -> commit.getState() == Thread.State.TIMED_WAITING);
            assertThat(database.getSchema()).isEqualTo(SCHEMA);
        });

        await().until(() -> !commit.isAlive());
        assertThat(database.getSchema()).isEqualTo(next);
    }

    @Test
    void newSchemaDiscardsUnfinishedTransfer() {
        reconnectSession();
        receiveMessages(new Message.Begin(Position.NONE, 5, 0, 4), INSERTS, new Message.NewSchema(SCHEMA));

        assertThat(session.isIdle()).isTrue();
        assertThat(reconnectSession().spooledChunkCount()).isZero();
    }

    @Test
    void blocksLocalWritersDuringTheTransferOfALargeCatchUpOnly() {
        database.blocksLocalWriters = true;
        reconnectSession();
        receiveHalfOfDelivery(Position.NONE, 500_000);
        receiveMessages(new Message.Commit(FIRST));
        receiveHalfOfDelivery(FIRST, 2_000_000);
        assertThat(applyThreads).isEmpty();

        reconnectSession();
        receiveHalfOfDelivery(FIRST, 2_000_000);
        assertThat(applyThreads).hasSize(1);
        session.close();
    }

    private void receiveHalfOfDelivery(Position from, int rowCount) {
        receiveMessages(new Message.Begin(from, 5, 0, rowCount));
        advanceClock(1_000);
        receiveMessages(new Message.Chunk(0, Operation.INSERT, null, rowCount / 2, new byte[1]));
    }

    /** Receives 6 of 10 chunks, the last of which starts the transaction. */
    private void startStreaming() {
        reconnectSession();
        receiveMessages(new Message.Begin(Position.NONE, 5, 0, 10));
        receiveChunkEachSecond(5);
        assertThat(applyThreads).isEmpty();
        receiveChunkEachSecond(1);
        assertThat(applyThreads).hasSize(1);
        database.retryCount = 0;
    }

    private void receiveChunkEachSecond(int chunkCount) {
        for (int index = 0; index < chunkCount; index++) {
            advanceClock(1_000);
            receiveMessages(LARGE_INSERTS);
        }
    }

    private void receiveMessages(Message... messages) {
        List.of(messages).forEach(session::onMessage);
    }

    private void advanceClock(long millis) {
        for (long deadlineMillis = nowMillis + millis; nowMillis < deadlineMillis; ) {
            nowMillis += session.runTimers();
        }
    }

    private void runComparisonTasks() {
        comparisonTasks.forEach(Runnable::run);
        comparisonTasks.clear();
    }

    private static void assertCompleteList(List<Message.ExceptionPage> pages, int entryCount) {
        assertThat(pages).filteredOn(Message.ExceptionPage::first).containsExactly(pages.getFirst());
        assertThat(pages).filteredOn(Message.ExceptionPage::last).containsExactly(pages.getLast());
        assertThat(pages.stream()
                        .flatMap(page -> page.entries().stream())
                        .map(entry -> entry.key().getFirst())
                        .toList())
                .isEqualTo(IntStream.range(0, entryCount)
                        .mapToObj(Integer::toString)
                        .toList());
    }

    private static final class Recorder implements RelayLink, OfficeSession.Listener {
        final List<Message> sent = new ArrayList<>();
        final List<AppliedDelivery> deliveries = new ArrayList<>();
        boolean tokenWritable;
        boolean closed;

        <T> List<T> takeMessages(Class<T> type) {
            List<T> messages =
                    sent.stream().filter(type::isInstance).map(type::cast).toList();
            sent.clear();
            return messages;
        }

        @Override
        public void send(Message message) {
            sent.add(message);
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void awaitWritable() {}

        @Override
        public void close() {
            closed = true;
        }

        @Override
        public void onApplied(AppliedDelivery delivery) {
            deliveries.add(delivery);
        }

        @Override
        public boolean storeToken(Token token) {
            return tokenWritable;
        }
    }
}
