package dev.slicerelay.office.apply.changelog;

import static dev.slicerelay.office.apply.jdbc.TestSchemas.parseSchema;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestOffice.Engine;
import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.PGNotification;

class ChangeLogTest extends OfficeTestBase {
    private static final String PRODUCT = "product: id bigint; code text unique; name text";
    private static final String PRICE = "price: id bigint; product_id bigint > product.id; amount integer";

    private long lastId;

    @BeforeEach
    void logTables() {
        office.setSchema(parseSchema(PRODUCT, PRICE, "other: id bigint"));
        office.getDatabase().setLoggedTables(List.of("product", "public.price"));
    }

    /** Returns and deletes the entries, whose ids must exceed all earlier ones. */
    private List<String> takeEntries() throws SQLException {
        List<String> entries = new ArrayList<>();
        for (String row : office.queryRows("SELECT * FROM slicerelay_change ORDER BY change_id")) {
            String[] fields = row.split("\\|", 2);
            assertThat(Long.parseLong(fields[0])).isGreaterThan(lastId);
            lastId = Long.parseLong(fields[0]);
            entries.add(fields[1].replace('"', '\''));
        }
        office.executeSql("DELETE FROM slicerelay_change WHERE change_id <= " + lastId);
        return entries;
    }

    private static List<String> createProducts(int firstId, int count) {
        return IntStream.range(firstId, firstId + count)
                .mapToObj(id -> "+product|" + id + "|c" + id + "|n")
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void listsTheKeysOfAFirstLoadAndOfLaterDeliveries(boolean isLarge) throws SQLException {
        office.setLargeDeliveries(isLarge);
        office.deliverChanges("+product|1|a|A", "+product|2|b|B", "+price|7|1|10", "+other|1");
        assertThat(takeEntries()).containsExactly("product|['1']|insert", "product|['2']|insert", "price|['7']|insert");

        office.deliverChanges("~product|1|a|Z", "-product|2", "-other|1");
        assertThat(takeEntries()).containsExactly("product|['1']|update", "product|['2']|delete");
        assertThat(office.findMergeWarning()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formatsKeysAsTheOfficeStoresThem(boolean isLarge) throws SQLException {
        office.setLargeDeliveries(isLarge);
        office.setSchema(parseSchema("product: name text key; day date key; digest bytea key"));
        office.deliverChanges("+product|a\"é\t|2024-02-29|\\x00ff");

        assertThat(takeEntries()).containsExactly("product|['a\\'é\\u0009','2024-02-29','\\\\x00ff']|insert");
    }

    @Test
    void announcesARefusedRowWhenItsRetryAppliesIt() throws SQLException {
        office.deliverChanges("+product|1|a|A");
        takeEntries();
        office.addRefusal("product", "INSERT", "new.id = 2");
        office.deliverChanges("+product|2|b|B", "+product|3|c|C", "+price|7|2|10");
        assertThat(takeEntries()).containsExactly("product|['3']|insert");

        office.dropRefusal("product", "INSERT");
        office.retryExceptions();
        assertThat(takeEntries()).containsExactly("product|['2']|insert", "price|['7']|insert");
    }

    @Test
    void announcesARepairAndEachRowOfASwapOnce() throws SQLException {
        office.deliverChanges("+product|1|a|A", "+product|2|b|B", "+product|3|c|C");
        takeEntries();
        office.deliverChanges("~product|1|b|A", "~product|2|a|B");
        assertThat(takeEntries()).containsExactlyInAnyOrder("product|['1']|update", "product|['2']|update");

        office.editByHand("DELETE FROM product WHERE id = 3");
        office.reconcileRows("product|1|b|A", "product|2|a|B", "product|3|c|C");
        assertThat(takeEntries()).containsExactly("product|['3']|insert");
    }

    @Test
    void announcesBothKeysOfARowThatKeepsItsLocalData() throws SQLException {
        office.deliverChanges("+product|1|a|A", "+price|7|1|10");
        office.executeSql("ALTER TABLE product ADD note text", "UPDATE product SET note = 'mine'");
        takeEntries();

        office.setOrigins(false, "1>5");
        office.deliverChanges("+product|5|a|A", "~price|7|5|10", "-product|1");

        assertThat(office.queryRows("SELECT id, note FROM product")).containsExactly("5|mine");
        assertThat(takeEntries())
                .containsExactlyInAnyOrder("product|['5']|insert", "product|['1']|delete", "price|['7']|update");
    }

    @Test
    void followsMigrationsAndRestarts() throws SQLException {
        office.deliverChanges("+product|1|a|A");
        takeEntries();
        office.setSchema(parseSchema(PRODUCT, PRICE.replace("price:", "cost:") + "; note text"));
        office.deliverChanges("+product|2|b|B");
        assertThat(takeEntries()).containsExactly("product|['2']|insert", "cost|null|reload");

        office.restartOffice();
        office.getDatabase().setLoggedTables(List.of("product", "public.price", "prodcut"));
        office.deliverChanges("+cost|7|1|10|n");
        assertThat(takeEntries()).containsExactly("cost|['7']|insert");
        assertThat(office.getDatabase().getReport().warnings())
                .filteredOn(warning -> warning.kind() == Warning.Kind.LOGGED_TABLE_UNKNOWN)
                .singleElement()
                .satisfies(warning -> assertThat(warning.text()).contains(": prodcut."));

        office.setSchema(parseSchema(PRODUCT));
        office.deliverChanges();
        assertThat(takeEntries()).containsExactly("cost|null|reload");
    }

    @Test
    void announcesTheWholeTableAfterAnyGap() throws SQLException {
        office.deliverChanges("+product|1|a|A");
        takeEntries();
        office.restartOffice();
        office.deliverChanges("+product|2|b|B");
        assertThat(takeEntries()).isEmpty();

        office.restartOffice();
        office.getDatabase().setLoggedTables(List.of("product"));
        office.deliverChanges("+product|3|c|C");
        assertThat(takeEntries()).containsExactly("product|null|reload", "product|['3']|insert");

        office.executeSql("DROP TABLE slicerelay_change");
        assertThatThrownBy(() -> office.deliverChanges("+product|4|d|D")).isInstanceOf(OfficeDatabaseException.class);
        office.deliverChanges("+product|4|d|D");
        assertThat(takeEntries()).containsExactly("product|null|reload", "product|['4']|insert");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesTooManyKeysByOneEntry(boolean isLarge) throws SQLException {
        int limit = TableChanges.MAX_ENTRY_COUNT;
        office.setLargeDeliveries(isLarge);
        office.deliverChanges(createProducts(0, limit + 1));
        assertThat(takeEntries()).containsExactly("product|null|reload");

        office.deliverChanges(createProducts(-limit, limit));
        assertThat(office.queryRows("SELECT count(row_key) FROM slicerelay_change"))
                .containsExactly(String.valueOf(limit));

        office.setLargeDeliveries(false);
        office.deliverChanges("~product|1|c1|changed", "+price|7|1|10");
        assertThat(takeEntries()).containsExactly("product|null|reload", "price|['7']|insert");
    }

    @Test
    void notifiesListenersOnlyOfLoggedChanges() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "SQLite has no notifications");
        try (Connection listener = DriverManager.getConnection(office.getTarget())) {
            Queries.execute(listener, "LISTEN slicerelay");
            office.deliverChanges("+other|1");
            office.deliverChanges("+product|1|a|A");

            assertThat(listener.unwrap(PGConnection.class).getNotifications(60_000))
                    .extracting(PGNotification::getName)
                    .containsExactly("slicerelay");
        }
    }

    @Test
    void equalsTheDifferenceOfTheTablesUnderRefusalsAndRetries() throws SQLException {
        Random random = new Random(38);
        office.deliverChanges();
        office.executeSql("CREATE TABLE sale (product_id bigint REFERENCES product (id))");
        office.executeSql("CREATE UNIQUE INDEX local_name ON product (name)");
        Map<String, String> slice = new TreeMap<>();
        for (int step = 0; step < 60; step++) {
            Map<String, String> before = readRows();
            office.setLargeDeliveries(random.nextBoolean());
            office.deliverChanges(changeSlice(slice, random));
            assertEntries(before, step);

            office.executeSql(
                    "DELETE FROM sale", "INSERT INTO sale SELECT id FROM product WHERE id % 3 = " + random.nextInt(4));
            before = readRows();
            office.retryExceptions();
            assertEntries(before, step);
        }
    }

    /** Replaces some products, each with its price, and returns the changes. */
    private static List<String> changeSlice(Map<String, String> slice, Random random) {
        Map<String, String> previous = new HashMap<>(slice);
        for (int id : random.ints(4, 0, 12).toArray()) {
            if (random.nextInt(3) == 0) {
                slice.remove("product|" + id);
                slice.remove("price|" + id);
            } else {
                slice.put("product|" + id, "|c" + id + "|n" + random.nextInt(16));
                slice.put("price|" + id, "|" + id + "|" + random.nextInt(2));
            }
        }
        List<String> changes = new ArrayList<>();
        previous.keySet().stream().filter(key -> !slice.containsKey(key)).forEach(key -> changes.add("-" + key));
        slice.forEach((key, values) -> {
            if (!values.equals(previous.get(key))) {
                changes.add((previous.containsKey(key) ? "~" : "+") + key + values);
            }
        });
        return changes;
    }

    private Map<String, String> readRows() throws SQLException {
        Map<String, String> rows = new HashMap<>();
        for (String table : List.of("product", "price")) {
            office.queryRows("SELECT * FROM " + table)
                    .forEach(row -> rows.put(table + "|['" + row.substring(0, row.indexOf('|')) + "']", row));
        }
        return rows;
    }

    private void assertEntries(Map<String, String> before, int step) throws SQLException {
        Map<String, String> after = readRows();
        TreeSet<String> keys = new TreeSet<>(before.keySet());
        keys.addAll(after.keySet());
        assertThat(takeEntries())
                .as("step %d", step)
                .containsExactlyInAnyOrderElementsOf(keys.stream()
                        .filter(key -> !before.getOrDefault(key, "").equals(after.getOrDefault(key, "")))
                        .map(key -> key
                                + (!before.containsKey(key)
                                        ? "|insert"
                                        : after.containsKey(key) ? "|update" : "|delete"))
                        .toList());
    }
}
