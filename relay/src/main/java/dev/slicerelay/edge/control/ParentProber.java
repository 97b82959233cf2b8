package dev.slicerelay.edge.control;

import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.TlsClient;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the parents that an edge does not follow whether they are ready.
 *
 * @param parentCheck tells whether the edge may follow the other end of a connection
 */
record ParentProber(List<Endpoint> parents, TlsClient client, Predicate<FrameSocket> parentCheck) {
    private static final Logger LOG = LoggerFactory.getLogger(ParentProber.class);
    private static final int TIMEOUT_MILLIS = 3_000;

    /** Finds the first parent that passes {@code probe}, on a new thread. */
    CompletableFuture<Optional<Endpoint>> findReadyParent(Message.Probe probe) {
        if (parents.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return CompletableFuture.supplyAsync(
                () -> parents.stream().filter(parent -> isReady(parent, probe)).findFirst(),
                Thread.ofPlatform().name("parent-probe").daemon()::start);
    }

    private boolean isReady(Endpoint parent, Message.Probe probe) {
        try (FrameSocket socket = client.connect(parent, TIMEOUT_MILLIS)) {
            socket.writeMessage(probe);
            return parentCheck.test(socket)
                    && socket.readMessage(TIMEOUT_MILLIS).equals(new Message.Heartbeat(true));
        } catch (IOException e) {
            LOG.debug("Relay {} did not answer a probe", parent, e);
            return false;
        }
    }
}
