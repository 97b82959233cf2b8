package dev.slicerelay.edge.control;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.admin.Json;
import dev.slicerelay.admin.RelayOperations;
import dev.slicerelay.delivery.ComparedOffice;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.compare.Comparison;
import dev.slicerelay.ledger.compare.DifferenceReport;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.ComparisonQuery;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.protocol.SchemaCodec;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An edge as a central relay's commands use it. Each method blocks, and throws {@link IllegalStateException} if the edge fails or is gone. */
public final class RemoteEdge {
    private static final Duration ANSWER_TIMEOUT = Duration.ofMinutes(30);
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_ANSWER_BYTES = 256 << 20;

    private final CentralControl control;
    private final String name;
    private final Runnable progressListener;

    /** {@code progressListener} runs several times a second while the edge works, and may throw to end the wait. */
    public RemoteEdge(CentralControl control, String name, Runnable progressListener) {
        this.control = control;
        this.name = name;
        this.progressListener = progressListener;
    }

    /** Asks the device with {@code key}, or all for null, to retry. Returns the keys of those that were asked. */
    public List<String> retryParked(@Nullable String key) {
        Set<String> officeIds = control.listOffices(name);
        return Stream.of(sendRequest(
                        key == null ? null : DeviceId.parseKey(key).officeId(),
                        new EdgeRequest.Retry(key),
                        String[].class))
                .filter(asked -> officeIds.contains(DeviceId.parseKey(asked).officeId()))
                .toList();
    }

    /** Compares the device with {@code key} with the edge. */
    public RelayOperations.Verification auditDevice(String key, boolean repair) {
        RelayOperations.Verification result = sendRequest(
                DeviceId.parseKey(key).officeId(),
                new EdgeRequest.Audit(key, repair),
                RelayOperations.Verification.class);
        return new RelayOperations.Verification(
                result.rowCount(),
                result.differenceCount(),
                result.differences().stream()
                        .map(row -> new RelayOperations.Difference(
                                requireNonNull(row.table()), List.copyOf(row.key()), requireNonNull(row.kind()), false))
                        .toList(),
                false);
    }

    /** Returns the operations that would turn the edge's slice of {@code officeId} into that of {@code ledger}, at the edge's head. */
    public DifferenceReport compareSlice(Ledger ledger, String officeId) {
        try (RemoteComparison remote = new RemoteComparison(DeviceId.formatOfficeKey(officeId));
                SliceView latest = ledger.openView(officeId)) {
            latest.suspend();
            EdgeRequest.ComparedSlice slice = sendRequest(
                    officeId, new EdgeRequest.CompareSlice(remote.id, officeId), EdgeRequest.ComparedSlice.class);
            try (SliceView view = ledger.findView(slice.position().horizon(), latest.getSlot())) {
                if (view == null
                        || !view.getPosition().equals(slice.position())
                        || SchemaCodec.hashSchema(view.getSchema()) != slice.schemaHash()) {
                    throw new IllegalStateException("the edge of " + name + " is not current; verify again when it is");
                }
                ledger.detachView(view);
                DifferenceReport report = new DifferenceReport(view);
                try (Comparison comparison = ledger.startComparison(
                        view, Comparison.createFirstQuery(view.getSchema(), false), Comparison.Method.SCAN, report)) {
                    while (!comparison.isComplete()) {
                        comparison.processAnswer(remote.requestAnswer(comparison.getQuery()));
                    }
                }
                return report;
            }
        }
    }

    public void requestRebuild() {
        var _ = sendRequest(null, new EdgeRequest.Rebuild(), String.class);
    }

    /** Returns the next connection of the device with {@code key}, for which {@link ComparedOffice#start} waits. */
    public ComparedOffice openComparison(String key) {
        return new RemoteComparison(key);
    }

    private <T> T sendRequest(@Nullable String officeId, EdgeRequest request, Class<T> type) {
        CompletableFuture<String> result = control.sendCommand(name, officeId, request);
        try {
            for (long startNanos = System.nanoTime();
                    System.nanoTime() - startNanos < ANSWER_TIMEOUT.toNanos();
                    progressListener.run()) {
                try {
                    return Json.parseValue(result.get(PROGRESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS), type);
                } catch (TimeoutException _) {
                    // The loop continues.
                }
            }
            throw new IllegalStateException(
                    "the edge of " + name + " did not answer within " + ANSWER_TIMEOUT.toMinutes() + " minutes");
        } catch (ExecutionException e) {
            throw new IllegalStateException(requireNonNull(e.getCause()).getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for the edge of " + name, e);
        } finally {
            result.cancel(false);
        }
    }

    private final class RemoteComparison implements ComparedOffice {
        final long id = ThreadLocalRandom.current().nextLong();
        private final String key;
        private final String officeId;

        RemoteComparison(String key) {
            this.key = key;
            officeId = DeviceId.parseKey(key).officeId();
        }

        @Override
        public Schema start(Schema expected) {
            return SchemaCodec.decodeSchema(sendRequest(
                    officeId,
                    new EdgeRequest.CompareDevice(id, key, SchemaCodec.encodeSchema(expected)),
                    byte[].class));
        }

        @Override
        public byte[] requestAnswer(ComparisonQuery query) {
            ByteWriter answer = new ByteWriter();
            for (EdgeRequest request = new EdgeRequest.Query(id, query);
                    answer.size() <= MAX_ANSWER_BYTES;
                    request = new EdgeRequest.ReadPage(id)) {
                EdgeRequest.Page page = sendRequest(officeId, request, EdgeRequest.Page.class);
                answer.writeRaw(page.data(), 0, page.data().length);
                if (page.last() || page.data().length == 0) {
                    return answer.toByteArray();
                }
            }
            throw new IllegalStateException(
                    "the answer of the edge of " + name + " exceeds " + MAX_ANSWER_BYTES + " bytes");
        }

        @Override
        public void close() {
            var _ = control.sendCommand(name, null, new EdgeRequest.EndComparison(id));
        }
    }
}
