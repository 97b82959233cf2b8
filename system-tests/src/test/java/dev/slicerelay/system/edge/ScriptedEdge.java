package dev.slicerelay.system.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.protocol.AccessMessage;
import dev.slicerelay.protocol.EdgeTrust;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Peer;
import dev.slicerelay.protocol.ProofExchange;
import dev.slicerelay.protocol.TlsClient;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.system.ClusterFixture;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A client with an edge's token, which sends a parent whatever a test chooses. */
final class ScriptedEdge implements AutoCloseable {
    static final String ADDRESS = "scripted:7400";

    private static final int TIMEOUT_MILLIS = Math.toIntExact(ClusterFixture.TIMEOUT.toMillis());

    private final FrameSocket socket;
    private final List<String> notifications = new ArrayList<>();
    private final ScheduledExecutorService heartbeats = Executors.newSingleThreadScheduledExecutor();
    private long lastCallId;

    private ScriptedEdge(FrameSocket socket) throws IOException {
        this.socket = socket;
        socket.writeMessage(new AccessMessage.EdgeHello(ADDRESS, Peer.LOCAL));
        var _ = heartbeats.scheduleWithFixedDelay(
                this::sendHeartbeat, 0, Message.Heartbeat.INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** {@code parentAddress} is that of a ready relay. */
    static ScriptedEdge connect(String parentAddress, Token token, Path directory) throws IOException {
        FrameSocket socket = openSocket(parentAddress, token);
        assertThat(new ProofExchange(socket.getServer(), new EdgeTrust(token, List.of(directory)), token, false)
                        .proveToken(socket, TIMEOUT_MILLIS))
                .isEmpty();
        return new ScriptedEdge(socket);
    }

    static FrameSocket openSocket(String address, Token token) throws IOException {
        return new TlsClient(token.fingerprint(), null).connect(Endpoint.parse(address), TIMEOUT_MILLIS);
    }

    /** {@code json} has single quotes in place of double ones. */
    AccessMessage.Answer sendCall(String json) throws IOException {
        socket.writeMessage(new AccessMessage.Call(++lastCallId, json.replace('\'', '"')));
        while (true) {
            if (readMessage() instanceof AccessMessage.Answer answer) {
                return answer;
            }
        }
    }

    /** Returns the first notification that contains {@code text}. */
    String awaitNotification(String text) throws IOException {
        while (notifications.stream().noneMatch(json -> json.contains(text))) {
            var _ = readMessage();
        }
        return notifications.stream()
                .filter(json -> json.contains(text))
                .findFirst()
                .orElseThrow();
    }

    List<String> getNotifications() {
        return notifications;
    }

    @Override
    public void close() {
        heartbeats.shutdownNow();
        socket.close();
    }

    private Message readMessage() throws IOException {
        Message message = socket.readMessage(TIMEOUT_MILLIS);
        assertThat(message).isNotInstanceOf(Message.Rejection.class);
        if (message instanceof AccessMessage.Call call) {
            notifications.add(call.json());
        }
        return message;
    }

    private void sendHeartbeat() {
        try {
            socket.writeMessage(new Message.Heartbeat(true));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
