package dev.slicerelay.simulation;

import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.edge.EdgeHub;
import dev.slicerelay.model.Position;
import dev.slicerelay.replica.ChangeFeed;
import dev.slicerelay.replica.Replica;
import dev.slicerelay.rules.Definition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** The production {@link ChangeFeed}, {@link Replica} and {@link DeliveryHub} with random small limits, fed from the model source. */
final class SimulatedRelay extends SimulatedNode {
    private final ModelSource source;
    private Instance instance;

    private boolean isPolling = true;

    /** The state that a crash loses. */
    record Instance(
            SimulatedProcess process,
            DeliveryHub hub,
            Replica replica,
            ModelFeedSource feedSource,
            SinkInterceptor interceptor,
            ChangeFeed feed,
            EdgeHub edgeHub)
            implements Run {
        @Override
        public int countRebuilds() {
            return interceptor.getRebuildCount();
        }
    }

    SimulatedRelay(Environment environment, ModelSource source, String name, Path directory) throws IOException {
        super(environment, name, directory);
        this.source = source;

        instance = createInstance();
        instance.process().kill();
    }

    @Override
    Instance getInstance() {
        return instance;
    }

    @Override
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
    @Override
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

    private Instance createInstance() {
        SimulatedProcess process = new SimulatedProcess(environment);
        DeliveryHub hub = createHub(process);
        Replica replica = new Replica(disk.getDirectory(), hub, ledgerOptions, Duration.ofDays(1));
        ModelFeedSource feedSource = new ModelFeedSource(environment, source, name);
        SinkInterceptor interceptor = new SinkInterceptor(environment, this, replica);
        ChangeFeed feed = new ChangeFeed(
                feedSource,
                interceptor.createSink(),
                environment.queue::getNanos,
                process.createThread(environment.chooseInt(100, 15_000)));
        return new Instance(process, hub, replica, feedSource, interceptor, feed, createEdgeHub(process, replica));
    }
}
