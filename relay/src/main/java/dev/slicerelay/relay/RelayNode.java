package dev.slicerelay.relay;

import dev.slicerelay.admin.CommandHandler;
import dev.slicerelay.admin.RelayOperations;
import dev.slicerelay.admin.SavedPauses;
import dev.slicerelay.admin.StatePublisher;
import dev.slicerelay.capture.feed.PostgresFeedSource;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.console.ConsoleServer;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.delivery.DeliveryOptions;
import dev.slicerelay.delivery.WriteStreams;
import dev.slicerelay.edge.control.CentralControl;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.replica.ChangeFeed;
import dev.slicerelay.replica.FeedThread;
import dev.slicerelay.replica.Replica;
import dev.slicerelay.replica.StoreReplica;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.security.Authenticator;
import dev.slicerelay.security.RelayControl;
import dev.slicerelay.source.EndpointWatcher;
import dev.slicerelay.source.Source;
import dev.slicerelay.transport.RelayServer;
import dev.slicerelay.writes.LedgerHistory;
import dev.slicerelay.writes.WriteService;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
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

    private final NodeResources resources = new NodeResources();
    private final CountDownLatch terminated = new CountDownLatch(1);
    private @Nullable ConsoleServer console;

    private RelayNode() {}

    /** Starts a relay. It waits for an unreachable source without limit, and fails if the source refuses it. */
    public static RelayNode start(RelayOptions options) throws SQLException, IOException, InterruptedException {
        RelayNode node = new RelayNode();
        try {
            node.resources.addResource(DataDirectory.lock(
                    options.dataDirectory(),
                    Replica.STORE_DIRECTORY,
                    Replica.LEDGER_DIRECTORY,
                    SPILL_DIRECTORY,
                    RelayControl.DIRECTORY));
            if (options.http() != null) {
                node.console = node.resources.addResource(ConsoleServer.start(options.http()));
            }
            Source source = node.resources.addResource(Source.open(options.sourceUrl()));
            node.startServices(options, source, node.resources.addResource(startControl(options, source)));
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
        resources.close();
        terminated.countDown();
    }

    private void startServices(RelayOptions options, Source source, RelayControl control) throws IOException {
        Authenticator authenticator = control.authenticator();
        Endpoint advertised = NodeResources.resolveAdvertisedAddress(options.listen(), options.advertised());
        StatePublisher publisher = resources.addResource(new StatePublisher(source, advertised));
        DeliveryHub hub = new DeliveryHub(resources.createDeliveryRuntime(), DeliveryOptions.DEFAULT, publisher);
        hub.setOfficeListener(control.replica()::observeOffices);
        Replica replica = resources.addResource(new Replica(
                options.dataDirectory(),
                hub,
                LedgerOptions.createDefault(options.logRetention(), resources.createExecutor("ledger", 3)),
                Collections.min(List.of(
                        MAX_CHECKPOINT_INTERVAL, options.journalRetention().dividedBy(4)))));
        resources.addResource(replica::writeCheckpoint);
        publisher.setPollListener(new SavedPauses(control.replica()));
        FeedThread feedThread = resources.addResource(new FeedThread(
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
        CapacityMonitor capacity = resources.addResource(new CapacityMonitor(
                source, replica, options.dataDirectory().resolve(Replica.STORE_DIRECTORY), advertised));
        CentralControl edges = resources.addResource(new CentralControl(
                source,
                advertised,
                authenticator,
                hub::keepsOffices,
                resources.createEdgeHub(replica)::openSession,
                hub::submitWrites));
        Path spillDirectory = options.dataDirectory().resolve(SPILL_DIRECTORY);
        RelayOperations operations =
                new LocalOperations(source, replica, capacity, hub, edges, feed::requestRebuild, spillDirectory);
        hub.setWriteHandler(createWriteHandler(source, replica, authenticator));
        RelayServer server = resources.addResource(RelayServer.start(
                options.listen(),
                authenticator,
                hub,
                edges.getAcceptor(),
                new CommandHandler(operations),
                spillDirectory));
        replica.setAccessRefresher(server::refreshAccess);
        if (console != null) {
            console.startConsole(source, authenticator, operations, publisher.getStatistics());
            resources.addResource(console::stopConsole);
            LOG.info("The console is at http://{}/", options.http());
        }
        resources.addResource(EndpointWatcher.start(source));
        openCheckpoint(source, replica, feed);
        feedThread.start();
        publisher.start(operations);
        resources.addResource(new WarmUp(replica, spillDirectory.resolve("warm-up")));
        resources.addResource(publisher::beginShutdown);
        LOG.info("Listening on {}, advertised as {}", options.listen(), advertised);
    }

    private WriteStreams createWriteHandler(Source source, Replica replica, Authenticator authenticator) {
        Supplier<@Nullable Ledger> ledgers = () -> {
            Replica.LoadedStore store = replica.getLoadedStore();
            return store == null ? null : store.ledger();
        };
        BooleanSupplier hasReceipts = () -> {
            Ledger ledger = ledgers.get();
            return ledger != null && ReceiptTable.findTable(ledger.getSchema()).isPresent();
        };
        LedgerHistory history = new LedgerHistory(
                ledgers,
                () -> Optional.ofNullable(replica.getConfirmation()).map(StoreReplica.Confirmation::asOfNanos));
        WriteService service = new WriteService(source, history, hasReceipts, authenticator::findFirstHorizon);
        return new WriteStreams(authenticator::listWriteSigners, resources.addResource(service));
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
}
