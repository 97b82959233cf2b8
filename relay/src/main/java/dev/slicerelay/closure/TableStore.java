package dev.slicerelay.closure;

import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.CaseFolding;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.store.StoreResources;
import dev.slicerelay.store.memory.PackedArray;
import dev.slicerelay.store.memory.SpillArray;
import dev.slicerelay.store.rows.RowImages;
import dev.slicerelay.store.sets.OfficeSets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Stored tables with an office set for each row: their reads, change sets and checkpoints. A subclass determines the sets.
 *
 * <p>One thread writes. After a write has thrown, the store refuses everything but {@link #close}.
 */
public abstract class TableStore implements Slices, AutoCloseable {
    enum State {
        LOADING,

        /** The slices are those of a checkpoint whose rules are unknown, so they can be read and not updated. */
        AWAITING_DEFINITION,
        COMMITTED,
        WRITING,
        FAILED
    }

    private record SpilledEntries(long horizon, SpillArray entries) {}

    final StoreResources resources;
    volatile State state = State.LOADING;

    private final SlotIndexCache slotIndexes =
            new SlotIndexCache(Runtime.getRuntime().maxMemory() / 6);
    private final Deque<SpilledEntries> spilledChangeSets = new ArrayDeque<>();
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private @Nullable CompletableFuture<Position> checkpoint;

    TableStore(StoreResources resources) {
        this.resources = resources;
    }

    /** Returns the tables in the order of the definition. */
    abstract List<TableGraph> getTables();

    /** Prepares the memory for a checkpoint, and writes what the manifest must have to open it. */
    abstract void writeState(ByteWriter output);

    /** Frees the temporary files of an unfinished batch. */
    abstract void closeTables();

    /** Returns how the source compares office ids, or null if it compares them exactly. */
    public abstract @Nullable CaseFolding getOfficeIdFolding();

    /** Reads the stored rows that the batch's first writes need, before the readers are excluded. */
    public abstract void readQueuedRows();

    /** Completes the office sets at {@code position} and returns the batch's net effect, which is empty for the load. */
    public abstract ChangeSet commitBatch(Position position);

    /** Turns the changes of the tables, whose sets are final, into the change set of the batch that ends at {@code position}. */
    final ChangeSet buildChangeSet(Position position, int[] toggledSlots) {
        getTables().forEach(slotIndexes::updateIndexes);
        SpillArray entries = resources.createSpillArray();
        try {
            return new ChangeSetBuilder(getTables(), resources, getSlotLimit(), entries).buildChangeSet(toggledSlots);
        } finally {
            if (entries.isSpilled()) {
                spilledChangeSets.add(new SpilledEntries(position.horizon(), entries));
            }
        }
    }

    /** See {@link StoreResources#commitBatch}. */
    final void finishCommit(Position position, boolean freesIds) {
        slotIndexes.evictUnusedIndexes(position.createdMicros());
        resources.commitBatch(position, freesIds);
        state = State.COMMITTED;
    }

    /**
     * Starts to save the last committed batch in the background, and returns the position that becomes durable. While an
     * earlier checkpoint is running, it returns that one. A failed checkpoint leaves the previous one valid.
     */
    public final CompletableFuture<Position> startCheckpoint() {
        return startCheckpoint(false);
    }

    /**
     * With {@code mayYield}, a batch that would have to copy many pages for the checkpoint cancels it instead, unless the last one has
     * failed or the last two were cancelled. The result is then the position that was durable before.
     */
    public final CompletableFuture<Position> startCheckpoint(boolean mayYield) {
        requireBetweenBatches("startCheckpoint");
        if (checkpoint == null || checkpoint.isDone()) {
            ByteWriter output = new ByteWriter();
            writeState(output);
            checkpoint = resources.startCheckpoint(output.toByteArray(), mayYield);
        }
        return checkpoint.copy();
    }

    /**
     * Allows the reuse of the row ids and change sets that are needed only before {@code graphHorizon}, and of
     * the addresses that are needed only before {@code imageHorizon}.
     *
     * @throws MalformedDataException if any thread has read a damaged image
     */
    public final void releaseHorizons(long graphHorizon, long imageHorizon) throws MalformedDataException {
        requireState(state != State.FAILED && state != State.WRITING, "releaseHorizons");
        runWrite(() -> resources.releaseHorizons(graphHorizon, imageHorizon));
        while (!spilledChangeSets.isEmpty() && spilledChangeSets.getFirst().horizon() < graphHorizon) {
            spilledChangeSets.removeFirst().entries().close();
        }
    }

    /** Returns the position of the last commit, or {@link Position#NONE} during the load. */
    public final Position getPosition() {
        return resources.getPosition();
    }

    /** Returns a random number that was chosen at the creation and that checkpoints preserve. */
    public final long getStoreId() {
        return resources.getStoreId();
    }

    /** Returns the number of rows in all tables. It is approximate while the writer is not excluded. */
    public final long getRowCount() {
        return getTables().stream()
                .mapToLong(table -> table.index.getRowCount())
                .sum();
    }

    /** Returns the allocated off-heap memory, which excludes the page cache of the image log. Thread-safe. */
    public final long getMemoryBytes() {
        return resources.getAllocatedBytes();
    }

    /** Returns the size of the current row versions on disk. It is thread-safe, and approximate while the writer is not excluded. */
    public final long getLiveImageBytes() {
        return resources.getLiveImageBytes();
    }

    @Override
    public final int getTableId(int table) {
        return getTables().get(table).getId();
    }

    @Override
    public final RowImages getImages() {
        return resources.getImages();
    }

    @Override
    public final OfficeSets getSets() {
        return resources.getSets();
    }

    @Override
    public final LayoutHorizons getLayoutHorizons(int table) {
        return getTables().get(table).rows.layoutHistory.getHorizons();
    }

    @Override
    public final int getRowLimit(int table) {
        return getCommittedTable(table).getRowLimit();
    }

    @Override
    public final int findRow(int table, byte[] key) {
        return getCommittedTable(table).index.findId(key);
    }

    @Override
    public final long getAddress(int table, int row) {
        return getCommittedTable(table).index.getAddress(row);
    }

    @Override
    public final int getSet(int table, int row) {
        return getCommittedTable(table).rows.getSet(row);
    }

    @Override
    public final void scanRows(int table, int fromRow, int toRow, int slot, long changedAfter, RowConsumer consumer) {
        TableGraph scanned = getCommittedTable(table);
        int endRow = Math.min(toRow, scanned.getRowLimit());
        SliceScan scan = new SliceScan(scanned.rows, getSets(), slot, changedAfter, consumer);
        SlotIndex index =
                slotIndexes.findIndex(scanned, fromRow, endRow, slot, changedAfter, getSets(), getSlotLimit());
        if (index == null) {
            scan.scanRows(fromRow, endRow);
        } else {
            scan.scanRange(fromRow, endRow, index);
        }
    }

    /** As {@link #scanRows}, for the rows whose set passes {@code setFilter}, which must reject the empty set. */
    public final void scanSets(
            int table, int fromRow, int toRow, IntPredicate setFilter, long changedAfter, RowConsumer consumer) {
        StoredTable rows = getCommittedTable(table).rows;
        int endRow = Math.min(toRow, rows.getRowLimit());
        int endBlock = Math.ceilDiv(endRow, 1 << StoredTable.BLOCK_SHIFT);
        int groupLength = changedAfter < 0 ? PackedArray.PAGE_LENGTH : 1 << StoredTable.BLOCK_SHIFT;
        int[] sets = new int[groupLength];
        for (int row = fromRow; row < endRow; ) {
            if (changedAfter >= 0) {
                int block = rows.findChangedBlock(row >> StoredTable.BLOCK_SHIFT, endBlock, changedAfter);
                row = (int) Math.clamp((long) block << StoredTable.BLOCK_SHIFT, (long) row, endRow);
            }
            int rowCount = Math.min(endRow - row, groupLength - row % groupLength);
            rows.sliceSets.copyInts(row, rowCount, sets);
            for (int offset = 0; offset < rowCount; offset++, row++) {
                if (setFilter.test(sets[offset])) {
                    consumer.accept(row, rows.index.getAddress(row));
                }
            }
        }
    }

    /** Returns false during the load, once a batch has applied a write, and after a failed write. */
    public final boolean isBetweenBatches() {
        return state == State.COMMITTED || state == State.AWAITING_DEFINITION;
    }

    final void requireBetweenBatches(String operation) {
        requireState(isBetweenBatches(), operation);
    }

    private TableGraph getCommittedTable(int table) {
        requireBetweenBatches("reading");
        return getTables().get(table);
    }

    final void startWrite(String operation) {
        requireState(state == State.COMMITTED || state == State.WRITING, operation);
        if (state == State.COMMITTED) {
            state = State.WRITING;
        }
    }

    final void runWrite(Runnable write) {
        try {
            write.run();
        } catch (RuntimeException | Error e) {
            state = State.FAILED;
            throw e;
        }
    }

    final void requireState(boolean isAllowed, String operation) {
        if (!isAllowed || isClosed.get()) {
            throw new IllegalStateException(
                    operation + " is not allowed in store state " + (isClosed.get() ? "CLOSED" : state));
        }
    }

    /** Cancels a running checkpoint and frees the memory. Later reads of it fail with {@link IllegalStateException}. */
    @Override
    public final void close() {
        if (!isClosed.getAndSet(true)) {
            spilledChangeSets.forEach(spilled -> spilled.entries().close());
            closeTables();
            resources.close();
        }
    }
}
