package dev.slicerelay.system.writes;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Polling;
import java.util.List;

/** A shop whose offices take sales, and the statements of its tills. JSON is written with single quotes. */
final class Tills {
    static final String RULES = """
            offices: branch
            rules:
              - {table: customer, office_column: branch_id}
              - {table: stock, office_column: branch_id}
              - {table: sale, child_of: customer}
              - {table: sale_line, child_of: sale}
            writes:
              - {table: sale, insert: true, update: [note]}
              - {table: sale_line, insert: true}
              - {table: stock, add: [quantity]}
              - {table: customer, update: [phone]}
            """;

    static final int INITIAL_QUANTITY = 1_000_000;

    private Tills() {}

    /** Office 1 has the customers 1 to 3, and office 2 has customer 4. */
    static void installShop(ClusterFixture fixture) {
        fixture.getSource().execute("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE customer (id int PRIMARY KEY, branch_id int NOT NULL REFERENCES branch, phone text);
                CREATE TABLE stock (branch_id int PRIMARY KEY REFERENCES branch, quantity int NOT NULL CHECK (quantity >= 0));
                CREATE TABLE sale (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, customer_id int NOT NULL REFERENCES customer, note text);
                CREATE TABLE sale_line (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, sale_id bigint NOT NULL REFERENCES sale, coupon text);
                CREATE INDEX ON sale_line (sale_id);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO customer VALUES (1, 1, 'a'), (2, 1, 'b'), (3, 1, 'c'), (4, 2, 'd');
                INSERT INTO stock SELECT id, 1000000 FROM branch""");
        fixture.installRules(RULES);
    }

    /** Returns a write of office 1: a sale with {@code note} and one line, which takes one item from the stock. */
    static String formatSale(int customerId, String note) {
        return "[{'insert': 'sale', 'values': {'customer_id': " + customerId + ", 'note': '" + note + "'}},"
                + " {'insert': 'sale_line', 'values': {'sale_id': {'from': 0, 'column': 'id'}}},"
                + " {'update': 'stock', 'key': {'branch_id': 1}, 'add': {'quantity': -1}}]";
    }

    static void insertSale(Database office, String note) {
        office.execute("INSERT INTO slicerelay_outbox (operations) VALUES (" + quoteJson(formatSale(1, note)) + ")");
    }

    static void insertWrite(Database office, String writeId, String operations) {
        office.execute(formatInsert(writeId, operations));
    }

    static String formatInsert(String writeId, String operations) {
        return "INSERT INTO slicerelay_outbox (write_id, operations) VALUES ('" + writeId + "', "
                + quoteJson(operations) + ")";
    }

    static String quoteJson(String json) {
        return "'" + json.replace('\'', '"') + "'";
    }

    static void awaitDecisions(Database office) {
        Polling.waitUntil(
                "the office has no pending write",
                ClusterFixture.TIMEOUT,
                () -> office.queryLong("SELECT count(*) FROM slicerelay_outbox WHERE state = 'pending'") == 0);
    }

    /** Waits for every decision, and returns each as {@code WRITE_ID STATE}, or with the cause in place of {@code rejected}. */
    static List<String> awaitOutcomes(Database office) {
        awaitDecisions(office);
        return office
                .queryRows("SELECT write_id || ' ' || coalesce(reason, state) FROM slicerelay_outbox ORDER BY sequence")
                .stream()
                .map(outcome -> outcome.replaceFirst("(?s):.*", ""))
                .toList();
    }

    /** Returns the notes of the sales in the order of their ids, once for each line. */
    static List<String> listSales(Database database) {
        return database.queryRows("SELECT note FROM sale JOIN sale_line ON sale_id = sale.id ORDER BY sale.id");
    }
}
