package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.office.apply.strategy.SizeThresholds;
import dev.slicerelay.protocol.ChunkCodec;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LargeDeliveryTest extends OfficeTestBase {
    private static final int ROW_COUNT = ChunkCodec.MAX_ROW_COUNT + 200;

    @BeforeEach
    void createTables() {
        office.deliverChanges("+kind|1|Fruit|null");
        office.setLargeDeliveries(true);
    }

    @Test
    void movesRowsInAndOutAndKeepsEveryIndex() throws SQLException {
        office.executeSql("CREATE INDEX local_index ON price (amount DESC)");
        List<String> indexes = listIndexDefinitions();

        office.deliverChanges(listInserts());
        assertThat(office.queryRows("SELECT id FROM price WHERE product_id = 7"))
                .containsExactly("7");
        office.deliverChanges(listDeletes());

        assertThat(office.queryRows("SELECT id FROM product UNION ALL SELECT id FROM price"))
                .isEmpty();
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(1);
        assertThat(listIndexDefinitions()).isEqualTo(indexes);
    }

    @Test
    void holdsOrphanAndRetainsReferencedParent() throws SQLException {
        List<String> indexes = listIndexDefinitions();

        office.deliverChanges(listInserts("+price|-1|-1|1.25", "+label|1|c9"));
        assertThat(office.listExceptions()).containsExactly("HELD price|-1");
        office.deliverChanges("-price|-1");
        office.deliverChanges(listDeletes());

        assertThat(office.listExceptions()).containsExactly("RETAINED product|9");
        assertThat(listIndexDefinitions()).isEqualTo(indexes);
    }

    @Test
    void parksRefusedRowAndHoldsOnlyItsChild() throws SQLException {
        office.executeSql("ALTER TABLE product ADD CONSTRAINT not_seven CHECK (id <> 7)");

        office.deliverChanges(listInserts());

        assertThat(office.listExceptions()).containsExactly("PARKED product|7", "HELD price|7");
        assertThat(office.readEntries().getFirst().reason()).contains("not_seven");
        assertThat(office.getDatabase().getReport().rowCount()).isEqualTo(2L * ROW_COUNT - 1);
    }

    @Test
    void retainsReferencedValueThatAnUpdateRemoves() {
        office.deliverChanges("+product|1|a|Apple|1", "+label|1|a");

        office.deliverChanges("~product|1|b|Apple|1");

        assertThat(office.listExceptions()).containsExactly("RETAINED product|1");
    }

    @Test
    void enforcesForeignKeysAgainInTheNextDelivery() {
        office.deliverChanges(listInserts());
        office.setLargeDeliveries(false);

        office.deliverChanges("-product|1");

        assertThat(office.listExceptions()).containsExactly("RETAINED product|1");
    }

    @Test
    void firesLocalTriggers() throws SQLException {
        office.executeSql("CREATE TABLE audit (id integer)");
        office.executeSql(
                engine == TestOffice.Engine.SQLITE
                        ? "CREATE TRIGGER audit AFTER INSERT ON price BEGIN INSERT INTO audit VALUES (new.id); END"
                        : "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (new.id); RETURN NULL; END';"
                                + " CREATE TRIGGER audit AFTER INSERT ON price FOR EACH ROW EXECUTE FUNCTION audit()");

        office.deliverChanges(listInserts());

        assertThat(office.queryRows("SELECT id FROM audit")).hasSize(ROW_COUNT);
    }

    @Test
    void triggerOfAnotherTableKeepsBulkMode() throws SQLException {
        assumeTrue(engine == TestOffice.Engine.SQLITE, "only SQLite drops indexes");
        office.restartOffice(SizeThresholds.UNREACHABLE);
        office.executeSql("CREATE TRIGGER audit AFTER INSERT ON label BEGIN SELECT 1; END");
        List<String> version = office.queryRows("PRAGMA schema_version");

        office.deliverChanges(listInserts());

        // Bulk mode has dropped and created the indexes.
        assertThat(office.queryRows("PRAGMA schema_version")).isNotEqualTo(version);
    }

    @Test
    void firesTriggersOnceInALargeGroup() throws SQLException {
        assumeTrue(engine == TestOffice.Engine.SQLITE, "only SQLite limits the size of a savepoint");
        office.restartOffice(SizeThresholds.UNREACHABLE);
        office.executeSql(
                "CREATE TABLE audit (id integer)",
                "CREATE TRIGGER audit AFTER INSERT ON kind BEGIN INSERT INTO audit VALUES (new.id); END");

        office.deliverChanges(IntStream.range(2, 2502)
                .mapToObj(id -> "+kind|" + id + "|name|" + (id == 2501 ? 2 : id + 1))
                .toList());

        assertThat(office.queryRows("SELECT count(*), count(DISTINCT id) FROM audit"))
                .containsExactly("2500|2500");
        assertThat(office.listExceptions()).isEmpty();
    }

    private List<String> listIndexDefinitions() throws SQLException {
        return office.queryRows(
                engine == TestOffice.Engine.SQLITE
                        ? "SELECT sql FROM sqlite_schema WHERE type = 'index' ORDER BY 1"
                        : "SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1");
    }

    private static List<String> listInserts(String... otherChanges) {
        List<String> changes = new ArrayList<>(List.of(otherChanges));
        for (int id = 0; id < ROW_COUNT; id++) {
            changes.add("+product|" + id + "|c" + id + "|p|1");
            changes.add("+price|" + id + "|" + id + "|1.25");
        }
        return changes;
    }

    private static List<String> listDeletes() {
        return IntStream.range(0, ROW_COUNT)
                .boxed()
                .flatMap(id -> Stream.of("-product|" + id, "-price|" + id))
                .toList();
    }
}
