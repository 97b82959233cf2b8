package dev.slicerelay.closure;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.store.OfficeSets;
import dev.slicerelay.store.RowImages;
import dev.slicerelay.store.SpillArray;
import dev.slicerelay.store.Storage;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * A relay's copy of the captured tables, with the office set of every row.
 *
 * <p>One thread calls the writer methods, which have the meaning of those of {@code ChangeSink}. The caller excludes the
 * readers of {@link Slices} from the first write of a batch until {@link #commitBatch} returns, for an empty batch too.
 * {@link #releaseHorizons} and {@link #startCheckpoint} need no exclusion. The mirror may keep the arrays
 * that it is given until the commit. After a writer method has thrown, the mirror
 * refuses everything but {@link #close}.
 */
public final class Mirror implements Slices, AutoCloseable {
    private enum State {
        LOADING,
        COMMITTED,
        WRITING,
        FAILED
    }

    private record SpilledEntries(long horizon, SpillArray entries) {}

    private final Storage storage;
    private final OfficeDirectory offices;
    private final List<TableGraph> tables = new ArrayList<>();
    private final List<Stage> stages;
    private final BatchWriter writer;
    private final GraphBindings bindings;

    private final Deque<SpilledEntries> spilledChangeSets = new ArrayDeque<>();
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private volatile Definition definition;
    private volatile State state = State.LOADING;
    private @Nullable CompletableFuture<Position> checkpoint;

    private Mirror(Path directory, Definition definition) {
        this.definition = definition;
        storage = new Storage(directory, definition.id());
        offices = new OfficeDirectory(definition.schema().getTable(definition.officesTable()), storage.getSets());
        for (Table table : definition.schema().tables()) {
            tables.add(new TableGraph(tables.size(), new StoredTable(table, storage), storage));
        }
        GraphBuilder builder = new GraphBuilder(definition, storage, offices, tables);
        stages = builder.buildStages();
        bindings = builder.getBindings();
        writer = new BatchWriter(tables, storage.getWorkers());
    }

    /** Replaces the store in {@code directory}, which must not be open, with an empty one that awaits its load. */
    public static Mirror create(Path directory, Definition definition) {
        Mirror mirror = new Mirror(directory, definition);
        mirror.storage.initialize();
        return mirror;
    }

    /**
     * Returns the last checkpoint, or nothing if it is absent, damaged or of another definition. Row images are verified
     * when they are read.
     *
     * @throws ConfigurationException if the directory has a newer format version
     */
    public static Optional<Mirror> open(Path directory, Definition definition) throws ConfigurationException {
        Mirror mirror = new Mirror(directory, definition);
        try {
            if (!mirror.storage.restore(mirror.offices::readState)) {
                return Optional.empty();
            }
            mirror.storage.getSets().reserveSpareMemory();
            mirror.state = State.COMMITTED;
            return Optional.of(mirror);
        } finally {
            if (mirror.state != State.COMMITTED) {
                mirror.close();
            }
        }
    }

    /** Adds rows with distinct keys before the first commit. Several threads may call it at once. */
    public void loadRows(int table, int partition, List<byte[]> images) {
        requireState(state == State.LOADING, "loadRows");
        runWrite(() -> tables.get(table).rows.loadRows(partition, images));
    }

    /** Starts a batch under {@code next}, which has the same graph. The batch must replace each table whose layout differs. */
    public void changeDefinition(Definition next) {
        requireState(state == State.COMMITTED, "changeDefinition");
        if (!next.hasSameGraph(definition)) {
            throw new IllegalArgumentException(
                    "definition " + next.id() + " has another key graph than " + definition.id());
        }
        startWrite("changeDefinition");
        runWrite(() -> bindings.bindDefinition(next));
        storage.setDefinitionId(next.id());
        definition = next;
    }

    public void upsertRow(int table, int partition, byte[] image) {
        startWrite("upsertRow");
        runWrite(() -> writer.upsertRow(table, partition, image));
    }

    public void deleteRow(int table, int partition, byte[] key) {
        startWrite("deleteRow");
        runWrite(() -> writer.deleteRow(table, partition, key));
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
    public ChangeSet commitBatch(Position position) {
        requireState(state != State.FAILED, "commitBatch");
        State previousState = state;
        // Any exception leaves this state.
        state = State.FAILED;
        if (previousState == State.LOADING) {
            finishLoad();
        }
        ChangeSet changes = previousState == State.WRITING ? finishBatch(position) : ChangeSet.EMPTY;
        storage.commitBatch(position);
        state = State.COMMITTED;
        return changes;
    }

    private void finishLoad() {
        TableGraph officesTable = tables.get(definition.officesTable());
        for (int row = 0; row < officesTable.getRowLimit(); row++) {
            offices.toggleOffice(officesTable.readImage(row));
        }
        new BulkClosure(tables, storage.getWorkers()).buildGraph(stages);
        storage.getSets().reserveSpareMemory();
        offices.commitBatch();
    }

    private ChangeSet finishBatch(Position position) {
        writer.finishWrites();
        toggleOffices();
        writer.linkWrittenRows();
        if (!offices.getResolvedMarkers().isEmpty()) {
            tables.forEach(TableGraph::resolveNewOffices);
        }
        stages.forEach(Stage::propagateChanges);
        SpillArray entries = storage.createSpillArray();
        try {
            return new ChangeSetBuilder(tables, storage, offices.getSlotLimit(), entries)
                    .buildChangeSet(offices.commitBatch());
        } finally {
            if (entries.isSpilled()) {
                spilledChangeSets.add(new SpilledEntries(position.horizon(), entries));
            }
        }
    }

    private void toggleOffices() {
        TableGraph table = tables.get(definition.officesTable());
        for (int entry = 0; entry < table.changes.size(); entry++) {
            long oldAddress = table.changes.getOldAddress(entry);
            long newAddress = table.index.getAddress(table.changes.getRow(entry));
            if ((oldAddress == RowImages.ABSENT) != (newAddress == RowImages.ABSENT)) {
                offices.toggleOffice(getImages().readImage(oldAddress == RowImages.ABSENT ? newAddress : oldAddress));
            }
        }
    }

    /**
     * Allows the reuse of the row ids and change sets that are needed only before {@code graphHorizon}, and of
     * the addresses that are needed only before {@code imageHorizon}.
     *
     * @throws MalformedDataException if any thread has read a damaged image
     */
    public void releaseHorizons(long graphHorizon, long imageHorizon) throws MalformedDataException {
        requireState(state != State.FAILED, "releaseHorizons");
        runWrite(() -> storage.releaseHorizons(graphHorizon, imageHorizon));
        while (!spilledChangeSets.isEmpty() && spilledChangeSets.getFirst().horizon() < graphHorizon) {
            spilledChangeSets.removeFirst().entries().close();
        }
    }

    /**
     * Starts to save the last committed batch in the background, and returns the position that becomes durable. While an
     * earlier checkpoint is running, it returns that one. A failed checkpoint leaves the previous one valid.
     */
    public CompletableFuture<Position> startCheckpoint() {
        requireState(state == State.COMMITTED, "startCheckpoint");
        if (checkpoint == null || checkpoint.isDone()) {
            checkpoint = storage.startCheckpoint(offices::writeState);
        }
        return checkpoint.copy();
    }

    /** Returns why the row with {@code key} is or is not in the slice of {@code slot}. It holds {@code readLock} only briefly. */
    public RowExplanation explainRow(int slot, int table, byte[] key, Lock readLock) {
        return Explainer.explainRow(this, slot, () -> getCommittedTable(table), key, readLock);
    }

    /** Returns the position of the last commit, or {@link Position#NONE} during the load. */
    public Position getPosition() {
        return storage.getPosition();
    }

    /** Returns a random number that {@link #create} chose and that checkpoints preserve. */
    public long getStoreId() {
        return storage.getStoreId();
    }

    /** Returns the number of rows in all tables. It is approximate while the writer is not excluded. */
    public long getRowCount() {
        return tables.stream().mapToLong(table -> table.index.getRowCount()).sum();
    }

    /** Returns the allocated off-heap memory, which excludes the page cache of the image log. Thread-safe. */
    public long getMemoryBytes() {
        return storage.getMemory().getAllocatedBytes();
    }

    @Override
    public Definition getDefinition() {
        return definition;
    }

    @Override
    public RowImages getImages() {
        return storage.getImages();
    }

    @Override
    public OfficeSets getSets() {
        return storage.getSets();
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
    public int getSlotLimit() {
        return offices.getSlotLimit();
    }

    @Override
    public LayoutHorizons getLayoutHorizons(int table) {
        return tables.get(table).rows.layoutHistory.getHorizons();
    }

    @Override
    public byte[] readKey(int table, int row) {
        return getCommittedTable(table).index.readKey(row);
    }

    @Override
    public int getRowLimit(int table) {
        return getCommittedTable(table).getRowLimit();
    }

    @Override
    public int findRow(int table, byte[] key) {
        return getCommittedTable(table).index.findId(key);
    }

    @Override
    public long getAddress(int table, int row) {
        return getCommittedTable(table).index.getAddress(row);
    }

    @Override
    public int getSet(int table, int row) {
        return getCommittedTable(table).getSliceLayer().getSet(row);
    }

    @Override
    public void scanRows(int table, int fromRow, int toRow, int slot, long changedAfter, RowConsumer consumer) {
        getCommittedTable(table).rows.scanRows(fromRow, toRow, slot, changedAfter, consumer);
    }

    private TableGraph getCommittedTable(int table) {
        requireState(state == State.COMMITTED, "reading");
        return tables.get(table);
    }

    private void startWrite(String operation) {
        requireState(state == State.COMMITTED || state == State.WRITING, operation);
        if (state == State.COMMITTED) {
            state = State.WRITING;
        }
    }

    private void runWrite(Runnable write) {
        try {
            write.run();
        } catch (RuntimeException | Error e) {
            state = State.FAILED;
            throw e;
        }
    }

    private void requireState(boolean isAllowed, String operation) {
        if (!isAllowed || isClosed.get()) {
            throw new IllegalStateException(
                    operation + " is not allowed in mirror state " + (isClosed.get() ? "CLOSED" : state));
        }
    }

    /** Cancels a running checkpoint and frees the memory. Later reads of it fail with {@link IllegalStateException}. */
    @Override
    public void close() {
        if (!isClosed.getAndSet(true)) {
            spilledChangeSets.forEach(spilled -> spilled.entries().close());
            tables.forEach(table -> table.changes.close());
            stages.forEach(stage -> stage.layers().forEach(Layer::close));
            storage.close();
        }
    }
}
