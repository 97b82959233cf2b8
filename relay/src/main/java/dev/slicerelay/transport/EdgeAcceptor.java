package dev.slicerelay.transport;

import dev.slicerelay.delivery.Link;
import dev.slicerelay.protocol.AccessMessage;
import dev.slicerelay.security.PublicCredential;

/** Where the transport hands over authenticated edges. */
@FunctionalInterface
public interface EdgeAcceptor {
    /** Starts the session of the edge with {@code credential}. Called on the thread that owns {@code link}. */
    Link.Listener openEdge(AccessMessage.EdgeHello hello, PublicCredential credential, Link link);
}
