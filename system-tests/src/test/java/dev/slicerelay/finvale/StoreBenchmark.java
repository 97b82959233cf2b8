package dev.slicerelay.finvale;

import dev.slicerelay.capture.rows.TableSampler;
import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.RelaySize;
import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.plan.PlanBuilder;
import dev.slicerelay.ledger.plan.RowGroup;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.catalog.TableSize;
import dev.slicerelay.store.StoreThreading;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures a relay's store and first loads with {@link GeneratedRows}. Arguments: a directory, the row count, the {@link
 * GeneratedRows.Shape}, and the number of changes. It builds the store unless the directory exists. The properties {@code
 * benchmark.loads}, {@code benchmark.liveBatches}, {@code benchmark.batchSize}, {@code benchmark.catchUps}, {@code benchmark.checkpointSeconds} and {@code benchmark.moves} set those counts, and {@code benchmark.buildOnly} ends it before the first checkpoint. {@code benchmark.foreignKey} drops and adds the key from prices to products.
 *
 * <p>The ledger's clock advances as at the peak rate, so the window and the checkpoints span as many changes as in a relay.
 */
public final class StoreBenchmark {
    private static final int PEAK_RATE = 12_000;
    private static final int CHECKPOINT_SECONDS = Integer.getInteger("benchmark.checkpointSeconds", 60);
    private static final int LOADED_ROW_COUNT = 8000;
    private static final int CHUNK_BYTES = 256 << 10;

    private final Path directory;
    private final Dataset dataset;
    private final GeneratedRows rows;
    private final GeneratedChanges changes;
    private long clockNanos;

    private StoreBenchmark(Path directory, long rowCount, GeneratedRows.Shape shape) {
        this.directory = directory;
        int officeCount = Integer.getInteger("benchmark.offices", 1500);
        dataset = new Dataset(new Scale(
                1,
                rowCount,
                officeCount,
                3,
                (int) Math.min(300_000, rowCount / 100),
                officeCount * 2 / 15,
                officeCount * 2 / 75,
                officeCount,
                officeCount > 1500));
        rows = new GeneratedRows(dataset, shape);
        changes = new GeneratedChanges(dataset, rows);
    }

    public static void main(String[] arguments) throws Exception {
        new StoreBenchmark(
                        Path.of(arguments[0]), Long.parseLong(arguments[1]), GeneratedRows.Shape.valueOf(arguments[2]))
                .measureAll(Long.parseLong(arguments[3]));
        System.exit(0);
    }

    private void measureAll(long changeCount) throws Exception {
        Definition definition = rows.createDefinition();
        printEstimate(definition);
        if (!Files.exists(directory)) {
            try (SliceStore store = SliceStore.create(directory, definition)) {
                measurePhase("generate and load", () -> loadRows(store));
                measurePhase(
                        "closure",
                        () -> store.commitBatch(new Position(1, 1, 0)).size());
                if (Boolean.getBoolean("benchmark.buildOnly")) {
                    printSizes(store);
                    return;
                }
                measurePhase("checkpoint", () -> store.startCheckpoint().join().horizon());
                printSizes(store);
            }
        }
        long startNanos = System.nanoTime();
        try (SliceStore store = SliceStore.open(
                        directory,
                        definition,
                        new StoreThreading(Executors.newSingleThreadExecutor(), new ReentrantLock()))
                .orElseThrow()) {
            System.out.printf(Locale.ROOT, "open: %.2f s%n", (System.nanoTime() - startNanos) / 1e9);
            LedgerOptions options = new LedgerOptions(
                    Duration.ofSeconds(45),
                    Duration.ofDays(1),
                    64 << 20,
                    ChunkCodec.MAX_ROW_COUNT,
                    128 << 10,
                    0,
                    2L << 30,
                    Executors.newFixedThreadPool(2),
                    new SplittableRandom(1),
                    () -> clockNanos);
            Ledger ledger = new Ledger(
                    store,
                    store.getStoreId(),
                    store.getPosition(),
                    new ReentrantLock(),
                    directory.resolve("ledger"),
                    options);
            measureFirstLoads(ledger);
            if (changeCount > 0) {
                measureChanges(store, ledger, changeCount);
                measureFirstLoads(ledger);
            }
            commitBatch(store, ledger, changes.createBatch(1));
            Position start = store.getPosition();
            measureLiveBatches(store, ledger);
            measureCatchUps(ledger, start);
            measureMoves(store, ledger);
            if (Boolean.getBoolean("benchmark.foreignKey")) {
                measureDefinitionChange(store, ledger, "without price's key", dropProductKey(definition));
                measureDefinitionChange(store, ledger, "with price's key", definition);
            }
        }
    }

    /** Prints what {@code plan} would estimate. */
    private void printEstimate(Definition definition) {
        SplittableRandom random = new SplittableRandom(3);
        List<TableSize> sizes = IntStream.range(0, rows.tables.size())
                .mapToObj(table -> new TableSize(
                        rows.getRowCount(table), rows.getRowCount(table) * rows.createRow(table, 1, 0).length))
                .toList();
        RelaySize size = RelaySize.estimateSize(
                definition,
                sizes,
                table -> rows.getRowCount(table) < 10_000
                        ? List.of()
                        : random.longs(12, 1, rows.getRowCount(table) - TableSampler.RUN_ROW_COUNT)
                                .mapToObj(position -> createRows(table, position, TableSampler.RUN_ROW_COUNT))
                                .toList());
        System.out.printf(
                Locale.ROOT,
                "estimate for each row: process memory %.1f, disk %.1f%n",
                (double) size.memoryBytes() / size.rowCount(),
                (double) size.diskBytes() / size.rowCount());
    }

    private List<byte[]> createRows(int table, long firstPosition, int maxRowCount) {
        return LongStream.range(firstPosition, Math.min(rows.getRowCount(table) + 1, firstPosition + maxRowCount))
                .mapToObj(position -> rows.createRow(table, rows.findStoredId(table, position), 0))
                .toList();
    }

    private long loadRows(SliceStore store) {
        record Part(int table, long firstPosition) {}
        List<Part> parts = new ArrayList<>();
        for (int table = 0; table < rows.tables.size(); table++) {
            for (long position = 1; position <= rows.getRowCount(table); position += LOADED_ROW_COUNT) {
                parts.add(new Part(table, position));
            }
        }
        // Parallel connections deliver the parts of a table out of order.
        parts.parallelStream()
                .forEach(part ->
                        store.loadRows(part.table(), createRows(part.table(), part.firstPosition(), LOADED_ROW_COUNT)));
        return store.getRowCount();
    }

    private void measureChanges(SliceStore store, Ledger ledger, long changeCount) throws IOException {
        long peakBytes = 0;
        long busyNanos = 0;
        long intervalCount = Math.ceilDiv(changeCount, PEAK_RATE * CHECKPOINT_SECONDS);
        for (long interval = 1; interval <= intervalCount; interval++) {
            List<List<Consumer<SliceStore>>> batches = Stream.generate(() -> changes.createBatch(PEAK_RATE))
                    .limit(CHECKPOINT_SECONDS)
                    .toList();
            long startNanos = System.nanoTime();
            batches.forEach(batch -> commitBatch(store, ledger, batch));
            busyNanos += System.nanoTime() - startNanos;
            store.startCheckpoint().join();
            peakBytes = Math.max(peakBytes, measureDiskBytes(""));
            if (interval % Math.ceilDiv(intervalCount, 4) == 0 || interval == intervalCount) {
                System.out.printf(
                        Locale.ROOT,
                        "%,d changes at %,.0f/s, peak disk %.1f bytes a row%n",
                        interval * PEAK_RATE * CHECKPOINT_SECONDS,
                        interval * PEAK_RATE * CHECKPOINT_SECONDS * 1e9 / busyNanos,
                        (double) peakBytes / store.getRowCount());
                printSizes(store);
            }
        }
    }

    private void measureLiveBatches(SliceStore store, Ledger ledger) {
        int batchSize = Integer.getInteger("benchmark.batchSize", PEAK_RATE / 100);
        long[] nanos = new long[Integer.getInteger("benchmark.liveBatches", 3000)];
        for (int index = 0; index < nanos.length; index++) {
            List<Consumer<SliceStore>> batch = changes.createBatch(batchSize);
            long startNanos = System.nanoTime();
            commitBatch(store, ledger, batch);
            nanos[index] = System.nanoTime() - startNanos;
        }
        if (nanos.length == 0) {
            return;
        }
        long secondHalfNanos =
                Arrays.stream(nanos, nanos.length / 2, nanos.length).sum();
        Arrays.sort(nanos);
        System.out.printf(
                Locale.ROOT,
                "live batch: median %.2f ms, p99 %.2f ms, slowest %.2f ms; second half %,.0f changes/s%n",
                nanos[nanos.length / 2] / 1e6,
                nanos[nanos.length * 99 / 100] / 1e6,
                nanos[nanos.length - 1] / 1e6,
                1e9 * batchSize * Math.ceilDiv(nanos.length, 2) / secondHalfNanos);
    }

    /** Offices return that have missed all live batches. */
    private static void measureCatchUps(Ledger ledger, Position start) {
        ledger.awaitLog();
        for (int office = 700; office < 700 + Integer.getInteger("benchmark.catchUps", 0); office++) {
            String officeId = Integer.toString(office);
            measurePhase("catch-up, rows", () -> {
                try (Plan plan = Objects.requireNonNull(ledger.planCatchUp(officeId, start))) {
                    return plan.getRowCount();
                }
            });
        }
    }

    /** Makes each move, and then undoes it, until there have been {@code benchmark.moves}. With {@code benchmark.yieldingCheckpoints} true or false, a checkpoint starts just before each later move. */
    private void measureMoves(SliceStore store, Ledger ledger) {
        List<Move> moves = dataset.getMoves();
        CompletableFuture<Position> checkpoint = CompletableFuture.completedFuture(Position.NONE);
        for (int index = 0; index < Integer.getInteger("benchmark.moves", moves.size()); index++) {
            Move move = moves.get(index % moves.size());
            Position start = store.getPosition();
            if (index > 0 && System.getProperty("benchmark.yieldingCheckpoints") != null) {
                checkpoint = store.startCheckpoint(Boolean.getBoolean("benchmark.yieldingCheckpoints"));
            }
            changes.createMove(move).forEach(write -> write.accept(store));
            measurePhase("move", () -> publishBatch(store, ledger));
            measurePhase("  maintenance", () -> commitBatch(store, ledger, List.of()));
            measurePhase("  membership log", () -> {
                ledger.awaitLog();
                return 0;
            });
            commitEmptyBatches(store, ledger);
            if (index < moves.size()) {
                measurePhase("  plan and encode one gain", () -> {
                    String office = move.gainers().getFirst().toString();
                    try (Plan plan = Objects.requireNonNull(ledger.planCatchUp(office, start))) {
                        return encodePlan(ledger, plan);
                    }
                });
            }
            checkpoint.join();
            commitBatch(store, ledger, changes.createReversal(move));
            ledger.awaitLog();
            commitEmptyBatches(store, ledger);
        }
    }

    /** A copy of a key to the currencies, which needs no edge, takes its index. The indexes in the rules therefore stay valid. */
    private static Definition dropProductKey(Definition definition) {
        Schema schema = definition.schema();
        ForeignKey currencyKey = schema.foreignKeys().stream()
                .filter(key -> key.name().endsWith("_currency_id"))
                .findFirst()
                .orElseThrow();
        List<ForeignKey> keys = schema.foreignKeys().stream()
                .map(key -> key.name().equals("price_product_id") ? currencyKey : key)
                .toList();
        return new Definition(
                definition.id() + 1,
                new Schema(schema.catalogId(), schema.tables(), keys),
                definition.officesTable(),
                definition.officesTableReplicated(),
                definition.rules());
    }

    /** The steps of the preparation alternate with the changes of the peak load. */
    private void measureDefinitionChange(SliceStore store, Ledger ledger, String name, Definition next) {
        measurePhase(name + ": preparation, longest step in ms", () -> {
            store.prepareDefinition(next);
            long maxNanos = 0;
            for (double progress = 0; progress < 1; ) {
                long startNanos = System.nanoTime();
                progress = store.advancePreparation(new ReentrantLock());
                commitBatch(store, ledger, changes.createBatch((int)
                        ((System.nanoTime() - startNanos) * PEAK_RATE / 1_000_000_000)));
                maxNanos = Math.max(maxNanos, System.nanoTime() - startNanos);
            }
            return maxNanos / 1_000_000;
        });
        ledger.awaitLog();
        measurePhase("  activation", () -> {
            store.changeDefinition(next);
            return publishBatch(store, ledger);
        });
        measurePhase("  membership log", () -> {
            ledger.awaitLog();
            return 0;
        });
        commitEmptyBatches(store, ledger);
    }

    /** As many as a relay commits in a few seconds, which free the replaced sets. */
    private void commitEmptyBatches(SliceStore store, Ledger ledger) {
        IntStream.range(0, 200).forEach(_ -> commitBatch(store, ledger, List.of()));
    }

    private long commitBatch(SliceStore store, Ledger ledger, List<Consumer<SliceStore>> batch) {
        batch.forEach(write -> write.accept(store));
        clockNanos += batch.size() * 1_000_000_000L / PEAK_RATE;
        long entryCount = publishBatch(store, ledger);
        ledger.releaseHorizons(store::releaseHorizons);
        return entryCount;
    }

    /** Returns the size of the change set. */
    private static long publishBatch(SliceStore store, Ledger ledger) {
        store.readQueuedRows();
        ChangeSet changeSet =
                store.commitBatch(new Position(1, store.getPosition().horizon() + 1, 0));
        ledger.appendBatch(store.getPosition(), changeSet, () -> {});
        return changeSet.size();
    }

    private void measureFirstLoads(Ledger ledger) {
        for (int office = 700; office < 700 + Integer.getInteger("benchmark.loads", 4); office++) {
            String officeId = Integer.toString(office);
            measurePhase("first load", () -> {
                long startNanos = System.nanoTime();
                try (SliceView view = ledger.openView(officeId);
                        PlanBuilder builder = ledger.createPlanBuilder()) {
                    IntStream.range(0, rows.tables.size())
                            .forEach(table ->
                                    view.scanRows(table, -1, (row, address) -> builder.insertRow(table, row, address)));
                    long scannedNanos = System.nanoTime();
                    try (Plan plan = builder.buildPlan(view)) {
                        System.out.printf(
                                Locale.ROOT,
                                "%,d rows, scan %.2f s, sort %.2f s; ",
                                plan.getRowCount(),
                                (scannedNanos - startNanos) / 1e9,
                                (System.nanoTime() - scannedNanos) / 1e9);
                        return encodePlan(ledger, plan);
                    }
                }
            });
        }
    }

    /** Returns the number of encoded bytes. */
    static long encodePlan(Ledger ledger, Plan plan) {
        long byteCount = 0;
        for (int index = 0; index < plan.getGroupCount(); index++) {
            RowGroup group = plan.readGroup(index);
            for (int row = 0; row < group.rowCount(); ) {
                int firstRow = row;
                Message.Chunk chunk = group.gatherChunk(ledger.getSchema(), ledger.getImages(), firstRow, CHUNK_BYTES)
                        .orElseGet(() -> ChunkCodec.encodeChunk(
                                ledger.getSchema(),
                                group.table(),
                                group.operation(),
                                null,
                                group
                                        .readEntries(ledger.getSchema(), ledger.getImages(), firstRow, CHUNK_BYTES)
                                        .stream()
                                        .map(RowGroup.Entry::image)
                                        .toList()));
                row += chunk.rowCount();
                byteCount += chunk.payload().length;
            }
        }
        return byteCount;
    }

    private void printSizes(SliceStore store) throws IOException {
        double rowCount = (double) store.getRowCount();
        System.out.printf(
                Locale.ROOT,
                "bytes for each of %,.0f rows: memory %.1f, images %.1f, pages %.1f, disk %.1f%n",
                rowCount,
                store.getMemoryBytes() / rowCount,
                measureDiskBytes("images") / rowCount,
                measureDiskBytes("pages") / rowCount,
                measureDiskBytes("") / rowCount);
    }

    /** Counts the unwritten end of a sparse segment too. */
    private long measureDiskBytes(String prefix) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(Path::toFile)
                    .filter(file -> file.getName().startsWith(prefix))
                    .mapToLong(File::length)
                    .sum();
        }
    }

    private static void measurePhase(String name, LongSupplier phase) {
        var system = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long startCpuNanos = system.getProcessCpuTime();
        long startNanos = System.nanoTime();
        long result = phase.getAsLong();
        System.out.printf(
                Locale.ROOT,
                "%s: %,d in %.3f s, CPU %.2f s%n",
                name,
                result,
                (System.nanoTime() - startNanos) / 1e9,
                (system.getProcessCpuTime() - startCpuNanos) / 1e9);
    }
}
