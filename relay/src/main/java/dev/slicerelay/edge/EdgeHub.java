package dev.slicerelay.edge;

import dev.slicerelay.delivery.Link;
import dev.slicerelay.replica.StoreReplica;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Feeds the edges that follow one relay or edge. Thread-safe. */
public final class EdgeHub {
    private final StoreReplica<?> replica;
    private final LongSupplier nanoClock;
    private final Executor workers;
    private final Set<EdgeSession> sessions = new CopyOnWriteArraySet<>();

    /** Becomes the progress listener of {@code replica}. {@code workers} read the store, in short steps. */
    public EdgeHub(StoreReplica<?> replica, LongSupplier nanoClock, Executor workers) {
        this.replica = replica;
        this.nanoClock = nanoClock;
        this.workers = workers;
        replica.setProgressListener(() -> sessions.forEach(EdgeSession::requestStep));
    }

    /**
     * Starts the feed of an authenticated edge, on the thread that owns {@code link}. The listener takes only {@link FeedMessage}s.
     *
     * @param officeIds supplies the edge's offices on any thread, as the same immutable instance while they are unchanged. They must
     *     reflect each batch before it is published.
     */
    public Link.Listener openSession(String edgeName, Supplier<Set<String>> officeIds, Link link) {
        EdgeSession session = new EdgeSession(
                edgeName,
                link,
                workers,
                subscription -> new FeedProducer(edgeName, replica, officeIds, nanoClock, subscription),
                sessions::remove);
        sessions.add(session);
        return session;
    }
}
