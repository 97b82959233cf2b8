package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Times one office database without a relay: a first load, a price list moving in and out, live deliveries, a
 * comparison and refusals. Linux only. Arguments: the target database, and optionally {@code refusals} or, for SQLite, {@code trigger}.
 */
final class ApplyBenchmark {
    private static final Schema SCHEMA = TestSchemas.parseSchema(
            "brand: id bigint; name text",
            "kind: id bigint; name text",
            "price_list: id bigint; name text",
            "product: id bigint; kind_id bigint > kind.id; brand_id bigint > brand.id; sku text; name text;"
                    + " weight numeric(10,2); updated_at timestamp with time zone",
            "price: id bigint; list_id bigint > price_list.id; product_id bigint > product.id; amount numeric(10,2);"
                    + " quantity integer; discount numeric(10,2); valid_from date; updated_at timestamp with time zone",
            "order_line: id bigint; product_id bigint > product.id",
            "quote_line: id bigint; product_id bigint > product.id",
            "document: uuid uuid; name text; updated_at timestamp with time zone");
    private static final int DOCUMENT = 7;
    private static final int PRODUCT = 3;
    private static final int PRICE = 4;
    private static final int GROUP_COUNT = 20_000;
    private static final int PRODUCT_COUNT = 600_000;
    private static final int MOVED_PRICE_COUNT = 300_000;
    private static final int HELD_PRICE_COUNT = 120_000;
    private static final int LIVE_DELIVERY_COUNT = Integer.getInteger("slicerelay.deliveries", 1000);
    private static final int LIVE_ROW_COUNT = 24;
    private static final int[] PRODUCT_RANGES = IntStream.concat(
                    generatePermutation(MOVED_PRICE_COUNT), generatePermutation(HELD_PRICE_COUNT))
            .toArray();

    private final OfficeDatabase database;
    private final SplittableRandom random = new SplittableRandom(1);
    /** Chunks wait off the heap, so that the benchmark runs with the heap size of an office process. */
    private final FileChannel spool;

    private final List<Supplier<Message.Chunk>> chunks = new ArrayList<>();
    private long rowCount;

    private ApplyBenchmark(OfficeDatabase database, FileChannel spool) {
        this.database = database;
        this.spool = spool;
    }

    static void main(String[] arguments) throws IOException, SQLException {
        try (OfficeDatabase database = OfficeDatabases.open(arguments[0], "A", "source");
                FileChannel spool = FileChannel.open(
                        Files.createTempFile("chunks", null),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE)) {
            new ApplyBenchmark(database, spool).runSteps(arguments[0], arguments.length > 1 ? arguments[1] : "");
        }
    }

    private void runSteps(String target, String variant) throws SQLException {
        boolean withRefusals = variant.equals("refusals");
        BitSet heldProducts = new BitSet();
        listHeldPrices().forEach(price -> heldProducts.set(getProductId(price)));
        int[] newProducts = IntStream.range(0, MOVED_PRICE_COUNT)
                .map(ApplyBenchmark::getProductId)
                .filter(id -> !heldProducts.get(id))
                .sorted()
                .toArray();
        for (int table = 0; table < DOCUMENT; table++) {
            addChunks(
                    table,
                    Operation.INSERT,
                    table == PRODUCT
                            ? heldProducts.stream()
                            : table == PRICE ? listHeldPrices() : IntStream.range(0, GROUP_COUNT));
        }
        measureStep("load", () -> deliverChunks(chunks, rowCount));
        measureLiveDeliveries();
        if (variant.equals("trigger")) {
            executeSql(target, "CREATE TRIGGER watch AFTER INSERT ON price BEGIN SELECT new.id; END");
        }
        if (withRefusals) {
            executeSql(target, "ALTER TABLE price ADD CONSTRAINT refuse CHECK (list_id <> 0)");
        }
        addChunks(PRODUCT, Operation.INSERT, IntStream.of(newProducts));
        addChunks(PRICE, Operation.INSERT, IntStream.range(0, MOVED_PRICE_COUNT));
        measureStep("gain", () -> deliverChunks(chunks, rowCount));
        if (withRefusals) {
            measureStep("retry", this::retryExceptions);
            executeSql(target, "ALTER TABLE price DROP CONSTRAINT refuse");
            measureStep("unpark", this::retryExceptions);
        }
        measureLiveDeliveries();
        measureStep("inspect", () -> {
            try (OfficeDatabase.ComparisonSnapshot snapshot = database.openComparison(SCHEMA)) {
                IntStream.range(0, SCHEMA.tables().size())
                        .forEach(table -> snapshot.scanTable(table, row -> rowCount++));
            }
        });
        addChunks(PRICE, Operation.DELETE, IntStream.range(0, MOVED_PRICE_COUNT));
        addChunks(PRODUCT, Operation.DELETE, IntStream.of(newProducts));
        measureStep("lose", () -> deliverChunks(chunks, rowCount));
        addChunks(DOCUMENT, Operation.INSERT, IntStream.range(0, PRODUCT_COUNT));
        measureStep("uuid", () -> deliverChunks(chunks, rowCount));
    }

    private void measureLiveDeliveries() {
        for (int delivery = 0; delivery < LIVE_DELIVERY_COUNT; delivery++) {
            addChunks(
                    PRICE,
                    Operation.UPDATE,
                    random.ints(MOVED_PRICE_COUNT, MOVED_PRICE_COUNT + HELD_PRICE_COUNT)
                            .distinct()
                            .limit(LIVE_ROW_COUNT)
                            .sorted());
        }
        measureStep("live", () -> chunks.forEach(chunk -> deliverChunks(List.of(chunk), LIVE_ROW_COUNT)));
    }

    private void retryExceptions() {
        rowCount = database.getReport().parkedCount();
        boolean unfinished;
        do {
            unfinished = database.retryExceptions();
        } while (unfinished);
    }

    private static void executeSql(String target, String sql) throws SQLException {
        try (Connection connection =
                        DriverManager.getConnection(target.startsWith("jdbc:") ? target : "jdbc:sqlite:" + target);
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static IntStream listHeldPrices() {
        return IntStream.range(MOVED_PRICE_COUNT, MOVED_PRICE_COUNT + HELD_PRICE_COUNT);
    }

    /** Each list has one price for a pseudorandom product in each of its equal ranges of product ids, in random order. */
    private static int getProductId(int price) {
        int rangeSize = PRODUCT_COUNT / (price < MOVED_PRICE_COUNT ? MOVED_PRICE_COUNT : HELD_PRICE_COUNT);
        return PRODUCT_RANGES[price] * rangeSize + new SplittableRandom(price).nextInt(rangeSize);
    }

    private static IntStream generatePermutation(int count) {
        SplittableRandom random = new SplittableRandom(count);
        int[] values = new int[count];
        for (int index = 0; index < count; index++) {
            int other = random.nextInt(index + 1);
            values[index] = values[other];
            values[other] = index;
        }
        return IntStream.of(values);
    }

    private void addChunks(int table, Operation operation, IntStream ids) {
        BitSet changedColumns = operation == Operation.UPDATE ? BitSet.valueOf(new long[] {0b1000_1000}) : null;
        ids.mapToObj(id -> generateRow(table, operation, id))
                .gather(Gatherers.windowFixed(ChunkCodec.MAX_ROW_COUNT))
                .forEach(images -> {
                    int count = images.size();
                    byte[] payload = ChunkCodec.encodeChunk(SCHEMA, table, operation, changedColumns, images)
                            .payload();
                    long offset = callUnchecked(spool::position);
                    int length = callUnchecked(() -> spool.write(ByteBuffer.wrap(payload)));
                    chunks.add(() -> {
                        byte[] bytes = new byte[length];
                        callUnchecked(() -> spool.read(ByteBuffer.wrap(bytes), offset));
                        return new Message.Chunk(table, operation, changedColumns, count, bytes);
                    });
                    rowCount += count;
                });
    }

    private byte[] generateRow(int table, Operation operation, int id) {
        List<Column> columns = ChunkCodec.getChunkColumns(SCHEMA.getTable(table), operation);
        RowWriter row = new RowWriter(columns.size());
        for (Column column : columns) {
            switch (column.name()) {
                case "id" -> row.addLong(id);
                case "list_id" -> row.addLong(id / MOVED_PRICE_COUNT);
                case "product_id" ->
                    row.addLong(
                            getProductId(table == PRICE ? id : MOVED_PRICE_COUNT + random.nextInt(HELD_PRICE_COUNT)));
                case "uuid" -> row.addString(new UUID(random.nextLong(), random.nextLong()).toString());
                case "sku" -> row.addString(Long.toHexString(random.nextLong(1L << 44)));
                case "name" -> row.addString("Item model " + Long.toHexString(random.nextLong()));
                case "quantity" -> row.addLong(random.nextInt(100));
                case "updated_at" -> row.addLong(random.nextLong(700_000_000_000_000L, 800_000_000_000_000L));
                default -> row.addLong(random.nextInt(GROUP_COUNT));
            }
        }
        return row.finishRow();
    }

    private void deliverChunks(List<Supplier<Message.Chunk>> delivery, long expectedRowCount) {
        Position from = database.getReport().position();
        database.applyDelivery(
                SCHEMA,
                from,
                () -> new Position(1, from.horizon() + 1, 0),
                () -> delivery.stream().map(Supplier::get).iterator(),
                expectedRowCount);
    }

    private void measureStep(String name, Runnable step) {
        var system = ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class);
        long startBytes = readProcessCounter("io", "write_bytes");
        long startCpuNanos = system.getProcessCpuTime();
        long startNanos = System.nanoTime();
        step.run();
        System.out.printf(
                Locale.ROOT,
                "%-8s %8d rows %6d ms wall %6d ms CPU %5d MiB written %4d MiB peak resident%n",
                name,
                rowCount,
                (System.nanoTime() - startNanos) / 1_000_000,
                (system.getProcessCpuTime() - startCpuNanos) / 1_000_000,
                (readProcessCounter("io", "write_bytes") - startBytes) >> 20,
                readProcessCounter("status", "VmHWM") >> 10);
        chunks.clear();
        rowCount = 0;
    }

    private static long readProcessCounter(String file, String name) {
        String text = callUnchecked(() -> Files.readString(Path.of("/proc/self", file)));
        return Long.parseLong(text.replaceFirst("(?s).*\n" + name + ":\\s*(\\d+).*", "$1"));
    }

    private static <T> T callUnchecked(Callable<T> action) {
        try {
            return action.call();
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }
}
