package dev.slicerelay.finvale;

import dev.slicerelay.testkit.Database;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Draws the transactions of the peak load. Thread-safe and lock-free, so that clients never wait for each other. */
public final class TransactionMix {
    /** The mean share of offices that a price change reaches: with 1,500 offices, 18% of 8% is 21.6 per change. */
    private static final double PRICE_FAN_OUT_SHARE = 0.08;

    /** Of 100 transactions, 80 are customer activity, 18 change prices, 1 changes products and 1 is administration. */
    private static final int CUSTOMER_PERCENT = 80;

    private static final int PRICE_PERCENT = 18;
    private static final int PRODUCT_PERCENT = 1;
    private static final int MOVED_LIST_PERCENT = 10;
    private static final int MINIMUM_OPEN_ORDER_COUNT = 500;
    private static final List<String> AMENDED_TABLES = List.of("shipment", "sales_order", "invoice_line", "order_line");

    private final Dataset dataset;
    private final Random random;
    private final List<PriceList> listsByPopularity;
    private final double listExponent;
    private final Deque<Transaction> placedOrders = new ConcurrentLinkedDeque<>();
    private final AtomicInteger placedOrderCount = new AtomicInteger();
    private final AtomicLong lastOrderId;
    private final AtomicLong lastPaymentId;
    private volatile PriceList movedList;

    /** Continues after the ids that earlier loads have used in {@code source}. */
    public TransactionMix(Dataset dataset, Database source) {
        this.dataset = dataset;
        lastOrderId = new AtomicLong(source.queryLong("SELECT max(id) FROM sales_order"));
        lastPaymentId = new AtomicLong(source.queryLong("SELECT max(id) FROM payment"));
        random = new Random(
                dataset.getScale().createRandom("load", lastOrderId.get()).nextLong());
        listsByPopularity = dataset.getRegularLists().stream()
                .sorted(Comparator.comparingInt(list -> -list.offices().size()))
                .toList();

        movedList = dataset.getMoves().getFirst().list();
        listExponent = findListExponent();
    }

    /** Directs a tenth of the price changes to {@code list}. */
    public void setMovedList(PriceList list) {
        movedList = list;
    }

    /** Creates an order of {@code rowCount - 1} lines, where {@code rowCount} is at most 20. */
    private Transaction createOrder(long customerId, int rowCount) {
        long[] productIds = drawIds(1, dataset.getRowCount("product"), rowCount - 1);
        return Transaction.create("place_order", rowCount, customerId, lastOrderId.incrementAndGet(), productIds);
    }

    Transaction drawTransaction(int maximumRowCount) {
        int rowCount = 1 + random.nextInt(maximumRowCount);
        double percentile = 100 * random.nextDouble(computeRateFraction(dataset.getScale()));
        if (percentile < PRICE_PERCENT) {
            PriceList list = random.nextInt(100) < MOVED_LIST_PERCENT ? movedList : drawList(listExponent);
            return Transaction.createPriceUpdate(list, drawIds(list.firstPriceId(), list.priceCount(), rowCount));
        }
        if (percentile < PRICE_PERCENT + PRODUCT_PERCENT) {
            return Transaction.createProductUpdate(drawIds(1, dataset.getRowCount("product"), rowCount));
        }
        return random.nextInt(100 - PRICE_PERCENT - PRODUCT_PERCENT) < CUSTOMER_PERCENT
                ? drawCustomerActivity(rowCount, maximumRowCount)
                : drawAdministration(rowCount);
    }

    /**
     * Returns the fraction of the whole fleet's transactions that {@code scale} has: all changes of prices and products,
     * and its offices' share of the others.
     */
    public static double computeRateFraction(Scale scale) {
        double sharedFraction = (PRICE_PERCENT + PRODUCT_PERCENT) / 100.0;
        return sharedFraction + (1 - sharedFraction) * scale.getOfficeFraction();
    }

    /** Makes a committed order available for cancellation. */
    void recordCommit(Transaction transaction) {
        if (transaction.name().equals("place_order")) {
            placedOrders.add(transaction);
            placedOrderCount.incrementAndGet();
        }
    }

    private Transaction drawCustomerActivity(int rowCount, int maximumRowCount) {
        long customerId = 1L + Zipf.drawIndex(random, dataset.getRowCount("customer"));
        int percentile = random.nextInt(100);
        if (rowCount == 3) {
            long invoiceId = drawCustomerRows("invoice", customerId, 1)[0];
            return Transaction.create(
                    "record_payment", rowCount, lastPaymentId.incrementAndGet(), invoiceId, customerId);
        }
        if (percentile < 35) {
            return createOrder(customerId, rowCount);
        }
        Transaction order = percentile < 45 ? pollOldestOrder(maximumRowCount) : null;
        if (order != null) {
            Object orderId = order.parameters().get(1);
            return Transaction.create("cancel_order", order.rowCount(), orderId, orderId);
        }
        String table = AMENDED_TABLES.stream()
                .skip(random.nextInt(AMENDED_TABLES.size()))
                .filter(candidate -> countRowsPerCustomer(candidate) >= rowCount)
                .findFirst()
                .orElseThrow();
        return Transaction.create(
                "update_" + table, rowCount, drawCustomerRows(table, customerId, rowCount), customerId);
    }

    /** Returns null if few orders are open, or if the oldest has more than {@code maximumRowCount} rows. */
    private @Nullable Transaction pollOldestOrder(int maximumRowCount) {
        Transaction order = placedOrderCount.get() > MINIMUM_OPEN_ORDER_COUNT ? placedOrders.pollFirst() : null;
        if (order == null) {
            return null;
        }
        if (order.rowCount() > maximumRowCount) {
            placedOrders.addFirst(order);
            return null;
        }
        placedOrderCount.decrementAndGet();
        return order;
    }

    private Transaction drawAdministration(int rowCount) {
        int office = 1 + random.nextInt(dataset.getScale().officeCount());
        int percentile = random.nextInt(100);
        if (percentile < 40) {
            long[] customerIds = random.longs(1, dataset.getRowCount("customer") + 1)
                    .distinct()
                    .limit(rowCount)
                    .toArray();
            return Transaction.createCustomerReassignment(customerIds, office);
        }
        if (percentile < 50) {
            return Transaction.create(
                    "toggle_assignment", 1, office, dataset.getPromotionList().id());
        }
        String table = percentile < 55 ? "exchange_rate" : "stock_level";
        return Transaction.create(
                "update_" + table, rowCount, (Object) drawIds(1, dataset.getRowCount(table), rowCount));
    }

    private long countRowsPerCustomer(String table) {
        return dataset.getRowCount(table) / dataset.getRowCount("customer");
    }

    private long[] drawCustomerRows(String table, long customerId, int count) {
        long rowsPerCustomer = countRowsPerCustomer(table);
        return drawIds((customerId - 1) * rowsPerCustomer + 1, rowsPerCustomer, count);
    }

    private long[] drawIds(long firstId, long rangeSize, int count) {
        return LongStream.generate(() -> firstId + Zipf.drawIndex(random, rangeSize))
                .distinct()
                .limit(count)
                .toArray();
    }

    private PriceList drawList(double exponent) {
        return listsByPopularity.get(Zipf.drawRank(random, listsByPopularity.size(), exponent));
    }

    /** Finds the smallest skew of price changes towards popular lists that gives {@link #PRICE_FAN_OUT_SHARE}. */
    private double findListExponent() {
        int sampleCount = 10_000;
        double exponent = 0.325;
        for (; exponent < 3; exponent += 0.05) {
            long officeSum = 0;
            for (int sample = 0; sample < sampleCount; sample++) {
                officeSum += drawList(exponent).offices().size();
            }
            if (officeSum
                    >= PRICE_FAN_OUT_SHARE * sampleCount * dataset.getScale().officeCount()) {
                break;
            }
        }
        return exponent;
    }
}
