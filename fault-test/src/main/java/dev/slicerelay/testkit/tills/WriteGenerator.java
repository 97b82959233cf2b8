package dev.slicerelay.testkit.tills;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Builds one random write from what a till reads in the transaction that will insert it. */
final class WriteGenerator {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int FIRST_FIXED_CUSTOMER = 1000;
    private static final int PRODUCT_COUNT = 5;

    private final Connection connection;
    private final RandomGenerator random;
    private final List<String> officeIds;
    private final String officeId;
    private final long serial;
    private final List<Object> operations = new ArrayList<>();
    private final List<String> effects = new ArrayList<>();
    private int counterNumber;
    private boolean needsSelection;
    private long inputSerial;

    WriteGenerator(
            Connection connection, RandomGenerator random, List<String> officeIds, String officeId, long serial) {
        this.connection = connection;
        this.random = random;
        this.officeIds = officeIds;
        this.officeId = officeId;
        this.serial = serial;
    }

    /** {@code earlierSale} is the serial number of a sale in the till's outbox, or 0. */
    TillWrite generateWrite(long earlierSale) throws SQLException {
        return switch (random.nextInt(16)) {
            case 0, 1, 2, 3, 4 -> {
                addSale(pickRow("SELECT id, phone FROM fault_test_till_customer")[0]);
                yield createWrite("sale", "unproven_reference");
            }
            case 5 -> generateSaleToAnyCustomer();
            case 6, 7 -> earlierSale == 0 ? generateAddition() : generateExtraLine(earlierSale);
            case 8 -> generateDeletion();
            case 9, 10 -> generatePhoneUpdate();
            case 11 -> generateAddition();
            case 12 -> {
                operations.add(Map.of("call", "fault_test_till_report", "arguments", Map.of("serial", serial)));
                effects.add("event of office " + officeId);
                yield createWrite("call");
            }
            case 13 -> {
                addSale(FIRST_FIXED_CUSTOMER + officeIds.indexOf(officeId));
                addLine(Map.of("from", 0, "column", "id"), serial, 1, -1);
                yield createInvalidWrite("violation of a constraint", "source_error");
            }
            case 14 -> generateForbiddenWrite();
            default -> generateMalformedWrite();
        };
    }

    private TillWrite generateSaleToAnyCustomer() throws SQLException {
        int customerId = random.nextInt(TillTables.REASSIGNED_CUSTOMER_COUNT);
        addSale(customerId);
        needsSelection = Queries.queryStrings(
                        connection, "SELECT 1 FROM fault_test_till_customer WHERE id = " + customerId)
                .isEmpty();
        return needsSelection
                ? createWrite("sale to an absent customer", "unproven_reference", "forbidden_reference")
                : createWrite("sale", "unproven_reference");
    }

    private TillWrite generateExtraLine(long earlierSale) {
        inputSerial = earlierSale;
        addLine(Map.of("write_id", TillWrite.ID_PREFIX + earlierSale, "from", 0, "column", "id"), earlierSale, 1, 1);
        return createWrite("line for an earlier sale", "missing_input");
    }

    private TillWrite generateDeletion() throws SQLException {
        long[] line = pickRow(
                "SELECT l.id, l.serial FROM fault_test_till_line l JOIN fault_test_till_order o ON o.id = l.order_id"
                        + " WHERE l.serial <> o.serial");
        if (line.length == 0) {
            return generateAddition();
        }
        addEvent();
        operations.add(Map.of("delete", "fault_test_till_line", "key", Map.of("id", line[0])));
        effects.add("deletion of line " + line[1]);
        needsSelection = true;
        return createWrite("deletion", "not_selected");
    }

    private TillWrite generatePhoneUpdate() throws SQLException {
        long[] customer = pickRow("SELECT id, phone FROM fault_test_till_customer");
        operations.add(Map.of(
                "update", "fault_test_till_customer",
                "key", Map.of("id", customer[0]),
                "set", Map.of("phone", serial),
                "expect", Map.of("phone", customer[1])));
        effects.add("replacement of phone " + customer[1] + " of customer " + customer[0]);
        needsSelection = true;
        return createWrite("update with expect", "not_selected", "expectation_failed");
    }

    private TillWrite generateAddition() {
        addToCounter(TillWrite.PLAIN_COUNTER);
        return createWrite("addition");
    }

    /** Begins with a valid operation, which must not be applied either. */
    private TillWrite generateForbiddenWrite() {
        int ownIndex = officeIds.indexOf(officeId);
        int otherIndex = (ownIndex + 1 + random.nextInt(officeIds.size() - 1)) % officeIds.size();
        String otherOffice = officeIds.get(otherIndex);
        Map<String, Object> ownCustomer = Map.of("id", FIRST_FIXED_CUSTOMER + ownIndex);
        addEvent();
        switch (random.nextInt(8)) {
            case 0 -> operations.add(createAddition(otherOffice, TillWrite.PLAIN_COUNTER));
            case 1 -> addOrder(FIRST_FIXED_CUSTOMER + otherIndex, 0);
            case 2 -> addLine(-1 - otherIndex, 0, 1, 1);
            case 3 -> addLine(-1 - ownIndex, 0, 0, 1);
            case 4 -> addInsert("event", Map.of("office_id", otherOffice, "serial", serial));
            case 5 ->
                operations.add(Map.of(
                        "update",
                        "fault_test_till_customer",
                        "key",
                        ownCustomer,
                        "set",
                        Map.of("office_id", otherOffice)));
            case 6 ->
                operations.add(Map.of(
                        "update", "fault_test_till_customer",
                        "key", Map.of("id", FIRST_FIXED_CUSTOMER + otherIndex),
                        "set", Map.of("phone", serial),
                        "expect", Map.of("phone", -1)));
            default -> operations.add(Map.of("delete", "fault_test_till_order", "key", Map.of("id", -1 - ownIndex)));
        }
        // expectation_failed would reveal something about another office's row.
        return createInvalidWrite(
                "forbidden", "not_permitted", "not_selected", "forbidden_reference", "unproven_reference");
    }

    private TillWrite generateMalformedWrite() {
        addEvent();
        String valid = MAPPER.valueToTree(operations).toString();
        String prefix = valid.substring(0, valid.length() - 1);
        List<String> texts = List.of(
                prefix,
                prefix + ", 7]",
                prefix + ", {\"upsert\": \"fault_test_till_order\"}]",
                prefix + ", {\"delete\": \"fault_test_till_line\"}]",
                prefix
                        + ", {\"insert\": \"fault_test_till_event\", \"values\": {\"serial\": {\"from\": 5, \"column\": \"id\"}}}]",
                "{\"operations\": " + valid + "}");
        String text = texts.get(random.nextInt(texts.size()));
        return new TillWrite(serial, officeId, "malformed", text, List.of(), Set.of("malformed"), 0, false, 0);
    }

    private void addSale(long customerId) throws SQLException {
        int lineCount = random.nextInt(1, 4);
        addOrder(customerId, lineCount);
        for (int index = 0; index < lineCount; index++) {
            addLine(Map.of("from", 0, "column", "id"), serial, 1 + random.nextInt(PRODUCT_COUNT), 1);
        }
        // The two columns swap names again and again. The row with serial number 0 tells which name each has here.
        Map<String, Object> values = Queries.queryRows(
                        connection,
                        "SELECT note_a, note_b FROM fault_test_till_marker WHERE serial = 0",
                        row -> Map.<String, Object>of(
                                "serial", serial, "note_a", row.getString(1), "note_b", row.getString(2)))
                .getFirst();
        addInsert("marker", values);
        effects.add("marker of office " + officeId);
        addToCounter(TillWrite.MARKED_COUNTER);
    }

    private void addOrder(long customerId, int lineCount) {
        addInsert("order", Map.of("customer_id", customerId, "serial", serial, "line_count", lineCount));
        effects.add("order for customer " + customerId + " with " + lineCount + " lines");
    }

    private void addLine(Object orderId, long orderSerial, int productId, int quantity) {
        addInsert("line", Map.of("order_id", orderId, "product_id", productId, "quantity", quantity, "serial", serial));
        effects.add("line in order " + orderSerial + " of product " + productId);
    }

    private void addEvent() {
        addInsert("event", Map.of("serial", serial));
        effects.add("event of office " + officeId);
    }

    private void addToCounter(int number) {
        counterNumber = number;
        operations.add(createAddition(officeId, number));
        effects.add("addition to counter " + number + " of office " + officeId);
    }

    private Map<String, Object> createAddition(String counterOfficeId, int number) {
        return Map.of(
                "update", "fault_test_till_counter",
                "key", Map.of("office_id", counterOfficeId, "number", number),
                "add", Map.of("serial_sum", serial));
    }

    private void addInsert(String tableSuffix, Map<String, Object> values) {
        operations.add(Map.of("insert", TillTables.TABLE_PREFIX + tableSuffix, "values", values));
    }

    /** Returns a random row of a query for two integers, or an empty array. */
    private long[] pickRow(String query) throws SQLException {
        List<long[]> rows = Queries.queryRows(connection, query, row -> new long[] {row.getLong(1), row.getLong(2)});
        return rows.isEmpty() ? new long[0] : rows.get(random.nextInt(rows.size()));
    }

    private TillWrite createInvalidWrite(String kind, String... allowedCauses) {
        effects.clear();
        return createWrite(kind, allowedCauses);
    }

    private TillWrite createWrite(String kind, String... allowedCauses) {
        return new TillWrite(
                serial,
                officeId,
                kind,
                MAPPER.valueToTree(operations).toString(),
                List.copyOf(effects),
                Set.of(allowedCauses),
                counterNumber,
                needsSelection,
                inputSerial);
    }
}
