package dev.slicerelay.closure;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.CaseFolding;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.TableDiff;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.store.StoreResources;
import dev.slicerelay.store.StoreThreading;
import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.rows.RowImages;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A relay's copy of the captured tables, with the office set of every row.
 *
 * <p>One thread calls the writer methods, which have the meaning of those of {@code ChangeSink}. The caller excludes the
 * readers of {@link Slices} from the first write of a batch that is not {@link #canQueueWrite only queued}
 * until {@link #commitBatch} returns, for an empty batch too.
 * {@link #releaseHorizons} and {@link #startCheckpoint} need no exclusion. The store may keep the arrays
 * that it is given until the commit. After a writer method has thrown, the store
 * refuses everything but {@link #close}.
 *
 * <p>A change of the definition keeps the stored rows and the unaffected parts of the {@link KeyGraph}. {@link
 * #prepareDefinition} and the methods that continue it build the other parts between batches, and need no exclusion. The batch
 * that {@link #changeDefinition} starts builds whatever is still missing, and has the difference between the slices as its changes.
 */
public final class SliceStore extends TableStore {
    /** In the units of {@link BuildQueue}: up to a few tenths of a second. */
    private static final long PREPARATION_STEP_COST = 1 << 21;

    private final OfficeDirectory offices;
    private final KeyGraph graph;

    private BatchWriter writer;
    private boolean acceptsPendingRows;

    private SliceStore(StoreResources resources, Definition definition, Function<Table, TableGraph> tableFactory) {
        super(resources);
        offices = new OfficeDirectory(definition.getOfficesTable(), resources.getSets());
        graph = new KeyGraph(
                resources,
                offices,
                definition,
                definition.schema().tables().stream().map(tableFactory).toList());
        writer = new BatchWriter(getTables(), resources.getWorkers());
    }

    /** Replaces the store in {@code directory}, which must not be open, with an empty one that awaits its load. */
    public static SliceStore create(Path directory, Definition definition) {
        return create(directory, definition, StoreThreading.createSingleThreaded());
    }

    public static SliceStore create(Path directory, Definition definition, StoreThreading threading) {
        StoreResources resources = new StoreResources(directory, threading);
        resources.initialize();
        SliceStore sliceStore =
                new SliceStore(resources, definition, table -> TableGraph.createEmpty(table, resources));
        sliceStore.graph.activateDefinition(definition);
        return sliceStore;
    }

    /**
     * Returns the last checkpoint, or nothing if it is absent or damaged or {@link #canPrepare cannot change} to {@code
     * definition}. Row images are verified when they are read. If the checkpoint has another definition, {@link #getDefinition}
     * returns that one without its rules, and the next batch must start with {@link #changeDefinition}.
     *
     * @throws ConfigurationException if the directory has a newer format version
     */
    public static Optional<SliceStore> open(Path directory, Definition definition) throws ConfigurationException {
        return open(directory, definition, StoreThreading.createSingleThreaded());
    }

    public static Optional<SliceStore> open(Path directory, Definition definition, StoreThreading threading)
            throws ConfigurationException {
        StoreResources resources = new StoreResources(directory, threading);
        Optional<SliceStore> sliceStore = Optional.empty();
        try {
            sliceStore = resources
                    .restore(saved -> !AssignedStore.isOwnState(saved)
                            && hasSameOffices(SavedDefinition.readDefinition(new ByteReader(saved)), definition))
                    .flatMap(saved -> restoreSliceStore(resources, new ByteReader(saved), definition));
            return sliceStore;
        } finally {
            if (sliceStore.isEmpty()) {
                resources.close();
            }
        }
    }

    /** Returns nothing if the checkpoint lacks a node of its own definition. */
    private static Optional<SliceStore> restoreSliceStore(
            StoreResources resources, ByteReader input, Definition definition) {
        Definition saved = SavedDefinition.readDefinition(input);
        SliceStore sliceStore =
                new SliceStore(resources, saved, table -> TableGraph.readState(input, table, resources));
        sliceStore.offices.readState(input);

        resources.getSets().reserveSpareMemory();
        sliceStore.state = State.AWAITING_DEFINITION;
        if (saved.id() == definition.id()) {
            sliceStore.graph.activateDefinition(definition);
            if (!sliceStore.graph.getBuildQueue().isEmpty()) {
                return Optional.empty();
            }
            sliceStore.graph.publishActiveLayers();
            sliceStore.state = State.COMMITTED;
        }
        return Optional.of(sliceStore);
    }

    /** Adds rows with distinct keys before the first commit. Several threads may call it at once. */
    public void loadRows(int table, int partition, List<byte[]> images) {
        requireState(state == State.LOADING, "loadRows");
        runWrite(() -> getTables().get(table).rows.loadRows(partition, images));
    }

    /** Returns whether the store can change to {@code next}: it has the same catalog, and the same offices table and key. */
    public boolean canPrepare(Definition next) {
        return hasSameOffices(getDefinition(), next);
    }

    private static boolean hasSameOffices(Definition previous, Definition next) {
        return previous.schema().catalogId() == next.schema().catalogId()
                && Objects.equals(
                        previous.getOfficeIdColumn().caseFolding(),
                        next.getOfficeIdColumn().caseFolding())
                && TableDiff.between(previous.getOfficesTable(), next.getOfficesTable())
                        .keepsKey();
    }

    /** Returns false if {@code next} needs no row and no part of the key graph that the active definition lacks. */
    public boolean needsPreparation(Definition next) {
        requireBetweenBatches("needsPreparation");
        return state == State.AWAITING_DEFINITION || !canPrepare(next) || graph.needsPreparation(next);
    }

    /** Returns the tables of {@code next} whose rows the active definition does not store under the same key. */
    public BitSet findMissingTables(Definition next) {
        return graph.findMissingTables(next);
    }

    /**
     * Makes {@code next} the pending definition, and returns the {@link #findMissingTables tables} that start empty. Of an earlier
     * preparation it keeps the parts that it needs and that depend on no such table.
     */
    public BitSet prepareDefinition(Definition next) {
        requireChangeable(next, "prepareDefinition");
        runWrite(() -> graph.prepareDefinition(next));
        acceptsPendingRows = true;
        return findMissingTables(next);
    }

    /** Adds rows to a table that {@link #prepareDefinition} returned, before the first {@link #advancePreparation}. */
    public void loadPendingRows(int table, int partition, List<byte[]> images) {
        requireBetweenBatches("loadPendingRows");
        requireState(acceptsPendingRows, "loadPendingRows without a new preparation");
        runWrite(() -> graph.getPendingTable(table).loadPendingRows(partition, images));
    }

    /**
     * Builds a bounded part of the pending definition's key graph, and returns the completed fraction, which is 1 at the end.
     *
     * @param writeLock excludes the readers; it is held only briefly
     */
    public double advancePreparation(Lock writeLock) {
        return advancePreparation(writeLock, PREPARATION_STEP_COST);
    }

    /** As {@link #advancePreparation(Lock)}, for at most {@code maxRowCount} rows, and fewer of those that cost more. */
    public double advancePreparation(Lock writeLock, long maxRowCount) {
        requireBetweenBatches("advancePreparation");
        acceptsPendingRows = false;
        runWrite(() -> graph.getBuildQueue().runStep(maxRowCount, writeLock));
        return graph.getBuildQueue().computeProgress();
    }

    /** Discards the pending definition, if any. */
    public void abandonPreparation() {
        requireBetweenBatches("abandonPreparation");
        acceptsPendingRows = false;
        runWrite(graph::abandonPreparation);
    }

    /**
     * Starts a batch under {@code next}, and ends any preparation. The batch must replace each table whose values the store
     * cannot convert. It must also write all rows of the {@link #findMissingTables missing tables}, or only their changes
     * since they were loaded if {@code next} was pending.
     */
    public void changeDefinition(Definition next) {

        requireChangeable(next, "changeDefinition");
        state = State.WRITING;
        acceptsPendingRows = false;
        boolean addsOfficesTable =
                next.officesTableReplicated() && !getDefinition().officesTableReplicated();

        runWrite(() -> graph.activateDefinition(next));
        if (addsOfficesTable) {
            // It is new to offices, which may have the rows of another table under its name.
            getTables()
                    .get(next.officesTable())
                    .rows
                    .layoutHistory
                    .recordCreation(getPosition().horizon() + 1);
        }
        writer = new BatchWriter(getTables(), resources.getWorkers());
        getTables().stream()
                .filter(table -> !table.isPublished())
                .forEach(table ->
                        table.rows.layoutHistory.recordCreation(getPosition().horizon() + 1));
    }

    private void requireChangeable(Definition next, String operation) {
        requireState(isBetweenBatches() && !writer.hasQueuedWrites(), operation);
        if (!canPrepare(next)) {
            throw new IllegalArgumentException("definition " + next.id() + " has another catalog or offices table than "
                    + getDefinition().id());
        }
    }

    public void upsertRow(int table, int partition, byte[] image) {
        startQueuedWrite("upsertRow");
        runWrite(() -> writer.upsertRow(table, partition, image));
    }

    /** As {@link #upsertRow} for each of {@code images}, which have distinct keys. It is not queued, and uses all processors. */
    public void upsertDistinctRows(int table, int partition, List<byte[]> images) {
        startWrite("upsertDistinctRows");
        runWrite(() -> writer.upsertDistinctRows(table, partition, images));
    }

    /** As {@link #upsertRow}, but {@code keptColumns} keep their stored values. */
    public void patchRow(int table, int partition, byte[] image, BitSet keptColumns) {
        startQueuedWrite("patchRow");
        runWrite(() -> writer.patchRow(table, partition, image, keptColumns));
    }

    public void deleteRow(int table, int partition, byte[] key) {
        startQueuedWrite("deleteRow");
        runWrite(() -> writer.deleteRow(table, partition, key));
    }

    /** Returns whether the next {@link #upsertRow} or {@link #deleteRow} is only queued, and so needs no exclusion of the readers. */
    public boolean canQueueWrite() {
        return !writer.isQueueFull();
    }

    /** Reads the stored rows that the queued writes need, so that the disk is not waited for while the readers are excluded. */
    @Override
    public void readQueuedRows() {
        if (state == State.COMMITTED && writer.hasQueuedWrites()) {
            runWrite(writer::readQueuedRows);
        }
    }

    /** Deletes each row of {@code partitions} that is not upserted between this call and the commit. */
    public void replacePartitions(int table, Set<Integer> partitions) {
        startWrite("replacePartitions");
        runWrite(() -> writer.deletePartitions(table, partitions));
    }

    // The same writes, for a table that is not partitioned.

    public void loadRows(int table, List<byte[]> images) {
        loadRows(table, 0, images);
    }

    public void upsertRow(int table, byte[] image) {
        upsertRow(table, 0, image);
    }

    public void deleteRow(int table, byte[] key) {
        deleteRow(table, 0, key);
    }

    public void replaceTable(int table) {
        replacePartitions(table, Set.of(0));
    }

    /** Computes the office sets at {@code position} and returns the batch's net effect, which is empty for the load. */
    @Override
    public ChangeSet commitBatch(Position position) {
        requireState(state != State.FAILED && state != State.AWAITING_DEFINITION, "commitBatch");
        State previousState = writer.hasQueuedWrites() ? State.WRITING : state;
        // Any exception leaves this state.
        state = State.FAILED;
        if (previousState == State.LOADING) {
            graph.setClock(position.createdMicros());
            finishLoad();
        }
        ChangeSet changes = previousState == State.WRITING || (previousState == State.COMMITTED && graph.readsClock())
                ? finishBatch(position)
                : ChangeSet.EMPTY;
        // An edge may reference ids that only its unfinished multisets would mark as used.
        finishCommit(position, graph.getBuildQueue().isEmpty());
        return changes;
    }

    private void finishLoad() {
        ParallelTasks.runTasks(
                getTables().size(), table -> getTables().get(table).rows.finishLoad());
        resources.finishLoad();
        TableGraph officesTable = getTables().get(getDefinition().officesTable());
        for (int row = 0; row < officesTable.getRowLimit(); row++) {
            offices.toggleOffice(officesTable.readImage(row));
        }
        graph.publishActiveLayers();
        resources.getSets().reserveSpareMemory();
        offices.commitBatch();
    }

    private ChangeSet finishBatch(Position position) {
        writer.finishWrites();
        toggleOffices();
        graph.setClock(position.createdMicros());
        writer.linkWrittenRows();
        graph.resolveNewOffices();
        graph.getStages().forEach(Stage::propagateChanges);
        graph.publishActiveLayers();
        return buildChangeSet(position, offices.commitBatch());
    }

    private void toggleOffices() {
        TableGraph table = getTables().get(getDefinition().officesTable());
        for (int entry = 0; entry < table.changes.size(); entry++) {
            long oldAddress = table.changes.getOldAddress(entry);
            long newAddress = table.index.getAddress(table.changes.getRow(entry));
            if ((oldAddress == RowImages.ABSENT) != (newAddress == RowImages.ABSENT)) {
                offices.toggleOffice(getImages().readImage(oldAddress == RowImages.ABSENT ? newAddress : oldAddress));
            }
        }
    }

    /** Returns why the row with {@code key} is or is not in the slice of {@code slot}. It holds {@code readLock} only briefly. */
    public RowExplanation explainRow(int slot, int table, byte[] key, Lock readLock) {
        DefinitionGraph explained = graph.getActive();
        Supplier<DefinitionGraph> committedGraph = () -> {
            if (state == State.AWAITING_DEFINITION
                    || graph.getActive().definition().id()
                            != explained.definition().id()) {
                throw new IllegalStateException("the rules or the schema are changing; retry");
            }
            requireBetweenBatches("reading");
            return explained;
        };
        return Explainer.explainRow(committedGraph, getSets(), slot, table, key, readLock);
    }

    /** Returns the pending definition, or else the active one. Thread-safe. */
    public Definition getLatestDefinition() {
        return graph.getLatestDefinition();
    }

    @Override
    public Definition getDefinition() {
        return graph.getActive().definition();
    }

    @Override
    public int getSelectedSet(int table, int row) {
        return graph.getActive().selectedLayers().get(table).getSet(row);
    }

    @Override
    public int findOfficeSlot(String officeId) {
        return offices.findSlot(officeId);
    }

    @Override
    public Map<String, Integer> getOfficeSlots() {
        return offices.getSlots();
    }

    @Override
    public boolean servesOffice(String officeId) {
        return true;
    }

    @Override
    public @Nullable CaseFolding getOfficeIdFolding() {
        return getDefinition().getOfficeIdColumn().caseFolding();
    }

    @Override
    public int getSlotLimit() {
        return offices.getSlotLimit();
    }

    @Override
    List<TableGraph> getTables() {
        return graph.getActive().tables();
    }

    private void startQueuedWrite(String operation) {
        requireState(state == State.COMMITTED || state == State.WRITING, operation);
        if (writer.isQueueFull()) {
            state = State.WRITING;
        }
    }

    @Override
    void writeState(ByteWriter output) {
        SavedDefinition.writeDefinition(getDefinition(), output);
        getTables().forEach(table -> table.writeState(output));
        offices.writeState(output);
        graph.flushAllocators();
    }

    @Override
    void closeTables() {
        graph.close();
    }
}
