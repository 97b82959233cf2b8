package dev.slicerelay.office.apply.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RefusalTest extends OfficeTestBase {
    @Test
    void reportsTheEffectOfEachRefusedOperation() throws SQLException {
        office.deliverChanges("+product|1|a|Apple|null", "+product|2|b|Bean|null");
        for (String event : List.of("INSERT", "UPDATE", "DELETE")) {
            office.addRefusal("product", event, "true");
        }
        office.deliverChanges("-product|1", "~product|2|b|Beet|null", "+product|3|c|Corn|null");

        assertThat(office.readEntries())
                .extracting(entry -> entry.key() + " " + entry.effect())
                .containsExactlyInAnyOrder("[1] EXTRA", "[2] OUTDATED", "[3] MISSING");
    }

    @Test
    void parksInsertAndHoldsChildrenUntilTheCauseIsRemoved() throws SQLException {
        office.deliverChanges("+product|9|z|Leaving|null");
        office.addRefusal("product", "INSERT", "new.name = 'Bad'");
        auditOffice();
        office.deliverChanges(
                "+product|1|a|Bad|null", "+product|2|b|Bean|null", "+price|1|1|1.25", "+price|2|2|2.25", "-product|9");
        office.restartOffice();
        office.deliverChanges("+label|1|a", "~price|1|1|3.25");
        long version = office.getDatabase().getExceptionVersion();
        office.retryExceptions();

        assertThat(office.getDatabase().getExceptionVersion()).isEqualTo(version);
        assertThat(office.listExceptions()).containsExactly("PARKED product|1", "HELD price|1", "HELD label|1");
        assertThat(office.readEntries().getFirst().reason()).isEqualTo("refused locally");
        assertThat(office.readEntries().getLast().blocker()).isEqualTo("product(1)");
        assertThat(office.queryRows("SELECT id FROM product")).containsExactly("2");

        office.dropRefusal("product", "INSERT");
        office.retryExceptions();

        assertThat(office.getDatabase().getExceptionVersion()).isNotEqualTo(version);
        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.queryRows("SELECT amount FROM price ORDER BY id")).containsExactly("3.25", "2.25");
    }

    @Test
    void parksRowsThatALocalTriggerWouldAlter() throws SQLException {
        office.deliverChanges("+product|1|a|APPLE|null");
        office.deliverChanges();
        office.executeSql(
                engine == TestOffice.Engine.SQLITE
                        ? new String[] {
                            "CREATE TRIGGER on_insert AFTER INSERT ON product BEGIN UPDATE product SET name = upper(name) WHERE id = new.id; END",
                            "CREATE TRIGGER on_update AFTER UPDATE ON product BEGIN UPDATE product SET name = upper(name) WHERE id = new.id; END"
                        }
                        : new String[] {
                            "CREATE FUNCTION capitalize() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.name = upper(new.name); RETURN new; END'",
                            "CREATE TRIGGER on_write BEFORE INSERT OR UPDATE ON product FOR EACH ROW EXECUTE FUNCTION capitalize()"
                        });
        auditOffice();
        office.deliverChanges("~product|1|a|Apricot|null", "+product|2|b|Bean|null", "+product|3|c|CORN|null");

        assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED product|1", "PARKED product|2");
        assertThat(office.readEntries().getFirst().reason()).contains("column name", "local trigger");
        assertThat(office.queryRows("SELECT name FROM product ORDER BY id")).containsExactly("APPLE", "CORN");
    }

    @Test
    void parkedUpdateKeepsOldVersionAndClearsWhenTheRowChanges() throws SQLException {
        office.deliverChanges("+kind|1|Leaf|2", "+kind|2|Root|null", "+product|1|a|Apple|1");
        office.addRefusal("kind", "UPDATE", "new.name = 'Bad'");
        auditOffice();
        office.deliverChanges("~kind|1|Twig|2", "~kind|2|Bad|null", "~product|1|a|Apricot|1");

        assertThat(office.listExceptions()).containsExactlyInAnyOrder("PARKED kind|2", "HELD kind|1", "HELD product|1");
        assertThat(office.queryRows("SELECT name FROM kind ORDER BY id")).containsExactly("Leaf", "Root");

        office.deliverChanges("~kind|2|Good|null");

        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.queryRows("SELECT name FROM product")).containsExactly("Apricot");
    }

    @Test
    void parkedDeleteRetainsAncestors() throws SQLException {
        office.deliverChanges("+kind|1|Fruit|null", "+product|1|a|Apple|1", "+price|1|1|1.25", "+price|2|1|2.25");
        office.addRefusal("price", "DELETE", "old.id = 1");
        office.deliverChanges("-kind|1", "-product|1", "-price|1", "-price|2");

        assertThat(office.listExceptions()).containsExactly("PARKED price|1", "RETAINED product|1", "RETAINED kind|1");
        assertThat(office.computeDifference(List.of())).isEmpty();

        office.dropRefusal("price", "DELETE");
        office.retryExceptions();

        assertThat(office.getDatabase().getReport().rowCount()).isZero();
    }

    @Test
    void holdsRowWhoseParentIsMissingAtTheSource() {
        office.deliverChanges("+product|1|a|Apple|5", "+price|1|1|1.25");
        office.deliverChanges("+label|1|x");
        assertThat(office.listExceptions()).containsExactly("HELD product|1", "HELD price|1", "HELD label|1");

        office.deliverChanges("+kind|5|Fruit|null", "-label|1");

        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(3);
    }

    @Test
    void holdsLongCycleBehindOneRefusal() throws SQLException {
        office.deliverChanges();
        office.addRefusal("kind", "INSERT", "new.id = 4999");
        office.deliverChanges(IntStream.range(0, 5000)
                .mapToObj(id -> "+kind|" + id + "|k|" + (id + 1) % 5000)
                .toList());
        office.retryExceptions();
        assertThat(office.getDatabase().getReport().parkedCount()).isEqualTo(1);
        assertThat(office.getDatabase().getReport().heldCount()).isEqualTo(4999);

        office.dropRefusal("kind", "INSERT");
        office.retryExceptions();

        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(5000);
    }

    @Test
    void neverCascadesIntoLocalTables() throws SQLException {
        office.deliverChanges("+kind|1|Fruit|null", "+product|1|a|Apple|1", "+product|2|b|Bean|null");
        office.deliverChanges();
        office.executeSql(
                "CREATE TABLE note (id integer PRIMARY KEY, product_id bigint REFERENCES product ON DELETE CASCADE,"
                        + " code text REFERENCES product (code) ON UPDATE SET NULL)",
                "INSERT INTO note VALUES (8, 1, 'b')");
        auditOffice();
        office.deliverChanges("-product|1", "-kind|1", "~product|2|c|Bean|null");

        assertThat(office.listExceptions())
                .containsExactlyInAnyOrder("RETAINED product|1", "RETAINED kind|1", "RETAINED product|2");
        assertThat(office.readEntries().getFirst().blocker()).isEqualTo("note(8)");
        assertThat(office.queryRows("SELECT * FROM note")).containsExactly("8|1|b");

        office.executeSql("DELETE FROM note");
        office.retryExceptions();

        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.queryRows("SELECT code FROM product")).containsExactly("c");
    }

    @Test
    void retainsReferencedValueWhileAChildCannotFollow() throws SQLException {
        office.deliverChanges("+product|1|a|Apple|null", "+label|1|a");
        office.addRefusal("label", "UPDATE", "true");
        office.deliverChanges("~product|1|b|Apple|null", "~label|1|b");
        assertThat(office.listExceptions()).containsExactly("RETAINED product|1", "PARKED label|1");

        office.dropRefusal("label", "UPDATE");
        office.retryExceptions();

        assertThat(office.queryRows("SELECT code FROM product UNION ALL SELECT code FROM label"))
                .containsExactly("b", "b");
    }

    @Test
    void parksChainOfUniqueValuesBehindOneRefusal() throws SQLException {
        office.deliverChanges(IntStream.range(0, 300)
                .mapToObj(id -> "+product|" + id + "|c" + id + "|p|null")
                .toList());
        office.addRefusal("product", "UPDATE", "new.id = 299");
        office.deliverChanges(IntStream.range(0, 300)
                .mapToObj(id -> "~product|" + id + "|c" + (id + 1) + "|p|null")
                .toList());
        assertThat(office.getDatabase().getReport().parkedCount()).isEqualTo(300);
        assertThat(office.queryRows("SELECT count(*) FROM product WHERE code = 'c' || id"))
                .containsExactly("300");

        office.dropRefusal("product", "UPDATE");
        office.retryExceptions();

        assertThat(office.queryRows("SELECT count(*) FROM product WHERE code = 'c' || (id + 1)"))
                .containsExactly("300");
    }

    @Test
    void retriesManyRefusalsInSteps() throws SQLException {
        office.deliverChanges("+product|1|a|Apple|null");
        office.addRefusal("price", "INSERT", "new.id % 2 = 0");
        office.deliverChanges(IntStream.range(0, 9000)
                .mapToObj(id -> "+price|" + id + "|1|1.25")
                .toList());
        assertThat(office.listExceptions()).hasSize(4500);
        office.dropRefusal("price", "INSERT");

        assertThat(office.getDatabase().retryExceptions()).isTrue();
        assertThat(office.getDatabase().getReport().parkedCount()).isBetween(1L, 4499L);
        office.retryExceptions();
        assertThat(office.queryRows("SELECT count(*) FROM price")).containsExactly("9000");
    }
}
