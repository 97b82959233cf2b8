package dev.slicerelay.office.apply.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that are valid together are applied under foreign keys that cannot be deferred. */
class ReferenceCycleTest extends OfficeTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {"", "ON DELETE SET NULL", "ON DELETE CASCADE", "ON DELETE RESTRICT", "ON DELETE CASCADE NOT NULL"
            })
    void removesRowsThatOnlyLeavingRowsReference(String options) throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id bigint; other_id bigint > item.id"));
        office.executeSql("CREATE TABLE item (id bigint PRIMARY KEY, other_id bigint REFERENCES item " + options
                + ", shelf text)");
        office.deliverChanges(
                "+item|1|1", "+item|2|3", "+item|3|2", "+item|4|4", "+item|5|4", "+item|6|7", "+item|7|6", "+item|8|1");
        office.executeSql(
                "UPDATE item SET shelf = 'a' WHERE id = 3",
                "CREATE TABLE note (item_id bigint REFERENCES item ON DELETE CASCADE)",
                "INSERT INTO note VALUES (5), (7)");

        office.deliverChanges("-item|1", "-item|2", "-item|3", "-item|4", "-item|5", "-item|6", "-item|7", "-item|8");

        assertThat(office.queryRows("SELECT id, other_id FROM item ORDER BY id"))
                .containsExactly("4|4", "5|4", "6|7", "7|6");
        assertThat(office.queryRows("SELECT reason FROM _slicerelay_exception WHERE label = 'item(4)'"))
                .containsExactly("referenced by item(5)");
        assertThat(office.queryRows("SELECT row_key, value FROM _slicerelay_local_value"))
                .containsExactly("[\"3\"]|a");

        office.executeSql("DELETE FROM note");
        office.retryExceptions();
        assertThat(office.queryRows("SELECT id FROM item")).isEmpty();
        assertThat(office.listExceptions()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ON DELETE SET NULL", "ON DELETE CASCADE", "DEFERRABLE INITIALLY DEFERRED"})
    void removesACycleThroughALocalColumn(String options) throws SQLException {
        office.setSchema(
                TestSchemas.parseSchema("customer: id bigint", "sale: id bigint; customer_id bigint > customer.id"));
        office.executeSql(
                "CREATE TABLE customer (id bigint PRIMARY KEY)",
                "CREATE TABLE sale (id bigint PRIMARY KEY, customer_id bigint NOT NULL REFERENCES customer " + options
                        + ")",
                "ALTER TABLE customer ADD last_sale_id bigint REFERENCES sale " + options);
        office.deliverChanges("+customer|1", "+customer|2", "+customer|3", "+sale|1|1", "+sale|2|2");
        office.executeSql("UPDATE customer SET last_sale_id = CASE id WHEN 1 THEN 1 ELSE 2 END");

        office.deliverChanges("-customer|1", "-customer|2", "-sale|1", "-sale|2");

        assertThat(office.queryRows("SELECT * FROM customer ORDER BY id")).containsExactly("2|2", "3|2");
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("RETAINED customer|2", "RETAINED sale|2");
        assertThat(office.queryRows("SELECT row_key, value FROM _slicerelay_local_value"))
                .containsExactly("[\"1\"]|1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ON UPDATE CASCADE", "ON UPDATE RESTRICT"})
    void changesAReferencedValueWithItsChildren(String options) throws SQLException {
        office.setSchema(TestSchemas.parseSchema(
                "product: id bigint; code text unique",
                "price: id bigint; code text > product.code; product_id bigint > product.id",
                "label: id bigint; code text > product.code"));
        office.executeSql(
                "CREATE TABLE product (id bigint PRIMARY KEY, code text NOT NULL UNIQUE)",
                "CREATE TABLE price (id bigint PRIMARY KEY, code text NOT NULL REFERENCES product (code) " + options
                        + ", product_id bigint NOT NULL REFERENCES product " + options + ")",
                "CREATE TABLE label (id bigint PRIMARY KEY, code text NOT NULL REFERENCES product (code) " + options
                        + ")");
        office.deliverChanges("+product|1|A", "+price|1|A|1", "+label|1|A");

        office.deliverChanges("~product|1|B", "~price|1|B|1", "~label|1|B");
        assertThat(office.queryRows("SELECT * FROM product, price, label")).containsExactly("1|B|1|B|1|1|B");

        office.deliverChanges("-product|1", "+product|5|B", "~price|1|B|5");
        assertThat(office.queryRows("SELECT * FROM product, price, label")).containsExactly("5|B|1|B|5|1|B");
        assertThat(office.listExceptions()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ON DELETE CASCADE"})
    void followsRandomCyclesBetweenTwoTables(String options) throws SQLException {
        office.setSchema(TestSchemas.parseSchema(
                "store: id bigint; other_id bigint > staff.id", "staff: id bigint; other_id bigint > store.id"));
        office.executeSql(
                "CREATE TABLE store (id bigint PRIMARY KEY)",
                "CREATE TABLE staff (id bigint PRIMARY KEY, other_id bigint NOT NULL REFERENCES store " + options + ")",
                "ALTER TABLE store ADD other_id bigint REFERENCES staff " + options);
        Random random = new Random(1);
        for (int round = 0; round < 12; round++) {
            int maxId = round % 6 == 0 ? 1500 : 20;
            List<Integer> ids = random.ints(maxId, 0, maxId).distinct().boxed().toList();
            List<String> rows = Stream.of("store|", "staff|")
                    .flatMap(table -> ids.stream().map(id -> table + id + "|" + ids.get(random.nextInt(ids.size()))))
                    .toList();

            office.reconcileRows(rows.toArray(String[]::new));

            assertThat(office.listExceptions()).as("round %d", round).isEmpty();
        }
    }
}
