package dev.slicerelay.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.History;
import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.SchemaCodec;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The timeouts of a session measure lack of progress. The clock is simulated, and the office is a script. */
class SessionTimeoutTest {
    private static final Column KEY = new Column(1, "code", ValueKind.TEXT, 0, "text", true);
    private static final Schema SCHEMA = new Schema(
            1, List.of(new Table(1, "public", "item", List.of(KEY), List.of(0), List.of(), List.of())), List.of());
    private static final Position START = new Position(1, 1, 1);
    private static final History HISTORY = new History(Map.of(1L, Long.MAX_VALUE), 0);

    private final Queue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
    private final Executor executor = this::runOnWorker;
    private Duration workerDelay = Duration.ZERO;
    private long taskCount;
    private long nowNanos;
    private SliceStore store;
    private DeliveryHub hub;

    private record Task(long dueNanos, long sequence, Runnable action) {}

    @BeforeEach
    void createBacklog(@TempDir Path directory) throws IOException {
        store = SliceStore.create(
                directory.resolve("store"),
                new Definition(1, SCHEMA, 0, true, List.of(new Rule(0, new Rule.AllOffices(), null, 1))));
        store.loadRows(0, List.of(encodeKey(1)));
        store.commitBatch(START);
        Ledger ledger = new Ledger(
                store,
                1,
                START,
                new ReentrantLock(),
                directory.resolve("ledger"),
                LedgerOptions.createDefault(Duration.ofDays(1), Runnable::run));
        IntStream.range(2, 6_000).forEach(key -> store.upsertRow(0, encodeKey(key)));
        Position head = new Position(1, 2, 2);
        ledger.appendBatch(head, store.commitBatch(head), () -> {});
        hub = new DeliveryHub(
                new DeliveryRuntime(
                        () -> nowNanos,
                        new SplittableRandom(1),
                        executor,
                        executor,
                        executor,
                        executor,
                        executor,
                        executor),
                DeliveryOptions.DEFAULT,
                new DiscardingObserver());
        hub.attachLedger(ledger, store.getRowCount());
        hub.confirmCurrent(nowNanos, HISTORY);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @ParameterizedTest
    @CsvSource({
        // The office's epoch and horizon, the seconds since the last confirmation, and whether it is admitted.
        "1, 1, 3600, true",
        "1, 2, 3600, true",
        "1, 3, 5, false",
        "2, 1, 5, false",
        "0, 0, 5, true",
        "0, 0, 16, false"
    })
    void edgeWithoutRelaysAdmitsOnlyOfficesThatItCannotMoveBack(
            long epoch, long horizon, int seconds, boolean isAdmitted) {
        hub.allowUnconfirmedAdmission();
        nowNanos += Duration.ofSeconds(seconds).toNanos();
        OfficeReport report = new OfficeReport(new Position(epoch, horizon, horizon), 0, 0, 0, 0, List.of(), false, "");
        ScriptedLink link =
                new ScriptedLink(new Message.Hello("1", new byte[0], report, SchemaCodec.hashSchema(SCHEMA), 0, 0));
        link.confirmsRelay = false;
        link.runFor(Duration.ofSeconds(1));

        assertThat(link.listMessages(Message.Welcome.class)).hasSize(isAdmitted ? 1 : 0);
        assertThat(link.listMessages(Message.Rejection.class))
                .extracting(Message.Rejection::reason)
                .isEqualTo(isAdmitted ? List.of() : List.of(Message.Rejection.Reason.UNAVAILABLE));
    }

    @Test
    void sessionLastsWhileOfficeReadsLargeChunk() {
        ScriptedLink link = connectOffice(START, 0, 0, "");
        for (int minute = 0; minute < 40; minute++) {
            link.progressCount++;
            link.runFor(Duration.ofMinutes(1));
        }
        assertThat(link.listMessages(Message.Rejection.class)).isEmpty();

        link.runFor(Duration.ofMinutes(16));
        assertThat(link.listMessages(Message.Rejection.class))
                .extracting(Message.Rejection::detail)
                .containsExactly("the office made no progress");
    }

    @Test
    void sessionLastsWhileOfficeScansForComparison() {
        ScriptedLink link = connectOffice(Position.NONE, 0, 0, "");
        long id = link.listMessages(Message.ComparisonRequest.class).getFirst().comparisonId();
        for (int minute = 0; minute < 40; minute++) {
            link.listener.onMessage(new Message.ComparisonPage(id, new byte[0], false));
            link.runFor(Duration.ofMinutes(1));
        }
        assertThat(link.listMessages(Message.Rejection.class)).isEmpty();
    }

    @Test
    void transferOfFailingOfficeEndsAfterResumeTimeout() {
        ScriptedLink link = connectOffice(START, 0, 0, "");
        long id = link.getBegin().transferId();
        int chunkCount = link.listMessages(Message.Chunk.class).size();
        for (int minute = 0; minute < 9; minute++) {
            link = reconnectOffice(link, id, chunkCount, "database is locked");
            assertThat(link.getBegin().transferId()).isEqualTo(id);
        }
        for (int minute = 0; minute < 3; minute++) {
            link = reconnectOffice(link, id, chunkCount, "database is locked");
        }
        assertThat(link.getBegin().transferId()).isNotEqualTo(id);
    }

    @Test
    void transferResumesWhileOfficeSpoolsMoreChunks() {
        ScriptedLink link = connectOffice(START, 0, 0, "");
        long id = link.getBegin().transferId();
        for (int chunkCount = 1; chunkCount < 20; chunkCount++) {
            link = reconnectOffice(link, id, chunkCount, "an earlier failure");
            assertThat(link.getBegin().transferId()).isEqualTo(id);
        }
    }

    @Test
    void sessionLastsWhileOneMessageArrivesSlowly() {
        ScriptedLink link = connectOffice(Position.NONE, 0, 0, "");
        link.completesMessages = false;
        link.runFor(Duration.ofMinutes(1));
        assertThat(link.listMessages(Message.Rejection.class)).isEmpty();
    }

    @Test
    void transferInBufferOfProxyResumesAfterStallTimeout() {
        ScriptedLink link = connectOffice(START, 0, 0, "");
        long id = link.getBegin().transferId();
        link.runFor(Duration.ofMinutes(16));
        assertThat(link.listMessages(Message.Rejection.class)).hasSize(1);

        assertThat(reconnectOffice(link, id, 5, "").getBegin().transferId()).isEqualTo(id);
    }

    @ParameterizedTest
    @CsvSource({"false, 1, true", "false, 3, false", "true, 5, true", "true, 7, false"})
    void heartbeatsExcuseSecondsOfOneLargeBatch(boolean isApplying, int unconfirmedSeconds, boolean expectedReady) {
        ScriptedLink link = connectOffice(START, 0, 0, "");
        hub.confirmCurrent(nowNanos, HISTORY);
        hub.setApplyingBatch(isApplying);
        link.confirmsRelay = false;

        link.runFor(Duration.ofSeconds(unconfirmedSeconds));

        assertThat(link.listMessages(Message.Heartbeat.class).getLast().ready()).isEqualTo(expectedReady);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "2, true"})
    void transferOfAStarvedRelayReportsProgressAlthoughItsLinkNeverBlocks(int stepSeconds, boolean expectedProgress) {
        workerDelay = Duration.ofSeconds(stepSeconds);
        ScriptedLink link = connectOffice(START, 0, 0, "");
        link.runFor(Duration.ofMinutes(3));

        assertThat(link.listMessages(Message.Commit.class)).hasSize(1);
        assertThat(!link.listMessages(Message.TransferProgress.class).isEmpty()).isEqualTo(expectedProgress);
    }

    private ScriptedLink reconnectOffice(ScriptedLink link, long transferId, int chunkCount, String error) {
        link.listener.onClosed();
        link.runFor(Duration.ofMinutes(1));
        return connectOffice(START, transferId, chunkCount, error);
    }

    private ScriptedLink connectOffice(Position position, long transferId, int chunkCount, String error) {
        OfficeReport report = new OfficeReport(position, 0, 0, 0, 0, List.of(), false, error);
        ScriptedLink link = new ScriptedLink(
                new Message.Hello("1", new byte[0], report, SchemaCodec.hashSchema(SCHEMA), transferId, chunkCount));
        link.runFor(Duration.ofSeconds(3));
        return link;
    }

    private void runOnWorker(Runnable task) {
        scheduleTask(task, workerDelay.toNanos());
    }

    private void scheduleTask(Runnable task, long delayNanos) {
        tasks.add(new Task(nowNanos + delayNanos, taskCount++, task));
    }

    /** The backlog takes many steps, because its rows hardly compress. */
    private static byte[] createRandomBytes(int seed) {
        byte[] bytes = new byte[750];
        new SplittableRandom(seed).nextBytes(bytes);
        return bytes;
    }

    private static byte[] encodeKey(int key) {
        RowWriter row = new RowWriter(1);
        row.addString(key == 1 ? "1" : key + HexFormat.of().formatHex(createRandomBytes(key)));
        return row.finishRow();
    }

    /** An office that sends heartbeats and acknowledges nothing. */
    private final class ScriptedLink implements Link {
        final Listener listener;
        long progressCount;
        boolean completesMessages = true;
        boolean confirmsRelay = true;
        private long readCount;
        private final List<Message> messages = new ArrayList<>();

        ScriptedLink(Message.Hello hello) {
            listener = hub.openSession(hello, Grant.UNRESTRICTED, this);
        }

        void runFor(Duration duration) {
            for (long second = 0; second < duration.toSeconds(); second++) {
                long endNanos = nowNanos + Duration.ofSeconds(1).toNanos();
                if (confirmsRelay) {
                    hub.confirmCurrent(nowNanos, HISTORY);
                }
                readCount++;
                if (completesMessages) {
                    listener.onMessage(new Message.Heartbeat(true));
                }
                while (!tasks.isEmpty() && tasks.element().dueNanos() <= endNanos) {
                    Task task = tasks.remove();
                    nowNanos = task.dueNanos();
                    task.action().run();
                }
                nowNanos = endNanos;
            }
        }

        <T extends Message> List<T> listMessages(Class<T> type) {
            return messages.stream().filter(type::isInstance).map(type::cast).toList();
        }

        Message.Begin getBegin() {
            return listMessages(Message.Begin.class).getFirst();
        }

        @Override
        public void send(Message message) {
            messages.add(message);
        }

        @Override
        public void flush() {}

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public long getProgressCount() {
            return progressCount;
        }

        @Override
        public long getReadCount() {
            return readCount;
        }

        @Override
        public void setReading(boolean reading) {}

        @Override
        public void schedule(Runnable task, long delayNanos) {
            scheduleTask(task, delayNanos);
        }

        @Override
        public void execute(Runnable task) {
            scheduleTask(task, 0);
        }

        @Override
        public void close() {}
    }
}
