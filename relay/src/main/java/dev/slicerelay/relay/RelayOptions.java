package dev.slicerelay.relay;

import dev.slicerelay.protocol.Endpoint;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a relay node.
 *
 * @param advertised the address at which commands reach this relay; null derives it from {@code listen}
 * @param http the address of the console, metrics and health checks, if any
 * @param logRetention how long an office can stay offline and still be caught up without a reconciliation
 * @param journalRetention how long a stopped relay keeps the source from reclaiming the journal
 */
public record RelayOptions(
        String sourceUrl,
        Endpoint listen,
        @Nullable Endpoint advertised,
        Path dataDirectory,
        @Nullable Endpoint http,
        Duration logRetention,
        Duration journalRetention) {
    @Override
    public String toString() {
        // The default form would print the password in sourceUrl.
        return "relay on " + listen;
    }
}
