package dev.slicerelay.io;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Properties;
import javax.net.SocketFactory;
import jdk.net.ExtendedSocketOptions;

/**
 * Sockets for the PostgreSQL driver that fail about 30 seconds after their server has lost the connection without closing
 * it. The driver's {@code tcpKeepAlive} alone keeps the system's idle time, so a statement would wait for two hours.
 */
public final class KeepAliveSocketFactory extends SocketFactory {
    private static final int IDLE_SECONDS = 15;
    private static final int INTERVAL_SECONDS = 5;
    private static final int PROBE_COUNT = 3;

    /** Selects this factory in the driver's {@code properties}, unless they name another. */
    public static void configureDriver(Properties properties) {
        properties.putIfAbsent("tcpKeepAlive", "true");
        properties.putIfAbsent("socketFactory", KeepAliveSocketFactory.class.getName());
    }

    @Override
    public Socket createSocket() throws IOException {
        return new Socket()
                .setOption(ExtendedSocketOptions.TCP_KEEPIDLE, IDLE_SECONDS)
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
