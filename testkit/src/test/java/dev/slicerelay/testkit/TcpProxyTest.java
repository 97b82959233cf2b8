package dev.slicerelay.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TcpProxyTest {
    private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final TcpProxy proxy = TcpProxy.start(listener.getLocalPort());
    private final Socket client = new Socket(InetAddress.getLoopbackAddress(), proxy.getPort());
    private final Socket server = listener.accept();

    TcpProxyTest() throws IOException {}

    @AfterEach
    void closeSockets() throws IOException {
        client.close();
        server.close();
        proxy.close();
        listener.close();
    }

    @Test
    void blackholeHoldsBytesAndCloseUntilHealed() throws IOException {
        proxy.blackhole();
        server.getOutputStream().write(7);
        server.close();
        client.setSoTimeout(200);
        assertThatThrownBy(() -> client.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);

        proxy.heal();
        client.setSoTimeout(60_000);
        assertThat(client.getInputStream().readAllBytes()).containsExactly(7);
    }

    @Test
    void dropClosesBothEnds() throws IOException {
        proxy.dropConnections();

        assertThat(client.getInputStream().read()).isEqualTo(-1);
        assertThat(server.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void delayAddsToTransmissionTime() throws IOException {
        proxy.setDelay(Duration.ofMillis(100));
        proxy.setBandwidth(100_000);
        long startNanos = System.nanoTime();
        server.getOutputStream().write(new byte[20_000]);

        assertThat(client.getInputStream().readNBytes(20_000)).hasSize(20_000);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(299));
    }
}
