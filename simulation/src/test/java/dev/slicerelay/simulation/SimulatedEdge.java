package dev.slicerelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.closure.AssignedStore;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.edge.AssignedReplica;
import dev.slicerelay.edge.EdgeHub;
import dev.slicerelay.edge.FeedInspector;
import dev.slicerelay.edge.ParentFeed;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.replica.StoreReplica;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The production {@link ParentFeed}, {@link AssignedReplica} and {@link DeliveryHub}. Its store is checked after every commit. */
final class SimulatedEdge extends SimulatedNode {
    private static final int EARLY_ROW_COUNT = 2;

    final ModelRegions.ModelScope scope;

    /** Decodes the edge's present stream, which may span connections. */
    @Nullable
    FeedInspector inspector;

    private final ModelSource source;
    private final List<? extends SimulatedNode> parents;
    private Instance instance;
    private @Nullable FeedConnection connection;
    private int attemptCount;
    private long isolatedUntilNanos;

    /** The state that a crash loses. */
    final class Instance implements Run {
        private final SimulatedProcess process = new SimulatedProcess(environment);
        private final DeliveryHub hub = createHub(process);
        private final AssignedReplica replica =
                new AssignedReplica(disk.getDirectory(), hub, ledgerOptions, Duration.ofDays(1), EARLY_ROW_COUNT);
        private final EdgeHub edgeHub = createEdgeHub(process, replica);
        private final Executor thread = process.createThread(environment.chooseInt(1, 30));
        private final ParentFeed feed = new ParentFeed(replica, this::runWrite, environment.queue::getNanos);
        private StoreReplica.@Nullable Published<AssignedStore> checked;
        private Position checkedPosition = Position.NONE;
        private int rebuildCount;

        @Override
        public SimulatedProcess process() {
            return process;
        }

        @Override
        public DeliveryHub hub() {
            return hub;
        }

        @Override
        public AssignedReplica replica() {
            return replica;
        }

        @Override
        public EdgeHub edgeHub() {
            return edgeHub;
        }

        @Override
        public int countRebuilds() {
            return rebuildCount;
        }

        private void runWrite(Runnable task) {
            thread.execute(() -> {
                boolean wasWriteLocked = isWriteLocked();
                task.run();
                if (!isWriteLocked()) {
                    checkWrite(wasWriteLocked);
                }
            });
        }

        private void checkWrite(boolean endsEarlyWrites) {
            StoreReplica.Published<AssignedStore> published = replica.getPublished();
            if (published == null) {
                rebuildCount += checked == null ? 0 : 1;
                String detail = replica.getState().detail();
                assertThat(disk.mayBeDamaged() || !detail.contains("failed"))
                        .as("%s: %s", name, detail)
                        .isTrue();
            } else if (checked == null) {
                disk.markRebuilt();
                wasRebuilt = true;
                openedHorizon = published.ledger().getHead().horizon();
            }
            boolean hasCommitted = published != null
                    && (!published.equals(checked)
                            || !published.ledger().getHead().equals(checkedPosition));
            if (published != null && (hasCommitted || endsEarlyWrites)) {
                environment.recordCoverageIf(
                        endsEarlyWrites,
                        hasCommitted
                                ? CoveragePoint.EDGE_COMMITTED_EARLY_WRITES
                                : CoveragePoint.EDGE_UNDID_EARLY_WRITES);
                checkStore(published.store());
                checkedPosition = published.ledger().getHead();
            }
            if (published != null) {
                replica.awaitCheckpoint();
            }
            checked = published;
        }
    }

    SimulatedEdge(
            Environment environment,
            ModelSource source,
            String name,
            Path directory,
            ModelRegions.ModelScope scope,
            List<? extends SimulatedNode> parents)
            throws IOException {
        super(environment, name, directory);
        this.source = source;
        this.scope = scope;
        this.parents = parents;
        instance = new Instance();
        instance.process.kill();
    }

    @Override
    Instance getInstance() {
        return instance;
    }

    @Override
    boolean isWriteLocked() {
        StoreReplica.Published<AssignedStore> published = instance.replica.getPublished();
        return published != null && !published.store().isBetweenBatches();
    }

    Optional<FeedConnection> getConnection() {
        return Optional.ofNullable(connection).filter(FeedConnection::isOpenAtEdge);
    }

    @Override
    void startIfStopped() {
        if (instance.process.isAlive()) {
            return;
        }
        Instance started = new Instance();
        instance = started;
        started.checkedPosition = started.replica.openCheckpoint();
        started.checked = started.replica.getPublished();
        openedHorizon = started.checkedPosition.horizon();
        wasRebuilt = false;
        environment.traceEvent(name + " starts at " + started.checkedPosition);
        environment.recordCoverageIf(openedHorizon > 0, CoveragePoint.EDGE_REOPENED_CHECKPOINT);
        writeCheckpoint();
        started.process.repeatTask(500, 1500, () -> started.runWrite(started.feed::maintainStore));
        started.process.repeatTask(50, 500, this::connectToParent);
    }

    @Override
    void crash() {
        getConnection().ifPresent(FeedConnection::dropConnection);
        connection = null;
        instance.process.kill();
        instance.replica.close();
    }

    /** Cuts the edge off from its parents. */
    void isolateUntil(long endNanos) {
        isolatedUntilNanos = endNanos;
        getConnection().ifPresent(FeedConnection::dropConnection);
    }

    private void connectToParent() {
        if (getConnection().isEmpty() && environment.queue.getNanos() >= isolatedUntilNanos) {
            SimulatedNode parent = parents.get(attemptCount++ % parents.size());
            // The control plane turns away a store's edge in another region.
            if (parent.getInstance().process().isResponsive()
                    && (!(parent instanceof SimulatedEdge region)
                            || region.scope.getIds().containsAll(scope.getIds()))) {
                connection = new FeedConnection(environment, this, instance.feed, parent);
            }
        }
        getConnection()
                .filter(open -> open.parent instanceof SimulatedEdge region
                        && !region.scope.getIds().containsAll(scope.getIds()))
                .ifPresent(FeedConnection::dropConnection);
        // It also leaves a parent that is not ready for one that is.
        SimulatedNode next = parents.get(attemptCount % parents.size());
        getConnection()
                .filter(open -> !isReady(open.parent) && isReady(next) && environment.random.nextInt(10) == 0)
                .ifPresent(FeedConnection::dropConnection);
    }

    private static boolean isReady(SimulatedNode node) {
        return node.getInstance().process().isResponsive()
                && node.getInstance().hub().isReady();
    }

    /** The store must have exactly the slices of the offices that it serves. */
    private void checkStore(AssignedStore store) {
        SourceState state = source.getState(store.getPosition());
        environment.traceEvent(
                state.position.horizon(),
                () -> name + " commits " + state.position + " for "
                        + store.getOffices().getAllSlots());

        if (disk.mayBeDamaged()) {
            return;
        }
        Schema schema = store.getDefinition().schema();
        Set<RowId> heldRows = new HashSet<>();
        store.getOfficeSlots().forEach((officeId, slot) -> {
            Map<RowId, byte[]> rows = new HashMap<>();
            for (int index = 0; index < schema.tables().size(); index++) {
                Table table = schema.getTable(index);
                store.scanRows(index, 0, store.getRowLimit(index), slot, -1, (_, address) -> {
                    byte[] image = store.getImages().readImage(address);
                    rows.put(RowId.fromKey(table, RowWriter.extractKey(table, image)), image);
                });
            }
            assertThat(Images.findDifferences(rows, state.getSlice(officeId)))
                    .as("rows of office %s in which %s differs at %s", officeId, name, state.position)
                    .isEmpty();
            heldRows.addAll(rows.keySet());
        });
        assertThat(store.getRowCount()).as("rows that %s stores", name).isEqualTo(heldRows.size());
    }
}
