package dev.slicerelay.system.operations;

import static dev.slicerelay.system.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.Ports;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.RelayProcess;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What operators are told while the only relay runs but cannot deliver. */
final class ImpairedRelayTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();
    private final String httpAddress = "127.0.0.1:" + Ports.allocatePort();
    private RelayProcess relay;

    @BeforeEach
    void startRelay() {
        fixture.allowWarning(FaultWarnings.LOST_RELAY);
        fixture.commitSql("""
                CREATE TABLE branch (id int PRIMARY KEY);
                CREATE TABLE price (id int PRIMARY KEY, branch_id int, body text);
                CREATE TABLE staging (id int PRIMARY KEY);
                INSERT INTO branch VALUES (1);
                INSERT INTO price VALUES (1, 1, '')""");
        fixture.installRules(
                "{offices: branch, rules: [{table: price, office_column: branch_id}, {table: staging, all_offices: true}]}");
        relay = cluster.startRelay("--http", httpAddress);
        cluster.startOffice("1", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
    }

    @Test
    void consoleOfUnreadyRelayDoesNotCallARowDelivered() throws IOException, InterruptedException, SQLException {
        fixture.allowWarning("Capture is blocked");
        String password =
                cluster.runHelperCommand("console-password").requireSuccess().strip();
        assertThat(fetchExplanation(password)).contains("\"delivered\"");
        try (Connection locker = fixture.getSource().connect()) {
            relay.pause();
            fixture.commitSql("TRUNCATE staging");
            Queries.execute(locker, "BEGIN; LOCK staging");
            fixture.commitSql("DELETE FROM price");
            relay.resume();

            await().atMost(TIMEOUT).until(() -> fetchExplanation(password).contains("\"unknown\""));
        }
        fixture.awaitExactSlices();
    }

    @Test
    void officeWhoseDeliveryTheRelayCannotPrepareIsFailing() throws IOException {
        fixture.allowWarning("Closing the connection of office|could not prepare a delivery");
        Path spillDirectory = relay.getDataDirectory().resolve("spill");
        Files.deleteIfExists(spillDirectory);
        Files.createFile(spillDirectory);

        fixture.commitSql(
                "UPDATE price SET body = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 100000) n)");

        await().atMost(TIMEOUT)
                .until(() -> cluster.runHelperCommand("status").stdout().contains("could not prepare"));
        assertThat(cluster.runHelperCommand("wait", "--timeout", "15s").exitStatus())
                .isOne();
        Files.delete(spillDirectory);
        fixture.awaitExactSlices();
    }

    private String fetchExplanation(String password) throws IOException, InterruptedException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(
                            URI.create("http://" + httpAddress + "/api/explain?office=1&table=price&key=1"))
                    .header("Authorization", "Bearer " + password)
                    .build();
            return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
        }
    }
}
