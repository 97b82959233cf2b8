package dev.slicerelay.io;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.Properties;
import javax.net.SocketFactory;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * Sockets for the PostgreSQL driver that fail about 30 seconds after their server has lost the connection without closing
 * it. The driver's {@code tcpKeepAlive} alone keeps the system's idle time, so a statement would wait for two hours.
 */
public final class KeepAliveSocketFactory extends SocketFactory {
    /** The IP address to connect to instead of the host's first one. TLS still verifies the host's name. */
    public static final String ADDRESS_PROPERTY = "slicerelay.address";

    private static final int IDLE_SECONDS = 15;
    private static final int INTERVAL_SECONDS = 5;
    private static final int PROBE_COUNT = 3;

    private final @Nullable String address;

    public KeepAliveSocketFactory(Properties properties) {
        address = properties.getProperty(ADDRESS_PROPERTY);
    }

    public static boolean isSelected(Properties properties) {
        return KeepAliveSocketFactory.class.getName().equals(properties.getProperty("socketFactory"));
    }

    /** Selects this factory in the driver's {@code properties}, unless they name another. */
    public static void configureDriver(Properties properties) {
        properties.putIfAbsent("tcpKeepAlive", "true");
        properties.putIfAbsent("socketFactory", KeepAliveSocketFactory.class.getName());
    }

    @Override
    public Socket createSocket() throws IOException {
        Socket socket = new Socket() {
            @Override
            public void connect(SocketAddress endpoint, int timeoutMillis) throws IOException {
                super.connect(
                        address != null && endpoint instanceof InetSocketAddress host
                                ? new InetSocketAddress(InetAddress.ofLiteral(address), host.getPort())
                                : endpoint,
                        timeoutMillis);
            }
        };
        return socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, IDLE_SECONDS)
                .setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, INTERVAL_SECONDS)
                .setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, PROBE_COUNT);
    }

    @Override
    public Socket createSocket(String host, int port) {
        throw createUnsupportedError();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
        throw createUnsupportedError();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
        throw createUnsupportedError();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
        throw createUnsupportedError();
    }

    private static UnsupportedOperationException createUnsupportedError() {
        return new UnsupportedOperationException("the PostgreSQL driver creates only unconnected sockets");
    }
}
