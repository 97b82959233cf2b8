package dev.slicerelay.relay;

import dev.slicerelay.admin.CommandHandler;
import dev.slicerelay.admin.RelayOperations;
import dev.slicerelay.admin.SavedPauses;
import dev.slicerelay.admin.StatePublisher;
import dev.slicerelay.capture.Installation;
import dev.slicerelay.capture.feed.PostgresFeedSource;
import dev.slicerelay.console.ConsoleServer;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.delivery.DeliveryOptions;
import dev.slicerelay.delivery.DeliveryRuntime;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.replica.ChangeFeed;
import dev.slicerelay.replica.FeedThread;
import dev.slicerelay.replica.Replica;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.security.Authenticator;
import dev.slicerelay.security.RelayControl;
import dev.slicerelay.source.EndpointWatcher;
import dev.slicerelay.source.Source;
import dev.slicerelay.transport.RelayServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running relay: wires the change feed, the replica, the sessions and the listeners, and stops them in order. */
public final class RelayNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RelayNode.class);
    private static final Duration MAX_CHECKPOINT_INTERVAL = Duration.ofSeconds(60);
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(500);
    private static final String SPILL_DIRECTORY = "spill";
    private static final String RULES_FILE = "saved-rules";

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final CountDownLatch terminated = new CountDownLatch(1);
    private @Nullable ConsoleServer console;

    private RelayNode() {}

    /** Starts a relay. It waits for an unreachable source without limit, and fails if the source refuses it. */
    public static RelayNode start(RelayOptions options) throws SQLException, IOException, InterruptedException {
        RelayNode node = new RelayNode();
        try {
            node.addResource(DataDirectory.lock(
                    options.dataDirectory(),
                    Replica.STORE_DIRECTORY,
                    Replica.LEDGER_DIRECTORY,
                    SPILL_DIRECTORY,
                    RelayControl.DIRECTORY));
            if (options.http() != null) {
                node.console = node.addResource(ConsoleServer.start(options.http()));
            }
            Source source = node.addResource(Source.open(options.sourceUrl()));
            node.startServices(options, source, node.addResource(startControl(options, source)));
            return node;
        } catch (SQLException | IOException | InterruptedException | RuntimeException e) {
            node.close();
            throw e;
        }
    }

    public void awaitTermination() throws InterruptedException {
        terminated.await();
    }

    /** Hands the offices to other relays, writes a checkpoint and stops. Idempotent. */
    @Override
    public synchronized void close() {
        while (!resources.isEmpty()) {
            try {
                resources.removeLast().close();
            } catch (Exception e) {
                LOG.warn("Cannot stop a part of the relay: {}", e.toString());
            }
        }
        terminated.countDown();
    }

    private void startServices(RelayOptions options, Source source, RelayControl control) throws IOException {
        Authenticator authenticator = control.authenticator();
        Endpoint advertised = resolveAdvertisedAddress(options);
        StatePublisher publisher = addResource(new StatePublisher(source, advertised));
        DeliveryHub hub = new DeliveryHub(createRuntime(), DeliveryOptions.DEFAULT, publisher);
        hub.setOfficeListener(control.replica()::observeOffices);
        Replica replica = addResource(new Replica(
                options.dataDirectory(),
                hub,
                LedgerOptions.createDefault(options.logRetention(), createExecutor("ledger", 3)),
                Collections.min(List.of(
                        MAX_CHECKPOINT_INTERVAL, options.journalRetention().dividedBy(4)))));
        resources.add(replica::writeCheckpoint);
        publisher.setPollListener(new SavedPauses(control.replica()));
        FeedThread feedThread = addResource(new FeedThread(
                source,
                replica,
                new PostgresFeedSource.Options(
                        advertised.toString(),
                        options.journalRetention(),
                        options.dataDirectory().resolve(SPILL_DIRECTORY),
                        options.dataDirectory().resolve(RULES_FILE),
                        control.knownPolicy())));
        ChangeFeed feed = feedThread.getFeed();
        replica.setCheckpointListener(feed::setDurablePosition);
        CapacityMonitor capacity = addResource(new CapacityMonitor(
                source, replica, options.dataDirectory().resolve(Replica.STORE_DIRECTORY), advertised));
        RelayOperations operations = new LocalOperations(
                source,
                replica,
                capacity,
                hub,
                feed::requestRebuild,
                options.dataDirectory().resolve(SPILL_DIRECTORY));
        RelayServer server = addResource(RelayServer.start(
                options.listen(),
                authenticator,
                hub,
                new CommandHandler(operations),
                options.dataDirectory().resolve(SPILL_DIRECTORY)));
        replica.setAccessRefresher(server::refreshAccess);
        if (console != null) {
            console.startConsole(source, authenticator, operations, publisher.getStatistics());
            resources.add(console::stopConsole);
            LOG.info("The console is at http://{}/", options.http());
        }
        addResource(EndpointWatcher.start(source));
        openCheckpoint(source, replica, feed);
        feedThread.start();
        publisher.start(operations);
        resources.add(publisher::beginShutdown);
        LOG.info("Listening on {}, advertised as {}", options.listen(), advertised);
    }

    private static void openCheckpoint(Source source, Replica replica, ChangeFeed feed) {
        Definition definition;
        try {
            definition = Installation.readDefinitions(source).active();
        } catch (SQLException | ConfigurationException e) {
            // The feed retries, and reports the cause to `status`.
            LOG.info("Starting without a checkpoint: {}", e.getMessage());

            return;
        }
        feed.resumeFrom(replica.openCheckpoint(definition), definition);
    }

    private static RelayControl startControl(RelayOptions options, Source source)
            throws SQLException, InterruptedException {
        for (boolean first = true; ; first = false) {
            try {
                Installation.requireInstalled(source);
                return RelayControl.start(source, options.dataDirectory());
            } catch (SQLException e) {
                if (!Source.isConnectionFailure(e) && !Source.isResourceShortage(e)) {
                    throw e;
                }
                if (first) {
                    LOG.warn("Waiting for the source: {}", e.getMessage());
                }
                Thread.sleep(RECONNECT_DELAY);
            }
        }
    }

    private static Endpoint resolveAdvertisedAddress(RelayOptions options) throws UnknownHostException {
        if (options.advertised() != null) {
            return options.advertised();
        }
        return InetAddress.getByName(options.listen().host()).isAnyLocalAddress()
                ? new Endpoint(
                        InetAddress.getLocalHost().getHostName(),
                        options.listen().port())
                : options.listen();
    }

    private DeliveryRuntime createRuntime() {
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

    private Executor createExecutor(String name, int threadCount) {
        ExecutorService executor = Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().name(name + "-", 0).daemon().factory());
        resources.add(executor::shutdownNow);
        return executor;
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        resources.add(resource);
        return resource;
    }
}
