package dev.slicerelay.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.testkit.Ports;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RelayStartTest {
    @Test
    void isAliveButNotReadyWhileItWaitsForTheSource(@TempDir Path directory) throws Exception {
        Endpoint http = new Endpoint("127.0.0.1", Ports.allocatePort());
        RelayOptions options = new RelayOptions(
                "postgresql://owner@127.0.0.1:" + Ports.allocatePort() + "/shop",
                new Endpoint("127.0.0.1", Ports.allocatePort()),
                null,
                directory,
                http,
                Duration.ofDays(1),
                Duration.ofHours(1));
        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                HttpClient client = HttpClient.newHttpClient()) {
            Future<RelayNode> start = executor.submit(() -> RelayNode.start(options));
            try {
                await().atMost(Duration.ofSeconds(30))
                        .ignoreExceptions()
                        .until(() -> readStatusCode(client, http, "/livez") == 200);

                assertThat(readStatusCode(client, http, "/readyz")).isEqualTo(503);
                assertThat(start).isNotDone();
            } finally {
                start.cancel(true);
            }
        }
    }

    private static int readStatusCode(HttpClient client, Endpoint address, String path) throws Exception {
        return client.send(
                        HttpRequest.newBuilder(URI.create("http://" + address + path))
                                .build(),
                        HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }
}
