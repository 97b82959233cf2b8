package dev.slicerelay.simulation;

import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.delivery.DeliveryOptions;
import dev.slicerelay.delivery.DeliveryRuntime;
import dev.slicerelay.delivery.SessionObserver;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.replica.ChangeFeed;
import dev.slicerelay.replica.Replica;
import dev.slicerelay.rules.Definition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The production {@link ChangeFeed}, {@link Replica} and {@link DeliveryHub} with random small limits, fed from the model source. */
final class SimulatedRelay {
    /** Leaves the window about one batch. */
    static final int MIN_MEMORY_BYTES = 2_400;

    final String name;
    final RelayDisk disk;
    final LedgerOptions ledgerOptions;
    final DeliveryOptions deliveryOptions;
    private final Environment environment;
    private final ModelSource source;
    private Instance instance;

    private long openedHorizon;
    private boolean wasRebuilt;
    private boolean isPolling = true;

    /** The state that a crash loses. */
    record Instance(
            SimulatedProcess process,
            DeliveryHub hub,
            Replica replica,
            ModelFeedSource feedSource,
            SinkInterceptor interceptor,
            ChangeFeed feed) {}

    SimulatedRelay(Environment environment, ModelSource source, String name, Path directory) throws IOException {
        this.environment = environment;
        this.source = source;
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
        instance = createInstance();
        instance.process().kill();
    }

    Instance getInstance() {
        return instance;
    }

    /** Returns the horizon at which the store was last opened or built. */
    long getOpenedHorizon() {
        return openedHorizon;
    }

    boolean wasRebuilt() {
        return wasRebuilt;
    }

    void startIfStopped() {
        if (instance.process().isAlive()) {
            return;
        }
        instance = createInstance();
        Definition definition = source.getCatalog().active.definition;
        Position position = instance.replica().openCheckpoint(definition);
        instance.feed().resumeFrom(position, definition);
        openedHorizon = position.horizon();
        wasRebuilt = false;
        environment.traceEvent(name + " starts at " + position);
        environment.recordCoverageIf(openedHorizon > 0, CoveragePoint.RELAY_REOPENED_CHECKPOINT);
        writeCheckpoint();
        scheduleStep(Duration.ZERO);
    }

    void recordRebuild(Position position) {
        wasRebuilt = true;
        openedHorizon = position.horizon();
    }

    void stopPolling() {
        isPolling = false;
    }

    private void scheduleStep(Duration delay) {
        if (isPolling) {
            instance.process()
                    .scheduleAt(
                            environment.chooseDeadline(20, 400) + delay.toNanos(),
                            () -> scheduleStep(instance.feed().runStep()));
        }
    }

    /** Runs one step of the feed at once. */
    void pollSource() {
        instance.feed().runStep();
    }

    /** Kills the process, possibly in the middle of a batch, a preparation or an activation. */
    void crash() {
        if (instance.process().isAlive()) {
            environment.recordCoverageIf(
                    source.getCatalog().pending != null, CoveragePoint.RELAY_KILLED_WITH_PENDING_DEFINITION);
            instance.interceptor().scheduleKill(environment.random.nextInt(20));
            try {
                pollSource();
            } catch (SinkInterceptor.KilledError _) {
                environment.traceEvent(name + " is killed during a step");
            }
        }
        instance.process().kill();
        instance.feed().close();
        instance.replica().close();
    }

    /** Waits for the checkpoint, whose thread is the only one outside the simulation's control. */
    void writeCheckpoint() {
        instance.replica().writeCheckpoint();
    }

    private Instance createInstance() {
        SimulatedProcess process = new SimulatedProcess(environment);
        DeliveryRuntime runtime = new DeliveryRuntime(
                environment.queue::getNanos,
                environment.random,
                process.createPool(environment.chooseInt(1, 100)),
                process.createPool(environment.chooseInt(1, 100)),
                process.createPool(environment.chooseInt(1, 100)),
                process.createPool(environment.chooseInt(1, 1500)),
                process.createPool(environment.chooseInt(1, 100)),
                process.createPool(environment.chooseInt(1, 1500)));
        DeliveryHub hub = new DeliveryHub(runtime, deliveryOptions, new Observer(process.createThread(500)));
        Replica replica = new Replica(disk.getDirectory(), hub, ledgerOptions, Duration.ofDays(1));
        ModelFeedSource feedSource = new ModelFeedSource(environment, source, name);
        SinkInterceptor interceptor = new SinkInterceptor(environment, this, replica);
        ChangeFeed feed = new ChangeFeed(
                feedSource,
                interceptor.createSink(),
                environment.queue::getNanos,
                process.createThread(environment.chooseInt(100, 15_000)));
        return new Instance(process, hub, replica, feedSource, interceptor, feed);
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
