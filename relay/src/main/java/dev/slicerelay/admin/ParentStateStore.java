package dev.slicerelay.admin;

import dev.slicerelay.capture.Poll;
import dev.slicerelay.model.Position;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An edge's parent as its {@link StateStore}. Polls are answered from what the parent has sent, so an idle edge sends nothing for them. */
public final class ParentStateStore {
    private static final Duration MAX_PROGRESS_AGE = Duration.ofSeconds(10);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration FIRST_PROGRESS_INTERVAL = Duration.ofMillis(20);

    /** Escaped in the worst way, a batch still fits an edge's frame. */
    private static final int MAX_BATCH_CHARACTERS = 1 << 20;

    private static final int FIXED_ROW_CHARACTERS = 700;

    private final Function<StateRequest, CompletableFuture<String>> parent;
    private volatile @Nullable Received received;

    /** {@code connection} identifies the one to the parent. */
    private record Received(SourceProgress progress, long nanos, Object connection) {}

    /** {@code parent} returns the JSON of a request's result, and fails without a connection. */
    public ParentStateStore(Function<StateRequest, CompletableFuture<String>> parent) {
        this.parent = parent;
    }

    /** Any thread may call this and {@link #clearProgress}. */
    public void setProgress(SourceProgress progress, Object connection) {
        received = new Received(progress, System.nanoTime(), connection);
    }

    public void clearProgress() {
        received = null;
    }

    /** Waits for a second at most, so that the publisher can stop without a parent. */
    void runWithStore(StateStore.Work work) throws SQLException, IOException, InterruptedException {
        for (long count = Duration.ofSeconds(1).dividedBy(FIRST_PROGRESS_INTERVAL);
                count > 0 && received == null;
                count--) {
            Thread.sleep(FIRST_PROGRESS_INTERVAL);
        }
        work.runWork(new Store(getReceived()));
    }

    private Received getReceived() throws IOException {
        Received latest = received;
        if (latest == null || System.nanoTime() - latest.nanos > MAX_PROGRESS_AGE.toNanos()) {
            throw new IOException("the edge has no parent that reaches the source");
        }
        return latest;
    }

    private final class Store implements StateStore {
        private final Received first;
        private long acknowledgedBatchNumber = -1;
        private boolean isTakenOver;

        Store(Received first) {
            this.first = first;
        }

        @Override
        public Poll pollSource(long relayHorizon) throws IOException {
            Received latest = getReceived();
            SourceProgress progress = latest.progress;
            if (progress.writerId() != first.progress.writerId() || !latest.connection.equals(first.connection)) {
                throw new IOException("the edge or its central relay has reconnected");
            } else if (isTakenOver && progress.controlBatchNumber() != acknowledgedBatchNumber) {
                sendRequest(new StateRequest.AcknowledgeControl(progress.controlBatchNumber()));
                acknowledgedBatchNumber = progress.controlBatchNumber();
            }
            long nanos = System.nanoTime();
            // The central relay computes the lag.
            return new Poll(
                    new SourceClock(new SourceClock(progress.nowMicros(), latest.nanos).toMicros(nanos), nanos),
                    progress.awaitedHorizon(),
                    0);
        }

        @Override
        public EarlierState takeOverState() throws IOException {
            isTakenOver = true;
            return Json.parseValue(sendRequest(new StateRequest.TakeOver()), EarlierState.class);
        }

        @Override
        public List<PublishedState.OfficeRow> beginSessions(Map<String, Position> positions) throws IOException {
            return List.of(Json.parseValue(
                    sendRequest(new StateRequest.BeginSessions(positions)), PublishedState.OfficeRow[].class));
        }

        @Override
        public void storeSessions(List<SessionRow> rows) throws IOException {
            int start = 0;
            long characterCount = 0;
            for (int index = 0; index < rows.size(); index++) {
                SessionReport report = rows.get(index).report();
                characterCount += FIXED_ROW_CHARACTERS
                        + report.error().length()
                        + report.warnings().stream()
                                .mapToLong(warning -> warning.text().length())
                                .sum();
                if (characterCount > MAX_BATCH_CHARACTERS || index == rows.size() - 1) {
                    sendRequest(new StateRequest.StoreSessions(rows.subList(start, index + 1)));
                    start = index + 1;
                    characterCount = 0;
                }
            }
        }

        @Override
        public void storePages(List<PageRows> pages) throws IOException {
            sendRequest(new StateRequest.StorePages(pages));
        }

        @Override
        public void storeDeliveries(List<DeliveryRow> rows) throws IOException {
            sendRequest(new StateRequest.StoreDeliveries(rows));
        }

        @Override
        public void storeRelay(RelayReport report, boolean running) throws IOException {
            sendRequest(new StateRequest.StoreRelay(report, running));
        }

        @Override
        public void pauseForRemoval(RefusedRemoval removal) throws IOException {
            sendRequest(new StateRequest.PauseForRemoval(removal));
        }

        private String sendRequest(StateRequest request) throws IOException {
            try {
                return parent.apply(request).get(REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            } catch (ExecutionException | TimeoutException e) {
                throw new IOException(e);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IOException(e);
            }
        }
    }
}
