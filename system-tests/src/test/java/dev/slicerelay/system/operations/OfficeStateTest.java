package dev.slicerelay.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.TlsClient;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.NodeProcess;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.RelayProcess;
import dev.slicerelay.testkit.TcpProxy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The state and lag that {@code status} shows, and their effect on {@code wait} and {@code verify}. */
final class OfficeStateTest {
    private static final Duration QUIET_PERIOD = Duration.ofSeconds(4);
    private static final String DATABASE_FAILURE = "Cannot (open|update) the office database";
    private static final int SOCKET_TIMEOUT_MILLIS = 60_000;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void lagIsTheAgeOfTheOldestChangeThatTheOfficeLacks() {
        ShopSchema.install(fixture);
        RelayProcess relay = cluster.startRelay();
        TcpProxy link = cluster.startProxy(relay.getPort());
        OfficeProcess office = cluster.startOffice(
                "1", cluster.createOfficeDatabase("1", DatabaseKind.SQLITE), List.of(link.getAddress()));
        fixture.awaitExactSlices();
        office.kill();
        waitForState("1", "disconnected");

        fixture.commitSql("UPDATE customer SET name = 'Cyd' WHERE branch_id = 2");
        Polling.sleep(QUIET_PERIOD);
        long currentNanos = System.nanoTime();
        waitForOffice("1", status -> getLagMillis(status) == 0);

        fixture.commitSql(ShopSchema.formatCustomerInsert(1, 20_000));
        long commitNanos = System.nanoTime();
        long lagMillis = getLagMillis(waitForOffice("1", status -> getLagMillis(status) > QUIET_PERIOD.toMillis()));
        assertThat(lagMillis).isLessThan(computeAgeMillis(currentNanos) + QUIET_PERIOD.toMillis() / 2);
        assertThat(explainCustomer("1000")).isEqualTo("undelivered");
        assertThat(explainCustomer("1")).isEqualTo("delivered");
        assertThat(explainCustomer("3")).isEqualTo("absent");

        // The restarted relay no longer has the office's horizon in memory.
        relay.stop();
        relay.start();
        fixture.allowWarningFromNow(FaultWarnings.LOST_RELAY, office);
        link.setBandwidth(2_000);
        office.start();
        long minLagMillis = computeAgeMillis(commitNanos);
        assertThat(getLagMillis(waitForState("1", "catching_up"))).isGreaterThan(minLagMillis);

        link.heal();
        fixture.awaitExactSlices();
        waitForOffice("1", status -> getLagMillis(status) == 0);
        link.setBandwidth(2_000);
        fixture.commitSql("UPDATE customer SET name = md5(name)");
        waitForState("1", "catching_up");
    }

    @Test
    void officeIsNotLiveWhileDeliveryIsPaused() {
        fixture.commitSql("CREATE TABLE branch (id integer PRIMARY KEY); INSERT INTO branch VALUES (1), (2);"
                + "CREATE TABLE note (id integer PRIMARY KEY, branch_id integer)");
        fixture.installRules("{offices: branch, rules: [{table: note, office_column: branch_id}]}");
        cluster.createAllTokens();
        RelayProcess relay = cluster.startRelay();
        cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();

        fixture.allowWarningFromNow("branch_id", relay);
        fixture.commitSql("INSERT INTO note VALUES (1, 1); ALTER TABLE note DROP branch_id");

        waitForState("1", "paused");
        waitForOffice("1", status -> getLagMillis(status) > 2_000);
        assertThat(cluster.runHelperCommand("status", "--state", "never connected")
                        .requireSuccess())
                .startsWith("Offices: 1 paused, 1 never connected\n")
                .containsPattern("\n2 +never connected")
                .doesNotContainPattern("\n1 +paused");
        assertThat(cluster.runHelperCommand("status", "--office", "2", "--state", "paused")
                        .requireSuccess())
                .contains("No office matches.");
        CommandResult wrongState = cluster.runHelperCommand("status", "--state", "asleep");
        assertThat(wrongState.exitStatus()).isEqualTo(2);
        assertThat(wrongState.stderr()).contains("asleep", "catching up");
    }

    @Test
    void failingOfficeIsSkippedOnlyAfterItHasStopped() {
        ShopSchema.install(fixture);
        cluster.startRelay();
        cluster.startOffice("1", DatabaseKind.SQLITE);
        OfficeProcess office = cluster.startOffice("2", DatabaseKind.POSTGRESQL);
        fixture.awaitExactSlices();
        long rowCount = waitForState("2", "live").path("rowCount").asLong();

        fixture.allowWarningFromNow(DATABASE_FAILURE, office);
        String databaseName =
                office.getDatabase().queryRows("SELECT current_database()").getFirst();
        fixture.getSource().execute("ALTER DATABASE " + databaseName + " ALLOW_CONNECTIONS false");
        fixture.getSource()
                .execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = '" + databaseName
                        + "'");

        JsonNode failing =
                waitForOffice("2", status -> status.path("error").asText().contains("not currently accepting"));
        assertThat(failing.path("state").asText()).isEqualTo("failing");
        assertThat(failing.path("rowCount").asLong()).isEqualTo(rowCount);
        assertThat(runFailingCommand("wait", "--timeout", "5s")).containsPattern("have not applied horizon \\d+: .*2");
        assertThat(runFailingCommand("verify"))
                .contains("Office 1: exact", "Office 2: not verified", "not currently accepting");

        office.kill();
        OfficeProcess starting = cluster.startOffice("3", office.getDatabase(), cluster.getRelayAddresses());
        fixture.allowWarningFromNow(DATABASE_FAILURE, starting);
        waitForState("3", "failing");
        starting.kill();
        waitForState("2", "disconnected");
        waitForState("3", "disconnected");
        assertThat(cluster.runHelperCommand("wait").requireSuccess()).contains("not connected: 2, 3");
    }

    @Test
    void verifyFailsWhileARetainedRowHasNoParent() {
        fixture.commitSql("CREATE TABLE branch (id integer PRIMARY KEY); INSERT INTO branch VALUES (1), (2);"
                + "CREATE TABLE supplier (id integer PRIMARY KEY, branch_id integer); INSERT INTO supplier VALUES (5, 2);"
                + "CREATE TABLE product (id integer PRIMARY KEY, branch_id integer, supplier_id integer);"
                + "INSERT INTO product VALUES (1, 1, 5)");
        fixture.installRules(
                "{offices: branch, rules: [{table: supplier, office_column: branch_id}, {table: product, office_column: branch_id}]}");
        cluster.startRelay();
        Database database = cluster.startOffice("1", DatabaseKind.SQLITE).getDatabase();
        fixture.awaitExactSlices();
        database.execute("CREATE TABLE note (product_id integer REFERENCES product)");
        database.execute("INSERT INTO note VALUES (1)");

        fixture.commitSql(
                "UPDATE product SET branch_id = 2; ALTER TABLE product ADD FOREIGN KEY (supplier_id) REFERENCES supplier");

        waitForOffice("1", status -> status.at("/warnings/0/kind").asText().equals("foreign_key_unmet"));
        assertThat(runFailingCommand("verify")).containsPattern("Warning: Office 1: .*product");
        database.execute("DELETE FROM note");
        cluster.runHelperCommand("parked", "retry").requireSuccess();
        waitForOffice("1", status -> status.path("warnings").isEmpty());
        cluster.runHelperCommand("verify").requireSuccess();
    }

    @Test
    void twoProcessesWithOneOfficeIdAreReported() {
        ShopSchema.install(fixture);
        cluster.startRelay();
        OfficeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
        RelayProcess otherRelay = cluster.startRelay();
        fixture.awaitExactSlices();
        office.restart();
        fixture.commitSql("UPDATE customer SET name = 'Adah' WHERE id = 1");
        fixture.awaitExactSlices();
        assertThat(fixture.readJson("status", "--state", "duplicated").path("offices"))
                .isEmpty();

        fixture.allowWarningFromNow(
                "another connection|Lost the connection", cluster.getNodes().toArray(NodeProcess[]::new));
        Database copy = Database.ofSqliteFile(cluster.getDirectory().resolve("copy.db"));
        for (String relayAddress :
                List.of(otherRelay.getAddress(), cluster.getRelayAddresses().getFirst())) {
            OfficeProcess duplicate = cluster.startOffice("1", copy, List.of(relayAddress));
            waitForState("1", "duplicated");
            assertThat(runFailingCommand("wait", "--timeout", "1s")).contains("Timed out");
            assertThat(runFailingCommand("verify")).contains("Office 1: not verified", "duplicated");
            duplicate.kill();
            waitForState("1", "live");
        }
    }

    @Test
    void officeWithTheOlderProtocolIsRefusedAndNamed() throws IOException {
        ShopSchema.install(fixture);
        Endpoint relay = Endpoint.parse(cluster.startRelay().getAddress());
        OfficeProcess office = cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        office.kill();
        long rowCount = waitForState("1", "disconnected").path("rowCount").asLong();

        Token token = Token.parse(Files.readString(office.getTokenFile()).strip());
        ByteWriter hello = new ByteWriter();
        hello.writeVarint(1);
        hello.writeVarint(3);
        hello.writeString("1");
        hello.writeBytes(token.getSecretBytes());
        hello.writeRaw(new byte[13], 0, 13);
        byte[] body = hello.toByteArray();
        try (FrameSocket socket = new TlsClient(token.fingerprint()).connect(relay, SOCKET_TIMEOUT_MILLIS)) {
            socket.writeBytes(ByteBuffer.allocate(Integer.BYTES + body.length)
                    .putInt(body.length)
                    .put(body)
                    .array());
            assertThat(socket.readMessage(SOCKET_TIMEOUT_MILLIS))
                    .isInstanceOfSatisfying(Message.Rejection.class, rejection -> {
                        // Version 3 reads the reason as this ordinal, and retries.
                        assertThat(Message.Rejection.Reason.values()[3]).isEqualTo(rejection.reason());
                        assertThat(rejection.detail()).contains("version 3", "upgrade slicerelay");
                    });
        }

        assertThat(waitForState("1", "needs_upgrade").path("rowCount").asLong()).isEqualTo(rowCount);
        assertThat(cluster.runHelperCommand("status").requireSuccess())
                .containsPattern("Warning: Office 1: .* upgraded");
        office.start();
        waitForState("1", "live");
        assertThat(fixture.readJson("status").path("warnings")).isEmpty();
    }

    private String runFailingCommand(String... arguments) {
        CommandResult result = cluster.runHelperCommand(arguments);
        assertThat(result.exitStatus()).as(result.stdout()).isEqualTo(1);
        return result.stdout();
    }

    /** The command prints no state while the relay is not ready, as during a large batch. */
    private String explainCustomer(String key) {
        return await().atMost(ClusterFixture.TIMEOUT)
                .dontCatchUncaughtExceptions()
                .until(
                        () -> fixture.readJson("explain", "--office", "1", "--table", "customer", "--key", key)
                                .path("state")
                                .asText(),
                        state -> !state.isEmpty());
    }

    private JsonNode waitForState(String officeId, String expectedState) {
        return waitForOffice(officeId, status -> status.path("state").asText().equals(expectedState));
    }

    private JsonNode waitForOffice(String officeId, Predicate<JsonNode> condition) {
        return await().atMost(ClusterFixture.TIMEOUT)
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(500))
                .dontCatchUncaughtExceptions()
                .until(() -> fixture.readJson("status", "--office", officeId).at("/offices/0"), condition);
    }

    private static long getLagMillis(JsonNode status) {
        return status.path("lagMillis").asLong(-1);
    }

    private static long computeAgeMillis(long nanos) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
    }
}
