package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rows that the office database refuses, or does not allow to be deleted, during a change of the schema. */
class MigrationRefusalTest extends OfficeTestBase {
    private static final String SUPPLIER = "supplier#1: id integer";
    private static final String PRODUCT = "product#2: id integer; supplier_id integer";
    private static final String SUPPLIED_PRODUCT = PRODUCT + " > supplier.id";
    private static final String PRICE = "price#3: id integer; product_id integer > product.id";

    @BeforeEach
    void loadRows() {
        selectSchema(SUPPLIER, PRODUCT, PRICE);
        office.reconcileRows("product|1|1", "product|2|2", "price|1|1", "price|2|1", "price|3|2");
    }

    @Test
    void commitsRemovalsWhenNewKeyFindsRetainedRowWithoutParent() throws SQLException {
        addNote();
        selectSchema(SUPPLIER, SUPPLIED_PRODUCT, PRICE);
        office.reconcileRows("supplier|2", "product|2|2");
        office.restartOffice();
        office.retryExceptions();

        assertThat(office.queryRows("SELECT id FROM price")).containsExactly("1");
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("RETAINED price|1", "RETAINED product|1");
        assertThat(listWarningKinds()).containsExactly(Warning.Kind.FOREIGN_KEY_UNMET);

        office.executeSql("DELETE FROM note");
        office.retryExceptions();

        assertThat(office.queryRows("SELECT id FROM product")).containsExactly("2");
        assertThat(office.listExceptions()).isEmpty();
        assertThat(listWarningKinds()).isEmpty();
    }

    @Test
    void reportsUndeletableOrphanUntilItsParentArrives() throws SQLException {
        addNote();
        String[] rows = {"product|1|1", "product|2|2", "price|1|1", "price|2|1", "price|3|2"};
        for (String addedTable : List.of("tag#4: id integer", "unit#5: id integer")) {
            selectSchema(SUPPLIER, SUPPLIED_PRODUCT, PRICE, addedTable);
            office.reconcileRows(rows);
            office.retryExceptions();

            assertThat(office.queryRows("SELECT id FROM price")).containsExactlyInAnyOrder("1", "2");
            assertThat(office.listExceptions())
                    .containsExactlyInAnyOrder("HELD product|1", "HELD product|2", "HELD price|3");
            assertThat(listWarningKinds()).containsExactly(Warning.Kind.FOREIGN_KEY_UNMET);
        }

        office.deliverChanges("+supplier|1", "+supplier|2");

        assertThat(office.listExceptions()).isEmpty();
        assertThat(listWarningKinds()).isEmpty();
    }

    @Test
    void keepsLocalValuesOfOutdatedRowThatViolatesNewKey() throws SQLException {
        for (String table : List.of("product", "price")) {
            office.executeSql(
                    "ALTER TABLE " + table + " ADD COLUMN shelf text", "UPDATE " + table + " SET shelf = 's' || id");
        }
        office.addRefusal("product", "UPDATE", "new.supplier_id = 3");
        office.addRefusal("product", "INSERT", "new.supplier_id = 3");
        selectSchema(SUPPLIER, SUPPLIED_PRODUCT, PRICE);
        office.reconcileRows("supplier|3", "product|1|3", "price|2|1");
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED product|1", "HELD price|2");
        assertThat(office.queryRows("SELECT id FROM product")).isEmpty();

        office.dropRefusal("product", "UPDATE");
        office.dropRefusal("product", "INSERT");
        office.retryExceptions();

        assertThat(office.queryRows("SELECT supplier_id, product.shelf, price.shelf FROM product, price"))
                .containsExactly("3|s1|s2");
    }

    @Test
    void savesHeldChildOfEvictedRowThatWasRetained() {
        selectSchema(SUPPLIER, SUPPLIED_PRODUCT, PRICE);
        office.reconcileRows("price|1|1");
        office.restartOffice();

        assertThat(office.listExceptions()).containsExactly("HELD price|1");
    }

    @Test
    void reportsRefusedDeleteOfRemovedTableUntilItSucceeds() throws SQLException {
        office.addRefusal("price", "DELETE", "old.id = 1");
        for (String[] tables : List.of(new String[] {SUPPLIER}, new String[] {SUPPLIER, "tag#4: id integer"})) {
            selectSchema(tables);
            office.reconcileRows("supplier|5");
            office.restartOffice();

            assertThat(office.queryRows("SELECT price.id, product.id FROM price, product"))
                    .containsExactly("1|1");
            assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED price|1", "RETAINED product|1");
            assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(3);
        }

        office.dropRefusal("price", "DELETE");
        office.retryExceptions();

        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.queryRows("SELECT id FROM price UNION ALL SELECT id FROM product"))
                .isEmpty();
    }

    @Test
    void dropsRemovedParentWhoseChildrenAllLeave() throws SQLException {
        office.addRefusal("price", "DELETE", "old.id = 9");
        selectSchema(SUPPLIER);
        office.reconcileRows();

        assertThat(office.queryRows("SELECT id FROM price")).isEmpty();
        assertThatThrownBy(() -> office.queryRows("SELECT id FROM product")).hasMessageContaining("product");
    }

    @Test
    void forgetsRemovedTableThatTheUserDrops() throws SQLException {
        office.addRefusal("price", "DELETE", "old.id = 1");
        office.addRefusal("supplier", "INSERT", "true");
        selectSchema(SUPPLIER);
        office.reconcileRows("supplier|5");

        office.executeSql("DROP TABLE price");
        office.deliverChanges();
        office.retryExceptions();

        assertThat(office.listExceptions()).containsExactly("PARKED supplier|5");
        assertThatThrownBy(() -> office.queryRows("SELECT id FROM price")).hasMessageContaining("price");
    }

    @Test
    void keepsRowsThatTheUserAddsToRemovedTable() throws SQLException {
        office.executeSql("CREATE INDEX by_product ON price (product_id, id)");
        selectSchema(SUPPLIER, PRODUCT);
        office.reconcileRows();
        office.executeSql("INSERT INTO price VALUES (7, 7)", "DROP INDEX by_product");

        selectSchema(SUPPLIER);
        office.reconcileRows();

        assertThat(office.queryRows("SELECT id FROM price")).containsExactly("7");
    }

    @Test
    void migratesTableThatChangedWhileItWasNotReplicated() throws SQLException {
        office.executeSql("ALTER TABLE price ADD COLUMN shelf text", "UPDATE price SET shelf = 's' || id");
        selectSchema(SUPPLIER);
        office.reconcileRows();

        selectSchema(SUPPLIER, "tariff#3: serial bigint; amount#3 integer");
        office.reconcileRows("tariff|2|20");

        assertThat(office.queryRows("SELECT * FROM tariff")).containsExactly("2|s2|20");
    }

    @Test
    void renamesRemovedTableWhoseNameAnotherTableTakes() throws SQLException {
        addNote();
        selectSchema("price#1: id integer");
        office.reconcileRows("price|8");

        assertThat(office.queryRows("SELECT price.id, price_retired.id FROM price, price_retired"))
                .containsExactly("8|1");
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("RETAINED price_retired|1", "RETAINED product|1");
    }

    @Test
    void evictsAndRemovesManyRowsOfOwnTablesWithCascadingKey() throws SQLException {
        selectSchema(SUPPLIER);
        office.reconcileRows();
        office.executeSql(
                "CREATE TABLE product (id integer PRIMARY KEY, supplier_id integer NOT NULL)",
                "CREATE TABLE price (id integer PRIMARY KEY, product_id integer NOT NULL REFERENCES product ON DELETE CASCADE)");
        String[] rows = Stream.concat(
                        Stream.of("product|0|1", "product|1|1"),
                        IntStream.range(0, 10_000).mapToObj(id -> "price|" + id + "|" + id % 2))
                .toArray(String[]::new);
        selectSchema(SUPPLIER, PRODUCT, PRICE);
        office.reconcileRows(rows);
        addNote();

        selectSchema(SUPPLIER, SUPPLIED_PRODUCT, PRICE);
        office.reconcileRows(rows);

        assertThat(office.queryRows("SELECT product_id, count(*) FROM price GROUP BY 1"))
                .containsExactly("1|5000");
        assertThat(office.getDatabase().getReport().heldCount()).isEqualTo(5002);

        selectSchema(SUPPLIER);
        office.reconcileRows();

        assertThat(office.queryRows("SELECT id FROM price, note")).containsExactly("1");
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("RETAINED price|1", "RETAINED product|1");
        // Product 1 still lacks its supplier.
        assertThat(listWarningKinds()).containsExactly(Warning.Kind.FOREIGN_KEY_UNMET);
    }

    private void selectSchema(String... tables) {
        office.setSchema(TestSchemas.parseSchema(tables));
    }

    private void addNote() throws SQLException {
        office.executeSql(
                "CREATE TABLE note (price_id integer REFERENCES price ON DELETE CASCADE)",
                "INSERT INTO note VALUES (1)");
    }

    private List<Warning.Kind> listWarningKinds() {
        return office.getDatabase().getReport().warnings().stream()
                .map(Warning::kind)
                .toList();
    }
}
