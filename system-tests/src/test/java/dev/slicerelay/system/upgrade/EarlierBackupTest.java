package dev.slicerelay.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.Launcher;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.RelayProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What release 0.2.0 has stored: pauses in source format 4, and a relay's saved credentials of version 1. */
class EarlierBackupTest {
    private static final String RULES = "{offices: branch, rules: [{table: customer, office_column: branch_id}]}";

    @AutoClose
    private final PostgresServer server = PostgresServer.start();

    private final Database source = server.createDatabase("source");
    private final Path backup = server.getDataDirectory().resolveSibling("backup");

    @Test
    void keepsPausesAndReturnsSavedCredentials(@TempDir Path directory) throws IOException {
        Path script = Files.createSymbolicLink(directory.resolve("slicerelay"), Releases.buildRelease("6ec41ea4"));
        source.execute("""
                CREATE TABLE branch (id int PRIMARY KEY); INSERT INTO branch VALUES (1), (2), (3);
                CREATE TABLE customer (id int PRIMARY KEY, branch_id int, name text); INSERT INTO customer VALUES (1, 9, 'first')""");
        try (LocalCluster cluster =
                LocalCluster.create(new Launcher(script).withJavaOption("-XX:TieredStopAtLevel=1"), source)) {
            cluster.installRules(RULES);
            cluster.createAllTokens();
            source.execute("INSERT INTO branch VALUES (9)");
            cluster.runCommand("pause", "--all").requireSuccess();
            cluster.runCommand("resume", "--office", "9").requireSuccess();
            server.stop();
            FileTrees.copyTree(server.getDataDirectory(), backup);
            server.restart();
            cluster.runCommand("token", "revoke", "--office", "1").requireSuccess();
            RelayProcess relay = cluster.startRelay();
            OfficeProcess office = cluster.startOffice("9", DatabaseKind.SQLITE);
            cluster.waitForOffices(List.of(office));
            office.stop();
            relay.stop();
            server.crash();
            FileTrees.copyTree(backup, server.getDataDirectory());
            server.restart();

            Files.delete(script);
            Files.createSymbolicLink(script, Launcher.fromSystemProperty().script());
            cluster.installRules(RULES);
            relay.start();
            await().atMost(ClusterFixture.TIMEOUT)
                    .untilAsserted(() -> assertThat(source.queryRows(
                                    "SELECT office_id FROM slicerelay.control_entry WHERE kind = 'token' ORDER BY 1"))
                            .containsExactly("2", "3", "9"));
            cluster.runCommand("accept-history").requireSuccess();
            // Version 1 has no row for the lost token, so nothing proves its branch.
            cluster.runCommand("token", "reinstate", "--office", "9").requireSuccess();
            source.execute("UPDATE customer SET name = 'second'");
            office.start();
            cluster.waitForOffices(List.of(office));

            assertThat(office.getDatabase().queryRows("SELECT name FROM customer"))
                    .containsExactly("second");
            assertThat(source.queryLong("SELECT all_paused::int FROM slicerelay.installation"))
                    .isOne();
            assertThat(source.queryRows("SELECT office_id FROM slicerelay.office_pause WHERE NOT paused"))
                    .containsExactly("9");
        }
    }
}
