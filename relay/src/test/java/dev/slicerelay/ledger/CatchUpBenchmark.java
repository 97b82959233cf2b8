package dev.slicerelay.ledger;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.MixedWorkload;
import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.closure.SyntheticFinvale;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.Position;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the CPU time of planning for offices that return to a relay of {@link SyntheticFinvale} rows. Arguments: a directory,
 * the row count, and the minutes and the changes per minute of a long absence. It builds the store unless the directory has one.
 */
public final class CatchUpBenchmark {
    private static final int OFFICE_COUNT = 1500;
    private static final int BATCH_SIZE = 500;
    private static final int FIRST_UNINVOLVED_OFFICE =
            SyntheticFinvale.LOSING_OFFICES + SyntheticFinvale.GAINING_OFFICES;

    private final SyntheticFinvale data;
    private final SliceStore sliceStore;
    private final Path ledgerDirectory;
    private final MixedWorkload workload;
    private Ledger ledger;
    private long recordingNanos;

    private CatchUpBenchmark(SyntheticFinvale data, SliceStore sliceStore, Path ledgerDirectory) throws IOException {
        this.data = data;
        this.sliceStore = sliceStore;
        this.ledgerDirectory = ledgerDirectory;
        workload = new MixedWorkload(data, sliceStore, new SplittableRandom(1));
        ledger = openLedger();
    }

    public static void main(String[] arguments) throws IOException {
        Path store = Path.of(arguments[0], "store");
        SyntheticFinvale data = new SyntheticFinvale(Long.parseLong(arguments[1]), OFFICE_COUNT);
        if (!Files.exists(store)) {
            try (SliceStore sliceStore = SliceStore.create(store, SyntheticFinvale.createDefinition())) {
                data.loadInto(sliceStore);
                sliceStore.commitBatch(new Position(1, 1, 0));
                sliceStore.startCheckpoint().join();
            }
        }
        try (SliceStore sliceStore =
                SliceStore.open(store, SyntheticFinvale.createDefinition()).orElseThrow()) {
            CatchUpBenchmark benchmark = new CatchUpBenchmark(data, sliceStore, Path.of(arguments[0], "ledger"));
            benchmark.measureMoves();
            benchmark.measureAbsence(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
        }
    }

    private void measureMoves() throws IOException {
        Position start = sliceStore.getPosition();
        data.moveList(sliceStore, 0, true);
        commitBatch();
        reopenLedger();
        measureReturn("losers of a list", start, 0, 10);
        measureReturn("gainers of a list", start, SyntheticFinvale.LOSING_OFFICES, 10);
        data.moveList(sliceStore, 0, false);
        commitBatch();
        reopenLedger();
        measureReturn(
                "the list came and went", start, SyntheticFinvale.LOSING_OFFICES, SyntheticFinvale.GAINING_OFFICES);
        measureReturn("uninvolved", start, FIRST_UNINVOLVED_OFFICE, 10);
    }

    private void measureAbsence(int minuteCount, int changesPerMinute) throws IOException {
        Position start = sliceStore.getPosition();
        for (int minute = 0; minute < minuteCount; minute++) {
            for (int batch = 0; batch < changesPerMinute / BATCH_SIZE; batch++) {
                IntStream.range(0, BATCH_SIZE).forEach(_ -> workload.writeChange());
                commitBatch();
            }
            // A list moves every six hours.
            if (minute % 360 == 359) {
                data.moveList(sliceStore, minute / 720 % SyntheticFinvale.LARGE_LISTS, minute % 720 < 360);
            }
            commitBatch();
            ledger.flushLog(0).join();
        }
        reopenLedger();
        measureReturn("long absence, with moves", start, SyntheticFinvale.LOSING_OFFICES, 10);
        measureReturn("long absence, uninvolved", start, FIRST_UNINVOLVED_OFFICE, 10);
        workload.updateRows(16);
        commitBatch();
        reopenLedger();
        measureReturn("long absence, no range of rows unchanged", start, FIRST_UNINVOLVED_OFFICE, 50);
    }

    private void commitBatch() {
        Position position = new Position(1, sliceStore.getPosition().horizon() + 1, 0);
        ledger.appendBatch(position, sliceStore.commitBatch(position), () -> {});
        ledger.releaseHorizons(sliceStore::releaseHorizons);
    }

    /** Discards the recent batches, so that only the log has the history. */
    private void reopenLedger() throws IOException {
        ledger.flushLog(0).join();
        ledger = openLedger();
        try (Stream<Path> files = Files.list(ledgerDirectory)) {
            System.out.printf(
                    Locale.ROOT,
                    "recording: %.3f s, log: %,d bytes%n",
                    recordingNanos / 1e9,
                    files.mapToLong(file -> file.toFile().length()).sum());
        }
        recordingNanos = 0;
    }

    private Ledger openLedger() throws IOException {
        Executor recorder = task -> {
            long startNanos = getCpuNanos();
            task.run();
            recordingNanos += getCpuNanos() - startNanos;
        };
        return new Ledger(
                sliceStore,
                1,
                sliceStore.getPosition(),
                new ReentrantLock(),
                ledgerDirectory,
                LedgerOptions.createDefault(Duration.ofDays(7), recorder));
    }

    private void measureReturn(String name, Position from, int firstOffice, int officeCount) {
        long startNanos = getCpuNanos();
        long rowCount = 0;
        for (int office = firstOffice; office < firstOffice + officeCount; office++) {
            try (Plan plan = requireNonNull(ledger.planCatchUp(Integer.toString(office), from))) {
                rowCount += plan.getRowCount();
            }
        }
        double seconds = (getCpuNanos() - startNanos) / 1e9;
        System.out.printf(
                Locale.ROOT,
                "%s: %d offices in %.3f s, each %.1f ms and %,d rows%n",
                name,
                officeCount,
                seconds,
                1000 * seconds / officeCount,
                rowCount / officeCount);
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
