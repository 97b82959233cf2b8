package dev.slicerelay.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Allocates listening ports below the ephemeral range, so that no outgoing connection takes a stopped node's port. */
public final class Ports {
    private static final int FIRST_PORT = 10_000;
    private static final int END_PORT = 16_384;

    /** A UDP socket on the same number reserves a TCP port against other JVMs, also while its node is down. */
    private static final Map<Integer, DatagramSocket> RESERVATIONS = new ConcurrentHashMap<>();

    private Ports() {}

    /** Returns a free TCP port that stays reserved until {@link #releasePort} or the end of this JVM. */
    public static int allocatePort() {
        for (int attempt = 1; ; attempt++) {
            int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT);
            try {
                reservePort(port);
                return port;
            } catch (IOException e) {
                if (attempt == 1_000) {
                    throw new UncheckedIOException("No free port from " + FIRST_PORT + " to " + END_PORT, e);
                }
            }
        }
    }

    /** The reservation precedes the TCP probe, which could otherwise occupy a port just when its owner binds it. */
    private static void reservePort(int port) throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        RESERVATIONS.put(port, new DatagramSocket(port, loopback));
        // A starting child process briefly inherits the probe. That blocks the port only if the probe listens.
        try (Socket probe = new Socket()) {
            probe.setReuseAddress(true);
            probe.bind(new InetSocketAddress(loopback, port));
        } catch (IOException e) {
            releasePort(port);
            throw e;
        }
    }

    public static void releasePort(int port) {
        DatagramSocket reservation = RESERVATIONS.remove(port);
        if (reservation != null) {
            reservation.close();
        }
    }
}
