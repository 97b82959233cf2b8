package dev.slicerelay.relay;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.admin.NodeOperations;
import dev.slicerelay.admin.RelayOperations;
import dev.slicerelay.admin.StatePublisher;
import dev.slicerelay.console.ConsoleServer;
import dev.slicerelay.delivery.ConfirmedPosition;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.edge.control.EdgeControl;
import dev.slicerelay.edge.control.EdgeRequestHandler;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.TokenFile;
import dev.slicerelay.replica.StoreReplica;
import dev.slicerelay.security.RelayControl;
import dev.slicerelay.transport.RelayServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running edge: wires its control path, its replica and its listener, and stops them in order. */
public final class EdgeNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EdgeNode.class);
    private static final String SPILL_DIRECTORY = "spill";

    private final NodeResources resources;
    private final EdgeControl control;

    private EdgeNode(NodeResources resources, EdgeOptions options, TokenFile tokenFile) throws IOException {
        this.resources = resources;
        Path directory = options.dataDirectory();
        Endpoint advertised = NodeResources.resolveAdvertisedAddress(options.listen(), options.advertised());
        resources.addResource(DataDirectory.lock(
                directory, StoreReplica.STORE_DIRECTORY, StoreReplica.LEDGER_DIRECTORY, SPILL_DIRECTORY));
        ConsoleServer http = options.http() == null ? null : resources.addResource(ConsoleServer.start(options.http()));
        control = new EdgeControl(
                new EdgeControl.Options(options.parents(), options.proxy(), advertised, directory), tokenFile);
        StatePublisher publisher = new StatePublisher(control.getStateStore());
        EdgeReplica replica = resources.addResource(EdgeReplica.start(directory, options.logRetention(), publisher));
        resources.addResource(control);
        resources.addResource(publisher);
        DeliveryHub hub = replica.getDeliveryHub();
        hub.setWriteHandler(control::submitWrites);
        RelayServer server = resources.addResource(RelayServer.start(
                options.listen(),
                control.getAccess(),
                hub,
                control.createAcceptor(hub::keepsOffices, replica.getEdgeHub()::openSession),
                (_, _) -> {
                    throw new IllegalStateException("an edge takes commands only from its parent");
                },
                directory.resolve(SPILL_DIRECTORY)));
        control.start(new EdgeControl.Services(
                replica.getFeed()::openConnection,
                server::refreshAccess,
                new EdgeRequestHandler(
                        hub,
                        replica::findLedger,
                        replica.getFeed()::requestRebuild,
                        directory.resolve(SPILL_DIRECTORY)),
                hub));
        EdgeOperations operations = new EdgeOperations(replica);
        if (http != null) {
            http.startEdgeMonitoring(operations, publisher.getStatistics());
        }
        publisher.start(operations);
        resources.addResource(publisher::beginShutdown);
        LOG.info("Listening on {}, advertised as {}", options.listen(), advertised);
    }

    /** Starts an edge. It retries unreachable parents without limit. */
    public static EdgeNode start(EdgeOptions options) throws IOException {
        TokenFile tokenFile = EdgeControl.readTokenFile(options.tokenFile());
        if (Files.exists(options.dataDirectory().resolve(RelayControl.DIRECTORY))) {
            throw new ConfigurationException(
                    "--data-dir " + options.dataDirectory() + " belongs to a central relay; give the edge its own");
        }
        NodeResources resources = new NodeResources();
        try {
            return new EdgeNode(resources, options, tokenFile);
        } catch (IOException | RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    /** Blocks until {@link #close}, or throws {@link dev.slicerelay.edge.control.EdgeRejectedException} once the token is known to be invalid. */
    public void awaitTermination() throws InterruptedException {
        try {
            control.getTermination().get();
        } catch (ExecutionException e) {
            throw (RuntimeException) requireNonNull(e.getCause());
        }
    }

    /** Ends the sessions, publishes that the edge has stopped, and writes a checkpoint. Idempotent. */
    @Override
    public void close() {
        resources.close();
    }

    private record EdgeOperations(EdgeReplica replica) implements NodeOperations {
        @Override
        public RelayOperations.RelayState getState() {
            return replica.getReplica().getState();
        }

        @Override
        public List<SessionStatus> listSessions() {
            return replica.getDeliveryHub().listSessions();
        }

        @Override
        public List<Warning> listWarnings() {
            return replica.getReplica().listWarnings();
        }

        @Override
        public Optional<ConfirmedPosition> findConfirmedPosition() {
            return replica.getDeliveryHub().findConfirmedPosition();
        }

        @Override
        public Position skipUnrelatedHorizons(String officeId, Position position) {
            Ledger ledger = replica.findLedger();
            return ledger == null ? position : ledger.skipUnrelatedHorizons(officeId, position);
        }

        @Override
        public void requestExceptionList(String key) {
            replica.getDeliveryHub().requestExceptionList(key);
        }
    }
}
