package dev.slicerelay.system.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Polling;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Several databases of one office. */
final class DevicesTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private final OfficeProcess unnamed;
    private final OfficeProcess first;
    private final OfficeProcess second;

    DevicesTest() {
        ShopSchema.install(fixture);
        cluster.startRelay();
        unnamed = cluster.startOffice("1", DatabaseKind.SQLITE);
        first = cluster.startDevice("1", "till-1", cluster.getRelayAddresses());
        second = cluster.startDevice("1", "till-2", cluster.getRelayAddresses());
        fixture.awaitExactSlices();
    }

    @Test
    void eachDeviceHasItsOwnPositionStatusAndParkedRows() {
        assertThat(readStates("--office", "1")).containsExactlyInAnyOrder(" live", "till-1 live", "till-2 live");
        assertThat(readStates("--office", "1", "--device", "till-2")).containsExactly("till-2 live");
        assertThat(fixture.readJson("verify", "--office", "1").path("offices"))
                .map(office -> office.path("device").asText("") + " "
                        + office.path("result").asText())
                .containsExactly(" exact", "till-1 exact", "till-2 exact");

        first.getDatabase().execute("CREATE UNIQUE INDEX local_name ON customer (name)");
        second.stop();
        fixture.commitSql("INSERT INTO customer VALUES (8, 1, 'Ada')");
        runCommand("wait", "--office", "1", "--device", "till-1", "--timeout", "120s");
        Polling.waitUntil(
                "only the stopped device is pending",
                ClusterFixture.TIMEOUT,
                () -> fixture.readJson("wait", "--office", "1", "--timeout", "1s")
                        .path("pending")
                        .toString()
                        .equals("[\"1/till-2\"]"));
        assertThat(fixture.readJson("parked", "list", "--office", "1"))
                .map(entry ->
                        entry.path("device").asText() + " " + entry.path("key").asText())
                .containsExactly("till-1 8");
        assertThat(fixture.readJson("explain", "--office", "1", "--table", "customer", "--key", "8")
                        .path("devices"))
                .map(device -> device.path("state").asText())
                .containsExactly("delivered", "parked", "undelivered");
        assertThat(runCommand("ledger", "--office", "1", "--device", "till-2", "--table", "customer")
                        .lines())
                .containsExactlyInAnyOrder("1", "2", "7");
        assertThat(runCommand("ledger", "--office", "1", "--table", "customer").lines())
                .containsExactlyInAnyOrder("1", "2", "7", "8");
        JsonNode ledger = fixture.readJson("ledger", "--office", "1");
        assertThat(ledger.path("devices"))
                .map(device -> ledger.path("rowCount").asLong()
                        - device.path("rowCount").asLong())
                .containsExactly(0L, 1L, 1L);

        first.getDatabase().execute("DROP INDEX local_name");
        assertThat(fixture.readJson("parked", "retry", "--office", "1").path("offices"))
                .map(JsonNode::asText)
                .containsExactly("1", "1/till-1");
        fixture.awaitExceptions();
        second.start();
        fixture.awaitExactSlices();

        CommandResult unknown = cluster.runHelperCommand("wait", "--office", "1", "--device", "till-3");
        assertThat(unknown.exitStatus()).isEqualTo(2);
        assertThat(unknown.stderr()).contains("its devices are till-1, till-2");
        assertThat(cluster.runHelperCommand("status", "--device", "till-1").stderr())
                .contains("--device needs --office");
        assertThat(cluster.runHelperCommand("token", "create", "--office", "1", "--device", "a/b")
                        .stderr())
                .contains("invalid device name");
    }

    @Test
    void pausesRotationsAndRevocationsCoverOneDeviceOrAll() {
        fixture.allowWarning("stopped: the token is unknown, revoked");
        runCommand("pause", "--office", "1", "--device", "till-1");
        fixture.commitSql("UPDATE customer SET name = 'First' WHERE id = 1");
        runCommand("wait", "--office", "1", "--device", "till-2", "--timeout", "120s");
        assertThat(ShopSchema.readNames(first, "customer")).doesNotContain("First");

        runCommand("pause", "--office", "1");
        runCommand("resume", "--office", "1", "--device", "till-1");
        fixture.commitSql("UPDATE customer SET name = 'Second' WHERE id = 1");
        runCommand("wait", "--office", "1", "--device", "till-1", "--timeout", "120s");
        assertThat(Stream.of(unnamed, first, second)
                        .map(office -> ShopSchema.readNames(office, "customer").contains("Second")))
                .containsExactly(false, true, false);
        runCommand("pause", "--office", "1");
        assertThat(readStates("--office", "1")).containsExactlyInAnyOrder(" paused", "till-1 paused", "till-2 paused");
        runCommand("resume", "--office", "1");
        fixture.awaitExactSlices();

        Token before = Token.readFile(first.getTokenFile());
        assertThat(fixture.readJson("token", "rotate", "--office", "1", "--device", "till-1")
                        .path("tokenCount")
                        .asInt())
                .isEqualTo(1);
        Polling.waitUntil(
                "the device has stored its token",
                ClusterFixture.TIMEOUT,
                () -> !Token.readFile(first.getTokenFile()).equals(before));
        runCommand("token", "revoke", "--office", "1", "--device", "till-2");
        assertThat(second.awaitExit()).isEqualTo(1);
        fixture.commitSql("UPDATE customer SET name = 'Third' WHERE id = 1");
        fixture.awaitExactSlices();
        assertThat(readStates("--office", "1")).contains("till-2 revoked");

        runCommand("token", "revoke", "--office", "1");
        assertThat(Stream.of(unnamed, first).map(OfficeProcess::awaitExit)).containsExactly(1, 1);
    }

    private String runCommand(String... arguments) {
        return cluster.runHelperCommand(arguments).requireSuccess();
    }

    private List<String> readStates(String... options) {
        return fixture.readJson(
                        Stream.concat(Stream.of("status"), Stream.of(options)).toArray(String[]::new))
                .path("offices")
                .valueStream()
                .map(office -> office.path("device").asText("") + " "
                        + office.path("state").asText())
                .toList();
    }
}
