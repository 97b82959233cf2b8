package dev.slicerelay.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.testkit.Polling;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class CloseTimeoutTest {
    private static final byte[] OVERSIZED_FRAME_HEADER = {0x7f, -1, -1, -1};

    @Test
    void connectionWithUnreadDataClosesWithoutTlsWarning() throws IOException, SQLException {
        PrintStream originalStream = System.err;
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        try (ServerFixture fixture = new ServerFixture()) {
            System.setErr(new PrintStream(log, true, UTF_8));
            FrameSocket socket = fixture.openSession(fixture.createToken("1"));
            // The echoes exceed the socket buffers.
            for (int index = 0; index < 256; index++) {
                socket.writeMessage(new Message.ComparisonPage(1, new byte[1 << 16], false));
            }
            socket.writeBytes(OVERSIZED_FRAME_HEADER);

            Polling.waitUntil("the session ends", ServerFixture.TIMEOUT, () -> fixture.openSessionCount.get() == 0);
        } finally {
            System.setErr(originalStream);
        }
        assertThat(log.toString(UTF_8)).doesNotContain("SslHandler");
    }
}
