package dev.slicerelay.finvale;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.edge.DirectFeed;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.model.Position;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures one edge of a chain with 20,000 offices in ten regions, and its parent's work for it, without a network. Arguments: a
 * directory and the row count. The edge serves a region that has a moved list, and then one that lacks it. A later run with the same
 * arguments reuses the parent's checkpoint.
 */
public final class EdgeBenchmark {
    private static final int LOADED_ROW_COUNT = 8000;
    private static final int MOVE_COUNT = Integer.getInteger("benchmark.moves", 3);
    private static final int PEAK_BATCH_SIZE = 120;

    private final Dataset dataset;
    private final GeneratedRows rows;
    private final GeneratedChanges changes;
    private final DirectFeed feed;
    private final Path directory;

    private EdgeBenchmark(DirectFeed feed, Path directory, long rowCount) {
        this.feed = feed;
        this.directory = directory;
        dataset = new Dataset(new Scale(1, rowCount, 20_000, 3, 300_000, 2700, 530, 20_000, true));
        rows = new GeneratedRows(dataset, GeneratedRows.Shape.FINVALE);
        changes = new GeneratedChanges(dataset, rows);
    }

    public static void main(String[] arguments) {
        try (DirectFeed feed = new DirectFeed(Path.of(arguments[0]))) {
            new EdgeBenchmark(feed, Path.of(arguments[0]), Long.parseLong(arguments[1])).measureAll();
        }
    }

    private void loadParent() {
        feed.parent.beginRebuild(rows.createDefinition());
        for (int index = 0; index < rows.tables.size(); index++) {
            int table = index;
            LongStream.range(0, Math.ceilDiv(rows.getRowCount(table), LOADED_ROW_COUNT))
                    .parallel()
                    .forEach(part -> feed.parent.loadRows(
                            table,
                            0,
                            LongStream.rangeClosed(
                                            part * LOADED_ROW_COUNT + 1,
                                            Math.min(rows.getRowCount(table), (part + 1) * LOADED_ROW_COUNT))
                                    .mapToObj(id -> rows.createRow(table, id, 0))
                                    .toList()));
        }
        feed.commitBatch();
        feed.parent.awaitCheckpoint();
    }

    private void measureAll() {
        if (!feed.tryOpenParent(rows.createDefinition())) {
            loadParent();
        }
        Move move = dataset.getMoves().getFirst();
        Set<Integer> loserRegions =
                move.losers().stream().map(EdgeBenchmark::getRegion).collect(Collectors.toSet());
        measureRegion(getRegion(move.losers().getFirst()), move);
        measureRegion(
                IntStream.rangeClosed(1, Scale.CHAIN_REGION_COUNT)
                        .filter(region -> !loserRegions.contains(region))
                        .findFirst()
                        .orElseThrow(),
                move);
    }

    private static int getRegion(int office) {
        return Scale.getRegion(office, Scale.CHAIN_REGION_COUNT);
    }

    private void measureRegion(int region, Move move) {
        List<String> officeIds = IntStream.rangeClosed(1, dataset.getScale().officeCount())
                .filter(office -> getRegion(office) == region)
                .mapToObj(Integer::toString)
                .toList();
        feed.restartEdge(true);
        feed.setOffices(officeIds);
        measurePhase("first copy of region " + region, feed::connect);
        printSizes();
        measurePhase(
                "1,000 batches of " + PEAK_BATCH_SIZE + " changes",
                () -> IntStream.range(0, 1000).forEach(_ -> {
                    commitBatch(changes.createBatch(PEAK_BATCH_SIZE));
                    feed.awaitEdge();
                }));
        for (int run = 0; run < MOVE_COUNT; run++) {
            Position start = feed.getParentStore().getPosition();
            measurePhase("move", () -> commitBatch(changes.createMove(move)));
            printGainers(move, region, start);
            measurePhase("reversal", () -> commitBatch(changes.createReversal(move)));
        }
        printSizes();

        disconnectEdge();
        IntStream.range(0, 60).forEach(_ -> commitBatch(changes.createBatch(100 * PEAK_BATCH_SIZE)));
        feed.advanceClock(Duration.ofMinutes(1));
        measurePhase("catch-up after 60 s of peak load", feed::connect);
        disconnectEdge();
        commitBatch(changes.createMove(move));
        commitBatch(changes.createBatch(PEAK_BATCH_SIZE));
        feed.advanceClock(Duration.ofMinutes(1));
        measurePhase("catch-up across a move", feed::connect);
        commitBatch(changes.createReversal(move));
        feed.awaitEdge();
        measurePhase("an office leaves", () -> changeOffices(officeIds.subList(1, officeIds.size())));
        measurePhase("an office joins", () -> changeOffices(officeIds));
    }

    private void disconnectEdge() {
        feed.disconnect();
        feed.runTasks(Long.MAX_VALUE);
    }

    private void changeOffices(List<String> officeIds) {
        feed.setOffices(officeIds);
        feed.commitBatch();
    }

    private void commitBatch(List<Consumer<SliceStore>> writes) {
        writes.forEach(write -> write.accept(feed.getParentStore()));
        feed.commitBatch();
    }

    /** Plans and encodes the move, on all processors, for the half of the region's gainers that one of two edges has. */
    private void printGainers(Move move, int region, Position start) {
        Ledger ledger = requireNonNull(feed.edge.getPublished()).ledger();
        List<Integer> gainers = move.gainers().stream()
                .filter(office -> getRegion(office) == region)
                .toList();
        long startNanos = System.nanoTime();
        LongSummaryStatistics bytes = gainers.subList(0, gainers.size() / 2).parallelStream()
                .mapToLong(office -> {
                    try (Plan plan = requireNonNull(ledger.planCatchUp(office.toString(), start))) {
                        return StoreBenchmark.encodePlan(ledger, plan);
                    }
                })
                .summaryStatistics();
        System.out.printf(
                Locale.ROOT,
                "  encoded for %d gainers in %.3f s; a gainer's bytes: mean %,.0f, least %,d%n",
                bytes.getCount(),
                (System.nanoTime() - startNanos) / 1e9,
                bytes.getAverage(),
                bytes.getMin());
    }

    private void printSizes() {
        feed.edge.writeCheckpoint();
        double rowCount = (double) feed.getEdgeStore().getRowCount();
        long diskBytes = Stream.of(
                        requireNonNull(directory.resolve("edge/store").toFile().listFiles()))
                .mapToLong(File::length)
                .sum();
        System.out.printf(
                Locale.ROOT,
                "  bytes for each of %,.0f rows: memory %.1f, disk %.1f; the parent has %,d rows in %,d bytes of memory%n",
                rowCount,
                feed.getEdgeStore().getMemoryBytes() / rowCount,
                diskBytes / rowCount,
                feed.getParentStore().getRowCount(),
                feed.getParentStore().getMemoryBytes());
    }

    private void measurePhase(String name, Runnable phase) {
        long receivedBytes = feed.getReceivedBytes();
        long parentNanos = feed.getParentNanos();
        long edgeNanos = feed.getEdgeNanos();
        long backgroundNanos = feed.getBackgroundNanos();
        phase.run();
        feed.awaitEdge();
        System.out.printf(
                Locale.ROOT,
                "%s: %,d bytes, parent %.3f s, edge %.3f s and %.3f s in the background%n",
                name,
                feed.getReceivedBytes() - receivedBytes,
                (feed.getParentNanos() - parentNanos) / 1e9,
                (feed.getEdgeNanos() - edgeNanos) / 1e9,
                (feed.getBackgroundNanos() - backgroundNanos) / 1e9);
    }
}
