package dev.slicerelay.office.apply.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forced row security stops a PostgreSQL office only if a policy may hide a row from its role. */
class RowSecurityTest {
    private TestOffice office;

    @BeforeEach
    void openOffice() throws SQLException {
        String role = "role_" + UUID.randomUUID().toString().substring(0, 8);
        Database superuser = PostgresServer.getShared().createDatabase();
        superuser.execute("CREATE ROLE " + role + " LOGIN");
        superuser.execute("CREATE DATABASE " + role + " OWNER " + role);
        office = new TestOffice(
                TestOffice.Engine.POSTGRES,
                PostgresServer.getShared().getDatabase(role, role).jdbcUrl());
        office.setSchema(TestSchemas.parseSchema("item: id integer; size integer"));
        office.reconcileRows("item|1|1", "item|2|2");
        office.executeSql(
                "ALTER TABLE item ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
                "CREATE POLICY all_rows ON item TO CURRENT_USER USING (true)",
                "CREATE POLICY small_rows ON item USING (size < 2)");
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversComparesAndMigratesIfAPolicyAllowsEveryRow(boolean isLarge) throws SQLException {
        office.setLargeDeliveries(isLarge);
        office.deliverChanges("-item|1", "~item|2|5", "+item|3|3");
        assertThat(office.computeDifference(List.of("item|2|5", "item|3|3"))).isEmpty();

        office.setSchema(TestSchemas.parseSchema("item: id integer; size bigint"));
        office.reconcileRows("item|2|5000000000");

        assertThat(office.queryRows("SELECT *, row_security_active('item') FROM item"))
                .containsExactly("2|5000000000|t");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"DROP POLICY all_rows ON item", "CREATE POLICY odd_rows ON item AS RESTRICTIVE USING (id = 1)"})
    void skipsNoRowThatALaterPolicyHides(String statement) throws SQLException {
        office.deliverChanges("+item|3|3");
        office.executeSql(statement);

        assertThatThrownBy(() -> office.deliverChanges("-item|2")).hasMessageContaining("row-level security");
        assertThatThrownBy(() -> office.computeDifference(List.of())).hasMessageContaining("row-level security");
    }
}
