package dev.slicerelay.office;

import static dev.slicerelay.office.MonotonicClock.getMonotonicMillis;

import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.TlsClient;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends the longest connection timeout for a relay whose route has proved to be slower. A background handshake gives that proof,
 * so an unreachable relay delays no attempt on another. Thread-safe.
 */
final class HandshakeTimeouts {
    /** The longest timeout for a relay that is not known to be slow. Shorter ones serve a failover, and are never extended. */
    static final int MAX_TIMEOUT_MILLIS = 6_000;

    private static final Logger LOG = LoggerFactory.getLogger(HandshakeTimeouts.class);

    /** A relay waits no longer for authentication. */
    private static final int MAX_EXTENDED_TIMEOUT_MILLIS = 30_000;

    private final TlsClient tls;
    private final Map<Endpoint, Integer> extendedTimeouts = new ConcurrentHashMap<>();
    private final Set<Endpoint> measuredRelays = ConcurrentHashMap.newKeySet();

    HandshakeTimeouts(TlsClient tls) {
        this.tls = tls;
    }

    /** Returns the timeout to use in place of {@code timeoutMillis} for each wait for {@code relay}. */
    int getTimeout(Endpoint relay, int timeoutMillis) {
        return timeoutMillis < MAX_TIMEOUT_MILLIS ? timeoutMillis : extendedTimeouts.getOrDefault(relay, timeoutMillis);
    }

    /** Connects with {@link #getTimeout}, and starts a measurement if the longest timeout expires. */
    FrameSocket connect(Endpoint relay, int timeoutMillis) throws IOException {
        long startMillis = getMonotonicMillis();
        int attemptMillis = getTimeout(relay, timeoutMillis);
        try {
            return connectAndMeasure(relay, attemptMillis);
        } catch (IOException e) {
            if (getMonotonicMillis() - startMillis >= MAX_TIMEOUT_MILLIS && measuredRelays.add(relay)) {
                // A measurement that ended during this attempt stays valid.
                extendedTimeouts.remove(relay, attemptMillis);
                Thread.ofPlatform().name("slicerelay-office-probe").daemon().start(() -> measureRelay(relay));
            }
            throw e;
        }
    }

    private void measureRelay(Endpoint relay) {
        try {
            connectAndMeasure(relay, MAX_EXTENDED_TIMEOUT_MILLIS).close();
        } catch (IOException e) {
            LOG.debug("Relay {} completed no handshake with the longest timeout", relay, e);
        } finally {
            measuredRelays.remove(relay);
        }
    }

    private FrameSocket connectAndMeasure(Endpoint relay, int timeoutMillis) throws IOException {
        long startMillis = getMonotonicMillis();
        FrameSocket socket = tls.connect(relay, timeoutMillis);
        long elapsedMillis = getMonotonicMillis() - startMillis;
        extendedTimeouts.put(relay, Math.clamp(2 * elapsedMillis, MAX_TIMEOUT_MILLIS, MAX_EXTENDED_TIMEOUT_MILLIS));
        return socket;
    }
}
