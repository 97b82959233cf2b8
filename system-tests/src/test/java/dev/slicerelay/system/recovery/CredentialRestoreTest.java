package dev.slicerelay.system.recovery;

import static dev.slicerelay.system.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.protocol.Token;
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
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.RelayProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Relays keep the credential changes that a failover or a restore takes from the source. */
class CredentialRestoreTest {
    private static final String LOST_RULES = "has lost the rules";

    @AutoClose
    private final PostgresServer server = PostgresServer.start();

    private final Database source = server.createDatabase("source");
    private final Path backup = server.getDataDirectory().resolveSibling("backup");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(source);

    private final LocalCluster cluster = fixture.getCluster();

    @BeforeEach
    void installSchema() {
        ShopSchema.install(fixture);
    }

    @Test
    void revocationIsReadFromPrimaryAndSurvivesPromotionOfStandbyThatLacksIt() {
        fixture.allowWarning("standby|primary");
        try (PostgresServer standby = server.startStandby()) {
            standby.awaitReplay(server);
            standby.stopReplication();
            RelayProcess relay = cluster.startRelay(new Database("jdbc:postgresql://127.0.0.1:" + standby.getPort()
                    + ",127.0.0.1:" + server.getPort() + "/source?user=postgres"));
            OfficeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
            fixture.awaitExactSlices();
            fixture.allowWarningFromNow("revoked|" + FaultWarnings.LOST_RELAY, office, relay);
            runCommand("token", "revoke", "--office", "1");
            assertThat(office.awaitExit()).isOne();

            relay.kill();
            allowRestoreWarnings();
            server.crash();
            standby.promote();
            Database promoted = standby.getDatabase("source");
            promoted.execute("UPDATE customer SET name = 'after the revocation'");
            relay.start();
            office.start();

            assertThat(office.awaitExit()).isOne();
            assertThat(office.getDatabase().queryRows("SELECT name FROM customer"))
                    .containsOnly("Ada", "Ben", "Gus");
            Polling.waitUntil(
                    "the revocation at the new primary",
                    TIMEOUT,
                    () -> promoted.queryLong("SELECT count(*) FROM slicerelay.control_entry WHERE kind = 'token'")
                            == 2);
            relay.kill();
        }
    }

    @Test
    void relayReturnsRotationsAndNewTokensButNoRevokedToken() {
        createBackup();
        RelayProcess relay = cluster.startRelay();
        OfficeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
        runCommand("token", "create", "--office", "2");
        runCommand("token", "create", "--office", "3");
        runCommand("token", "revoke", "--id", "2");
        String password = runCommand("console-password", "--rotate");
        Token rotatedToken = rotateCredentials(office);

        relay.kill();
        restoreBackup();
        runCommand("token", "revoke", "--office", "3");
        relay.start();
        awaitReturnedEntries();
        runCommand("accept-history");

        assertThat(runCommand("certificate", "show")).contains(rotatedToken.fingerprint());
        assertThat(runCommand("console-password")).isEqualTo(password);
        assertThat(fixture.readJson("token", "list"))
                .map(token ->
                        token.path("office").asText() + " " + (token.path("id").asInt() > 3))
                .containsExactly("1 false", "2 true");
        relay.kill();
        FileTrees.deleteTree(relay.getDataDirectory());
        relay.start();
        source.execute("UPDATE customer SET name = 'new history'");
        fixture.awaitExactSlices();
        assertThat(Token.readFile(office.getTokenFile())).isEqualTo(rotatedToken);
    }

    @Test
    void officeOutlastsRelayThatMissedItsLostRotation() {
        createBackup();
        RelayProcess informed = cluster.startRelay();
        RelayProcess uninformed = cluster.startRelay();
        uninformed.kill();
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        OfficeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
        source.execute("UPDATE customer SET name = 'lost history'");
        rotateToken(office);
        informed.kill();
        restoreBackup();

        uninformed.start();
        Polling.waitUntil("the refusal", TIMEOUT, () -> office.readLog().contains("the token is unknown"));

        assertThat(office.readLog()).doesNotContain("revoked");
        informed.start();
        awaitReturnedEntries();
        runCommand("accept-history");
        fixture.awaitExactSlices();
    }

    @Test
    void officeOutlastsRestoreThatLosesOnlyItsRotation() {
        RelayProcess informed = cluster.startRelay();
        RelayProcess uninformed = cluster.startRelay();
        fixture.allowWarning(FaultWarnings.LOST_RELAY + "|the token is unknown");
        OfficeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        uninformed.kill();
        source.execute("CREATE TABLE backup AS TABLE slicerelay.control_entry");
        rotateToken(office);
        informed.kill();
        source.execute("TRUNCATE slicerelay.control_entry; INSERT INTO slicerelay.control_entry TABLE backup");

        uninformed.start();
        Polling.waitUntil("the refusal", TIMEOUT, () -> office.readLog().contains("the token is unknown"));

        informed.start();
        source.execute("UPDATE customer SET name = 'after the restore'");
        fixture.awaitExactSlices();
    }

    @Test
    void lostExclusionStopsDeliveriesUntilInit(@TempDir Path directory) throws IOException {
        createBackup();
        RelayProcess relay = cluster.startRelay();
        String rulesFile = Files.writeString(
                        directory.resolve("rules.yaml"),
                        Queries.loadResource(ShopSchema.class, "shop.yaml")
                                .replace(
                                        "customer, office_column: branch_id",
                                        "customer, office_column: branch_id, where: id <> 2"))
                .toString();
        runCommand("init", "--rules", rulesFile);
        OfficeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
        cluster.waitForOffices(List.of(office));
        allowRestoreWarnings();
        relay.kill();
        restoreBackup();
        fixture.allowWarningFromNow(LOST_RULES, relay);
        runCommand("accept-history");
        source.execute("UPDATE customer SET name = 'new history' WHERE id = 1");

        relay.start();
        Polling.waitUntil(
                "the refusal or a delivery",
                TIMEOUT,
                () -> listCustomerNames(office).contains("new history")
                        || cluster.runHelperCommand("status").stdout().contains(LOST_RULES));
        assertThat(listCustomerNames(office)).containsOnly("Ada", "Gus");

        runCommand("init", "--rules", rulesFile);
        cluster.waitForOffices(List.of(office));
        assertThat(listCustomerNames(office)).containsOnly("new history", "Gus");
    }

    @Test
    void newInstallationRestoresNothing() {
        createBackup();
        cluster.startRelay();
        OfficeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
        Token firstToken = Token.readFile(office.getTokenFile());
        String password = runCommand("console-password");
        Token rotatedToken = rotateCredentials(office);
        office.stop();
        restoreBackup();
        awaitReturnedEntries();

        runCommand("accept-history", "--new-installation");
        cluster.createAllTokens();
        OfficeProcess stagingOffice = cluster.startOffice("2", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        fixture.allowWarningFromNow("wrong relay identity", office);
        office.start();

        Polling.waitUntil(
                "a refusal of the relay", TIMEOUT, () -> office.readLog().contains("wrong relay identity"));
        Token stagingToken = Token.readFile(stagingOffice.getTokenFile());
        assertThat(stagingToken.installationId()).isNotEqualTo(firstToken.installationId());
        assertThat(stagingToken.fingerprint()).isNotIn(firstToken.fingerprint(), rotatedToken.fingerprint());
        assertThat(runCommand("console-password")).isNotEqualTo(password);
        assertThat(fixture.readJson("token", "list")).hasSize(3);
        assertThat(source.queryLong("SELECT count(*) FROM slicerelay.control_entry WHERE kind = 'certificate'"))
                .isOne();
    }

    @Test
    void commandsWorkAfterRestoreOfRetiredCertificate() {
        createBackup();
        cluster.startRelay();
        OfficeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
        Token rotatedToken = rotateCredentials(office);
        runCommand("certificate", "retire", "--force");
        // The relay has read the retirement once it has admitted a later connection.
        office.restart();
        fixture.awaitExactSlices();

        restoreBackup();
        awaitReturnedEntries();

        assertThat(runCommand("certificate", "show")).contains(rotatedToken.fingerprint());
        assertThat(source.queryLong("SELECT count(*) FROM slicerelay.control_entry WHERE kind = 'certificate'"))
                .isOne();
        runCommand("accept-history");
        fixture.awaitExactSlices();
    }

    @Test
    void revocationEndsTokenOfBranchThatTheRestoreLost() {
        createBackup();
        cluster.startRelay();
        source.execute("INSERT INTO branch VALUES (9)");
        runCommand("token", "create", "--office", "2");
        OfficeProcess office = cluster.startOffice("9", DatabaseKind.SQLITE);
        cluster.waitForOffices(cluster.getOffices());
        office.stop();
        restoreBackup();
        awaitReturnedEntries();

        assertThat(runCommand("token", "revoke", "--office", "9")).contains("Revoked 1 token");
        runCommand("accept-history");

        assertThat(fixture.readJson("token", "list"))
                .map(token -> token.path("office").asText())
                .containsExactly("1", "2", "3", "2");
    }

    @Test
    void tokenOfNewBranchIsPausedIfRestoreReturnsItsIdToTheEarlierBranch() {
        source.execute("ALTER TABLE branch ADD city text; UPDATE branch SET city = 'City ' || id");
        cluster.startRelay();
        cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        allowRestoreWarnings();
        createBackup();
        source.execute("DELETE FROM branch WHERE id = 3; INSERT INTO branch VALUES (3, 'Hull')");
        runCommand("token", "create", "--office", "3");
        // The relay has read every earlier change of the tokens once it accepts a later token.
        source.execute("INSERT INTO branch VALUES (9)");
        fixture.awaitExactSlices();
        OfficeProcess office = cluster.startOffice("9", DatabaseKind.SQLITE);
        cluster.waitForOffices(cluster.getOffices());
        office.stop();
        restoreBackup();
        awaitReturnedEntries();

        runCommand("accept-history");

        assertThat(fixture.readJson("token", "list"))
                .filteredOn(token -> token.path("office").asText().equals("3"))
                .map(token -> token.path("paused").asBoolean())
                .containsExactly(false, true);
    }

    @Test
    void tokenOfNewBranchWaitsIfRestoreUndoesTheUpdateThatGaveItTheId() {
        source.execute("ALTER TABLE branch ADD city text; UPDATE branch SET city = 'City ' || id");
        cluster.startRelay();
        OfficeProcess other = cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        source.execute("INSERT INTO branch VALUES (9, 'Leeds'); UPDATE customer SET branch_id = 9 WHERE name = 'Ada'");
        fixture.awaitExactSlices();
        allowRestoreWarnings();
        createBackup();
        source.execute("""
                BEGIN; UPDATE branch SET city = 'Hull' WHERE id = 9;
                UPDATE customer SET branch_id = CASE name WHEN 'Ben' THEN 9 ELSE 1 END WHERE name IN ('Ada', 'Ben'); COMMIT""");
        OfficeProcess hull = cluster.startOffice("9", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        restoreBackup();
        awaitReturnedEntries();

        runCommand("accept-history");
        cluster.waitForOffices(List.of(other));

        assertThat(cluster.runHelperCommand("wait", "--office", "9", "--timeout", "2s")
                        .exitStatus())
                .isOne();
        assertThat(listCustomerNames(hull)).containsExactly("Ben");
        assertThat(cluster.runHelperCommand("status").stdout()).contains("token reinstate --office 9");
        source.execute(
                "UPDATE branch SET city = 'Hull' WHERE id = 9; UPDATE customer SET branch_id = 1 WHERE name = 'Ada'");
        runCommand("token", "reinstate", "--office", "9");
        fixture.awaitExactSlices();
    }

    @Test
    void lostTokenServesOnlyItsOwnBranch() throws IOException {
        source.execute("ALTER TABLE branch ADD city text; INSERT INTO branch VALUES (9, 'Lyon')");
        RelayProcess relay = cluster.startRelay();
        OfficeProcess other = cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        other.stop();
        allowRestoreWarnings();
        createBackup();
        OfficeProcess office = cluster.startOffice("9", DatabaseKind.SQLITE);
        cluster.waitForOffices(List.of(office));
        office.stop();
        for (String suffix : List.of("", "-wal", "-shm")) {
            Files.deleteIfExists(Path.of(office.getDatabase().getTarget() + suffix));
        }
        restoreBackup();
        awaitReturnedEntries();

        source.execute("UPDATE customer SET branch_id = 9, name = 'of Lyon' WHERE name = 'Ada'");
        office.start();
        Polling.waitUntil(
                "the first load", TIMEOUT, () -> listCustomerNames(office).contains("of Lyon"));
        fixture.allowWarningFromNow("the office was removed or added", office, relay);
        source.execute("""
                SET session_replication_role = replica; DELETE FROM branch WHERE id = 9; INSERT INTO branch VALUES (9, 'Oslo');
                UPDATE customer SET name = 'of Oslo' WHERE branch_id = 9""");

        Polling.waitUntil(
                "the refusal or a delivery",
                TIMEOUT,
                () -> cluster.runHelperCommand("status").stdout().contains("token suspend --office 9")
                        || listCustomerNames(office).contains("of Oslo"));
        assertThat(runCommand("accept-history", "--dry-run", "--office", "9")).contains("customer", "changed");
        assertThat(listCustomerNames(office)).contains("of Lyon").doesNotContain("of Oslo");
        runCommand("token", "suspend", "--office", "9");
        Polling.waitUntil(
                "the suspension", TIMEOUT, () -> listCustomerNames(office).isEmpty());
    }

    private static List<String> listCustomerNames(OfficeProcess office) {
        Database database = office.getDatabase();
        return database.queryLong("SELECT count(*) FROM sqlite_schema WHERE name = 'customer'") == 0
                ? List.of()
                : database.queryRows("SELECT name FROM customer");
    }

    /** Returns the office's new token, which the relay has read back from the source. */
    private Token rotateCredentials(OfficeProcess office) {
        fixture.allowWarningFromNow(FaultWarnings.LOST_RELAY, office);
        runCommand("certificate", "rotate");
        return rotateToken(office);
    }

    private Token rotateToken(OfficeProcess office) {
        runCommand("token", "rotate", "--all");
        Polling.waitUntil(
                "the rotation",
                TIMEOUT,
                () -> !fixture.readJson("token", "list")
                        .path(0)
                        .path("rotationPending")
                        .asBoolean());
        fixture.awaitExactSlices();
        return Token.readFile(office.getTokenFile());
    }

    private void awaitReturnedEntries() {
        Polling.waitUntil(
                "a relay has returned the lost entries",
                TIMEOUT,
                () -> cluster.getRelays().stream()
                        .anyMatch(relay -> relay.readLog().contains("that the source had lost")));
    }

    private void createBackup() {
        server.stop();
        FileTrees.copyTree(server.getDataDirectory(), backup);
        server.restart();
    }

    private void allowRestoreWarnings() {
        cluster.getRelays()
                .forEach(relay ->
                        fixture.allowWarningFromNow(FaultWarnings.LOST_DATABASE + "|revoked|accept-history", relay));
        cluster.getOffices()
                .forEach(office -> fixture.allowWarningFromNow(FaultWarnings.LOST_RELAY + "|accept-history", office));
    }

    private void restoreBackup() {
        allowRestoreWarnings();
        server.crash();
        FileTrees.copyTree(backup, server.getDataDirectory());
        server.restart();
    }

    private String runCommand(String... arguments) {
        return cluster.runHelperCommand(arguments).requireSuccess();
    }
}
