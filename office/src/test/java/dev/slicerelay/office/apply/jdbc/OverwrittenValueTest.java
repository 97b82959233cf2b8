package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.Message;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverwrittenValueTest extends OfficeTestBase {
    private static final List<String> SLICE = List.of("item|1|apple|1.50", "item|2|bean|2.00", "item|3|corn|3.00");
    private static final String ENTRIES =
            "SELECT table_name, local_change, column_name, value FROM _slicerelay_overwritten_value ORDER BY row_key, column_name";

    @BeforeEach
    void loadSlice() {
        office.setSchema(TestSchemas.parseSchema("item: id integer; name text; cost numeric(10,2)"));
        office.reconcileRows(SLICE.toArray(String[]::new));
    }

    private void deliverRepair(String... laterChanges) {
        List<Message.Chunk> chunks = new ArrayList<>(office.computeDifference(SLICE));
        office.getDatabase().setRepairChunkCount(chunks.size());
        chunks.addAll(office.encodeChanges(List.of(laterChanges)));
        office.deliverChunks(chunks);
        office.getDatabase().setRepairChunkCount(0);
    }

    private List<String> listWarnings() {
        return office.getDatabase().getReport().warnings().stream()
                .filter(warning -> warning.kind() == Warning.Kind.LOCAL_WRITES_OVERWRITTEN)
                .map(Warning::text)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairKeepsOnlyTheApplicationsValuesUntilTheyAreDeleted(boolean isLarge) throws SQLException {
        office.setLargeDeliveries(isLarge);
        office.executeSql(
                "UPDATE item SET name = 'pear' WHERE id = 1",
                "DELETE FROM item WHERE id = 2",
                "INSERT INTO item VALUES (9, 'local', NULL)");
        assertThat(listWarnings()).isEmpty();

        deliverRepair("-item|3");

        assertThat(office.queryRows("SELECT id, name FROM item ORDER BY id")).containsExactly("1|apple", "2|bean");
        assertThat(office.queryRows(ENTRIES))
                .containsExactly(
                        "item|edited|name|pear",
                        "item|inserted|cost|null",
                        "item|inserted|id|9",
                        "item|inserted|name|local");
        assertThat(listWarnings()).singleElement().asString().contains("2 of the rows of table item");
        office.restartOffice();
        assertThat(listWarnings()).hasSize(1);

        office.executeSql("DELETE FROM _slicerelay_overwritten_value");
        Awaitility.await()
                .atMost(Duration.ofSeconds(60))
                .pollInSameThread()
                .until(() -> listWarnings().isEmpty());
    }

    @Test
    void keepsEachEditOfOneRow() throws SQLException {
        for (String name : List.of("'first'", "NULL")) {
            office.executeSql("UPDATE item SET name = " + name + " WHERE id = 1");
            deliverRepair();
        }

        assertThat(office.queryRows(ENTRIES))
                .containsExactlyInAnyOrder("item|edited|name|first", "item|edited|name|null");
    }

    @Test
    void keepsNothingOfAParkedRowOrOfAnOrdinaryDelivery() throws SQLException {
        office.deliverChanges("~item|2|other|2.00");
        office.addRefusal("item", "UPDATE", "new.id = 2");
        office.deliverChanges("~item|2|parked|2.00", "-item|3");

        deliverRepair();

        assertThat(office.queryRows(ENTRIES)).isEmpty();
    }
}
