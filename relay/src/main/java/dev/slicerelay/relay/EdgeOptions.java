package dev.slicerelay.relay;

import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.HttpProxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of an edge.
 *
 * @param parents the relays or edges that it follows, one at a time
 * @param advertised the address under which {@code status} shows it; null derives it from {@code listen}
 * @param http where it serves its metrics and health checks, if anywhere
 * @param logRetention how long an office can stay offline and still be caught up without a reconciliation
 */
public record EdgeOptions(
        List<Endpoint> parents,
        Path tokenFile,
        @Nullable HttpProxy proxy,
        Endpoint listen,
        @Nullable Endpoint advertised,
        Path dataDirectory,
        @Nullable Endpoint http,
        Duration logRetention) {}
