package dev.slicerelay.simulation;

import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.delivery.DeliveryOptions;
import dev.slicerelay.delivery.DeliveryRuntime;
import dev.slicerelay.delivery.SessionObserver;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.edge.EdgeHub;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.replica.StoreReplica;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A relay or an edge, with random small limits, as offices and edges reach it. */
abstract sealed class SimulatedNode permits SimulatedRelay, SimulatedEdge {
    /** Leaves the window about one batch. */
    static final int MIN_MEMORY_BYTES = 2_400;

    final String name;
    final RelayDisk disk;
    final LedgerOptions ledgerOptions;
    final DeliveryOptions deliveryOptions;
    final Environment environment;
    long openedHorizon;
    boolean wasRebuilt;

    /** The state that a crash loses. */
    interface Run {
        SimulatedProcess process();

        DeliveryHub hub();

        StoreReplica<?> replica();

        EdgeHub edgeHub();

        /** Returns a number that grows whenever the node discards its store. */
        int countRebuilds();
    }

    SimulatedNode(Environment environment, String name, Path directory) throws IOException {
        this.environment = environment;
        this.name = name;
        disk = new RelayDisk(environment, directory);
        ledgerOptions = new LedgerOptions(
                environment.chooseDuration(200, 10_000),
                environment.chooseDuration(2_000, 300_000),
                environment.chooseInt(2_000, 20_000, 1 << 20),
                environment.chooseInt(1, 2, 8, 4096),
                environment.chooseInt(16, 1 << 20),
                environment.chooseInt(0, 1 << 30, 1 << 30, 1 << 30),
                environment.chooseInt(MIN_MEMORY_BYTES, 20_000, 1 << 30, 1 << 30, 1 << 30),
                Runnable::run,
                environment.random,
                environment.queue::getNanos);
        deliveryOptions = new DeliveryOptions(
                environment.chooseDuration(10, 500),
                environment.chooseDuration(500, 10_000),
                environment.chooseDuration(3_000, 20_000),
                environment.hasRoutineAudits ? environment.chooseDuration(2_000, 20_000) : Duration.ofMinutes(2),
                Duration.ZERO,
                environment.chooseInt(0, 16, 64, 4096),
                environment.chooseInt(1, 100, 1 << 18),
                environment.chooseInt(1, 200, 1 << 17),
                environment.chooseInt(1, 1, 2, 12),
                environment.chooseInt(1, 1 << 20),
                DeliveryOptions.DEFAULT.maxDeliveryRate());
    }

    abstract Run getInstance();

    abstract void startIfStopped();

    abstract void crash();

    /** Returns whether the writer holds the store's lock between two events. The real lock excludes nobody in one thread. */
    boolean isWriteLocked() {
        return false;
    }

    /** Waits for the checkpoint, whose thread is the only one outside the simulation's control. */
    void writeCheckpoint() {
        getInstance().replica().writeCheckpoint();
    }

    DeliveryHub createHub(SimulatedProcess process) {
        DeliveryRuntime runtime = new DeliveryRuntime(
                environment.queue::getNanos,
                environment.random,
                process.createPool(environment.chooseInt(1, 100)),
                process.createPool(environment.chooseInt(1, 100)),
                process.createReaderPool(environment.chooseInt(1, 100), this::isWriteLocked),
                process.createReaderPool(environment.chooseInt(1, 1500), this::isWriteLocked),
                process.createReaderPool(environment.chooseInt(1, 100), this::isWriteLocked),
                process.createReaderPool(environment.chooseInt(1, 1500), this::isWriteLocked));
        return new DeliveryHub(runtime, deliveryOptions, new Observer(process.createThread(500)));
    }

    /** It draws no random number until an edge connects. */
    EdgeHub createEdgeHub(SimulatedProcess process, StoreReplica<?> replica) {
        return new EdgeHub(
                replica,
                environment.queue::getNanos,
                environment.random,
                process.createReaderPool(100, this::isWriteLocked));
    }

    private record Observer(Executor sourceWriter) implements SessionObserver {
        @Override
        public CompletableFuture<Void> storeExceptions(String officeId, Message.ExceptionPage page) {
            return CompletableFuture.runAsync(() -> {}, sourceWriter);
        }

        @Override
        public void onDelivered(long rowCount, long byteCount, long lagMillis) {}

        @Override
        public void onSessionClosed(SessionStatus status) {}
    }
}
