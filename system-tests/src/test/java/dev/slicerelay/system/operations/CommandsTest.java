package dev.slicerelay.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the operator's commands against relay and office processes. */
final class CommandsTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void waitForAllIncludesOfflineOfficesUntilTheyAreCurrentOrRevoked() {
        ShopSchema.install(fixture);
        cluster.startRelay();
        cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        assertOutput(2, "--all and --office exclude each other", "wait", "--all", "--office", "1");
        assertThat(cluster.runCommand("wait", "--all", "--timeout", "1s").exitStatus())
                .isOne();

        CompletableFuture<JsonNode> outcome = CompletableFuture.supplyAsync(
                () -> fixture.readJson("wait", "--all", "--timeout", "2m"), Thread.ofPlatform()::start);
        cluster.startOffice("2", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        assertThat(outcome).isNotDone();
        cluster.runHelperCommand("token", "revoke", "--office", "3");

        assertThat(outcome.join().get("applied")).map(JsonNode::asText).containsExactly("1", "2");
    }

    @Test
    void statusAndWaitFollowNodesThatStop() {
        ShopSchema.install(fixture);
        assertOutput(1, "No office is connected", "wait", "--timeout", "1s");
        RelayProcess relay = cluster.startRelay();
        OfficeProcess first = cluster.startOffice("1", DatabaseKind.SQLITE);
        OfficeProcess second = cluster.startOffice("2", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        assertThat(readStates("offices")).containsExactly("live", "live", "never_connected");

        assertThat(second.stop()).isZero();
        waitForStates("offices", "disconnected", "live", "never_connected");
        assertOutput(0, "Skipped, because not connected: 2, 3", "wait");
        assertOutput(1, "Timed out", "wait", "--office", "02", "--timeout", "1s");
        assertOutput(2, "office '9' is not in table branch", "wait", "--office", "9");
        assertOutput(1, "office 2 is not connected", "verify", "--office", "2");

        fixture.commitSql("UPDATE customer SET branch_id = 3 - branch_id");
        assertOutput(0, "1 office applied", "wait");
        assertThat(cluster.runCommand("ledger", "--office", "2", "--table", "customer")
                        .requireSuccess()
                        .lines())
                .containsExactly("3");

        fixture.allowWarningFromNow(FaultWarnings.LOST_RELAY, first);
        relay.pause();
        waitForStates("relays", "down");
        relay.kill();
        assertOutput(0, "No relay is running", "status");
        assertOutput(1, "needs a ready relay", "ledger", "--office", "1");
        assertThat(readStates("offices")).containsExactly("disconnected", "disconnected", "never_connected");
        assertThat(fixture.readJson("status").at("/offices/0/lagMillis").asLong())
                .isPositive();
    }

    @Test
    void gracefulShutdownMovesOfficesToAnotherRelay() {
        ShopSchema.install(fixture);
        cluster.startRelay();
        cluster.startRelay();
        OfficeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        waitForStates("relays", "ready", "ready");
        int index = cluster.getRelayAddresses()
                .indexOf(fixture.readJson("status").at("/offices/0/relay").asText());

        fixture.allowWarningFromNow(FaultWarnings.LOST_RELAY, office);
        assertThat(cluster.getRelays().get(index).stop()).isZero();
        fixture.commitSql("DELETE FROM customer WHERE id = 7");
        fixture.awaitExactSlices();

        assertThat(readStates("relays")).containsExactlyInAnyOrder("ready", "stopped");
        assertThat(fixture.readJson("status").at("/offices/0/relay").asText())
                .isEqualTo(cluster.getRelayAddresses().get(1 - index));
    }

    @Test
    void ledgerEqualsTheOfficeDatabaseDespiteExceptions() {
        ShopSchema.install(fixture);
        fixture.allowWarning("parked");
        cluster.startRelay();
        OfficeProcess office = cluster.startOffice("1", DatabaseKind.POSTGRESQL);
        fixture.awaitExactSlices();
        office.getDatabase()
                .execute(
                        "ALTER TABLE customer ADD CONSTRAINT no_x CHECK (name <> 'X'); CREATE TABLE note (customer_id integer REFERENCES customer); INSERT INTO note VALUES (2)");
        fixture.commitSql("""
                UPDATE customer SET name = 'X' WHERE id = 1; UPDATE customer SET branch_id = 2 WHERE id = 2;
                INSERT INTO customer VALUES (8, 1, 'X'), (9, 1, 'X'); INSERT INTO sale VALUES (81, 8)""");
        assertOutput(0, "applied", "wait");

        assertThat(fixture.readJson("parked", "list", "--office", "1"))
                .map(entry -> Stream.of("office", "table", "key", "state")
                        .map(name -> entry.path(name).asText())
                        .collect(Collectors.joining(" ")))
                .containsExactlyInAnyOrder(
                        "1 customer 1 parked",
                        "1 customer 2 retained",
                        "1 customer 8 parked",
                        "1 customer 9 parked",
                        "1 sale 81 held");
        assertOutput(0, "no_x", "parked", "list");
        assertThat(fixture.readJson("parked", "list", "--office", "2")).isEmpty();
        assertThat(fixture.readJson("ledger", "--office", "1").path("tables"))
                .isNotEmpty()
                .allSatisfy(table -> assertThat(table.path("rowCount").asLong())
                        .isEqualTo(office.getDatabase()
                                .queryLong("SELECT count(*) FROM "
                                        + table.path("table").asText())));
        assertThat(fixture.readJson("ledger", "--office", "1", "--table", "Customer"))
                .map(JsonNode::asText)
                .containsExactlyInAnyOrder("1", "2", "7");
        assertOutput(0, "customer", "explain", "--office", "1", "--table", "sale", "--key", "71");
        assertOutput(1, "branch_list", "explain", "--office", "1", "--table", "branch_list", "--key", "1,2");
        assertOutput(2, "[branch_id, list_id]", "explain", "--office", "1", "--table", "branch_list", "--key", "1");
        assertOutput(2, "is not replicated", "ledger", "--office", "1", "--table", "note");
    }

    @Test
    void rotationReachesTheOfficeAndRevocationStopsIt() {
        ShopSchema.install(fixture);
        fixture.allowWarning("revoked");
        cluster.startRelay();
        OfficeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        Token oldToken = Token.readFile(office.getTokenFile());

        String fingerprint =
                fixture.readJson("certificate", "rotate").path("fingerprint").asText();
        assertOutput(0, "3 tokens", "token", "rotate", "--all");
        Polling.waitUntil(
                "office 1 has its new token",
                ClusterFixture.TIMEOUT,
                () -> fixture.readJson("token", "list")
                        .findValuesAsText("rotationPending")
                        .equals(List.of("false", "true", "true")));
        Token newToken = Token.readFile(office.getTokenFile());
        assertThat(newToken.fingerprint()).isEqualTo(fingerprint);
        assertThat(newToken.secret()).isNotEqualTo(oldToken.secret());
        assertOutput(0, "Office 1: exact", "verify");

        assertOutput(0, "Revoked 1 token", "token", "revoke", "--office", "1");
        assertThat(office.awaitExit()).isEqualTo(1);
        assertOutput(1, "No token matches", "token", "revoke", "--office", "1");
        assertThat(cluster.getNodes())
                .allSatisfy(node -> assertThat(node.readLog()).doesNotContain(oldToken.secret(), newToken.secret()));
    }

    @Test
    void tokenFilesOfTextIdsStayInTheOutputDirectory() {
        fixture.commitSql(
                "CREATE TABLE branch (code text PRIMARY KEY); INSERT INTO branch VALUES ('../north'), ('east side'), ('@west')");
        assertOutput(2, "slicerelay init", "status");
        fixture.installRules("{offices: branch, rules: [{table: branch, office_column: code}]}");

        cluster.createAllTokens();

        assertThat(cluster.getDirectory().resolve("tokens").toFile().list())
                .containsExactlyInAnyOrder("..%2Fnorth.token", "east side.token", "@west.token");
        assertThat(Token.parse(cluster.runCommand("token", "create", "--office", "@west")
                                .requireSuccess())
                        .officeId())
                .isEqualTo("@west");
    }

    private List<String> readStates(String property) {
        return fixture.readJson("status").path(property).findValuesAsText("state");
    }

    private void waitForStates(String property, String... expectedStates) {
        Polling.waitUntil(
                property + " are " + List.of(expectedStates),
                ClusterFixture.TIMEOUT,
                () -> readStates(property).equals(List.of(expectedStates)));
    }

    private void assertOutput(int expectedStatus, String expectedText, String... arguments) {
        CommandResult result = cluster.runCommand(arguments);
        assertThat(result.exitStatus()).as("%s", result).isEqualTo(expectedStatus);
        assertThat(result.stdout() + result.stderr()).contains(expectedText).doesNotContain("\tat ");
    }
}
