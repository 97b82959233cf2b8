package dev.slicerelay.closure;

import static dev.slicerelay.closure.SyntheticFinvale.encodeKey;
import static dev.slicerelay.closure.SyntheticFinvale.encodeRow;

import dev.slicerelay.closure.SyntheticFinvale.Entity;
import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.compare.Comparison;
import dev.slicerelay.ledger.compare.DifferenceReport;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.protocol.ComparisonScanner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Measures how a store's memory and time depend on the number of offices. Each office has {@value #LISTS_PER_OFFICE} random
 * lists. Arguments: a directory, the row count and the office count. The property {@code benchmark.movesOnly} skips the other phases.
 */
public final class FleetSizeBenchmark {
    private static final int LISTS_PER_OFFICE = 3;
    private static final int BATCH_SIZE = 120;
    private static final long FIRST_NEW_ID = 1_000_000_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final SyntheticFinvale data;
    private final SliceStore sliceStore;
    private final Ledger ledger;
    private long nextId = FIRST_NEW_ID;

    private FleetSizeBenchmark(SyntheticFinvale data, SliceStore sliceStore, Path directory) throws IOException {
        this.data = data;
        this.sliceStore = sliceStore;
        data.loadInto(sliceStore);
        sliceStore.loadRows(
                Entity.ASSIGNMENT.ordinal(),
                LongStream.range(0, LISTS_PER_OFFICE * data.getRowCount(Entity.BRANCH))
                        .mapToObj(index -> encodeRow(nextId++, 0, index / LISTS_PER_OFFICE, chooseSmallList()))
                        .toList());
        measurePhase("closure of the load, bytes a row", () -> {
            sliceStore.commitBatch(new Position(1, 1, 0));
            return sliceStore.getMemoryBytes() / sliceStore.getRowCount();
        });
        ledger = new Ledger(
                sliceStore,
                sliceStore.getStoreId(),
                sliceStore.getPosition(),
                new ReentrantLock(),
                directory.resolve("ledger"),
                LedgerOptions.createDefault(
                        Duration.ofDays(1),
                        Executors.newSingleThreadExecutor(
                                Thread.ofPlatform().daemon().factory())));
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        SyntheticFinvale data = new SyntheticFinvale(Long.parseLong(arguments[1]), Integer.parseInt(arguments[2]));
        try (SliceStore sliceStore = SliceStore.create(directory, SyntheticFinvale.createDefinition())) {
            new FleetSizeBenchmark(data, sliceStore, directory).measurePhases();
        }
    }

    private void measurePhases() {
        if (Boolean.getBoolean("benchmark.movesOnly")) {
            IntStream.range(0, 4).forEach(this::measureMove);
            return;
        }
        MixedWorkload workload = new MixedWorkload(data, sliceStore, random);
        for (int run = 0; run < 2; run++) {
            measurePhase("1,000 batches of peak load, bytes of each", () -> runBatches(1000, workload::writeChange));
            measurePhase(
                    "scans of 10 slices, rows",
                    () -> IntStream.range(0, 10).mapToLong(this::countRows).sum());
        }
        measureAudits();
        measurePhase("100 batches of new prices, bytes of each", () -> runBatches(100, this::insertPrice));
        for (int list = 0; list < 4; list++) {
            measureMove(list);
        }
        for (long id = 0; id < data.getRowCount(Entity.CUSTOMER); id += 10) {
            sliceStore.upsertRow(Entity.CUSTOMER.ordinal(), encodeRow(id, 1, chooseOffice()));
        }
        measurePhase("move of a tenth of the customers, bytes", this::commitBatch);
        measurePhase("its log, bytes a row of the store", this::awaitLog);
    }

    private void measureAudits() {
        List<byte[]> answers =
                IntStream.range(0, 10).mapToObj(this::computeAnswer).toList();
        measureComparisons(answers, Comparison.Method.SCAN);
        measureComparisons(answers, Comparison.Method.SHARED_SCAN);
        measureComparisons(answers, Comparison.Method.SHARED_SCAN);
        compareOffice(0, Comparison.Method.DIGEST_OR_SCAN, answers.getFirst());
        measurePhase("pass for the digests, with its pauses, rows", this::awaitDigests);
        measureComparisons(answers, Comparison.Method.DIGEST_OR_SCAN);
    }

    private void measureComparisons(List<byte[]> answers, Comparison.Method method) {
        measurePhase(
                "10 comparisons by " + method + ", rows",
                () -> IntStream.range(0, answers.size())
                        .mapToLong(office -> compareOffice(office, method, answers.get(office)))
                        .sum());
    }

    private long awaitDigests() {
        while (!ledger.hasDigests()) {
            ledger.releaseHorizons(sliceStore::releaseHorizons);
            LockSupport.parkNanos(1_000_000);
        }
        return sliceStore.getRowCount();
    }

    /** Returns what an exact office answers to the first query. */
    private byte[] computeAnswer(int office) {
        try (SliceView view = openView(office);
                ComparisonScanner scanner = new ComparisonScanner(
                        view.getSchema(),
                        (table, consumer) -> {
                            RowReader reader = new RowReader(
                                    view.getSchema().getTable(table).columns());
                            view.scanRows(
                                    table,
                                    -1,
                                    (_, address) -> consumer.accept(
                                            reader.wrap(view.getImages().readImage(address))));
                        },
                        new SpillBuffer(Path.of(""), 0))) {
            return scanner.computeAnswer(Comparison.createFirstQuery(view.getSchema(), false));
        }
    }

    private long compareOffice(int office, Comparison.Method method, byte[] answer) {
        try (SliceView view = openView(office);
                Comparison comparison = ledger.startComparison(
                        view,
                        Comparison.createFirstQuery(view.getSchema(), false),
                        method,
                        new DifferenceReport(view))) {
            comparison.processAnswer(answer);
            if (!comparison.isComplete()) {
                throw new IllegalStateException("office " + office + " differs from its own slice");
            }
            return comparison.getRemoteRowCount();
        }
    }

    private SliceView openView(int office) {
        return ledger.openView(Integer.toString(100 + office));
    }

    private void measureMove(int list) {
        awaitLog();
        long firstId = nextId;
        for (int office = 0; office < SyntheticFinvale.GAINING_OFFICES; office++) {
            sliceStore.upsertRow(Entity.ASSIGNMENT.ordinal(), encodeRow(nextId++, 0, chooseOffice(), list));
        }
        LongStream.range(0, SyntheticFinvale.LOSING_OFFICES)
                .forEach(office -> sliceStore.deleteRow(
                        Entity.ASSIGNMENT.ordinal(),
                        encodeKey((long) list * SyntheticFinvale.LOSING_OFFICES + office)));
        measurePhase("move of a list, bytes", this::commitBatch);
        measurePhase("its log, bytes a row of the store", this::awaitLog);
        LongStream.range(firstId, nextId)
                .forEach(id -> sliceStore.deleteRow(Entity.ASSIGNMENT.ordinal(), encodeKey(id)));
        commitBatch();
    }

    private void insertPrice() {
        sliceStore.upsertRow(
                Entity.PRICE.ordinal(),
                encodeRow(nextId++, 0, chooseSmallList(), random.nextLong(data.getRowCount(Entity.PRODUCT)), 0));
    }

    private long chooseSmallList() {
        return random.nextLong(SyntheticFinvale.LARGE_LISTS, data.getRowCount(Entity.PRICE_LIST));
    }

    private long chooseOffice() {
        return random.nextLong(data.getRowCount(Entity.BRANCH));
    }

    private long countRows(int office) {
        try (SliceView view = openView(office)) {
            return IntStream.range(0, Entity.values().length)
                    .mapToLong(table -> view.countRows(table, Long.MAX_VALUE))
                    .sum();
        }
    }

    /** Returns the mean size of the change sets. */
    private long runBatches(int batchCount, Runnable writer) {
        long byteCount = 0;
        for (int batch = 0; batch < batchCount; batch++) {
            IntStream.range(0, BATCH_SIZE).forEach(_ -> writer.run());
            byteCount += commitBatch();
        }
        return byteCount / batchCount;
    }

    private long awaitLog() {
        ledger.awaitLog();
        return sliceStore.getMemoryBytes() / sliceStore.getRowCount();
    }

    private long commitBatch() {
        ChangeSet changes = SliceStorePropertyTest.commitNext(sliceStore);
        ledger.appendBatch(sliceStore.getPosition(), changes, () -> {});
        ledger.releaseHorizons(sliceStore::releaseHorizons);
        return changes.getByteCount();
    }

    private static void measurePhase(String name, LongSupplier phase) {
        long startNanos = System.nanoTime();
        long result = phase.getAsLong();
        System.out.printf(
                Locale.ROOT, "%s: %,d in %d ms%n", name, result, (System.nanoTime() - startNanos) / 1_000_000);
    }
}
