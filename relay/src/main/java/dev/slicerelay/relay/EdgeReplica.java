package dev.slicerelay.relay;

import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.delivery.DeliveryOptions;
import dev.slicerelay.delivery.SessionObserver;
import dev.slicerelay.edge.AssignedReplica;
import dev.slicerelay.edge.EdgeHub;
import dev.slicerelay.edge.ParentFeed;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.replica.StoreReplica;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An edge's data path with its threads: the store, the feed from its parent, and the hubs for its offices and for other edges. */
public final class EdgeReplica implements AutoCloseable {
    /** Within the parent's recent batches, so that a restarted edge gets every horizon that its offices may have reached. */
    private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(20);

    private final NodeResources resources;
    private final DeliveryHub deliveryHub;
    private final AssignedReplica replica;
    private final EdgeHub edgeHub;
    private final ParentFeed feed;

    private EdgeReplica(NodeResources resources, Path dataDirectory, Duration logRetention, SessionObserver observer) {
        this.resources = resources;
        deliveryHub = new DeliveryHub(resources.createDeliveryRuntime(), DeliveryOptions.DEFAULT, observer);
        replica = resources.addResource(new AssignedReplica(
                dataDirectory,
                deliveryHub,
                LedgerOptions.createDefault(logRetention, resources.createExecutor("ledger", 3)),
                CHECKPOINT_INTERVAL));
        edgeHub = resources.createEdgeHub(replica);
        replica.openCheckpoint();
        resources.addResource(replica::writeCheckpoint);

        // Closing waits for the queued records. An interrupt would close the store's files.
        ScheduledThreadPoolExecutor writer = resources.addResource(new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name("feed").factory(), new ThreadPoolExecutor.DiscardPolicy()));
        feed = new ParentFeed(replica, writer, System::nanoTime);
        resources.addResource(() -> writer.execute(feed::stopWriting));
        var _ = writer.scheduleWithFixedDelay(feed::maintainStore, 1, 1, TimeUnit.SECONDS);
    }

    /** Opens the checkpoint in {@code dataDirectory}, which the caller has locked. Offices are served once a parent confirms it. */
    public static EdgeReplica start(Path dataDirectory, Duration logRetention, SessionObserver observer) {
        NodeResources resources = new NodeResources();
        try {
            return new EdgeReplica(resources, dataDirectory, logRetention, observer);
        } catch (RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    public DeliveryHub getDeliveryHub() {
        return deliveryHub;
    }

    public AssignedReplica getReplica() {
        return replica;
    }

    /** Returns null until a store is loaded. */
    public @Nullable Ledger findLedger() {
        StoreReplica.Published<?> published = replica.getPublished();
        return published == null ? null : published.ledger();
    }

    public EdgeHub getEdgeHub() {
        return edgeHub;
    }

    public ParentFeed getFeed() {
        return feed;
    }

    /** Writes a checkpoint and ends the sessions. The caller first closes the connection to the parent. */
    @Override
    public void close() {
        resources.close();
    }
}
