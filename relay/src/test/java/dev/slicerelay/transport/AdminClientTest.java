package dev.slicerelay.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Token;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdminClientTest {
    @AutoClose
    private final ServerFixture relay = new ServerFixture();

    private final AdminClient client = new AdminClient(relay.security.readSettings());

    AdminClientTest() throws SQLException {}

    @Test
    void streamsAnswerLargerThanSocketBuffers() throws IOException {
        List<String> expected = IntStream.range(0, 200)
                .mapToObj(index -> index + "é".repeat(50_000))
                .toList();
        relay.adminHandler = (_, parts) -> expected.forEach(parts);
        assertThat(sendRequest(client, "{}")).isEqualTo(expected);
    }

    @Test
    void propagatesConfigurationError() {
        relay.adminHandler = (_, _) -> {
            throw new ConfigurationException("unknown table");
        };
        assertThatThrownBy(() -> sendRequest(client, "{}"))
                .isInstanceOf(ConfigurationException.class)
                .hasMessage("unknown table");
    }

    @Test
    void cancelsHandlerWhenClientDisconnects() throws InterruptedException {
        CountDownLatch cancelled = new CountDownLatch(1);
        relay.adminHandler = (json, parts) -> {
            try {
                Stream.generate(() -> json).forEach(parts);
            } finally {
                cancelled.countDown();
            }
        };
        Consumer<String> failingConsumer = _ -> {
            throw new IllegalStateException("closed output");
        };
        assertThatThrownBy(() -> client.sendRequest(relay.getEndpoint(), "{}", failingConsumer))
                .hasMessage("closed output");
        assertThat(cancelled.await(ServerFixture.TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
                .isTrue();
    }

    @Test
    void acceptsOnlyCurrentCommandSecret() throws Exception {
        relay.security.rotateAdminPassword();
        relay.security.rotateCertificate();
        assertThat(sendRequest(new AdminClient(relay.security.readSettings()), "[1]"))
                .containsExactly("[1]");
        assertThatThrownBy(() -> sendRequest(client, "{}")).isInstanceOf(IOException.class);

        Token token = relay.createToken("1");
        FrameSocket office = relay.openTlsConnection(token.fingerprint());
        office.writeMessage(new Message.AdminRequest(token.getSecretBytes(), "{}"));
        assertThat(office.readMessage(ServerFixture.TIMEOUT_MILLIS)).isInstanceOf(Message.Rejection.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void answersProbeWithReadiness(boolean ready) throws Exception {
        int minReadyMillis = ServerFixture.READY_MILLIS + (ready ? 0 : 1);
        FrameSocket socket =
                relay.openTlsConnection(relay.security.readSettings().getFingerprint());
        socket.writeMessage(new Message.Probe(minReadyMillis));
        assertThat(socket.readMessage(ServerFixture.TIMEOUT_MILLIS)).isEqualTo(new Message.Heartbeat(ready));
        socket.writeMessage(new Message.Probe(0, ready ? 1 : 0));
        assertThat(socket.readMessage(ServerFixture.TIMEOUT_MILLIS)).isEqualTo(new Message.Heartbeat(!ready));
    }

    private List<String> sendRequest(AdminClient sender, String json) throws IOException {
        List<String> parts = new ArrayList<>();
        sender.sendRequest(relay.getEndpoint(), json, parts::add);
        return parts;
    }
}
