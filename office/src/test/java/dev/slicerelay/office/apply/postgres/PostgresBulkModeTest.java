package dev.slicerelay.office.apply.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large deliveries whose foreign keys the office checks itself. The local column {@code role} shows how a price was written. */
class PostgresBulkModeTest {
    private static final int ROW_COUNT = 10_000;

    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(TestOffice.Engine.POSTGRES, directory);
        office.deliverChanges();
        office.executeSql("ALTER TABLE price ADD role text DEFAULT current_setting('session_replication_role')");
        office.setLargeDeliveries(true);
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    private static List<String> createChanges(IntFunction<String> format, String... others) {
        return Stream.concat(IntStream.range(0, ROW_COUNT).mapToObj(format), Stream.of(others))
                .toList();
    }

    private void deliverProducts() {
        office.deliverChanges(createChanges(id -> "+product|" + 3 * id + "|c" + id + "|p|null"));
    }

    /** The prices reference the products in another order. */
    private void deliverPrices(String... others) {
        office.deliverChanges(
                createChanges(id -> "+price|" + id + "|" + 3 * (id * 7919 % ROW_COUNT) + "|" + id, others));
    }

    @Test
    void storesReorderedRowsIntact() throws SQLException {
        deliverProducts();
        deliverPrices("+price|" + ROW_COUNT + "|null|1");

        assertThat(
                        office.queryRows(
                                "SELECT role, count(*) FROM price WHERE amount = id AND product_id = 3 * (id * 7919 % 10000) GROUP BY 1"))
                .containsExactly("replica|" + ROW_COUNT);
        assertThat(office.queryRows("SELECT id FROM price WHERE product_id IS NULL"))
                .containsExactly(String.valueOf(ROW_COUNT));
    }

    @Test
    void holdsTheOneChildWhoseParentWasDeletedByHand() throws SQLException {
        deliverProducts();
        office.editByHand("DELETE FROM product WHERE id = 0");
        deliverPrices();

        assertThat(office.listExceptions()).containsExactly("HELD price|0");
    }

    @Test
    void holdsAChildWhoseParentTheSameDeliveryHasInsertedAndDeleted() throws SQLException {
        office.executeSql("CREATE TABLE sale (product_id bigint REFERENCES product)");
        office.deliverChunks(Stream.of("+product|1|a|A|null", "-product|1", "+price|1|1|1")
                .flatMap(change -> office.encodeChanges(List.of(change)).stream())
                .toList());

        assertThat(office.listExceptions()).containsExactly("HELD price|1");
    }

    @Test
    void holdsAnUpdateToAMissingParent() {
        deliverProducts();
        deliverPrices();
        office.deliverChanges("~price|1|3|1", "~price|2|4|1");

        assertThat(office.listExceptions()).containsExactly("HELD price|2");
    }

    @Test
    void acceptsParentsThatFollowTheirChildren() throws SQLException {
        office.deliverChanges(createChanges(id -> "+kind|" + id + "|k|" + (ROW_COUNT - 1)));

        assertThat(office.queryRows("SELECT count(*) FROM kind")).containsExactly(String.valueOf(ROW_COUNT));
    }

    @Test
    void deletesRunsOfKeysAndRetainsTheParentsOfTheRest() throws SQLException {
        deliverProducts();
        deliverPrices();
        office.deliverChanges(Stream.concat(
                        IntStream.range(0, ROW_COUNT)
                                .filter(id -> id % 5000 != 0)
                                .mapToObj(id -> "-price|" + id),
                        createChanges(id -> "-product|" + 3 * id).stream())
                .toList());

        assertThat(office.queryRows("SELECT id FROM price ORDER BY id")).containsExactly("0", "5000");
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("RETAINED product|0", "RETAINED product|15000");
    }

    @Test
    void checksCompositeAndTextKeys() {
        office.setSchema(TestSchemas.parseSchema(
                "area#11: code text", "shelf#12: area text key > area.code; number integer key"));
        office.deliverChanges();
        office.deliverChanges("+area|a", "+area|b", "+shelf|a|1", "+shelf|a|2");
        office.deliverChanges("+shelf|b|1", "+shelf|c|1");
        assertThat(office.listExceptions()).singleElement().asString().startsWith("HELD shelf|c");

        office.deliverChanges("-shelf|c|1", "-shelf|a|1", "-area|a");
        assertThat(office.listExceptions()).containsExactly("RETAINED area|a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ON DELETE CASCADE", "DEFERRABLE INITIALLY DEFERRED"})
    void keepsItsModeAndALocalChildBesideATriggerOnALocalTable(String option) throws SQLException {
        office.executeSql(
                "CREATE TABLE sale (product_id bigint REFERENCES product " + option + ")",
                "CREATE TRIGGER unchanged BEFORE UPDATE ON sale FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()");
        deliverProducts();
        deliverPrices();
        office.executeSql("INSERT INTO sale VALUES (3)");
        assertThat(office.queryRows("SELECT DISTINCT role FROM price")).containsExactly("replica");

        office.deliverChanges(Stream.concat(
                        createChanges(id -> "-price|" + id).stream(),
                        createChanges(id -> "-product|" + 3 * id).stream())
                .toList());

        assertThat(office.listExceptions()).containsExactly("RETAINED product|3");
        assertThat(office.queryRows("SELECT id FROM product JOIN sale ON product_id = id"))
                .containsExactly("3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TRIGGER unchanged BEFORE UPDATE ON price FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()",
                "ALTER TABLE price ADD UNIQUE (amount) DEFERRABLE",
                "CREATE TABLE shelf (id integer PRIMARY KEY); ALTER TABLE price ADD shelf_id integer REFERENCES shelf",
                "CREATE TABLE sale (product_id bigint REFERENCES product) PARTITION BY HASH (product_id)"
            })
    void leavesOtherConstraintsToTheServer(String sql) throws SQLException {
        office.executeSql(sql);
        office.deliverChanges("+product|1|a|A|null", "+price|1|1|1");

        assertThat(office.queryRows("SELECT role FROM price")).containsExactly("origin");
    }
}
