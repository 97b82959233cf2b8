package dev.slicerelay.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.admin.FakeRelay;
import dev.slicerelay.admin.StatePublisher;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.security.Authenticator;
import dev.slicerelay.security.RelayControl;
import dev.slicerelay.source.Source;
import dev.slicerelay.testkit.Ports;
import dev.slicerelay.testkit.PostgresServer;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ConsoleServerTest {
    @TempDir
    private static Path credentialDirectory;

    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String ERROR = "Key (name)=(Aino) is too long";
    private static final List<String> ROW_DATA_PATHS = List.of("/api/ledger", "/api/exceptions", "/api/explain");

    private final Endpoint address = new Endpoint("127.0.0.1", Ports.allocatePort());
    private final FakeRelay relay = new FakeRelay();
    private final String authorization;

    @AutoClose
    private final HttpClient client = HttpClient.newHttpClient();

    @AutoClose
    private final Source source;

    @AutoClose
    private final RelayControl control;

    private final Authenticator authenticator;

    @AutoClose
    private final StatePublisher publisher;

    @AutoClose
    private final ConsoleServer server;

    ConsoleServerTest() throws SQLException {
        source = FakeRelay.installSource(PostgresServer.getShared().createDatabase());
        control = RelayControl.start(source, credentialDirectory);
        authenticator = control.authenticator();
        authorization = "Bearer " + authenticator.getSettings().adminPassword();
        relay.setSession(
                Position.NONE,
                5,
                ERROR,
                new Warning(Warning.Kind.FOREIGN_KEY_UNMET, "A row of payroll has no parent."));
        publisher = new StatePublisher(source, address);
        publisher.start(relay);
        server = ConsoleServer.start(address);
        server.startConsole(source, authenticator, relay, publisher.getStatistics());
    }

    @Test
    void rowDataRequiresThePassword() throws Exception {
        for (String path : ROW_DATA_PATHS) {
            String target = path + "?office=1&table=branch&key=1";
            assertThat(sendRequest(target, "").statusCode()).isEqualTo(401);
            assertThat(sendRequest(target, "Bearer wrong").statusCode()).isEqualTo(401);
            assertThat(sendRequest(target, authorization).statusCode()).isEqualTo(200);
            assertThat(sendRequest(path, authorization).statusCode()).isEqualTo(400);
        }
        await().atMost(TIMEOUT)
                .until(() -> sendRequest("/api/fleet", authorization).body().contains(ERROR));
        assertThat(sendRequest("/api/fleet", "").body())
                .contains("failing", "foreign_key_unmet")
                .doesNotContain("Aino", "payroll");
        assertThat(sendRequest("/api/fleet", authorization).body())
                .contains("Office 1: A row of payroll", "\"officeCounts\":{\"failing\":1}");
    }

    @Test
    void passwordHasNoEffectWithoutTlsOffLoopback() throws IOException {
        try (FleetMonitor monitor = new FleetMonitor(source)) {
            Routes routes = new Routes(
                    source, authenticator, relay, monitor, Metrics.forRelay(relay, publisher.getStatistics(), monitor));
            for (String path : ROW_DATA_PATHS) {
                assertThat(routes.handleRequest(new Request(path, Map.of("office", List.of("1")), authorization, false))
                                .status())
                        .isEqualTo(403);
            }
        }
    }

    @Test
    void healthChecksFollowTheRelay() throws Exception {
        assertThat(sendRequest("/readyz", "").statusCode()).isEqualTo(200);
        relay.setReady(false);
        assertThat(sendRequest("/readyz", "").statusCode()).isEqualTo(503);
        assertThat(sendRequest("/livez", "").statusCode()).isEqualTo(200);
        server.close();
        assertThatThrownBy(() -> sendRequest("/livez", "")).isInstanceOf(IOException.class);
    }

    @Test
    void exportsEveryMetricThatTheAlertRulesUse() throws Exception {
        publisher.onDelivered(40, 900, 70);
        String metrics = await().atMost(TIMEOUT)
                .until(
                        () -> sendRequest("/metrics", "").body(),
                        body -> body.contains("slicerelay_office_rows{office=\"1\"} 5"));

        assertThat(metrics)
                .contains(
                        "slicerelay_delivered_rows_total 40",
                        "slicerelay_warnings{kind=\"foreign_key_unmet\"} 1",
                        "slicerelay_warnings{kind=\"table_awaits_init\"} 0",
                        "slicerelay_delivery_lag_seconds_bucket{le=\"0.05\"} 0",
                        "slicerelay_delivery_lag_seconds_bucket{le=\"0.1\"} 1");
        String rules = Files.readString(Path.of("../cli/src/main/dist/prometheus/alerts.yml"));
        assertThat(Pattern.compile("slicerelay_\\w+").matcher(rules).results())
                .isNotEmpty()
                .allSatisfy(name -> assertThat(metrics).contains("# TYPE " + name.group() + " "));
    }

    @Test
    void servesOnlyItsOwnAssets() throws Exception {
        assertThat(sendRequest("/", "")
                        .headers()
                        .firstValue("content-security-policy")
                        .orElseThrow())
                .contains("default-src 'self'");
        assertThat(sendRequest("/Routes.class", "").statusCode()).isEqualTo(404);
        assertThat(sendRequest("/..%2Fadmin%2Fread-relays.sql", "").statusCode())
                .isEqualTo(404);
    }

    private HttpResponse<String> sendRequest(String target, String authorizationHeader)
            throws IOException, InterruptedException {
        return client.send(
                HttpRequest.newBuilder(URI.create("http://" + address + target))
                        .header("Authorization", authorizationHeader)
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
