package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Position;
import dev.slicerelay.office.apply.OfficeDatabase;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdoptionTest extends OfficeTestBase {
    @Test
    void refusesTableThatGetsRowsBeforeTheFirstDelivery() throws SQLException {
        office.getDatabase().close();
        office.executeSql(
                "CREATE TABLE kind (id bigint PRIMARY KEY, name text, parent_id bigint)",
                "CREATE TABLE sale AS SELECT 1 AS id");
        try (OfficeDatabase database = OfficeDatabases.open(office.getTarget(), "A", "source")) {
            Runnable delivery = () ->
                    database.applyDelivery(TestSchemas.SHOP, Position.NONE, () -> new Position(7, 1, 0), List.of(), 0);
            office.executeSql("INSERT INTO kind VALUES (1, 'Local', NULL)");

            assertThatThrownBy(() -> database.openComparison(TestSchemas.SHOP))
                    .isInstanceOf(ConfigurationException.class)
                    .hasMessageContainingAll(": kind;", "--adopt");
            assertThatThrownBy(delivery::run).isInstanceOf(ConfigurationException.class);

            office.executeSql("DELETE FROM kind");
            delivery.run();
            assertThat(database.getReport().position().horizon()).isEqualTo(1);
        }
    }

    @Test
    void refusesDatabaseOfAnotherInstallation() throws SQLException {
        office.deliverChanges("+kind|1|Fruit|null");
        office.getDatabase().close();

        assertThatThrownBy(() -> OfficeDatabases.open(office.getTarget(), "A", "staging"))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("installation source", "installation staging", "--adopt");
        assertThat(office.queryRows("SELECT name, source_id, horizon FROM kind, _slicerelay_state"))
                .containsExactly("Fruit|source|1");
    }
}
