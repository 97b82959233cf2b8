package dev.slicerelay.system.recovery;

import static dev.slicerelay.system.ShopSchema.readNames;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.RelayProcess;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A restored source is never taken for the original, and a restarted one always is. */
class SourceRestoreTest {
    private static final String ACCEPT_COMMAND = "accept-history";

    @AutoClose
    private final PostgresServer server = PostgresServer.start();

    private final Database source = server.createDatabase("source");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(source);

    private final LocalCluster cluster = fixture.getCluster();
    private RelayProcess relay;
    private OfficeProcess office;

    @BeforeEach
    void startCluster() {
        fixture.allowWarning(FaultWarnings.LOST_DATABASE);
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        ShopSchema.install(fixture);
        relay = cluster.startRelay();
        office = cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
    }

    @Test
    void crashAndRestartNeedNoOperator() throws SQLException {
        fixture.observeOffice(office);
        try (Connection _ = fixture.beginTransaction("UPDATE customer SET name = 'uncommitted' WHERE id = 7")) {
            fixture.commitSql("UPDATE customer SET name = 'before' WHERE id = 1");
            server.crash();
        }
        server.restart();
        fixture.commitSql("UPDATE customer SET name = 'after' WHERE id = 2");

        fixture.awaitExactSlices();
        assertThat(readNames(office, "customer")).containsExactly("before", "after", "Gus");
    }

    @Test
    void physicalRestoreIsDetectedAfterCountersPassTheirOldValues() {
        Path backup = server.getDataDirectory().resolveSibling("backup");
        server.stop();
        FileTrees.copyTree(server.getDataDirectory(), backup);
        server.restart();
        deliverChangeAfterBackup();
        String countersPassed = "SELECT 1 FROM slicerelay.horizon WHERE number > "
                + source.queryLong("SELECT max(number) FROM slicerelay.horizon")
                + " AND txid_current() > " + source.queryLong("SELECT txid_current()");

        server.crash();
        FileTrees.copyTree(backup, server.getDataDirectory());
        server.restart();
        Polling.waitUntil("the counters pass their old values", ClusterFixture.TIMEOUT, () -> {
            source.execute("UPDATE price SET amount = amount + 1");
            return !source.queryRows(countersPassed).isEmpty();
        });

        assertOfficeChangesOnlyAfterAcceptance();
    }

    /** The embedded PostgreSQL has no pg_dump. A template copy also has the same rows in another database. */
    @Test
    void restoreIntoAnotherDatabaseIsDetected() {
        // The relay may reconnect between the drop and the rename.
        fixture.allowWarning("database \"source\" does not exist");
        Database administration = server.getDatabase("postgres");
        relay.stop();
        administration.execute("CREATE DATABASE backup TEMPLATE source");
        relay.start();
        deliverChangeAfterBackup();

        administration.execute("DROP DATABASE source WITH (FORCE)");
        administration.execute("ALTER DATABASE backup RENAME TO source");
        Polling.waitUntil(
                "the blocked relay has published the office's session",
                ClusterFixture.TIMEOUT,
                () -> fixture.readJson("status", "--office", "1")
                        .at("/offices/0/connected")
                        .asBoolean());
        cluster.runCommand("status").requireSuccess();
        assertThat(office.readLog()).doesNotContain("list of exceptions");

        assertOfficeChangesOnlyAfterAcceptance();
    }

    private void deliverChangeAfterBackup() {
        source.execute("UPDATE customer SET name = 'old history' WHERE id = 1");
        source.execute("INSERT INTO sale (id, customer_id) VALUES (73, 7), (32, 3); DELETE FROM sale WHERE id = 71");
        fixture.awaitExactSlices();
    }

    private void assertOfficeChangesOnlyAfterAcceptance() {
        fixture.allowWarning(ACCEPT_COMMAND);
        source.execute("UPDATE customer SET name = 'new history' WHERE id = 2");
        Polling.waitUntil(
                "status names " + ACCEPT_COMMAND,
                ClusterFixture.TIMEOUT,
                () -> cluster.runCommand("status").stdout().contains(ACCEPT_COMMAND));
        assertThat(cluster.runCommand("wait", "--office", "1", "--timeout", "3s")
                        .exitStatus())
                .isNotZero();
        assertThat(cluster.runCommand(ACCEPT_COMMAND, "--dry-run").requireSuccess())
                .containsIgnoringWhitespaces(
                        "Office 1: 3 rows", "customer 1 changed", "sale 73 extra", "not connected: 2, 3");
        assertThat(fixture.readJson(ACCEPT_COMMAND, "--dry-run", "--office", "1")
                        .findValuesAsText("key"))
                .containsExactly("1", "2", "73");
        assertThat(readNames(office, "customer")).containsExactly("old history", "Ben", "Gus");

        cluster.runCommand(ACCEPT_COMMAND).requireSuccess();

        fixture.awaitExactSlices();
        assertThat(readNames(office, "customer")).containsExactly("Ada", "new history", "Gus");
    }
}
