package dev.slicerelay.closure;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Measures the store's part of large reorganizations, without a source. Arguments: a directory, which it overwrites, a {@link Shape},
 * and the number of customers or nodes. The property {@code benchmark.offices} sets the number of offices.
 */
public final class ReorganizationBenchmark {
    private enum Shape {
        /** Each customer has 4 orders of 4 lines. Products arrive by reference. */
        RETAIL,
        /** As {@link #RETAIL}, and one product and order in a thousand references another. */
        SELF_REFERENCES,
        /** As {@link #RETAIL}, and each customer references its latest order, so that all customers lie on cycles. */
        MUTUAL_REFERENCES,
        /** A recursive rule selects a tree with a fan-out of 5, whose rows are in random order. */
        TREE,
        /** Each row references its predecessor, and an office selects the latest row of a chain. */
        CHAINS
    }

    private static final int OFFICE_COUNT = Integer.getInteger("benchmark.offices", 1500);
    private static final int PRODUCT_COUNT = 500_000;
    private static final int CHAIN_LENGTH = Integer.getInteger("benchmark.chainLength", 2000);
    private static final long NULL = -1;
    private static final long PRIME = 2_654_435_761L;

    private final List<Table> tables = new ArrayList<>();
    private final List<ForeignKey> keys = new ArrayList<>();
    private final List<Rule> rules = new ArrayList<>();
    private final List<Runnable> loads = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Path directory;
    private final long size;

    @SuppressWarnings("NullAway.Init")
    private SliceStore store;

    private ReorganizationBenchmark(Path directory, long size) {
        this.directory = directory;
        this.size = size;
        addTable(OFFICE_COUNT, id -> new long[] {id});
    }

    public static void main(String[] arguments) {
        var benchmark = new ReorganizationBenchmark(Path.of(arguments[0]), Long.parseLong(arguments[2]));
        Shape shape = Shape.valueOf(arguments[1]);
        switch (shape) {
            case RETAIL, SELF_REFERENCES, MUTUAL_REFERENCES -> benchmark.measureRetail(shape);
            case TREE -> benchmark.measureTree();
            case CHAINS -> benchmark.measureChains();
        }
        benchmark.store.close();
    }

    private void measureRetail(Shape shape) {
        int kinds = addTable(2000, id -> new long[] {id});
        int products = addTable(PRODUCT_COUNT, id -> new long[] {id, id % 2000, findReplacedId(id)});
        int customers = addTable(size, id -> new long[] {id, id % OFFICE_COUNT, id});
        int orders = addTable(4 * size, id -> new long[] {id, id % size, findReplacedId(id)});
        int lines = addTable(16 * size, id ->
                new long[] {id, id / 4, (long) (PRODUCT_COUNT * Math.pow(new SplittableRandom(id).nextDouble(), 3))});
        int lists = addTable(101, id -> new long[] {id});
        int assignments = addTable(2L * OFFICE_COUNT, id -> new long[] {id, id / 2, 1 + id * PRIME % 100});
        int prices = addTable(1_300_000, id ->
                new long[] {id, id < 1_000_000 ? 1 + id / 10_000 : 0, id * 7919 % PRODUCT_COUNT});
        addRule(customers, new Rule.OfficeColumn(1));
        addRule(orders, new Rule.ChildOf(addKey(orders, 1, customers)));
        addRule(lines, new Rule.ChildOf(addKey(lines, 1, orders)));
        addRule(assignments, new Rule.OfficeColumn(1));
        addRule(lists, new Rule.ParentOf(addKey(assignments, 2, lists)));
        addRule(prices, new Rule.ChildOf(addKey(prices, 1, lists)));
        addKey(products, 1, kinds);
        addKey(lines, 2, products);
        addKey(prices, 2, products);
        if (shape == Shape.MUTUAL_REFERENCES) {
            addKey(customers, 2, orders);
        } else if (shape == Shape.SELF_REFERENCES) {
            addKey(products, 2, products);
            addKey(orders, 2, orders);
        }
        buildStore();
        for (int round = 0; round < 3; round++) {
            measureBatches(
                    "a list enters 200 offices",
                    1,
                    () -> LongStream.range(0, 200).forEach(office -> writeRow(assignments, -2 - office, office, 0)));
            measureBatches(
                    "it leaves them",
                    1,
                    () -> LongStream.range(0, 200)
                            .forEach(office -> store.deleteRow(assignments, encodeRow(-2 - office))));
        }
        measureBatches(
                "2,000 batches of 100 new lines",
                2000,
                () -> random.longs(100, 0, 4 * size)
                        .forEach(order -> writeRow(
                                lines, 16 * size + random.nextInt(1 << 30), order, random.nextInt(PRODUCT_COUNT))));
        for (int percent : new int[] {30, 80, 30}) {
            long shift = random.nextLong(1, OFFICE_COUNT);
            measureBatches(
                    percent + "% of the customers move",
                    1,
                    () -> LongStream.range(0, size)
                            .filter(id -> id % 100 < percent)
                            .forEach(id -> writeRow(customers, id, (id + shift) % OFFICE_COUNT, id)));
        }
    }

    private static long findReplacedId(long id) {
        return id % 1000 == 1 ? id - 1 : NULL;
    }

    private void measureTree() {
        int nodes = addTable(size, position -> createNode(position * PRIME % size));
        int assignments = addTable(
                3125 + 299,
                id -> id < 3125
                        ? new long[] {id, id % 1199, 781 + id}
                        : new long[] {id, 1200 + id - 3125, 1 + id % 155});
        addRule(assignments, new Rule.OfficeColumn(1));
        addRule(nodes, new Rule.ParentOf(addKey(assignments, 2, nodes)));
        addRule(nodes, new Rule.ChildOf(addKey(nodes, 1, nodes)));
        buildStore();
        for (int round = 0; round < 2; round++) {
            measureBatches("one office gains the root", 1, () -> writeRow(assignments, -2, 1499, 0));
            long parent = round == 0 ? 2 : 0;
            measureBatches("a fifth of the tree gets another parent", 1, () -> writeRow(nodes, 1, parent));
            measureBatches(
                    "1% of the nodes get another parent",
                    1,
                    () -> LongStream.range(200, size / 100)
                            .forEach(
                                    index -> writeRow(nodes, 100 * index, createNode(100 * index)[1] - 1000 - parent)));
            measureBatches("one office loses the root", 1, () -> store.deleteRow(assignments, encodeRow(-2)));
        }
        measureBatches(
                "1,000 batches of 10 leaf moves",
                1000,
                () -> random.longs(10, size / 2, size)
                        .forEach(id -> writeRow(nodes, id, random.nextLong(4000, 100_000))));
    }

    private static long[] createNode(long id) {
        return new long[] {id, id == 0 ? NULL : (id - 1) / 5};
    }

    private void measureChains() {
        int chainCount = (int) (size / CHAIN_LENGTH);
        int nodes = addTable(size, id -> new long[] {
            id, id < chainCount ? NULL : id - chainCount, id < size - chainCount ? NULL : id % chainCount % OFFICE_COUNT
        });
        addRule(nodes, new Rule.OfficeColumn(2));
        addKey(nodes, 1, nodes);
        buildStore();
        long[] heads = LongStream.range(size - chainCount, size).toArray();
        measureBatches(
                "1,000 batches of 5 new revisions",
                1000,
                () -> random.ints(5, 0, chainCount).forEach(chain -> {
                    writeRow(nodes, heads[chain], heads[chain] - chainCount, NULL);
                    writeRow(nodes, heads[chain] + chainCount, heads[chain], chain % OFFICE_COUNT);
                    heads[chain] += chainCount;
                }));
        measureBatches(
                "30% of the chains move",
                1, () -> {
                    for (int chain = 0; chain < 0.3 * chainCount; chain++) {
                        writeRow(nodes, heads[chain], heads[chain] - chainCount, (chain + 1) % OFFICE_COUNT);
                    }
                });
    }

    /** Adds a table of integer columns, whose first is the key, and returns its index. */
    private int addTable(long rowCount, LongFunction<long[]> rows) {
        int table = tables.size();
        List<Column> columns = new ArrayList<>();
        while (columns.size() < rows.apply(0).length) {
            columns.add(new Column(columns.size() + 1, "c" + columns.size(), ValueKind.INTEGER, 0, "bigint", false));
        }
        tables.add(new Table(table, "public", "t" + table, columns, List.of(0), List.of(), List.of()));
        loads.add(() -> LongStream.range(0, Math.ceilDiv(rowCount, 8000))
                .parallel()
                .forEach(part -> store.loadRows(
                        table,
                        LongStream.range(8000 * part, Math.min(rowCount, 8000 * (part + 1)))
                                .mapToObj(position -> encodeRow(rows.apply(position)))
                                .toList())));
        return table;
    }

    private int addKey(int childTable, int column, int parentTable) {
        keys.add(new ForeignKey("key" + keys.size(), childTable, List.of(column), parentTable, List.of(0)));
        return keys.size() - 1;
    }

    private void addRule(int table, Rule.Selector selector) {
        rules.add(new Rule(table, selector, null, rules.size() + 1));
    }

    private void buildStore() {
        store = SliceStore.create(directory, new Definition(1, new Schema(1, tables, keys), 0, true, rules));
        loads.forEach(Runnable::run);
        measureBatches("build", 1, () -> {});
    }

    private void writeRow(int table, long... values) {
        store.upsertRow(table, encodeRow(values));
    }

    private static byte[] encodeRow(long... values) {
        RowWriter writer = new RowWriter(values.length);
        for (long value : values) {
            if (value == NULL) {
                writer.addNull();
            } else {
                writer.addLong(value);
            }
        }
        return writer.finishRow();
    }

    private void measureBatches(String name, int batchCount, Runnable writer) {
        var system = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long startCpuNanos = system.getProcessCpuTime();
        long startNanos = System.nanoTime();
        long commitNanos = 0;
        long entryCount = 0;
        for (int batch = 0; batch < batchCount; batch++) {
            writer.run();
            long horizon = store.getPosition().horizon() + 1;
            commitNanos -= System.nanoTime();
            entryCount += store.commitBatch(new Position(1, horizon, 0)).size();
            commitNanos += System.nanoTime();
            store.releaseHorizons(horizon + 1, horizon + 1);
        }
        System.out.printf(
                Locale.ROOT,
                "%s: %,d entries in %.3f s (commit %.3f s), CPU %.2f s; %,d MiB%n",
                name,
                entryCount,
                (System.nanoTime() - startNanos) / 1e9,
                commitNanos / 1e9,
                (system.getProcessCpuTime() - startCpuNanos) / 1e9,
                store.getMemoryBytes() >> 20);
    }
}
