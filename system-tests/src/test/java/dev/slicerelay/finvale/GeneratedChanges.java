package dev.slicerelay.finvale;

import dev.slicerelay.closure.SliceStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;

/** Writes of {@link GeneratedRows} in the proportions of {@link TransactionMix}, without its reassignments of lists. */
final class GeneratedChanges {
    private static final int MAX_TRANSACTION_ROW_COUNT = 20;
    private static final int MIN_OPEN_ORDER_COUNT = 500;
    private static final List<String> AMENDED_TABLES = List.of("shipment", "sales_order", "invoice_line", "order_line");

    private final Dataset dataset;
    private final GeneratedRows rows;
    private final SplittableRandom random = new SplittableRandom(2);
    private final Deque<List<Consumer<SliceStore>>> cancellations = new ArrayDeque<>();
    private List<Consumer<SliceStore>> writes = new ArrayList<>();
    private long version;
    private long lastOrderId;
    private long lastPaymentId;

    GeneratedChanges(Dataset dataset, GeneratedRows rows) {
        this.dataset = dataset;
        this.rows = rows;
        lastOrderId = dataset.getRowCount("sales_order");
        lastPaymentId = dataset.getRowCount("payment");
    }

    /** Returns whole transactions with at least {@code writeCount} writes. */
    List<Consumer<SliceStore>> createBatch(int writeCount) {
        writes = new ArrayList<>();
        while (writes.size() < writeCount) {
            addTransaction(1 + random.nextInt(MAX_TRANSACTION_ROW_COUNT));
        }
        return writes;
    }

    List<Consumer<SliceStore>> createMove(Move move) {
        return reassignList(move, move.losers(), move.gainers());
    }

    /** Returns the writes that undo {@link #createMove}. */
    List<Consumer<SliceStore>> createReversal(Move move) {
        return reassignList(move, move.gainers(), move.losers());
    }

    private List<Consumer<SliceStore>> reassignList(Move move, List<Integer> oldOffices, List<Integer> newOffices) {
        int list = move.list().id();
        writes = new ArrayList<>();
        int table = rows.findTable("office_price_list");
        long firstId =
                rows.getRowCount(table) + (long) list * dataset.getScale().officeCount();
        IntToLongFunction findId =
                office -> move.losers().contains(office) ? rows.findAssignment(office, list) : firstId + office;
        oldOffices.forEach(office -> writes.add(createDelete(table, findId.applyAsLong(office))));
        newOffices.forEach(office -> addUpsert("office_price_list", findId.applyAsLong(office), office, list));
        return writes;
    }

    private void addTransaction(int rowCount) {
        int percentile = random.nextInt(1000);
        if (percentile < 800) {
            addCustomerActivity(rowCount);
        } else if (percentile < 980) {
            List<PriceList> lists = dataset.getRegularLists();
            PriceList list = lists.get(Zipf.drawRank(random, lists.size(), 0.9));
            addUpdates("price", list.firstPriceId(), list.priceCount(), rowCount);
        } else if (percentile < 996) {
            addUpdates("product", 1, dataset.getRowCount("product"), rowCount);
        } else {
            long office = 1 + random.nextLong(dataset.getRowCount("office"));
            random.longs(rowCount, 1, dataset.getRowCount("customer")).forEach(id -> addUpsert("customer", id, office));
        }
    }

    private void addCustomerActivity(int rowCount) {
        long customer = 1L + Zipf.drawIndex(random, dataset.getRowCount("customer"));
        int percentile = random.nextInt(100);
        if (rowCount == 3) {
            long invoice = customer * countRowsPerCustomer("invoice");
            addUpsert("payment", ++lastPaymentId, invoice);
            addUpsert("invoice", invoice);
            addUpsert("customer", customer);
        } else if (percentile < 35) {
            List<Consumer<SliceStore>> deletes = new ArrayList<>();
            addUpsert("sales_order", ++lastOrderId, customer);
            deletes.add(createDelete(rows.findTable("sales_order"), lastOrderId));
            for (int line = 1; line < rowCount; line++) {
                addUpsert("order_line", lastOrderId * MAX_TRANSACTION_ROW_COUNT + line, lastOrderId);
                deletes.add(createDelete(rows.findTable("order_line"), lastOrderId * MAX_TRANSACTION_ROW_COUNT + line));
            }
            cancellations.add(deletes);
        } else if (percentile < 45 && cancellations.size() > MIN_OPEN_ORDER_COUNT) {
            writes.addAll(cancellations.removeFirst());
            if (cancellations.size() > 100 * MIN_OPEN_ORDER_COUNT) {
                cancellations.clear();
            }
        } else {
            String table = AMENDED_TABLES.stream()
                    .skip(random.nextInt(AMENDED_TABLES.size()))
                    .filter(candidate -> countRowsPerCustomer(candidate) >= rowCount)
                    .findFirst()
                    .orElseThrow();
            addUpdates(table, (customer - 1) * countRowsPerCustomer(table) + 1, countRowsPerCustomer(table), rowCount);
        }
    }

    private long countRowsPerCustomer(String table) {
        return dataset.getRowCount(table) / dataset.getRowCount("customer");
    }

    private void addUpdates(String table, long firstId, long rangeSize, int count) {
        LongStream.generate(() -> firstId + Zipf.drawIndex(random, rangeSize))
                .distinct()
                .limit(count)
                .forEach(id -> addUpsert(table, id));
    }

    private void addUpsert(String name, long id, long... parents) {
        int table = rows.findTable(name);
        byte[] image = rows.createRow(table, id, ++version, parents);
        writes.add(store -> store.upsertRow(table, image));
    }

    private Consumer<SliceStore> createDelete(int table, long id) {
        byte[] key = rows.createKey(table, id);
        return store -> store.deleteRow(table, key);
    }
}
