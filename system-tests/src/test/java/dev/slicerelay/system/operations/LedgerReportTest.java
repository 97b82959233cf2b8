package dev.slicerelay.system.operations;

import static dev.slicerelay.system.RestoreFixture.RULES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.RestoreFixture;
import dev.slicerelay.system.RestoreFixture.BackupKind;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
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

    @Test
    void exceptionsFollowRenamedTableWhoseNameIsReused() {
        source.execute("CREATE TABLE unit (id int PRIMARY KEY); INSERT INTO unit VALUES (9)");
        OfficeProcess paused =
                fixture.startCluster(DatabaseKind.SQLITE, RULES + "  - {table: unit, all_offices: true}\n");
        List<OfficeProcess> online = List.of(cluster.startOffice("2", DatabaseKind.SQLITE));
        parkCustomer(paused);
        cluster.runHelperCommand("pause", "--office", "1").requireSuccess();

        source.execute("ALTER TABLE customer RENAME TO client");
        cluster.waitForOffices(online);
        assertParkedIn("client");

        base.installRules(RULES.replace("customer", "client") + "  - {table: unit, all_offices: true}\n");
        source.execute("ALTER TABLE unit RENAME TO customer");
        cluster.waitForOffices(online);
        // The new session knows only the hash of the office's schema.
        String listQuery = "SELECT list_id FROM slicerelay.exception_page WHERE office_id = '1'";
        List<String> listIds = source.queryRows(listQuery);
        paused.restart();
        Polling.waitUntil(
                "a new list",
                ClusterFixture.TIMEOUT,
                () -> !source.queryRows(listQuery).equals(listIds));
        assertParkedIn("client");
        assertThat(explainCustomer("9")).isEqualTo("delivered");

        cluster.runHelperCommand("resume", "--all").requireSuccess();
        cluster.waitForOffices(List.of(paused));
        assertParkedIn("client");
    }

    @Test
    void ledgerAddsExceptionsBeforeItComparesRowCounts() {
        source.execute("CREATE TABLE unit AS SELECT 1 AS id");
        OfficeProcess missing =
                fixture.startCluster(DatabaseKind.SQLITE, RULES + "  - {table: unit, all_offices: true}\n");
        OfficeProcess extra = cluster.startOffice("2", DatabaseKind.SQLITE);
        base.awaitExactSlices();
        parkCustomer(missing);
        extra.getDatabase()
                .execute("CREATE TRIGGER refuse BEFORE DELETE ON customer BEGIN SELECT raise(ABORT, 'refused'); END");
        source.execute("DELETE FROM customer WHERE id = 4; INSERT INTO branch VALUES (3)");
        cluster.waitForOffices(List.of(missing, extra));
        cluster.runHelperCommand("pause", "--office", "1", "2").requireSuccess();
        List<OfficeProcess> online = List.of(cluster.startOffice("3", DatabaseKind.SQLITE));
        cluster.waitForOffices(online);

        assertThat(cluster.runHelperCommand("ledger", "--office", "2").stdout()).contains("Office 2 holds");

        base.installRules(RULES, "--allow-removal");
        cluster.waitForOffices(online);
        assertThat(cluster.runHelperCommand("ledger", "--office", "1").stderr()).contains("has not applied a change");
    }

    @Test
    void officeRepeatsListThatTheSourceHasLost() {
        base.allowWarning(FaultWarnings.UNPUBLISHED_STATE);
        parkCustomer(fixture.startCluster(DatabaseKind.SQLITE, RULES));

        // As after a failover to a standby that has every horizon, but not the list.
        source.execute("DELETE FROM slicerelay.exception_page");
        source.execute("SELECT pg_terminate_backend(backend_pid) FROM slicerelay.relay_state");

        base.awaitExceptions("parked customer 9");
    }

    @Test
    void incompleteExceptionListGivesNoAnswer() {
        OfficeProcess office = fixture.startCluster(DatabaseKind.SQLITE, RULES);
        parkCustomer(office);
        office.stop();
        Polling.waitUntil(
                "the office is disconnected",
                ClusterFixture.TIMEOUT,
                () -> !base.readJson("status").at("/offices/0/connected").asBoolean());
        // As if the office had stopped between its acknowledgement and its list.
        source.execute("UPDATE slicerelay.exception_page SET entries = '[]'");

        assertThat(explainCustomer("9")).isEqualTo("unknown");
        assertLedgerFails("has not reported all");
    }

    @Test
    void explainAnswersWhileLongExceptionListKeepsChanging() {
        OfficeProcess office = fixture.startCluster(DatabaseKind.SQLITE, RULES);
        parkCustomer(office);
        source.execute("INSERT INTO customer SELECT id, 1, 'Ada' FROM generate_series(10, 1200) id");
        cluster.waitForOffices(List.of(office));
        AtomicBoolean isStopped = new AtomicBoolean();
        CompletableFuture<Void> writer = CompletableFuture.runAsync(
                () -> {
                    while (!isStopped.get()) {
                        source.execute(
                                "INSERT INTO customer SELECT max(id) + 1, 1, 'Ada' FROM customer, pg_sleep(0.01)");
                    }
                },
                Thread.ofPlatform()::start);
        try {
            Polling.waitUntil(
                    "the office refuses more rows",
                    ClusterFixture.TIMEOUT,
                    () -> base.readJson("status").at("/offices/0/parkedCount").asLong() > 1200);

            assertThat(explainCustomer("1")).isEqualTo("delivered");
            assertThat(explainCustomer("4")).isEqualTo("absent");
            assertThat(explainCustomer("1201")).isEqualTo("parked");
        } finally {
            isStopped.set(true);
            writer.join();
        }
    }

    @Test
    void truncatedKeyOfExceptionGivesNoAnswer() {
        base.allowWarning("[Pp]arked");
        source.execute("CREATE TABLE page (url text PRIMARY KEY)");
        OfficeProcess office =
                fixture.startCluster(DatabaseKind.SQLITE, RULES + "  - {table: page, all_offices: true}\n");
        office.getDatabase()
                .execute("CREATE TRIGGER refuse BEFORE INSERT ON page BEGIN SELECT raise(ABORT, 'refused'); END");
        source.execute("INSERT INTO page VALUES (repeat('x', 3001))");
        cluster.waitForOffices(List.of(office));

        assertThat(explainRow("page", "x".repeat(3001))).isEqualTo("unknown");
        assertThat(cluster.runHelperCommand("ledger", "--office", "1", "--table", "page")
                        .stderr())
                .contains("exceeds 3000 characters");
    }

    private void parkCustomer(OfficeProcess office) {
        base.allowWarning("[Pp]arked");
        office.getDatabase().execute("CREATE UNIQUE INDEX by_name ON customer (name)");
        source.execute("INSERT INTO customer VALUES (9, 1, 'Ada')");
        base.awaitExceptions("parked customer 9");
        cluster.waitForOffices(List.of(office));
    }

    private void assertParkedIn(String table) {
        assertThat(explainRow(table, "9")).isEqualTo("parked");
        assertThat(base.readJson("ledger", "--office", "1", "--table", table))
                .map(JsonNode::asText)
                .containsExactlyInAnyOrder("1", "2", "3");
        assertThat(base.readJson("ledger", "--office", "1").path("tables"))
                .filteredOn(counts -> counts.path("parkedCount").asLong() > 0)
                .map(counts -> counts.path("table").asText() + " " + counts.path("rowCount"))
                .containsExactly(table + " 3");
    }

    private String explainCustomer(String key) {
        return explainRow("customer", key);
    }

    private String explainRow(String table, String key) {
        return base.readJson("explain", "--office", "1", "--table", table, "--key", key)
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
