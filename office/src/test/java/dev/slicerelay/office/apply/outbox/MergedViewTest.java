package dev.slicerelay.office.apply.outbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.office.apply.jdbc.TestOffice.Engine;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MergedViewTest extends OutboxTestBase {
    @Test
    void showsOperationsInOrder() throws SQLException {
        deliverChanges("+customer|1|Ann|100", "+customer|2|Bob|200", "+customer|3|Cy|300", "+stock|A|42|10|0.10");
        insertWrite("a", """
                [{'update': 'customer', 'key': {'id': 1}, 'set': {'phone': '101'}, 'expect': {'phone': '100'}},
                 {'update': 'public.customer', 'key': {'id': '1'}, 'set': {'name': null}},
                 {'delete': 'customer', 'key': {'id': 2}},
                 {'update': 'customer', 'key': {'id': 9}, 'set': {'phone': 'missing'}},
                 {'update': 'stock', 'key': {'branch': 'A', 'product_id': 42}, 'add': {'quantity': -2, 'price': '0.20'}},
                 {'insert': 'stock', 'values': {'product_id': 43, 'quantity': 1}},
                 {'call': 'cancel_order', 'arguments': {'id': 3}}]""");
        insertWrite("b", """
                [{'update': 'stock', 'key': {'product_id': 42, 'branch': 'A'}, 'add': {'quantity': -3}},
                 {'update': 'stock', 'key': {'branch': 'A', 'product_id': 43}, 'add': {'quantity': 4}},
                 {'insert': 'customer', 'values': {'id': 2, 'name': 'Bea'}}]""");

        assertThat(office.queryRows("SELECT * FROM customer_merged ORDER BY id"))
                .containsExactly("1|null|101", "2|Bea|null", "3|Cy|300");
        assertThat(
                        office.queryRows(
                                "SELECT branch, product_id, quantity FROM stock_merged WHERE price = 0.3 OR price IS NULL ORDER BY 2"))
                .containsExactly("A|42|5", "A|43|5");
        assertThatThrownBy(() -> office.executeSql("DELETE FROM customer_merged"))
                .isInstanceOf(SQLException.class);
    }

    @Test
    void followsAGeneratedKeyThroughItsReceipt() throws SQLException {
        deliverChanges("+customer|1|Ann|100");
        String sale = """
                [{'insert': 'sale', 'values': {'customer_id': 1, 'note': '%s'}},
                 {'insert': 'line', 'values': {'sale_id': {'from': 0, 'column': 'id'}, 'number': 1, 'quantity': 2}}]""";
        insertWrite("a", sale.replace("%s", "first"));
        insertWrite("b", sale.replace("%s", "second"));
        insertWrite("c", """
                [{'update': 'sale', 'key': {'id': {'write_id': 'a', 'from': 0, 'column': 'id'}}, 'set': {'note': 'edited'}},
                 {'update': 'line', 'key': {'sale_id': {'write_id': 'a', 'from': 0, 'column': 'id'}, 'number': 1}, 'add': {'quantity': 5}},
                 {'insert': 'sale', 'values': {'id': 70, 'customer_id': {'write_id': 'a', 'from': 0, 'column': 'customer_id'}}},
                 {'insert': 'line', 'values': {'sale_id': {'from': 2, 'column': 'id'}, 'number': 1, 'quantity': 1}}]""");
        assertThat(office.queryRows("SELECT * FROM sale_merged"))
                .containsExactlyInAnyOrder("null|1|edited", "null|1|second", "70|1|null");
        assertThat(office.queryRows("SELECT * FROM line_merged"))
                .containsExactlyInAnyOrder("null|1|7", "null|1|2", "70|1|1");

        deliverChanges(
                "+sale|8|1|first",
                "+line|8|1|2",
                formatReceipt("a", "applied", "null", "[{'id': 8}, {'sale_id': 8, 'number': 1}]"));
        for (int round = 0; round < 2; round++) {
            assertThat(office.queryRows("SELECT * FROM sale_merged"))
                    .containsExactlyInAnyOrder("8|1|edited", "null|1|second", "70|1|null");
            assertThat(office.queryRows("SELECT * FROM line_merged"))
                    .containsExactlyInAnyOrder("8|1|7", "null|1|2", "70|1|1");
            office.getDatabase().settleWrites();
            deliverChanges("-" + formatReceiptKey("a"));
        }
    }

    @Test
    void showsAChangedKey() throws SQLException {
        deliverChanges("+sale|8|null|null", "+line|8|1|2", "+line|8|2|3");
        insertWrite("a", """
                [{'update': 'line', 'key': {'sale_id': 8, 'number': 1}, 'set': {'number': 5}},
                 {'update': 'line', 'key': {'sale_id': 8, 'number': 2}, 'add': {'number': 10}}]""");

        assertThat(office.queryRows("SELECT * FROM line_merged")).containsExactlyInAnyOrder("8|5|2", "8|12|3");
        assertThat(office.queryRows("SELECT quantity FROM line_merged WHERE sale_id = 8 AND number = 5"))
                .containsExactly("2");
    }

    @Test
    void showsValuesAsTheirDeliveryWillStoreThem() throws SQLException {
        schema = createSchema(
                "item: id numeric; flag boolean; ratio double precision; price numeric(10,2); amount decimal; day date;"
                        + " local_time timestamp without time zone; zoned_time timestamp with time zone; code character(3);"
                        + " data bytea; uid uuid; document jsonb; naï.\"ve text");
        deliverChanges();
        insertWrite("a", """
                [{'insert': 'item', 'values': {'id': '2.5', 'flag': true, 'ratio': 0.5, 'price': '1.239', 'amount': '0.1',
                  'day': '2024-02-29', 'local_time': '2024-02-29 12:00:00.999999', 'zoned_time': '2024-02-29T00:30:00.5+02',
                  'code': 'é', 'data': '00ff10A0', 'uid': 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11', 'document': [1],
                  'na\\u00ef.\\'ve': 'x'}},
                 {'update': 'item', 'key': {'id': 2.50}, 'add': {'amount': 0.2, 'ratio': '1'}}]""");
        String query =
                "SELECT *, " + (engine == Engine.SQLITE ? "hex(data), typeof(id), typeof(ratio)" : "1") + " FROM item";
        List<String> pending = office.queryRows(query + "_merged");

        deliverChanges(
                "+item|2.5|t|1.5|1.24|0.3|2024-02-29|2024-02-29 12:00:00.999999|2024-02-28 22:30:00.5+00|é  |\\x00ff10a0"
                        + "|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|[1]|x",
                formatReceipt("a", "applied", "null", "[]"));
        assertThat(pending)
                .hasSize(1)
                .isEqualTo(office.queryRows(query))
                .isEqualTo(office.queryRows(query + "_merged"));
    }

    /** SQLite refuses a view that the parser of an older version could not read. */
    @Test
    void createsTheMostDeeplyNestedView() throws SQLException {
        String columns = "é#1 bytea key; branch timestamp with time zone key; ü numeric key; price decimal; data bytea";
        schema = createSchema("item: " + columns);
        deliverChanges();
        insertWrite(
                "a",
                "[{'insert': 'item', 'values': {'é': '41', 'branch': '2024-02-29 12:00:00Z', 'ü': 1, 'price': 2}}]");
        schema = createSchema("article: " + columns.replace('é', 'è'));
        deliverChanges();

        assertThat(office.queryRows("SELECT ü, price FROM article_merged")).containsExactly("1|2");
    }

    @Test
    void staysReadableBesideMalformedWrites() throws SQLException {
        deliverChanges("+customer|1|Ann|100", "+stock|A|42|10|0.10");
        List<String> texts = new ArrayList<>(List.of("", "[", "{}", "7", "[1, 'x', null, [], {}]", "['\\u0000']"));
        String valid = """
                [{'update': 'stock', 'key': {'branch': 'A', 'product_id': 43}, 'add': {'quantity': 1, 'price': 2}},
                 {'insert': 'stock', 'values': {'product_id': 43, 'quantity': {'from': 0, 'column': 'id', 'write_id': 'w1'}}},
                 {'update': 'stock', 'key': {'branch': 'A', 'product_id': 43}, 'add': {'quantity': 1}, 'set': {'price': 2}}]""";
        String[] parts = valid.splitWithDelimiters("'\\w+'|\\d+|\\{[^{}]*}", -1);
        List<String> values = List.of(
                "null",
                "-1",
                "1.5",
                "1e999",
                "9223372036854775807",
                "'x'",
                "'{'",
                "[]",
                "{}",
                "true",
                "{'from': -1}",
                "{'from': 'x'}");
        Random random = new Random(1);
        for (int index = 0; index < 300; index++) {
            String[] changed = parts.clone();
            changed[1 + 2 * random.nextInt(parts.length / 2)] = values.get(random.nextInt(values.size()));
            int digit = random.nextInt(valid.length());
            texts.add(
                    index % 2 == 0
                            ? String.join("", changed)
                            : valid.substring(0, digit)
                                    + valid.substring(digit)
                                            .replaceFirst("\\b\\d+", values.get(random.nextInt(values.size()))));
        }
        for (int index = 0; index < texts.size(); index++) {
            insertWrite("w" + index, texts.get(index));
        }

        assertThat(office.queryRows("SELECT * FROM customer_merged")).containsExactly("1|Ann|100");
        assertThat(office.queryRows("SELECT * FROM stock_merged")).anyMatch(row -> row.startsWith("A|42|10|"));
    }

    @Test
    void equalsAModelWhileReceiptsArrive() throws SQLException {
        Random random = new Random(2);
        Map<Integer, Integer> merged = new HashMap<>();
        Map<Integer, Integer> delivered = new HashMap<>();
        List<Map<Integer, Integer>> versions = new ArrayList<>();
        deliverChanges();
        for (int step = 0, appliedCount = 0; step < 120; step++) {
            if (random.nextInt(3) > 0 || appliedCount == versions.size()) {
                List<String> operations = new ArrayList<>();
                IntStream.rangeClosed(0, random.nextInt(4))
                        .forEach(_ -> operations.add(applyRandomOperation(random, merged)));
                insertWrite("w" + versions.size(), operations.toString());
                versions.add(Map.copyOf(merged));
            } else {
                Map<Integer, Integer> next = versions.get(appliedCount);
                List<String> changes =
                        new ArrayList<>(List.of(formatReceipt("w" + appliedCount++, "applied", "null", "[]")));
                delivered.keySet().stream()
                        .filter(id -> !next.containsKey(id))
                        .forEach(id -> changes.add("-stock|A|" + id));
                next.forEach((id, quantity) -> changes.add(
                        (delivered.containsKey(id) ? "~" : "+") + "stock|A|" + id + "|" + quantity + "|null"));
                deliverChanges(7, 0, changes);
                delivered.clear();
                delivered.putAll(next);
            }
            assertThat(office.queryRows("SELECT product_id, quantity FROM stock_merged"))
                    .containsExactlyInAnyOrderElementsOf(merged.entrySet().stream()
                            .map(row -> row.getKey() + "|" + row.getValue())
                            .toList());
            assertThat(office.queryRows("SELECT quantity FROM stock_merged WHERE branch = 'A' AND product_id = 1"))
                    .isEqualTo(merged.containsKey(1) ? List.of(merged.get(1).toString()) : List.of());
        }
    }

    private static String applyRandomOperation(Random random, Map<Integer, Integer> rows) {
        int id = random.nextInt(4);
        int value = random.nextInt(100);
        String key = "'key': {'branch': 'A', 'product_id': " + id + "}";
        if (rows.putIfAbsent(id, value) == null) {
            return "{'insert': 'stock', 'values': {'product_id': " + id + ", 'quantity': " + value + "}}";
        }
        int kind = random.nextInt(5);
        if (kind == 0) {
            rows.remove(id);
            return "{'delete': 'stock', " + key + "}";
        }
        rows.merge(id, value, kind == 1 ? (_, next) -> next : Integer::sum);
        return "{'update': 'stock', " + key + ", '" + (kind == 1 ? "set" : "add") + "': {'quantity': " + value + "}}";
    }

    @Test
    void followsRenamesAndChangesOfColumns() throws SQLException {
        schema = createSchema("customer: id integer; name text; phone text; fax text");
        deliverChanges("+customer|1|Ann|100|f");
        insertWrite("a", "[{'update': 'customer', 'key': {'id': 1}, 'set': {'phone': '101', 'fax': 'g'}}]");

        schema = createSchema("client: code#1 bigint; phone#2 text; name#3 text; email#5 text");
        deliverChanges();
        insertWrite("b", "[{'update': 'client', 'key': {'code': 1}, 'set': {'phone': 'Anna', 'email': 'e'}}]");
        assertThat(office.queryRows("SELECT code, phone, name, email FROM client_merged"))
                .containsExactly("1|Anna|101|e");
        assertThat(office.queryRows("SELECT * FROM client")).containsExactly("1|Ann|100|null");
        assertThatThrownBy(() -> office.queryRows("SELECT * FROM customer_merged"))
                .isInstanceOf(SQLException.class);

        schema = createSchema("other#2: id integer");
        deliverChanges();
        assertThatThrownBy(() -> office.queryRows("SELECT * FROM client")).isInstanceOf(SQLException.class);
        assertThatThrownBy(() -> office.queryRows("SELECT * FROM client_merged"))
                .isInstanceOf(SQLException.class);
        assertThat(office.getDatabase().getReport().warnings()).isEmpty();
    }

    @Test
    void migratesBeneathALocalViewOfTheMergedView() throws SQLException {
        schema = createSchema("customer: id integer; name text; phone text; fax text");
        deliverChanges("+customer|1|Ann|100|f");
        office.executeSql("CREATE VIEW names AS SELECT id, name FROM customer_merged");
        insertWrite("a", "[{'update': 'customer', 'key': {'id': 1}, 'set': {'name': 'Anna'}}]");

        schema = createSchema("customer: id bigint; name text; mobile#3 text; email#5 text");
        deliverChanges("~customer|1|Ann|100|e");
        assertThat(office.queryRows("SELECT * FROM customer")).containsExactly("1|Ann|100|e");
        assertThat(office.queryRows("SELECT * FROM names")).containsExactly("1|Anna");
        assertThat(office.queryRows("SELECT mobile, email FROM customer_merged"))
                .containsExactly("100|e");

        schema = createSchema("client: id bigint; title#2 text");
        deliverChanges();
        assertThat(office.queryRows("SELECT id, title FROM client_merged")).containsExactly("1|Anna");
        schema = createSchema("client: id bigint; label#2 text");
        deliverChanges();
        assertThat(office.queryRows("SELECT id, label FROM client_merged")).containsExactly("1|Anna");
    }

    @Test
    void leavesItsNameToAReplicatedTable() throws SQLException {
        schema = createSchema("report: id integer");
        deliverChanges("+report|1");

        schema = createSchema("report: id integer", "report_merged: id integer");
        deliverChanges("+report_merged|7");
        assertThat(office.queryRows("SELECT * FROM report_merged")).containsExactly("7");
        assertThat(office.queryRows("SELECT * FROM report_merged_2")).containsExactly("1");
        assertThat(office.queryRows("SELECT * FROM report_merged_merged")).containsExactly("7");
    }

    @Test
    void keepsItsSuffixAfterALongName() throws SQLException {
        String prefix = "t".repeat(62);
        schema = createSchema(prefix + "a: id integer", prefix + "b: id integer");
        deliverChanges("+" + prefix + "a|1", "+" + prefix + "b|2");

        boolean isShortened = engine != Engine.SQLITE;
        assertThat(office.queryRows("SELECT * FROM " + (isShortened ? "t".repeat(56) : prefix + "a") + "_merged"))
                .containsExactly("1");
        assertThat(office.queryRows(
                        "SELECT * FROM " + (isShortened ? "t".repeat(54) + "_merged_2" : prefix + "b_merged")))
                .containsExactly("2");
    }

    @Test
    void leavesALocalObjectWithTheViewsName() throws SQLException {
        office.executeSql("CREATE VIEW customer_merged AS SELECT 7 AS mine");
        deliverChanges();
        assertThat(office.queryRows("SELECT * FROM customer_merged")).containsExactly("7");
        assertThat(office.queryRows("SELECT * FROM stock_merged")).isEmpty();
    }

    @Test
    void looksUpAKeyWithoutScanningTheTable() throws SQLException {
        deliverChanges(
                7,
                0,
                IntStream.range(0, 5000)
                        .mapToObj(id -> "+stock|A|" + id + "|1|1.00")
                        .toList());
        String query = "SELECT * FROM stock_merged WHERE branch = 'A' AND product_id = 7";
        if (engine == Engine.SQLITE) {
            assertThat(office.queryRows("EXPLAIN QUERY PLAN " + query))
                    .noneMatch(step -> step.matches(".*SCAN t\\b.*"));
        } else {
            office.executeSql("ANALYZE");
            assertThat(office.queryRows("EXPLAIN " + query))
                    .noneMatch(step -> step.matches(".*(Seq Scan on stock|JIT).*"));
        }
    }
}
