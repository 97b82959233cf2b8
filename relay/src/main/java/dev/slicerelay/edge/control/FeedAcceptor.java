package dev.slicerelay.edge.control;

import dev.slicerelay.delivery.Link;
import java.util.Set;
import java.util.function.Supplier;

/** Starts the stream of rows to an authenticated edge. */
@FunctionalInterface
public interface FeedAcceptor {
    /**
     * Called on the thread that owns {@code link}.
     *
     * @param officeIds returns the edge's offices as of the node's head or later. It is the same instance while they do not change.
     */
    Link.Listener openSession(String edgeName, Supplier<Set<String>> officeIds, Link link);
}
