package dev.slicerelay.edge.control;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.admin.RelayOperations;
import dev.slicerelay.delivery.ComparisonSession;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.ComparisonQuery;
import dev.slicerelay.protocol.ComparisonScanner;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.protocol.SchemaCodec;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries out the {@link EdgeRequest}s at an edge. Thread-safe. */
public final class EdgeRequestHandler {
    /** A refused office connects again within 30 seconds. */
    private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(45);

    /** In Base64, a page fits an edge's frame. */
    private static final int PAGE_BYTES = 4 << 20;

    private static final int CACHE_HEAP_BYTES = 1 << 20;

    private final DeliveryHub hub;
    private final Supplier<@Nullable Ledger> ledgers;
    private final Runnable rebuildRequester;
    private final Path spillDirectory;
    private final Executor executor = Thread.ofPlatform().name("edge-request").daemon()::start;
    private final Map<Long, OpenComparison> comparisons = new ConcurrentHashMap<>();

    /** {@code ledgers} supplies null while the edge has no rows. */
    public EdgeRequestHandler(
            DeliveryHub hub, Supplier<@Nullable Ledger> ledgers, Runnable rebuildRequester, Path spillDirectory) {
        this.hub = hub;
        this.ledgers = ledgers;
        this.rebuildRequester = rebuildRequester;
        this.spillDirectory = spillDirectory;
    }

    /** Starts {@code request} without blocking. */
    CompletableFuture<?> handleRequest(EdgeRequest request) {
        return switch (request) {
            case EdgeRequest.Retry retry -> CompletableFuture.completedFuture(hub.retryParked(retry.key()));
            case EdgeRequest.Audit(String key, boolean repair) ->
                hub.auditOffice(key, repair).thenApply(RelayOperations.Verification::fromAudit);
            case EdgeRequest.Rebuild _ -> CompletableFuture.runAsync(rebuildRequester, executor);
            case EdgeRequest.CompareSlice(long id, String officeId) ->
                startComparison(id, comparison -> compareSlice(comparison, officeId));
            case EdgeRequest.CompareDevice(long id, String key, byte[] schema) ->
                compareDevice(id, key, SchemaCodec.decodeSchema(schema));
            case EdgeRequest.Query(long id, ComparisonQuery query) ->
                getComparison(id).runStep(comparison -> comparison.startAnswer(query));
            case EdgeRequest.ReadPage(long id) -> getComparison(id).runStep(OpenComparison::readPage);
            case EdgeRequest.EndComparison(long id) -> {
                Optional.ofNullable(comparisons.remove(id)).ifPresent(OpenComparison::close);
                yield CompletableFuture.completedFuture("");
            }
        };
    }

    /** Releases the comparisons of a parent that the edge has lost. */
    void endComparisons() {
        List.copyOf(comparisons.keySet())
                .forEach(id -> Optional.ofNullable(comparisons.remove(id)).ifPresent(OpenComparison::close));
    }

    private CompletableFuture<?> startComparison(long id, Function<OpenComparison, Object> firstStep) {
        OpenComparison comparison = new OpenComparison();
        comparisons.put(id, comparison);
        return comparison.runStep(firstStep);
    }

    private OpenComparison getComparison(long id) {
        return Optional.ofNullable(comparisons.get(id))
                .orElseThrow(
                        () -> new IllegalStateException("the edge has lost its parent during the comparison; retry"));
    }

    private EdgeRequest.ComparedSlice compareSlice(OpenComparison comparison, String officeId) {
        Ledger ledger = Optional.ofNullable(ledgers.get())
                .orElseThrow(() -> new IllegalStateException("the office's edge has no rows yet"));
        SliceView view = ledger.openView(officeId);
        comparison.closers.push(view::close);
        ledger.detachView(view);
        ComparisonScanner scanner = new ComparisonScanner(
                view.getSchema(),
                (table, consumer) -> {
                    RowReader reader =
                            new RowReader(view.getSchema().getTable(table).columns());
                    view.scanRows(
                            table,
                            -1,
                            (_, address) ->
                                    consumer.accept(reader.wrap(view.getImages().readImage(address))));
                },
                SpillBuffer.createWithDiskReserve(spillDirectory, CACHE_HEAP_BYTES));
        comparison.closers.push(scanner::close);
        comparison.responder = scanner::computeAnswer;
        return new EdgeRequest.ComparedSlice(view.getPosition(), SchemaCodec.hashSchema(view.getSchema()));
    }

    private CompletableFuture<?> compareDevice(long id, String key, Schema expected) {
        CompletableFuture<ComparisonSession> request = hub.requestComparison(key);
        CompletableFuture<?> result = startComparison(id, comparison -> {
            try {
                ComparisonSession office = request.orTimeout(CONNECTION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                        .join();
                comparison.closers.push(office::close);
                comparison.responder = office::requestAnswer;
                return SchemaCodec.encodeSchema(office.start(expected));
            } catch (CompletionException e) {
                throw new IllegalStateException(
                        "office " + DeviceId.parseKey(key) + " did not connect within " + CONNECTION_TIMEOUT.toSeconds()
                                + " s",
                        e);
            }
        });
        getComparison(id).canceller = () -> request.cancel(false);
        return result;
    }

    /** Its steps run one after another, on any thread. */
    private final class OpenComparison {
        final Deque<Runnable> closers = new ArrayDeque<>();

        @Nullable
        Function<ComparisonQuery, byte[]> responder;

        /** Ends a step that waits for an office. */
        volatile Runnable canceller = () -> {};

        private CompletableFuture<?> lastStep = CompletableFuture.completedFuture(null);
        private ByteBuffer answer = ByteBuffer.allocate(0);

        synchronized CompletableFuture<?> runStep(Function<OpenComparison, Object> step) {
            lastStep = lastStep.handleAsync((_, _) -> step.apply(this), executor);
            // The caller may cancel its result while the step runs.
            return lastStep.copy();
        }

        EdgeRequest.Page startAnswer(ComparisonQuery query) {
            answer = ByteBuffer.wrap(requireNonNull(responder).apply(query));
            return readPage();
        }

        EdgeRequest.Page readPage() {
            byte[] data = new byte[Math.min(PAGE_BYTES, answer.remaining())];
            answer.get(data);
            return new EdgeRequest.Page(data, !answer.hasRemaining());
        }

        void close() {
            canceller.run();
            var _ = runStep(_ -> {
                closers.forEach(Runnable::run);
                return "";
            });
        }
    }
}
