package dev.slicerelay.finvale;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.finvale.TableDefinition.ColumnDefinition;
import dev.slicerelay.finvale.TableDefinition.Reference;
import dev.slicerelay.finvale.TableDefinition.Value;
import dev.slicerelay.testkit.Database;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.postgresql.PGConnection;

/** Creates and fills the Finvale tables by parallel COPY, and adds keys and indexes afterwards. */
public final class Generator {

    private static final int BATCH_ROW_COUNT = 100_000;

    private final Dataset dataset;
    private final Database database;
    private final List<PriceList> lists;

    /** The rows of one COPY. */
    private record Batch(TableDefinition table, long firstId, long rowCount) {}

    private Generator(Dataset dataset, Database database, List<PriceList> lists) {
        this.lists = lists;
        this.dataset = dataset;
        this.database = database;
    }

    public static void generateDatabase(Dataset dataset, Database database) throws Exception {
        generateDatabase(dataset, database, Tablespaces.DEFAULT);
    }

    public static void generateDatabase(Dataset dataset, Database database, Tablespaces tablespaces) throws Exception {
        Generator generator = new Generator(dataset, database, dataset.getLists());
        generator.executeSerially(
                table -> Stream.of(table.formatCreateStatement() + " TABLESPACE " + tablespaces.tables()));
        List<Batch> batches = TableDefinition.ALL.stream()
                .flatMap(generator::splitTable)
                .collect(Collectors.toCollection(ArrayList::new));
        // Concurrent COPYs into one table contend for its extension lock.
        Collections.shuffle(batches, dataset.getScale().createRandom("batches", 0));
        Parallel.forEach(batches, Parallel.CORE_COUNT, generator::copyBatch);
        generator.addKeys(tablespaces.indexes());
        database.execute("CREATE SEQUENCE assignment_id START " + (dataset.getRowCount("office_price_list") + 1));
        database.execute("CHECKPOINT");
    }

    /** Adds unassigned lists of the largest size, with at least {@code priceCount} prices in all, and returns them. */
    public static List<PriceList> appendLists(Dataset dataset, Database database, long priceCount) throws Exception {
        int listSize = dataset.getScale().movedPriceCount();
        int firstListId = (int) database.queryLong("SELECT max(id) + 1 FROM price_list");
        long firstPriceId = database.queryLong("SELECT max(id) + 1 FROM price");
        List<PriceList> lists = IntStream.range(0, (int) Math.ceilDiv(priceCount, listSize))
                .mapToObj(index -> new PriceList(
                        firstListId + index,
                        firstPriceId + (long) index * listSize,
                        listSize,
                        dataset.getRowCount("product"),
                        List.of()))
                .toList();
        Generator generator = new Generator(dataset, database, lists);
        generator.copyBatch(new Batch(TableDefinition.findTable("price_list"), firstListId, lists.size()));
        Parallel.forEach(
                generator.splitTable(TableDefinition.findTable("price")).toList(),
                Parallel.CORE_COUNT,
                generator::copyBatch);
        return lists;
    }

    private void addKeys(String indexTablespace) throws Exception {
        executeInParallel(table -> Stream.of("VACUUM (ANALYZE) " + table.name()));
        executeInParallel(table -> table.formatIndexStatements().map(sql -> sql + " TABLESPACE " + indexTablespace));
        executeSerially(table -> Stream.of(table.formatPrimaryKeyStatement()));
        executeSerially(table -> table.getReferences().stream()
                .map(column -> "ALTER TABLE " + table.name() + " ADD FOREIGN KEY (" + column.getName() + ") REFERENCES "
                        + column.parent() + " NOT VALID"));
        executeInParallel(table -> table.getReferences().stream()
                .map(column -> "ALTER TABLE " + table.name() + " VALIDATE CONSTRAINT " + table.name() + "_"
                        + column.getName() + "_fkey"));
    }

    private void executeSerially(Function<TableDefinition, Stream<String>> statements) throws SQLException {
        database.execute(TableDefinition.ALL.stream().flatMap(statements).collect(Collectors.joining(";")));
    }

    private void executeInParallel(Function<TableDefinition, Stream<String>> statements) throws Exception {
        List<String> largestFirst = TableDefinition.ALL.stream()
                .sorted(Comparator.comparingLong(table -> -dataset.getRowCount(table.name())))
                .flatMap(statements)
                .toList();
        Parallel.forEach(largestFirst, Parallel.CORE_COUNT, sql -> {
            try (Connection connection = database.connect();
                    Statement statement = connection.createStatement()) {
                statement.execute("SET maintenance_work_mem = '512MB'; SET synchronous_commit = off");
                statement.execute(sql);
            }
        });
    }

    private Stream<Batch> splitTable(TableDefinition table) {
        if (table.name().equals("price")) {
            return lists.stream().map(list -> new Batch(table, list.firstPriceId(), list.priceCount()));
        }
        long rowCount = dataset.getRowCount(table.name());
        return LongStream.iterate(0, offset -> offset < rowCount, offset -> offset + BATCH_ROW_COUNT)
                .mapToObj(offset -> new Batch(table, offset + 1, Math.min(BATCH_ROW_COUNT, rowCount - offset)));
    }

    private void copyBatch(Batch batch) throws SQLException, IOException {
        SplittableRandom random = dataset.getScale().createRandom(batch.table().name(), batch.firstId());
        StringBuilder text = new StringBuilder();
        List<LongConsumer> columnWriters = new ArrayList<>();
        for (ColumnDefinition column : batch.table().columns()) {
            switch (column) {
                case Value value ->
                    columnWriters.add(_ -> text.append(value.type().generateValue(random)));
                case Reference reference -> {
                    LongUnaryOperator parentIds = createParentMapping(batch, reference, random);
                    columnWriters.add(id -> text.append(parentIds.applyAsLong(id)));
                }
            }
        }
        for (long id = batch.firstId(); id < batch.firstId() + batch.rowCount(); id++) {
            text.append(id);
            for (LongConsumer writer : columnWriters) {
                text.append('\t');
                writer.accept(id);
            }
            text.append('\n');
        }
        try (Connection connection = database.connect()) {
            InputStream input = new ByteArrayInputStream(text.toString().getBytes(UTF_8));
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY " + batch.table().name() + " FROM STDIN", input);
        }
    }

    /** Returns the function from a row's id to the value of its foreign key {@code reference}. */
    private LongUnaryOperator createParentMapping(Batch batch, Reference reference, SplittableRandom random) {
        TableDefinition table = batch.table();
        boolean referencesList = reference.parent().equals("price_list");
        if (table.name().equals("office_price_list")) {
            List<Integer> values = dataset.getLists().stream()
                    .flatMap(list -> list.offices().stream().map(office -> referencesList ? list.id() : office))
                    .toList();
            return id -> values.get((int) id - 1);
        }
        if (table.name().equals("price")) {
            PriceList list = lists.stream()
                    .filter(candidate -> candidate.firstPriceId() == batch.firstId())
                    .findFirst()
                    .orElseThrow();
            return referencesList ? _ -> list.id() : shuffleProducts(list, random);
        }
        long parentCount = dataset.getRowCount(reference.parent());
        long rowCount = dataset.getRowCount(table.name());
        long customerCount = dataset.getRowCount("customer");
        if (reference.selectsRow() && rowCount % customerCount == 0 && parentCount % customerCount == 0) {
            // Each customer owns a range of ids in such tables, which lets the load address its rows without a query.
            long rowsPerCustomer = rowCount / customerCount;
            long parentsPerCustomer = parentCount / customerCount;
            return id -> (id - 1) / rowsPerCustomer * parentsPerCustomer + 1 + random.nextLong(parentsPerCustomer);
        }
        return reference.parent().equals("product")
                ? _ -> 1L + Zipf.drawIndex(random, parentCount)
                : _ -> 1 + random.nextLong(parentCount);
    }

    /** Price order is unrelated to product order; sorted products would make compression and index writes unrealistically efficient. */
    private static LongUnaryOperator shuffleProducts(PriceList list, SplittableRandom random) {
        List<Long> products = IntStream.range(0, list.priceCount())
                .mapToObj(list::getProductId)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(products, random);
        return id -> products.get((int) (id - list.firstPriceId()));
    }
}
