package dev.slicerelay.finvale;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Queries;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.SplittableRandom;

/** Draws the writes that one office sends to head office: new orders, and amendments of its order lines. */
public final class OfficeWriteMix {
    private static final int MAXIMUM_ROW_COUNT = 20;
    private static final double MEAN_ROW_COUNT = (1 + MAXIMUM_ROW_COUNT) / 2.0;
    private static final int ORDER_PERCENT = 60;
    private static final int SAMPLE_SIZE = 2000;

    /** The busiest of 1,500 offices writes 20 times as much as the mean. */
    private static final double OFFICE_EXPONENT = 0.5;

    private final SplittableRandom random;
    private final double meanIntervalNanos;
    private final List<String> customerIds;
    private final List<String> productIds;
    private final List<String> orderLineIds;

    /** The value of the outbox's {@code operations}, and the number of rows that it changes. */
    public record Write(String operations, int rowCount, boolean isOrder) {}

    /**
     * Samples the keys from the office's loaded {@code database}. {@code writingOffices} share {@code totalRowRate} row
     * writes per second.
     */
    public OfficeWriteMix(Scale scale, int office, Database database, List<Integer> writingOffices, int totalRowRate) {
        random = scale.createRandom("office writes", office);
        double weightSum = writingOffices.stream()
                .mapToDouble(OfficeWriteMix::computeWeight)
                .sum();
        double rowRate = totalRowRate * computeWeight(office) / weightSum;
        meanIntervalNanos = 1e9 * MEAN_ROW_COUNT / rowRate;
        customerIds = database.queryRows("SELECT id FROM customer LIMIT " + SAMPLE_SIZE);
        productIds =
                database.queryRows("SELECT product_id FROM order_line WHERE id > 0 ORDER BY id LIMIT " + SAMPLE_SIZE);
        orderLineIds = database.queryRows("SELECT id FROM order_line WHERE id > 0 ORDER BY id LIMIT " + SAMPLE_SIZE);
    }

    private static double computeWeight(int office) {
        return Math.pow(office, -OFFICE_EXPONENT);
    }

    /** Lets {@code source} generate the keys of offices' orders, and returns the rules that permit these writes. */
    public static String prepareSource(Database source) {
        source.execute(Queries.loadResource(OfficeWriteMix.class, "office-write-keys.sql"));
        return Queries.loadResource(OfficeWriteMix.class, "writes.yaml");
    }

    /** Returns the number of orders in {@code source} that offices have placed. */
    public static long countOrders(Database source) {
        return source.queryLong("SELECT count(*) FROM sales_order WHERE id < 0");
    }

    /** Returns the time from one write to the next, for Poisson arrivals. */
    public long drawIntervalNanos() {
        return (long) (random.nextExponential() * meanIntervalNanos);
    }

    public Write drawWrite() {
        int rowCount = 1 + random.nextInt(MAXIMUM_ROW_COUNT);
        boolean isOrder = random.nextInt(100) < ORDER_PERCENT || orderLineIds.size() < rowCount;
        ArrayNode operations =
                isOrder ? createOrder(productIds.isEmpty() ? 0 : rowCount - 1) : createAmendment(rowCount);
        return new Write(operations.toString(), operations.size(), isOrder);
    }

    private ArrayNode createOrder(int lineCount) {
        ArrayNode operations = JsonNodeFactory.instance.arrayNode();
        operations
                .addObject()
                .put("insert", "sales_order")
                .putObject("values")
                .put("customer_id", drawId(customerIds))
                .put("reference", "SO-" + Integer.toHexString(random.nextInt()))
                .put("status", "open")
                .put("total", drawAmount(4000))
                .put("ordered_on", LocalDate.now(ZoneOffset.UTC).toString())
                .put("updated_at", Instant.now().toString());
        for (int line = 0; line < lineCount; line++) {
            ObjectNode values =
                    operations.addObject().put("insert", "order_line").putObject("values");
            values.putObject("sales_order_id").put("from", 0).put("column", "id");
            putQuantity(values.put("product_id", drawId(productIds)).put("unit_price", drawAmount(300)));
        }
        return operations;
    }

    private ArrayNode createAmendment(int lineCount) {
        ArrayNode operations = JsonNodeFactory.instance.arrayNode();
        int firstIndex = Zipf.drawIndex(random, orderLineIds.size() - lineCount + 1);
        for (String id : orderLineIds.subList(firstIndex, firstIndex + lineCount)) {
            ObjectNode operation = operations.addObject().put("update", "order_line");
            operation.putObject("key").put("id", Long.parseLong(id));
            putQuantity(operation.putObject("set"));
        }
        return operations;
    }

    private void putQuantity(ObjectNode values) {
        values.put("quantity", 1 + random.nextInt(24))
                .put("updated_at", Instant.now().toString());
    }

    private long drawId(List<String> ids) {
        return Long.parseLong(ids.get(Zipf.drawIndex(random, ids.size())));
    }

    private double drawAmount(int bound) {
        return random.nextInt(100 * bound) / 100.0;
    }
}
