package dev.slicerelay.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.capture.install.Installer;
import dev.slicerelay.delivery.Grant;
import dev.slicerelay.delivery.Link;
import dev.slicerelay.delivery.SessionAcceptor;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.TlsClient;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.security.RelayControl;
import dev.slicerelay.security.SecurityStore;
import dev.slicerelay.security.TokenStore;
import dev.slicerelay.source.Source;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.TemporaryDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.net.Socket;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A real listener and authenticator on a source with offices 1 and 2. Its sessions echo each message. */
final class ServerFixture implements AutoCloseable {
    static final long RELAY_ID = 7;
    static final int READY_MILLIS = 1_000;
    static final Duration TIMEOUT = Duration.ofSeconds(20);
    static final int TIMEOUT_MILLIS = Math.toIntExact(TIMEOUT.toMillis());
    static final OfficeReport REPORT = new OfficeReport(Position.NONE, 0, 0, 0, 0, List.of(), false, "");
    static final Table OFFICES = new Table(
            1,
            "public",
            "branch",
            List.of(new Column(1, "id", ValueKind.INTEGER, 0, "integer", true)),
            List.of(0),
            List.of(),
            List.of());

    final Database database;
    final SecurityStore security;
    final TokenStore tokens;
    final AtomicInteger openSessionCount = new AtomicInteger();

    volatile AdminHandler adminHandler = (json, parts) -> parts.accept(json);

    private final TemporaryDirectory directory = TemporaryDirectory.create("credentials");
    private final Source source;
    private final RelayControl control;
    private final RelayServer server;
    private final List<Closeable> clients = new ArrayList<>();

    ServerFixture() throws SQLException {
        this(new PendingConnections(1_000, 1_000, Duration.ofMinutes(1)));
    }

    ServerFixture(PendingConnections pending) throws SQLException {
        database = PostgresServer.getShared().createDatabase();
        database.execute("CREATE TABLE branch (id int PRIMARY KEY); INSERT INTO branch VALUES (1), (2);"
                + " ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC");
        source = Source.open(database.getTarget());
        new Installer(source)
                .install(RulesFile.parse("{offices: branch, rules: [{table: branch, all_offices: true}]}"));
        security = new SecurityStore(source);
        security.initialize();
        tokens = new TokenStore(source);
        control = RelayControl.start(source, directory.path());
        server = new RelayServer(
                new Endpoint("127.0.0.1", 0),
                control.authenticator(),
                new EchoAcceptor(),
                (_, _, link) -> new EchoSession(link, new AtomicInteger()),
                (json, parts) -> adminHandler.handleRequest(json, parts),
                pending,
                directory.path());
    }

    Endpoint getEndpoint() {
        return new Endpoint("127.0.0.1", server.getPort());
    }

    Token createToken(String officeId) throws SQLException {
        return tokens.createToken(OFFICES, officeId);
    }

    Socket openTcpConnection() throws IOException {
        Socket socket = new Socket();
        clients.add(socket);
        socket.connect(getEndpoint().resolveAddress());
        socket.setSoTimeout(TIMEOUT_MILLIS);
        return socket;
    }

    FrameSocket openTlsConnection(String fingerprint) throws IOException {
        FrameSocket socket = new TlsClient(fingerprint).connect(getEndpoint(), TIMEOUT_MILLIS);
        clients.add(socket::close);
        return socket;
    }

    FrameSocket sendHello(Token token) throws IOException {
        FrameSocket socket = openTlsConnection(token.fingerprint());
        socket.writeMessage(new Message.Hello(token.officeId(), token.getSecretBytes(), REPORT, 0, 0, 0));
        return socket;
    }

    FrameSocket openSession(Token token) throws IOException {
        FrameSocket socket = sendHello(token);
        assertThat(socket.readMessage(TIMEOUT_MILLIS)).isInstanceOf(Message.Welcome.class);
        return socket;
    }

    static void assertSessionOpen(FrameSocket socket) throws IOException {
        socket.writeMessage(new Message.Status(REPORT));
        assertThat(socket.readMessage(TIMEOUT_MILLIS)).isEqualTo(new Message.Status(REPORT));
    }

    /** Asserts that the relay sends a rejection and nothing else, and returns its detail. */
    static String assertRejected(FrameSocket socket, Message.Rejection.Reason reason) throws IOException {
        Message.Rejection rejection = (Message.Rejection) socket.readMessage(TIMEOUT_MILLIS);
        assertThat(rejection.reason()).isEqualTo(reason);
        assertThatThrownBy(() -> socket.pollMessage(TIMEOUT_MILLIS)).isInstanceOf(IOException.class);
        return rejection.detail();
    }

    /** Connects again after {@code UNAVAILABLE}, as an office does: that is the answer while the source is slow. */
    void assertUnauthorized(Token token) throws IOException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        Message.Rejection rejection;
        do {
            rejection = (Message.Rejection) sendHello(token).readMessage(TIMEOUT_MILLIS);
        } while (rejection.reason() == Message.Rejection.Reason.UNAVAILABLE && System.nanoTime() - deadlineNanos < 0);
        assertThat(rejection.reason()).isEqualTo(Message.Rejection.Reason.UNAUTHORIZED);
    }

    @Override
    public void close() throws IOException {
        for (Closeable client : clients) {
            client.close();
        }
        server.close();
        control.close();
        source.close();
        directory.close();
    }

    private final class EchoAcceptor implements SessionAcceptor {
        @Override
        public long getRelayId() {
            return RELAY_ID;
        }

        @Override
        public long getAcceptedMicros() {
            return 0;
        }

        @Override
        public boolean hasBeenReady(Duration duration) {
            return duration.toMillis() <= READY_MILLIS;
        }

        @Override
        public Link.Listener openSession(Message.Hello hello, Grant grant, Link link) {
            openSessionCount.incrementAndGet();
            Link.Listener session = new EchoSession(link, openSessionCount);
            session.onMessage(new Message.Welcome(null));
            return session;
        }
    }

    private record EchoSession(Link link, AtomicInteger openSessionCount) implements Link.Listener {
        @Override
        public void onMessage(Message message) {
            link.send(message);
            link.flush();
        }

        @Override
        public void onWritable() {}

        @Override
        public void onClosed() {
            openSessionCount.decrementAndGet();
        }
    }
}
