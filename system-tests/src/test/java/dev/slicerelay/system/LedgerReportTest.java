package dev.slicerelay.system;

import static dev.slicerelay.system.RestoreFixture.RULES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.RestoreFixture.BackupKind;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code ledger} and {@code explain} describe an office that has another schema or history than the relay. */
class LedgerReportTest {
    @RegisterExtension
    final RestoreFixture fixture = new RestoreFixture();

    private final ClusterFixture base = fixture.getBase();
    private final LocalCluster cluster = base.getCluster();
    private final Database source = base.getSource();

    @Test
    void reportsAccountForMigrationsThatTheOfficeHasMissed() {
        OfficeProcess offline = fixture.startCluster(DatabaseKind.SQLITE, RULES);
        List<OfficeProcess> online = List.of(cluster.startOffice("2", DatabaseKind.SQLITE));
        offline.stop();
        assertThat(explainCustomer("1")).isEqualTo("delivered");

        source.execute("ALTER TABLE customer ADD credit int DEFAULT 500; CREATE TABLE unit AS SELECT 1 AS id");
        base.installRules(RULES + "  - {table: unit, all_offices: true}\n");
        base.awaitExactSlices(online);
        assertThat(explainCustomer("1")).isEqualTo("undelivered");
        assertThat(base.readJson("ledger", "--office", "1").path("rowCount").asLong())
                .isEqualTo(4);

        source.execute("ALTER TABLE customer DROP CONSTRAINT customer_pkey, ADD PRIMARY KEY (name);"
                + " DELETE FROM customer WHERE name = 'Ada'");
        base.awaitExactSlices(online);
        assertThat(explainCustomer("Ada")).isEqualTo("unknown");
        assertLedgerFails("has not applied a change of tables or keys");
    }

    @Test
    void ledgerRefusesOfficeThatStillHoldsRemovedTable() {
        source.execute("CREATE TABLE unit AS SELECT 1 AS id");
        OfficeProcess offline =
                fixture.startCluster(DatabaseKind.SQLITE, RULES + "  - {table: unit, all_offices: true}\n");
        List<OfficeProcess> online = List.of(cluster.startOffice("2", DatabaseKind.SQLITE));
        offline.stop();

        base.installRules(RULES, "--allow-removal");
        base.awaitExactSlices(online);
        CommandResult result = cluster.runHelperCommand("ledger", "--office", "1");
        assertThat(result.exitStatus()).as(result.stdout()).isOne();
        assertThat(result.stderr()).contains("has not applied a change of tables or keys");

        offline.start();
        base.awaitExactSlices();
        assertThat(base.readJson("ledger", "--office", "1").path("rowCount").asLong())
                .isEqualTo(4);
    }

    @Test
    void ledgerRefusesPositionOfAnotherHistory() {
        base.allowWarning(FaultWarnings.FOREIGN_HISTORY);
        OfficeProcess office = fixture.startCluster(DatabaseKind.SQLITE, RULES);
        List<OfficeProcess> other = List.of(cluster.startOffice("2", DatabaseKind.SQLITE));
        base.awaitExactSlices();
        other.getFirst().stop();
        fixture.createBackup(BackupKind.PHYSICAL);
        source.execute("INSERT INTO customer VALUES (9, 1, 'lost')");
        base.awaitExactSlices(List.of(office));
        fixture.restoreBackup(BackupKind.PHYSICAL);
        source.execute("INSERT INTO customer VALUES (50, 1, 'new')");
        fixture.startRelay();
        other.getFirst().start();
        base.awaitExactSlices(other);
        Polling.waitUntil(
                "the office is rejected",
                ClusterFixture.TIMEOUT,
                () -> base.readJson("status", "--office", "1")
                        .at("/offices/0/state")
                        .asText()
                        .equals("foreign_history"));

        assertLedgerFails("another history");
    }

    private String explainCustomer(String key) {
        return base.readJson("explain", "--office", "1", "--table", "customer", "--key", key)
                .path("state")
                .asText();
    }

    private void assertLedgerFails(String expectedMessage) {
        for (CommandResult result : List.of(
                cluster.runHelperCommand("ledger", "--office", "1"),
                cluster.runHelperCommand("ledger", "--office", "1", "--table", "customer"))) {
            assertThat(result.exitStatus()).as(result.stdout()).isOne();
            assertThat(result.stderr()).contains(expectedMessage);
        }
    }
}
