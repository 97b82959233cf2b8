package dev.slicerelay.closure;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.SyntheticFinvale.Entity;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.plan.RecentChanges;
import dev.slicerelay.ledger.plan.RowGroup;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message.Chunk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Measures the CPU time and memory of moves, from the closure to the chunks of every third office, without the membership log.
 * Arguments: a directory and the row count. It builds the store unless the directory exists.
 */
public final class MoveBenchmark {
    private final SyntheticFinvale data;
    private final SliceStore sliceStore;
    private final Ledger ledger;

    private MoveBenchmark(SyntheticFinvale data, SliceStore sliceStore, Path directory) throws IOException {
        this.data = data;
        this.sliceStore = sliceStore;
        ledger = new Ledger(
                sliceStore,
                sliceStore.getStoreId(),
                sliceStore.getPosition(),
                new ReentrantLock(),
                directory.resolve("ledger"),
                LedgerOptions.createDefault(Duration.ofDays(1), _ -> {}));
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        SyntheticFinvale data = new SyntheticFinvale(Long.parseLong(arguments[1]), 1500);
        if (!Files.exists(directory)) {
            try (SliceStore sliceStore = SliceStore.create(directory, SyntheticFinvale.createDefinition())) {
                data.loadInto(sliceStore);
                sliceStore.commitBatch(new Position(1, 1, 0));
                sliceStore.startCheckpoint().join();
            }
        }
        try (SliceStore sliceStore =
                SliceStore.open(directory, SyntheticFinvale.createDefinition()).orElseThrow()) {
            MoveBenchmark benchmark = new MoveBenchmark(data, sliceStore, directory);
            for (int move = 0; move < Integer.getInteger("benchmark.moves", 3); move++) {
                benchmark.measureMove(Integer.getInteger("benchmark.lists", 1));
            }
            benchmark.measureSeparateAssignments(Integer.getInteger("benchmark.assignments", 60));
        }
    }

    private void measureMove(int listCount) {
        long horizon = sliceStore.getPosition().horizon();
        measurePhase("closure, entries", () -> moveLists(listCount, true));
        List<Plan> plans = new ArrayList<>();
        measurePhase("plans, rows", () -> {
            for (int office = 0;
                    office < SyntheticFinvale.LOSING_OFFICES + SyntheticFinvale.GAINING_OFFICES;
                    office += Integer.getInteger("benchmark.stride", 3)) {
                int slot = sliceStore.findOfficeSlot(Integer.toString(office));
                try (RecentChanges changes = requireNonNull(ledger.findRecentChanges(horizon, slot, 0, 4096))) {
                    plans.add(ledger.planRecentChanges(changes));
                }
            }
            return plans.stream().mapToLong(Plan::getRowCount).sum();
        });
        measurePhase(
                "chunks, bytes",
                () -> plans.parallelStream().mapToLong(this::encodePlan).sum());
        plans.forEach(Plan::close);
        measurePhase("closure of the inverse, entries", () -> moveLists(listCount, false));
    }

    private long moveLists(int listCount, boolean isForward) {
        for (int list = 0; list < listCount; list++) {
            data.moveList(sliceStore, list, isForward);
        }
        return commitBatch();
    }

    private long encodePlan(Plan plan) {
        long byteCount = 0;
        for (int index = 0; index < plan.getGroupCount(); index++) {
            RowGroup group = plan.readGroup(index);
            for (int row = 0; row < group.rowCount(); ) {
                Chunk chunk = encodeChunk(group, row);
                row += chunk.rowCount();
                byteCount += chunk.payload().length;
            }
        }
        return byteCount;
    }

    private Chunk encodeChunk(RowGroup group, int firstRow) {
        int maxBytes = 256 << 10;
        return group.gatherChunk(ledger.getSchema(), ledger.getImages(), firstRow, maxBytes)
                .orElseGet(() -> ChunkCodec.encodeChunk(
                        ledger.getSchema(),
                        group.table(),
                        group.operation(),
                        null,
                        group.readEntries(ledger.getSchema(), ledger.getImages(), firstRow, maxBytes).stream()
                                .map(RowGroup.Entry::image)
                                .toList()));
    }

    private void measureSeparateAssignments(int officeCount) {
        long heapBytes = measureHeapBytes();
        long storeBytes = sliceStore.getMemoryBytes();
        for (int office = 1000; office < 1000 + officeCount; office++) {
            sliceStore.upsertRow(Entity.ASSIGNMENT.ordinal(), SyntheticFinvale.encodeRow(-office, 0, office, 0));
            commitBatch();
        }
        System.out.printf(
                Locale.ROOT,
                "%d assignments: heap +%d MiB, store +%d MiB to %d MiB%n",
                officeCount,
                (measureHeapBytes() - heapBytes) >> 20,
                (sliceStore.getMemoryBytes() - storeBytes) >> 20,
                sliceStore.getMemoryBytes() >> 20);
    }

    private static long measureHeapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private long commitBatch() {
        ChangeSet changes = SliceStorePropertyTest.commitNext(sliceStore);
        ledger.appendBatch(sliceStore.getPosition(), changes, () -> {});
        sliceStore.releaseHorizons(1, 1);
        return changes.size();
    }

    private static void measurePhase(String name, LongSupplier phase) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        LongSupplier cpuClock = () -> Arrays.stream(threads.getAllThreadIds())
                .map(threads::getThreadCpuTime)
                .sum();
        long startCpuNanos = cpuClock.getAsLong();
        long startNanos = System.nanoTime();
        long itemCount = phase.getAsLong();
        System.out.printf(
                Locale.ROOT,
                "%s: %,d in %d ms, CPU %d ms%n",
                name,
                itemCount,
                (System.nanoTime() - startNanos) / 1_000_000,
                (cpuClock.getAsLong() - startCpuNanos) / 1_000_000);
    }
}
