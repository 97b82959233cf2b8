package dev.slicerelay.edge;

import dev.slicerelay.delivery.FeedThrottle;
import dev.slicerelay.delivery.Link;
import dev.slicerelay.replica.StoreReplica;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Feeds the edges that follow one relay or edge. Thread-safe. */
public final class EdgeHub {
    final Executor workers;

    private final StoreReplica<?> replica;
    private final LongSupplier nanoClock;
    private final RandomGenerator random;

    /** A closed session stays while its stream can continue. */
    private final Set<EdgeSession> sessions = new CopyOnWriteArraySet<>();

    /** Becomes the progress listener of {@code replica}. {@code workers} read the store, in short steps. {@code random} is thread-safe. */
    public EdgeHub(StoreReplica<?> replica, LongSupplier nanoClock, RandomGenerator random, Executor workers) {
        this.replica = replica;
        this.nanoClock = nanoClock;
        this.random = random;
        this.workers = workers;
        replica.setProgressListener(() -> sessions.forEach(EdgeSession::requestStep));
    }

    /**
     * Starts the feed of an authenticated edge, on the thread that owns {@code link}. The listener takes only {@link FeedMessage}s.
     *
     * @param offices supplies the edge's offices on any thread, as the same immutable instance while they are unchanged. They must
     *     reflect each batch before it is published.
     */
    public Link.Listener openSession(String edgeName, Supplier<EdgeOffices> offices, Link link) {
        EdgeSession session = new EdgeSession(this, edgeName, offices, link);
        sessions.add(session);
        return session;
    }

    FeedThrottle createThrottle(Link link, Runnable resumeHandler) {
        return replica.getDeliveryHub().createFeedThrottle(link, resumeHandler);
    }

    FeedStream createStream(String edgeName, Subscription subscription) {
        return new FeedStream(
                random.nextLong(1, Long.MAX_VALUE),
                new FeedProducer(edgeName, replica, nanoClock, workers, subscription));
    }

    /** Returns the edge's stream with this id, if an earlier session still has it, and releases the edge's other suspended ones. */
    CompletableFuture<Optional<FeedStream>> takeStream(String edgeName, long streamId) {
        CompletableFuture<Optional<FeedStream>> result = CompletableFuture.completedFuture(Optional.empty());
        for (EdgeSession session : sessions) {
            if (session.edgeName.equals(edgeName) && streamId != 0 && session.getStreamId() == streamId) {
                result = result.thenCompose(
                        found -> found.isPresent() ? CompletableFuture.completedFuture(found) : session.takeStream());
            } else if (session.edgeName.equals(edgeName)) {
                session.releaseIfClosed();
            }
        }
        return result;
    }

    void removeSession(EdgeSession session) {
        sessions.remove(session);
    }
}
