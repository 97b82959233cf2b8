package dev.slicerelay.office;

import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.Message;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Asks relays whether they are ready, without blocking the caller. */
public interface RelayProber {
    /**
     * Finds the first ready relay of {@code candidates}, or {@code sticky} if that one is then ready as well. Timeouts grow
     * with {@code failedAttemptCount}.
     */
    Future<Optional<Endpoint>> findReadyRelay(
            List<Endpoint> candidates, @Nullable Endpoint sticky, Message.Probe probe, int failedAttemptCount);

    /** Finds the first ready relay of {@code candidates}, for a periodic search that is not urgent. */
    Future<Optional<Endpoint>> pollRelays(List<Endpoint> candidates, Message.Probe probe);
}
