package dev.slicerelay.system.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** An HTTP CONNECT proxy with Basic authentication, which maps each permitted target to a loopback port. */
@SuppressWarnings({"FutureReturnValueIgnored", "AddressSelection"}) // A failed task closes its sockets.
final class ConnectProxy implements AutoCloseable {
    private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, Integer> portsByTarget;
    private final String expectedHeader;

    ConnectProxy(String credentials, Map<String, Integer> portsByTarget) throws IOException {
        this.portsByTarget = portsByTarget;
        expectedHeader =
                "Proxy-Authorization: Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8));
        executor.submit(() -> {
            while (true) {
                Socket client = server.accept();
                executor.submit(() -> serveClient(client));
            }
        });
    }

    String formatUrl(String userInfo) {
        return "http://" + userInfo + "@localhost:" + server.getLocalPort();
    }

    private long serveClient(Socket client) throws IOException {
        try (client) {
            List<String> lines = new BufferedReader(new InputStreamReader(client.getInputStream(), UTF_8))
                    .lines()
                    .takeWhile(line -> !line.isEmpty())
                    .toList();
            Integer port = portsByTarget.get(lines.getFirst().replaceFirst("^CONNECT (.*) HTTP/1.1$", "$1"));
            if (port == null || !lines.contains(expectedHeader)) {
                client.getOutputStream().write("HTTP/1.1 407 Proxy Authentication Required\r\n\r\n".getBytes(UTF_8));
                return 0;
            }

            Socket target = new Socket(InetAddress.getLoopbackAddress(), port);
            client.getOutputStream().write("HTTP/1.0 200 Connection established\r\nVia: test\r\n\r\n".getBytes(UTF_8));
            executor.submit(() -> forwardBytes(client, target));
            return forwardBytes(target, client);
        }
    }

    private static long forwardBytes(Socket from, Socket to) throws IOException {
        try (from;
                to) {
            return from.getInputStream().transferTo(to.getOutputStream());
        }
    }

    @Override
    public void close() throws IOException {
        server.close();
        executor.shutdownNow();
    }
}
