package dev.slicerelay.transport;

import static dev.slicerelay.transport.ServerFixture.TIMEOUT;
import static dev.slicerelay.transport.ServerFixture.TIMEOUT_MILLIS;
import static dev.slicerelay.transport.ServerFixture.assertRejected;
import static dev.slicerelay.transport.ServerFixture.assertSessionOpen;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Message.Rejection.Reason;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.testkit.Polling;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test sends bad input on one connection, and then checks that the session of another office still works. */
class MalformedInputTest {
    /** The header of a TLS handshake record of 512 bytes, and the first byte of a ClientHello. */
    private static final byte[] PARTIAL_CLIENT_HELLO = {22, 3, 1, 2, 0, 1};

    @AutoClose
    private final ServerFixture relay = new ServerFixture(new PendingConnections(8, 12, Duration.ofSeconds(5)));

    private final Token token = relay.createToken("1");
    private final FrameSocket otherOffice = relay.openSession(relay.createToken("2"));

    MalformedInputTest() throws SQLException, IOException {}

    @AfterEach
    void checkOtherOffice() throws IOException {
        assertSessionOpen(otherOffice);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -1, Integer.MAX_VALUE, MessageCodec.MAX_OPENING_FRAME_BYTES + 1})
    void rejectsOpeningFrameFromItsLength(int length) throws IOException {
        FrameSocket socket = relay.openTlsConnection(token.fingerprint());
        socket.writeBytes(encodeFrame(length));
        assertThat(assertRejected(socket, Reason.PROTOCOL_ERROR)).contains("frame length");
    }

    @Test
    void acceptsLargerFramesOnlyUpToOfficeLimit() throws IOException {
        FrameSocket session = relay.openSession(token);
        session.writeMessage(new Message.ComparisonPage(1, new byte[MessageCodec.MAX_OFFICE_FRAME_BYTES - 16], true));
        assertThat(session.readMessage(TIMEOUT_MILLIS)).isInstanceOf(Message.ComparisonPage.class);
        session.writeBytes(encodeFrame(MessageCodec.MAX_OFFICE_FRAME_BYTES + 1));
        assertRejected(session, Reason.PROTOCOL_ERROR);
    }

    @Test
    void rejectsRandomFramesBeforeAndAfterAuthentication() throws IOException {
        Random random = new Random(1);
        for (int type = 0; type < 20; type++) {
            byte[] body = new byte[300];
            random.nextBytes(body);
            body[0] = (byte) type;
            for (FrameSocket socket : List.of(relay.openSession(token), relay.openTlsConnection(token.fingerprint()))) {
                socket.writeBytes(encodeFrame(body.length, body));
                assertRejected(socket, Reason.PROTOCOL_ERROR);
            }
        }
    }

    @Test
    void namesUnsupportedProtocolVersion() throws IOException {
        byte[] probe = MessageCodec.encodeMessage(new Message.Probe(0));
        probe[1] = 99;
        FrameSocket socket = relay.openTlsConnection(token.fingerprint());
        socket.writeBytes(encodeFrame(probe.length, probe));
        assertThat(assertRejected(socket, Reason.PROTOCOL_ERROR)).contains("version 99");
    }

    @Test
    void rejectsSessionMessageBeforeHello() throws IOException {
        FrameSocket socket = relay.openTlsConnection(token.fingerprint());
        socket.writeMessage(new Message.Ack(ServerFixture.REPORT));
        assertThat(assertRejected(socket, Reason.PROTOCOL_ERROR)).contains("expected Hello");
    }

    @Test
    void endsSessionThatClosesInsideFrame() throws IOException {
        FrameSocket session = relay.openSession(token);
        session.writeBytes(encodeFrame(100, new byte[10]));
        session.close();
        Polling.waitUntil("one open session", TIMEOUT, () -> relay.openSessionCount.get() == 1);
    }

    @Test
    void closesConnectionWithoutTls() throws IOException {
        Socket socket = relay.openTcpConnection();
        socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
        assertClosed(socket);
    }

    @Test
    void closesConnectionsThatNeverAuthenticate() throws IOException {
        Socket silent = relay.openTcpConnection();
        Socket partialHandshake = relay.openTcpConnection();
        partialHandshake.getOutputStream().write(PARTIAL_CLIENT_HELLO);
        FrameSocket noHello = relay.openTlsConnection(token.fingerprint());
        FrameSocket partialHello = relay.openTlsConnection(token.fingerprint());
        partialHello.writeBytes(encodeFrame(100, new byte[10]));

        assertClosed(silent);
        assertClosed(partialHandshake);
        assertThat(assertRejected(noHello, Reason.UNAVAILABLE)).contains("within 5 s");
        assertThat(assertRejected(partialHello, Reason.UNAVAILABLE)).contains("within 5 s");
    }

    @Test
    void acceptsOfficeWhileIdleConnectionsExceedLimit() throws IOException {
        Socket oldest = relay.openTcpConnection();
        for (int index = 0; index < 50; index++) {
            relay.openTcpConnection();
        }
        assertClosed(oldest);
        assertSessionOpen(relay.openSession(token));
    }

    @Test
    void keepsProbeConnectionsWhileIdleConnectionsExceedLimit() throws IOException, SQLException {
        List<FrameSocket> probes = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            probes.add(relay.openTlsConnection(relay.security.readSettings().getFingerprint()));
            assertProbeAnswered(probes.getLast());
        }
        Socket oldest = relay.openTcpConnection();
        for (int index = 0; index < 20; index++) {
            relay.openTcpConnection();
        }
        assertClosed(oldest);
        for (FrameSocket probe : probes) {
            assertProbeAnswered(probe);
        }
    }

    private static void assertProbeAnswered(FrameSocket socket) throws IOException {
        socket.writeMessage(new Message.Probe(0));
        assertThat(socket.readMessage(ServerFixture.TIMEOUT_MILLIS)).isInstanceOf(Message.Heartbeat.class);
    }

    /** Reads to the end of the stream, which at most a TLS alert may precede. */
    private static void assertClosed(Socket socket) throws IOException {
        assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(32);
    }

    private static byte[] encodeFrame(int declaredLength, byte... body) {
        return ByteBuffer.allocate(Integer.BYTES + body.length)
                .putInt(declaredLength)
                .put(body)
                .array();
    }
}
