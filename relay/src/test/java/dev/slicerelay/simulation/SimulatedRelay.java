package dev.slicerelay.simulation;

import dev.slicerelay.closure.RandomDatabase;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.delivery.DeliveryOptions;
import dev.slicerelay.delivery.DeliveryRuntime;
import dev.slicerelay.delivery.SessionObserver;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.ledger.LedgerOptions;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.replica.Replica;
import dev.slicerelay.rules.Definition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** The production {@link Replica} and {@link DeliveryHub} with random small limits, fed from the model source. */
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
    private Position position = Position.NONE;
    private long openedHorizon;
    private boolean wasRebuilt;
    private boolean isPolling = true;

    /** The state that a crash loses. */
    record Instance(SimulatedProcess process, DeliveryHub hub, Replica replica) {}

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
                environment.chooseInt(0, 16, 64, 4096),
                environment.chooseInt(1, 100, 1 << 18),
                environment.chooseInt(1, 200, 1 << 17),
                environment.chooseInt(1, 1, 2, 12),
                environment.chooseInt(1, 1 << 20));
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
        position = instance.replica().openCheckpoint(source.getHead().definition);
        openedHorizon = position.horizon();
        wasRebuilt = false;
        environment.traceEvent(name + " starts at " + position);
        environment.recordCoverageIf(openedHorizon > 0, CoveragePoint.RELAY_REOPENED_CHECKPOINT);
        writeCheckpoint();
        schedulePoll();
    }

    void stopPolling() {
        isPolling = false;
    }

    private void schedulePoll() {
        if (isPolling) {
            instance.process().scheduleAt(environment.chooseDeadline(20, 400), () -> {
                pollSource();
                schedulePoll();
            });
        }
    }

    /** Kills the process, possibly in the middle of a batch. */
    void crash() {
        List<SourceState> pending = source.readJournal(position);
        if (instance.process().isAlive() && pending != null && !pending.isEmpty() && !disk.mayBeDamaged()) {
            List<RandomDatabase.Write> writes = pending.getFirst().writes;
            applyWrites(writes.subList(0, environment.random.nextInt(writes.size() + 1)));
        }
        instance.process().kill();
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
        return new Instance(process, hub, new Replica(disk.getDirectory(), hub, ledgerOptions, Duration.ofDays(1)));
    }

    /** Brings the relay towards the source's last horizon, as the change feed does. */
    void pollSource() {
        try {
            List<SourceState> pending = source.readJournal(position);
            if (pending == null) {
                rebuildStore();
            } else if (pending.stream()
                    .anyMatch(state -> state.definition.id()
                            != source.getState(position).definition.id())) {
                applyPinnedBatch(pending, new BitSet());
                writeCheckpoint();
            } else if (pending.size() > 1 && environment.shouldInjectFault(10)) {
                BitSet copiedTables = new BitSet();
                copiedTables.set(environment.random.nextInt(
                        source.getHead().definition.schema().tables().size()));
                applyPinnedBatch(pending, copiedTables);
            } else {
                boolean isLagging = !pending.isEmpty() && environment.shouldInjectFault(20);
                for (SourceState state : isLagging ? pending.subList(0, pending.size() / 2) : pending) {
                    applyWrites(state.writes);
                    commitState(state);
                }
            }
            if (position.equals(source.getHead().position)) {
                instance.replica().confirmCurrent(environment.queue.getNanos(), source.getHistory());
            }
        } catch (MalformedDataException | CompletionException e) {
            if (!disk.mayBeDamaged()) {
                throw e;
            }
            environment.recordCoverage(CoveragePoint.RELAY_FOUND_DAMAGE);
            rebuildStore();
        }
    }

    private void rebuildStore() {
        SourceState head = source.getHead();
        environment.traceEvent(name + " rebuilds");
        instance.replica().beginRebuild(head.definition);
        disk.markRebuilt();
        wasRebuilt = true;
        head.rows.forEach((key, image) -> instance.replica().loadRows(key.table(), 0, List.of(image)));
        commitState(head);
        openedHorizon = position.horizon();
        writeCheckpoint();
    }

    /** Applies several horizons as one batch, as the feed does when it copies a table again or the definition changes. */
    private void applyPinnedBatch(List<SourceState> states, BitSet copiedTables) {
        SourceState last = states.getLast();
        Definition previous = source.getState(position).definition;
        for (SourceState state : states) {
            IntStream.range(0, previous.schema().tables().size())
                    .filter(table -> !state.definition
                            .schema()
                            .getTable(table)
                            .hasSameLayout(previous.schema().getTable(table)))
                    .forEach(copiedTables::set);
        }
        if (last.definition.id() != previous.id()) {
            instance.replica().changeDefinition(last.definition);
            environment.recordCoverage(CoveragePoint.DEFINITION_CHANGE_WITHOUT_REBUILD);
        }
        applyWrites(states.stream()
                .flatMap(state -> state.writes.stream())
                .filter(write -> !copiedTables.get(write.key().table()))
                .toList());
        copiedTables.stream().forEach(table -> instance.replica().replacePartitions(table, Set.of(0)));
        last.rows.forEach((key, image) -> {
            if (copiedTables.get(key.table())) {
                instance.replica().upsertRow(key.table(), 0, image);
            }
        });
        commitState(last);
        environment.recordCoverage(CoveragePoint.BATCH_OF_SEVERAL_HORIZONS);
    }

    private void applyWrites(List<RandomDatabase.Write> writes) {
        for (RandomDatabase.Write write : writes) {
            byte[] image = write.image();
            if (image == null) {
                instance.replica().deleteRow(write.key().table(), 0, write.key().getKey());
            } else {
                instance.replica().upsertRow(write.key().table(), 0, image);
            }
        }
    }

    private void commitState(SourceState state) {
        environment.traceEvent(state.position.horizon(), () -> name + " commits " + state.position.horizon());
        position = state.position;
        instance.replica().commitBatch(position);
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
