package dev.slicerelay.edge.control;

import dev.slicerelay.delivery.Link;
import dev.slicerelay.edge.EdgeOffices;
import java.util.function.Supplier;

/** Starts the stream of rows to an authenticated edge. */
@FunctionalInterface
public interface FeedAcceptor {
    /**
     * Called on the thread that owns {@code link}.
     *
     * @param offices returns the edge's offices as of the node's head or later. It is the same instance while they do not change.
     */
    Link.Listener openSession(String edgeName, Supplier<EdgeOffices> offices, Link link);
}
