package dev.slicerelay.office;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.protocol.Token;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Exception lists delay no acknowledgement for long, on an uplink with an unbounded buffer and a simulated clock. */
class ExceptionWindowTest implements RelayLink, OfficeSession.Listener {
    @TempDir
    static Path spoolDirectory;

    private final FakeOfficeDatabase database = new FakeOfficeDatabase();
    private final Queue<Arrival> arrivals = new ArrayDeque<>();
    private long nowMillis;
    private long lastArrivalMillis;
    private long maxAckDelayMillis;
    private int bytesPerMilli;
    private int entryCount;
    private int completeEntryCount;
    private boolean isAckPending;

    private record Arrival(long millis, Message message) {}

    @ParameterizedTest
    @CsvSource({"480,120,true", "30000,40,false", "300,3000,true"})
    void acknowledgesPromptlyOnASlowUplink(int count, int reasonLength, boolean changesWithEachDelivery) {
        bytesPerMilli = 4;
        Runnable parkRows = () -> database.setExceptions(count, "x".repeat(reasonLength));
        parkRows.run();

        runSession(600_000, true, changesWithEachDelivery ? parkRows : () -> {});

        assertThat(maxAckDelayMillis).isLessThan(25_000);
        assertThat(completeEntryCount).isEqualTo(count);
    }

    @ParameterizedTest
    @CsvSource({"true,5000", "false,50000"})
    void completesALargeListOnAFastUplink(boolean echoesChecks, long durationMillis) {
        bytesPerMilli = 10_000;
        database.setExceptions(100_000, "refused");

        runSession(durationMillis, echoesChecks, () -> {});

        assertThat(completeEntryCount).isEqualTo(100_000);
    }

    private void runSession(long durationMillis, boolean echoesChecks, Runnable beforeDelivery) {
        try (OfficeSession session = new OfficeSession(
                database,
                new Spool(spoolDirectory, 1024),
                new OfficeSession.Environment(() -> nowMillis, () -> Instant.ofEpochMilli(nowMillis), Runnable::run),
                this)) {
            session.onConnected(this, "A", new byte[32], 0);
            session.checkFreshnessIfDue();
            session.onMessage(new Message.Welcome(new Schema(1, List.of(), List.of())));
            for (long nextDeliveryMillis = 0; nowMillis < durationMillis; nowMillis += session.runTimers()) {
                session.checkFreshnessIfDue();
                while (!arrivals.isEmpty() && arrivals.element().millis() <= nowMillis) {
                    Message message = arrivals.remove().message();
                    recordArrival(message);
                    if (echoesChecks && message instanceof Message.FreshnessCheck) {
                        session.onMessage(message);
                    }
                }
                if (!isAckPending && nowMillis >= nextDeliveryMillis) {
                    nextDeliveryMillis = nowMillis + 5_000;
                    beforeDelivery.run();
                    Position from = database.getReport().position();
                    session.onMessage(new Message.Begin(from, 0, 0, 0));
                    session.onMessage(new Message.Commit(new Position(7, from.horizon() + 1, 0)));
                }
            }
        }
    }

    private void recordArrival(Message message) {
        if (message instanceof Message.Ack) {
            isAckPending = false;
        } else if (message instanceof Message.ExceptionPage page) {
            entryCount = (page.first() ? 0 : entryCount) + page.entries().size();
            completeEntryCount = page.last() ? entryCount : completeEntryCount;
        }
    }

    @Override
    public void send(Message message) {
        lastArrivalMillis =
                Math.max(nowMillis, lastArrivalMillis) + MessageCodec.encodeMessage(message).length / bytesPerMilli;
        arrivals.add(new Arrival(lastArrivalMillis, message));
        if (message instanceof Message.Ack) {
            isAckPending = true;
            maxAckDelayMillis = Math.max(maxAckDelayMillis, lastArrivalMillis - nowMillis);
        }
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public void awaitWritable() {}

    @Override
    public void close() {}

    @Override
    public void onApplied(AppliedDelivery delivery) {}

    @Override
    public boolean storeToken(Token token) {
        return false;
    }
}
