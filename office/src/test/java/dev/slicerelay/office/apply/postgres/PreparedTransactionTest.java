package dev.slicerelay.office.apply.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PreparedTransactionTest {
    @Test
    void localWriterNeedsNoPrivilegeOnOurTablesAndCanPrepare() throws SQLException {
        try (PostgresServer server = PostgresServer.start(Map.of("max_prepared_transactions", "2"));
                TestOffice office = new TestOffice(
                        TestOffice.Engine.POSTGRES, server.createDatabase().jdbcUrl())) {
            office.deliverChanges("+kind|1|Fruit|null");
            office.executeSql(
                    "ALTER TABLE kind ADD note text",
                    "CREATE ROLE till",
                    "GRANT UPDATE ON kind TO till",
                    "SET ROLE till",
                    "SET search_path = pg_catalog",
                    "BEGIN",
                    "UPDATE public.kind SET note = 'local'",
                    "PREPARE TRANSACTION 'sale'");
            office.computeDifference(List.of());
            assertThat(office.getDatabase().getReport().auditRequested()).isFalse();

            office.executeSql("COMMIT PREPARED 'sale'");
            assertThat(office.getDatabase().getReport().auditRequested()).isTrue();
        }
    }
}
