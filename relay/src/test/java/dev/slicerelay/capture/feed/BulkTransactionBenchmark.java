package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.RowSink;
import dev.slicerelay.capture.catalog.LeafRelation;
import dev.slicerelay.capture.feed.RecordDecoder.ChangeRecord;
import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import dev.slicerelay.store.memory.ParallelTasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Measures large transactions from their parsed records to their change sets, without a source. Arguments: a directory and the row
 * count. With {@code -Dbenchmark.products=N}, each row also references one of N products.
 */
public final class BulkTransactionBenchmark implements RowSink {
    private static final int OFFICE_COUNT = 1500;
    private static final int PRODUCT_COUNT = Integer.getInteger("benchmark.products", 0);
    private static final int RECORDS_PER_BLOCK = 4096;
    private static final int FACT = 2;

    private final Definition definition = createDefinition();
    private final Path directory;
    private final SliceStore store;

    private BulkTransactionBenchmark(Path directory) {
        this.directory = directory;
        store = SliceStore.create(directory, definition);
        store.loadRows(0, createKeyRows(OFFICE_COUNT));
        store.loadRows(1, createKeyRows(Math.max(1, PRODUCT_COUNT)));
        store.commitBatch(new Position(1, 1, 0));
    }

    public static void main(String[] arguments) throws IOException {
        BulkTransactionBenchmark benchmark = new BulkTransactionBenchmark(Path.of(arguments[0]));
        int rowCount = Integer.parseInt(arguments[1]);
        benchmark.measureBatch("insert", rowCount, id -> new ChangeRecord(0, null, createFact(id, 0), false));
        for (int version : new int[] {1, 2}) {
            benchmark.measureBatch(
                    "update",
                    rowCount,
                    id -> new ChangeRecord(0, createFact(id, version - 1), createFact(id, version), false));
        }
        benchmark.measureBatch(
                "insert", rowCount, id -> new ChangeRecord(0, null, createFact(rowCount + id, 0), false));
        benchmark.measureBatch("delete", rowCount, id -> new ChangeRecord(0, createFact(rowCount + id, 0), null, true));
        benchmark.measureBatch(
                "delete and insert",
                rowCount,
                index -> index < rowCount / 2
                        ? new ChangeRecord(0, createFact(index, 2), null, true)
                        : new ChangeRecord(0, null, createFact(index - rowCount / 2, 3), false));
        benchmark.store.close();
    }

    private void measureBatch(String name, int recordCount, IntFunction<ChangeRecord> records) throws IOException {
        long startNanos = System.nanoTime();
        Duration startCpu = getCpuTime();
        long spilledNanos;
        try (NetChange change =
                new NetChange(List.of(definition.schema().getTable(FACT)), directory, JournalReader.MEMORY_LIMIT)) {
            change.spillCounts();
            ParallelTasks.runTasks(Math.ceilDiv(recordCount, RECORDS_PER_BLOCK), block -> {
                try {
                    change.addRecords(
                            block,
                            IntStream.range(
                                            block * RECORDS_PER_BLOCK,
                                            Math.min(recordCount, (block + 1) * RECORDS_PER_BLOCK))
                                    .mapToObj(records)
                                    .toList());
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            spilledNanos = System.nanoTime();
            change.emitChanges(this, List.of(new LeafRelation(FACT, 1, 1)), _ -> 1);
        }
        long storedNanos = System.nanoTime();
        long horizon = store.getPosition().horizon() + 1;
        int entryCount = store.commitBatch(new Position(1, horizon, 0)).size();
        long endNanos = System.nanoTime();
        System.out.printf(
                Locale.ROOT,
                "%s: spill %d ms, store %d ms, commit %d ms, CPU %d ms; %,d entries, until %d%n",
                name,
                (spilledNanos - startNanos) / 1_000_000,
                (storedNanos - spilledNanos) / 1_000_000,
                (endNanos - storedNanos) / 1_000_000,
                getCpuTime().minus(startCpu).toMillis(),
                entryCount,
                System.currentTimeMillis());
        store.releaseHorizons(horizon, horizon);
    }

    private static Duration getCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static Definition createDefinition() {
        List<Column> columns = new ArrayList<>();
        for (String name : List.of("id", "branch_id", "quantity", "amount", "updated_at", "product_id")) {
            columns.add(new Column(columns.size() + 1, name, ValueKind.INTEGER, 0, "bigint", false));
        }
        List<Table> tables = List.of(
                new Table(1, "public", "branch", columns.subList(0, 1), List.of(0), List.of(), List.of()),
                new Table(2, "public", "product", columns.subList(0, 1), List.of(0), List.of(), List.of()),
                new Table(3, "public", "fact", columns, List.of(0), List.of(), List.of()));
        List<ForeignKey> keys =
                PRODUCT_COUNT == 0 ? List.of() : List.of(new ForeignKey("product", FACT, List.of(5), 1, List.of(0)));
        return new Definition(
                1, new Schema(1, tables, keys), 0, true, List.of(new Rule(FACT, new Rule.OfficeColumn(1), null, 1)));
    }

    private static List<byte[]> createKeyRows(int count) {
        RowWriter writer = new RowWriter(1);
        return IntStream.range(0, count)
                .mapToObj(id -> {
                    writer.addLong(id);
                    return writer.finishRow();
                })
                .toList();
    }

    /** One row in a thousand belongs to an office. */
    private static byte[] createFact(int id, int version) {
        RowWriter writer = new RowWriter(6);
        writer.addLong(id);
        if (id % 1000 == 0) {
            writer.addLong(id / 1000 % OFFICE_COUNT);
        } else {
            writer.addNull();
        }
        writer.addLong((long) id % 97 + version);
        writer.addLong(id % 9973 * 14L);
        writer.addLong(1_800_000_000_000_000L + version);
        writer.addLong(Math.floorMod(Hashing.addLong(0, id), Math.max(1, PRODUCT_COUNT)));
        return writer.finishRow();
    }

    @Override
    public void upsertRow(int table, int partition, byte[] image) {
        store.upsertRow(table, partition, image);
    }

    @Override
    public void upsertDistinctRows(int table, int partition, List<byte[]> images) {
        store.upsertDistinctRows(table, partition, images);
    }

    @Override
    public void patchRow(int table, int partition, byte[] image, BitSet keptColumns) {
        throw new UnsupportedOperationException("the benchmark has no large values");
    }

    @Override
    public void deleteRow(int table, int partition, byte[] key) {
        store.deleteRow(table, partition, key);
    }

    @Override
    public void replacePartitions(int table, Set<Integer> partitions) {
        store.replacePartitions(table, partitions);
    }
}
