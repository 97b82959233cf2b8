package dev.slicerelay.closure;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.SyntheticFinvale.Entity;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Measures a store of {@link SyntheticFinvale} rows. Arguments: a directory, the row count and the office count. It builds the store unless the directory exists. */
public final class SliceStoreBenchmark {
    private static final int BATCH_SIZE = 2000;

    private final SyntheticFinvale data;
    private final SliceStore sliceStore;
    private final SplittableRandom random = new SplittableRandom(1);
    private final MixedWorkload workload;
    private @Nullable Ledger ledger;
    private long version;

    private SliceStoreBenchmark(SyntheticFinvale data, SliceStore sliceStore) {
        this.data = data;
        this.sliceStore = sliceStore;
        workload = new MixedWorkload(data, sliceStore, random);
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        SyntheticFinvale data = new SyntheticFinvale(Long.parseLong(arguments[1]), Integer.parseInt(arguments[2]));
        Definition definition = SyntheticFinvale.createDefinition();
        if (!Files.exists(directory)) {
            try (SliceStore sliceStore = SliceStore.create(directory, definition)) {
                new SliceStoreBenchmark(data, sliceStore).measureBuild();
            }
        }
        long startNanos = System.nanoTime();
        try (SliceStore sliceStore = SliceStore.open(directory, definition).orElseThrow()) {
            System.out.printf(Locale.ROOT, "open: %.3f s%n", (System.nanoTime() - startNanos) / 1e9);
            new SliceStoreBenchmark(data, sliceStore).measureChanges(directory.resolve("ledger"));
        }
    }

    private void measureBuild() {
        measurePhase("generate and load", () -> {
            data.loadInto(sliceStore);
            return sliceStore.getRowCount();
        });
        measurePhase("bulk closure", () -> commitBatch() + sliceStore.getRowCount());
        printMemory();
        measureCheckpoint();
    }

    private void measureChanges(Path ledgerDirectory) throws IOException {
        ledger = new Ledger(
                sliceStore,
                sliceStore.getStoreId(),
                sliceStore.getPosition(),
                new ReentrantLock(),
                ledgerDirectory,
                new LedgerOptions(
                        Duration.ZERO,
                        Duration.ofDays(1),
                        64 << 20,
                        4096,
                        0,
                        0,
                        1 << 30,
                        Executors.newSingleThreadExecutor(
                                Thread.ofPlatform().daemon().factory()),
                        random.split(),
                        System::nanoTime));
        for (int run = 0; run < 3; run++) {
            measurePhase("mixed changes", () -> runBatches(250, workload::writeChange));
        }
        for (int list = 0; list < SyntheticFinvale.LARGE_LISTS; list++) {
            data.moveList(sliceStore, list, true);
            measurePhase("move list " + list, this::commitBatch);
            measurePhase("log of move " + list, this::awaitLog);
            data.moveList(sliceStore, list, false);
            commitBatch();
            awaitLog();
        }
        measurePhase("move 10,000 customers", this::moveCustomers);
        measurePhase("children of one product", () -> runBatches(500, () -> workload.insertOrderLine(0)));
        measurePhase(
                "empty batches",
                () -> LongStream.range(0, 100_000).map(_ -> 1 + commitBatch()).sum());
        printMemory();
    }

    /** Commits small batches during a checkpoint, and prints the longest time for which the writer was busy. */
    private void measureCheckpoint() {
        long startNanos = System.nanoTime();
        CompletableFuture<Position> checkpoint = sliceStore.startCheckpoint();
        long startedNanos = System.nanoTime();
        long maxBatchNanos = 0;
        while (!checkpoint.isDone()) {
            long batchStartNanos = System.nanoTime();
            IntStream.range(0, 120).forEach(_ -> workload.writeChange());
            commitBatch();
            maxBatchNanos = Math.max(maxBatchNanos, System.nanoTime() - batchStartNanos);
            LockSupport.parkNanos(10_000_000);
        }
        checkpoint.join();
        System.out.printf(
                Locale.ROOT,
                "checkpoint: %.2f s, start %.1f ms, slowest concurrent batch %.1f ms%n",
                (System.nanoTime() - startNanos) / 1e9,
                (startedNanos - startNanos) / 1e6,
                maxBatchNanos / 1e6);
    }

    private long runBatches(int batchCount, Runnable writer) {
        for (int batch = 0; batch < batchCount; batch++) {
            IntStream.range(0, BATCH_SIZE).forEach(_ -> writer.run());
            commitBatch();
        }
        return (long) batchCount * BATCH_SIZE;
    }

    private long moveCustomers() {
        for (int count = 0; count < 10_000; count++) {
            long id = random.nextLong(data.getRowCount(Entity.CUSTOMER));
            long office = random.nextLong(data.getRowCount(Entity.BRANCH));
            sliceStore.upsertRow(Entity.CUSTOMER.ordinal(), SyntheticFinvale.encodeRow(id, ++version, office));
        }
        return commitBatch();
    }

    /** Waits for the membership log, which runs on another thread, and releases the horizons that it held. */
    private long awaitLog() {
        requireNonNull(ledger).flushLog(0).join();
        return commitBatch();
    }

    private long commitBatch() {
        ChangeSet changes =
                sliceStore.commitBatch(new Position(1, sliceStore.getPosition().horizon() + 1, 0));
        if (ledger != null) {
            ledger.appendBatch(sliceStore.getPosition(), changes, () -> {});
            ledger.releaseHorizons(sliceStore::releaseHorizons);
        }
        return changes.size();
    }

    private void printMemory() {
        System.out.printf(
                Locale.ROOT,
                "memory: %d MiB, %.1f bytes per row%n",
                sliceStore.getMemoryBytes() >> 20,
                (double) sliceStore.getMemoryBytes() / sliceStore.getRowCount());
    }

    private static void measurePhase(String name, LongSupplier phase) {
        long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long startNanos = System.nanoTime();
        long itemCount = phase.getAsLong();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        double cpuSeconds = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos) / 1e9;
        System.out.printf(
                Locale.ROOT,
                "%s: %,d in %.3f s (writer CPU %.3f s), %,.0f/s%n",
                name,
                itemCount,
                seconds,
                cpuSeconds,
                itemCount / seconds);
    }
}
