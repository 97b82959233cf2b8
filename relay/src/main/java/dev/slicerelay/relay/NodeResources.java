package dev.slicerelay.relay;

import dev.slicerelay.delivery.DeliveryRuntime;
import dev.slicerelay.edge.EdgeHub;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.replica.StoreReplica;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread pools and other parts of a relay or an edge, which it closes in the reverse order of their creation. */
final class NodeResources implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeResources.class);

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();

    <T extends AutoCloseable> T addResource(T resource) {
        resources.add(resource);
        return resource;
    }

    /** Returns {@code advertised} or, for null, the address at which {@code listen} is probably reached. */
    static Endpoint resolveAdvertisedAddress(Endpoint listen, @Nullable Endpoint advertised)
            throws UnknownHostException {
        if (advertised != null) {
            return advertised;
        }
        return InetAddress.getByName(listen.host()).isAnyLocalAddress()
                ? new Endpoint(InetAddress.getLocalHost().getHostName(), listen.port())
                : listen;
    }

    DeliveryRuntime createDeliveryRuntime() {
        int coreCount = Runtime.getRuntime().availableProcessors();
        int liveThreadCount = Math.max(2, coreCount * 3 / 4);
        int backgroundThreadCount = Math.max(2, coreCount * 3 / 8);
        return new DeliveryRuntime(
                System::nanoTime,
                new SecureRandom(),
                createExecutor("live", liveThreadCount),
                createExecutor("large-live", liveThreadCount),
                createExecutor("catch-up", backgroundThreadCount),
                createExecutor("planning", backgroundThreadCount),
                createExecutor("bulk", liveThreadCount),
                createExecutor("audit", 2));
    }

    Executor createExecutor(String name, int threadCount) {
        ExecutorService executor = Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().name(name + "-", 0).daemon().factory());
        resources.add(executor::shutdownNow);
        return executor;
    }

    EdgeHub createEdgeHub(StoreReplica<?> replica) {
        return new EdgeHub(
                replica,
                System::nanoTime,
                new SecureRandom(),
                createExecutor("edge", Math.max(2, Runtime.getRuntime().availableProcessors())));
    }

    @Override
    public synchronized void close() {
        while (!resources.isEmpty()) {
            try {
                resources.removeLast().close();
            } catch (Exception e) {
                LOG.warn("Cannot stop a part of the node: {}", e.toString());
            }
        }
    }
}
