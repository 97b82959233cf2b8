package dev.slicerelay.system.upgrade;

import static dev.slicerelay.system.upgrade.MixedFleet.Program.CURRENT;
import static dev.slicerelay.system.upgrade.MixedFleet.Program.PREVIOUS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.OptionalPrograms;
import dev.slicerelay.system.upgrade.MixedFleet.Program;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.RelayProcess;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Credentials, pauses and rules on a source that the previous release has installed, and across the raise of its format. */
class ControlUpgradeTest {
    private static final String RULES = "offices: branch\nrules: [{table: customer, office_column: branch_id}]\n";
    private static final List<String> CONTROL_TABLES = List.of(
            "security", "tls_identity", "credential", "revocation", "pause_command", "office_pause", "installation");

    @RegisterExtension
    @Order(1)
    final ClusterFixture fixture = new ClusterFixture();

    @RegisterExtension
    @Order(2)
    final MixedFleet fleet = new MixedFleet(fixture.getCluster());

    private final Database source = fixture.getSource();
    private final Path tokenDirectory = fixture.getCluster().getDirectory().resolve("tokens");

    @BeforeEach
    void installPreviousRelease() {
        source.execute("""
                CREATE TABLE branch (id int PRIMARY KEY, city text); INSERT INTO branch SELECT n, 'City ' || n FROM generate_series(1, 4) n;
                CREATE TABLE customer (id int PRIMARY KEY, branch_id int, name text); INSERT INTO customer SELECT id, id, 'first' FROM branch""");
        fleet.runInit(PREVIOUS, RULES).requireSuccess();
        createToken(PREVIOUS, "1");
    }

    @Test
    void commandsWorkOnThePreviousFormatAndSurviveTheRaise() {
        fleet.allowWarning("revoked");
        RelayProcess relay = fleet.startRelay(CURRENT);
        List.of("2", "3", "4").forEach(id -> createToken(CURRENT, id));
        OfficeProcess rotated = startOffice("1");
        OfficeProcess replaced = startOffice("2");
        OfficeProcess closed = startOffice("3");
        OfficeProcess revoked = startOffice("4");
        Token firstToken = Token.readFile(rotated.getTokenFile());
        runCommand(CURRENT, "wait", "--all");

        runCommand(CURRENT, "token", "revoke", "--office", "4");
        assertThat(revoked.awaitExit()).isOne();
        runCommand(CURRENT, "certificate", "rotate");
        runCommand(CURRENT, "token", "rotate", "--all");
        String password = runCommand(CURRENT, "console-password", "--rotate");
        await().atMost(ClusterFixture.TIMEOUT)
                .until(() -> !listTokenFields("rotationPending").contains("true"));
        runCommand(CURRENT, "certificate", "retire");
        source.execute("""
                BEGIN; DELETE FROM branch WHERE id IN (2, 3); INSERT INTO branch VALUES (2, 'Other');
                UPDATE customer SET name = 'second'; COMMIT""");
        awaitNames(rotated, "second");
        awaitNames(closed);
        await().atMost(ClusterFixture.TIMEOUT)
                .untilAsserted(
                        () -> assertThat(listTokenFields("officeExists")).containsExactly("true", "true", "false"));
        assertThat(Token.readFile(rotated.getTokenFile()).secret()).isNotEqualTo(firstToken.secret());
        assertThat(runCommand(PREVIOUS, "console-password")).isEqualTo(password);

        replaced.stop();
        fleet.restartNode(relay, PREVIOUS);
        source.execute("UPDATE customer SET name = 'third'");
        awaitNames(rotated, "third");
        fleet.restartNode(relay, CURRENT);
        replaced.start();
        JsonNode tokens = fixture.readJson("token", "list");
        fleet.runInit(CURRENT, RULES).requireSuccess();

        assertThat(fixture.readJson("token", "list").findValues("id")).isEqualTo(tokens.findValues("id"));
        assertThat(listTokenFields("paused")).containsExactly("false", "true", "false");
        assertThat(runCommand(CURRENT, "console-password")).isEqualTo(password);
        source.execute("INSERT INTO branch VALUES (3, 'Other'); UPDATE customer SET name = 'fourth'");
        awaitNames(rotated, "fourth");
        awaitNames(replaced, "first");
        awaitNames(closed);
        runCommand(CURRENT, "token", "reinstate", "--office", "2");
        awaitNames(replaced, "fourth");
        createToken(CURRENT, "4");
        assertThat(listTokenFields("id")).containsExactly("1", "2", "3", "5");
    }

    @Test
    void officeThatWasRevokedBeforeTheRaiseExits() {
        fleet.allowWarning("revoked");
        fleet.startRelay(CURRENT);
        OfficeProcess office = startOffice("1");
        runCommand(CURRENT, "wait", "--all");
        office.stop();
        runCommand(PREVIOUS, "token", "revoke", "--office", "1");
        fleet.runInit(CURRENT, RULES).requireSuccess();

        office.start();

        assertThat(office.awaitExit()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsWhatThePreviousReleaseSaved(boolean isRaisedFirst) {
        fleet.allowWarning("has lost the rules");
        backUpControlTables();
        RelayProcess relay = fleet.startRelay(PREVIOUS);
        fleet.runInit(PREVIOUS, RULES + "tables: {customer: {exclude_columns: [name]}}")
                .requireSuccess();
        runCommand(PREVIOUS, "token", "revoke", "--office", "1");
        String fingerprint = runCommand(PREVIOUS, "certificate", "rotate");
        createToken(PREVIOUS, "2");
        OfficeProcess office = startOffice("2");
        runCommand(PREVIOUS, "wait", "--office", "2");
        runCommand(PREVIOUS, "pause", "--office", "2");
        office.stop();
        relay.stop();
        restoreControlTables();
        if (isRaisedFirst) {
            fleet.runInit(CURRENT, RULES).requireSuccess();
        }

        fleet.restartNode(relay, CURRENT);

        await().atMost(ClusterFixture.TIMEOUT)
                .untilAsserted(() ->
                        assertThat(fleet.runCommand(CURRENT, "status").stdout()).contains("has lost the rules"));
        assertThat(listTokenFields("office")).containsExactly("2");
        assertThat(fingerprint).contains(Token.readFile(office.getTokenFile()).fingerprint());
        assertThat(runCommand(CURRENT, "certificate", "show"))
                .contains(Token.readFile(office.getTokenFile()).fingerprint());
        assertThat(source.queryRows("SELECT office_id FROM slicerelay.office_pause WHERE paused"))
                .containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostTokenIsPausedBecauseItsIdMayHavePassedToAnotherBranch(boolean isRaisedFirst) {
        fleet.allowWarning("revoked|accept-history|Capture is blocked");
        createToken(PREVIOUS, "2");
        backUpControlTables();
        RelayProcess relay = fleet.startRelay(isRaisedFirst ? PREVIOUS : CURRENT);
        source.execute("UPDATE branch SET city = 'Other' WHERE id = 1");
        runCommand(PREVIOUS, "token", "revoke", "--office", "1");
        createToken(PREVIOUS, "1");
        OfficeProcess office = startOffice("1");
        runCommand(CURRENT, "wait", "--office", "1");
        office.stop();
        relay.stop();
        source.execute("UPDATE branch SET city = 'City 1' WHERE id = 1");
        restoreControlTables();
        if (isRaisedFirst) {
            fleet.runInit(CURRENT, RULES).requireSuccess();
        }

        fleet.restartNode(relay, CURRENT);

        await().atMost(ClusterFixture.TIMEOUT)
                .untilAsserted(() -> assertThat(fixture.readJson("token", "list"))
                        .map(token -> token.path("office").asText() + " paused: " + token.path("paused"))
                        .containsExactlyInAnyOrder("1 paused: true", "2 paused: false"));
        runCommand(CURRENT, "accept-history");
        runCommand(CURRENT, "token", "reinstate", "--office", "1");
        source.execute("UPDATE customer SET name = 'second'");
        office.start();
        awaitNames(office, "second");
    }

    @Test
    @Tag("optional")
    void relayReturnsItsLogToADumpOfThePreviousFormat(@TempDir Path directory) {
        fleet.allowWarning(
                "revoked|accept-history|Capture is blocked|Cannot read the credentials|" + FaultWarnings.LOST_DATABASE);
        List.of("2", "3").forEach(id -> createToken(PREVIOUS, id));
        String dumpFile = directory.resolve("source.dump").toString();
        OptionalPrograms.runClientProgram(source, "pg_dump", "--format=custom", "--file=" + dumpFile)
                .requireSuccess();
        fleet.runInit(CURRENT, RULES).requireSuccess();
        runCommand(CURRENT, "token", "revoke", "--office", "1");
        RelayProcess relay = fleet.startRelay(CURRENT);
        OfficeProcess paused = startOffice("2");
        OfficeProcess active = startOffice("3");
        runCommand(CURRENT, "wait", "--office", "2", "--office", "3");
        runCommand(CURRENT, "pause", "--office", "2");
        relay.stop();

        // It reports that it cannot drop the schema, which has the tables of format 7.
        OptionalPrograms.runClientProgram(source, "pg_restore", "--clean", "--if-exists", dumpFile);
        relay.start();
        await().atMost(ClusterFixture.TIMEOUT)
                .untilAsserted(() -> assertThat(listTokenFields("office")).containsExactly("2", "3"));
        runCommand(CURRENT, "accept-history");
        source.execute("UPDATE customer SET name = 'format 6'");
        awaitNames(active, "format 6");
        fleet.runInit(CURRENT, RULES).requireSuccess();
        source.execute("UPDATE customer SET name = 'format 7'");

        awaitNames(active, "format 7");
        awaitNames(paused, "first");
        assertThat(listTokenFields("office")).containsExactly("2", "3");
    }

    private void backUpControlTables() {
        CONTROL_TABLES.forEach(
                table -> source.execute("CREATE TABLE backup_" + table + " AS TABLE slicerelay." + table));
    }

    /** Also starts another history, as a restore does. */
    private void restoreControlTables() {
        CONTROL_TABLES.forEach(table -> source.execute("SET session_replication_role = replica; DELETE FROM slicerelay."
                + table + "; INSERT INTO slicerelay." + table + " OVERRIDING SYSTEM VALUE TABLE backup_" + table));
        source.execute("UPDATE slicerelay.epoch SET id = id # 1; UPDATE slicerelay.horizon SET epoch = epoch # 1");
    }

    private List<String> listTokenFields(String name) {
        return fixture.readJson("token", "list").findValuesAsText(name);
    }

    private static void awaitNames(OfficeProcess office, String... names) {
        await().atMost(ClusterFixture.TIMEOUT)
                .untilAsserted(() -> assertThat(office.getDatabase().queryRows("SELECT name FROM customer"))
                        .containsExactly(names));
    }

    private OfficeProcess startOffice(String officeId) {
        return fleet.startOffice(CURRENT, officeId, DatabaseKind.SQLITE, tokenDirectory.resolve(officeId + ".token"));
    }

    private void createToken(Program program, String officeId) {
        runCommand(program, "token", "create", "--office", officeId, "--output-dir", tokenDirectory.toString());
    }

    private String runCommand(Program program, String... arguments) {
        return fleet.runCommand(program, arguments).requireSuccess();
    }
}
