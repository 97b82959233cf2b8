package dev.slicerelay.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class FrameSocketTest {
    @Test
    void continuesFrameAfterTimeoutAtEveryOffset() throws IOException {
        Message message = new Message.NewToken("abc");
        byte[] frame = MessageCodec.encodeFrame(message).getFirst();
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                CountingSocket client = connectSocket(server);
                Socket peer = server.accept();
                FrameSocket frames =
                        new FrameSocket(client, client.getInputStream(), client.getOutputStream(), Message.VERSION)) {
            for (int offset = 0; offset < frame.length; offset++) {
                peer.getOutputStream().write(frame, 0, offset);
                assertThat(frames.pollMessage(5)).isNull();
                assertThat(frames.getSilenceMillis()).isEqualTo(5);
                peer.getOutputStream().write(frame, offset, frame.length - offset);
                assertThat(frames.readMessage(60_000)).isEqualTo(message);
                assertThat(frames.getSilenceMillis()).isZero();
            }
            peer.getOutputStream().write(frame, 0, frame.length - 1);
            peer.shutdownOutput();
            assertThatThrownBy(() -> frames.readMessage(60_000)).isInstanceOf(EOFException.class);
        }
    }

    @Test
    void partOfEncryptedRecordEndsSilence() throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                CountingSocket client = connectSocket(server);
                Socket peer = server.accept()) {
            InputStream socketInput = client.getInputStream();
            // Like TLS, it returns nothing before it has a whole record.
            InputStream records = new InputStream() {
                @Override
                public int read() throws IOException {
                    return read(new byte[1], 0, 1);
                }

                @Override
                public int read(byte[] bytes, int offset, int length) throws IOException {
                    socketInput.readNBytes(16_384);
                    return -1;
                }
            };
            try (FrameSocket frames = new FrameSocket(client, records, client.getOutputStream(), Message.VERSION)) {
                for (int poll = 0; poll < 3; poll++) {
                    peer.getOutputStream().write(new byte[100]);
                    assertThat(frames.pollMessage(20)).isNull();
                    assertThat(frames.getSilenceMillis()).isEqualTo(20);
                }
                assertThat(frames.pollMessage(20)).isNull();
                assertThat(frames.getSilenceMillis()).isEqualTo(40);
            }
        }
    }

    private static CountingSocket connectSocket(ServerSocket server) throws IOException {
        CountingSocket socket = new CountingSocket();
        socket.connect(server.getLocalSocketAddress());
        return socket;
    }
}
