package dev.slicerelay.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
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
                FrameSocket frames = new FrameSocket(client, client.getInputStream(), client.getOutputStream())) {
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

    private static CountingSocket connectSocket(ServerSocket server) throws IOException {
        CountingSocket socket = new CountingSocket();
        socket.connect(server.getLocalSocketAddress());
        return socket;
    }
}
