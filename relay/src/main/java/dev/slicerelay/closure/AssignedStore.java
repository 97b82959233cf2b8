package dev.slicerelay.closure;

import dev.slicerelay.closure.SetAssigner.RowEdits;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.CaseFolding;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.SchemaCodec;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.store.Region;
import dev.slicerelay.store.StoreResources;
import dev.slicerelay.store.StoreThreading;
import dev.slicerelay.store.memory.ParallelTasks;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.rows.LogCompactor;
import dev.slicerelay.store.rows.RowImages;
import dev.slicerelay.store.sets.OfficeSets;
import dev.slicerelay.store.sets.SlotEdits;
import dev.slicerelay.store.sets.WorkerPool;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * An edge's copy of the rows that its offices hold. It has no key graph: the writer assigns each row's office set, and a row
 * whose set is empty at the commit is deleted. The caller excludes the readers from a batch's first write to its commit.
 *
 * <p>Its definition has the office schema, no rule and no offices table.
 */
public final class AssignedStore extends TableStore {
    /** Starts the state in a checkpoint, where a {@link SliceStore} has the id of its definition. */
    private static final long STATE_MARKER = 0x32_65_67_64_65L;

    private static final int SCANNED_ROWS_PER_TASK = 1 << 18;
    private static final int EDITED_ROWS_PER_GROUP = 1 << 17;
    private static final int LOADED_ROWS_PER_PACKING = 1 << 20;

    /** Removing more offices than this edits every row, instead of scanning for each office. */
    private static final int MAX_SCANNED_SLOT_COUNT = 32;

    private final SetAssigner assigner;

    private volatile Definition definition;
    private volatile List<TableGraph> tables = List.of();
    private volatile AssignedOffices offices = AssignedOffices.NONE;
    private AssignedOffices nextOffices = AssignedOffices.NONE;

    /** The tables that the batch has created. No change set has their rows, because offices get them from a comparison. */
    private final BitSet createdTables = new BitSet();

    private int unpackedRowCount;
    private long unerasedHorizon;

    private AssignedStore(StoreResources resources, Schema schema) {
        super(resources);
        assigner = new SetAssigner(resources);
        definition = createDefinition(schema);
    }

    private static Definition createDefinition(Schema schema) {
        return new Definition(SchemaCodec.hashSchema(schema), schema, NOT_FOUND, true, List.of());
    }

    /** Replaces the store in {@code directory}, which must not be open, with an empty one that awaits its load. */
    public static AssignedStore create(Path directory, Schema schema, StoreThreading threading) {
        StoreResources resources = new StoreResources(directory, threading);
        resources.initialize();
        AssignedStore store = new AssignedStore(resources, schema);
        store.tables = schema.tables().stream().map(store::createTable).toList();
        return store;
    }

    /** Returns the last checkpoint, or nothing if it is absent, damaged or a relay's. */
    public static Optional<AssignedStore> open(Path directory, StoreThreading threading) throws ConfigurationException {
        StoreResources resources = new StoreResources(directory, threading);
        Optional<AssignedStore> store = Optional.empty();
        try {
            store = resources
                    .restore(AssignedStore::isOwnState)
                    .map(saved -> restoreStore(resources, new ByteReader(saved)));
            return store;
        } finally {
            if (store.isEmpty()) {
                resources.close();
            }
        }
    }

    static boolean isOwnState(byte[] saved) {
        return new ByteReader(saved).readFixedLong() == STATE_MARKER;
    }

    private static AssignedStore restoreStore(StoreResources resources, ByteReader input) {
        input.skip(Long.BYTES);
        Schema schema = SchemaCodec.decodeSchema(input.readBytes());
        AssignedStore store = new AssignedStore(resources, schema);
        store.tables = schema.tables().stream()
                .map(table -> TableGraph.readState(input, table, resources))
                .toList();
        store.tables.forEach(table -> table.rows.disableCopyNumbering());
        store.offices = AssignedOffices.readFrom(input);
        store.nextOffices = store.offices;
        store.unerasedHorizon = input.readVarint();
        store.state = State.COMMITTED;
        return store;
    }

    @Override
    void writeState(ByteWriter output) {
        output.writeFixedLong(STATE_MARKER);
        output.writeBytes(SchemaCodec.encodeSchema(definition.schema()));
        tables.forEach(table -> table.writeState(output));
        offices.writeTo(output);
        output.writeVarint(unerasedHorizon);
    }

    private TableGraph createTable(Table table) {
        TableGraph created = TableGraph.createEmpty(table, resources);
        created.rows.disableCopyNumbering();
        created.setSliceRegion(resources.getRegions().createRegion(Region.Kind.SETS));
        return created;
    }

    /** Adds images with distinct keys before the first commit. Each edit applies to the empty set. */
    public void loadRows(List<AssignedRows> parts) {
        requireState(state == State.LOADING, "loadRows");
        runWrite(() -> {
            groupByTable(parts).forEach((table, tableParts) -> {
                List<byte[]> images = tableParts.stream()
                        .flatMap(part -> part.values().stream())
                        .toList();
                int firstRow = tables.get(table).index.loadRows(images);
                assigner.loadSets(
                        tables,
                        table,
                        IntStream.range(firstRow, firstRow + images.size()).toArray(),
                        RowEdits.concatenateParts(tableParts));
                unpackedRowCount += images.size();
            });
            if (unpackedRowCount >= LOADED_ROWS_PER_PACKING) {
                unpackedRowCount = 0;
                resources.packArrays(new ReentrantLock());
            }
        });
    }

    private static Map<Integer, List<AssignedRows>> groupByTable(List<AssignedRows> parts) {
        return parts.stream().collect(Collectors.groupingBy(AssignedRows::table, TreeMap::new, Collectors.toList()));
    }

    /** Ends the load. One batch then completes it, and its commit publishes the store. */
    public void finishLoad() {
        requireState(state == State.LOADING, "finishLoad");
        runWrite(() -> {
            ParallelTasks.runTasks(
                    tables.size(), table -> tables.get(table).rows.finishLoad());
            resources.finishLoad();
            resources.packArrays(new ReentrantLock());
        });
        createdTables.set(0, tables.size());
        state = State.WRITING;
    }

    /**
     * Starts a batch under {@code next}. The {@code replacedTables} start empty. The rows of the others are converted as an office
     * converts them, and must keep their keys.
     */
    public void changeSchema(Schema next, BitSet replacedTables) {
        startWrite("changeSchema");
        runWrite(() -> {
            SchemaDiff diff = SchemaDiff.between(definition.schema(), next);
            List<TableGraph> nextTables = new ArrayList<>();
            for (int table = 0; table < next.tables().size(); table++) {
                if (replacedTables.get(table)) {
                    nextTables.add(createTable(next.getTable(table)));
                    nextTables
                            .getLast()
                            .rows
                            .layoutHistory
                            .recordCreation(getPosition().horizon() + 1);
                } else if (diff.getPreviousIndex(table) != SchemaDiff.ABSENT
                        && diff.getTable(table).keepsKey()) {
                    nextTables.add(tables.get(diff.getPreviousIndex(table)));
                    nextTables.getLast().bindTable(next.getTable(table));
                } else {
                    throw new MalformedDataException(
                            "table " + next.getTable(table).getDisplayName()
                                    + " is new or has another key, and is not replaced");
                }
            }
            resources
                    .getRegions()
                    .retainRegions(nextTables.stream()
                            .flatMap(TableGraph::streamRegions)
                            .collect(Collectors.toSet()));
            tables = List.copyOf(nextTables);
            definition = createDefinition(next);
            createdTables.or(replacedTables);
            assigner.clearExemplars();
        });
    }

    /** Inserts or replaces the images, and edits the sets, each in order. Only an edit that adds no office may name a key without a row. */
    public void writeRows(List<AssignedRows> parts) {
        startWrite("writeRows");
        runWrite(() -> {
            Map<Integer, List<AssignedRows>> partsByTable = groupByTable(parts);
            resources
                    .getWorkers()
                    .processTasks(
                            List.copyOf(partsByTable.values()),
                            countRows(parts),
                            (tableParts, worker) -> writeImages(tableParts, worker.prefetcher()));
            partsByTable.forEach((table, tableParts) ->
                    assigner.editSets(tables, table, findRows(tableParts), RowEdits.concatenateParts(tableParts)));
        });
    }

    private static int countRows(List<AssignedRows> parts) {
        return parts.stream().mapToInt(part -> part.values().size()).sum();
    }

    private void writeImages(List<AssignedRows> tableParts, Prefetcher prefetcher) {
        for (AssignedRows part : tableParts) {
            if (part.hasImages()) {
                TableGraph target = tables.get(part.table());
                part.values().forEach(image -> target.rows.queueWrite(0, null, image));
                target.applyQueuedWrites(prefetcher);
                target.rows.clearValueUpdates();
            }
        }
    }

    /** Returns the id of each row of {@code tableParts}, or {@link #NOT_FOUND}. */
    private int[] findRows(List<AssignedRows> tableParts) {
        int[] bounds = new int[tableParts.size() + 1];
        Arrays.setAll(
                bounds,
                index -> index == 0
                        ? 0
                        : bounds[index - 1] + tableParts.get(index - 1).values().size());
        int[] rows = new int[bounds[tableParts.size()]];
        ParallelTasks.runTasks(
                tableParts.size(),
                WorkerPool.getThreadCount(rows.length),
                (_, part) -> findRows(tableParts.get(part), rows, bounds[part]));
        return rows;
    }

    private void findRows(AssignedRows part, int[] rows, int offset) {
        TableGraph target = tables.get(part.table());
        RowReader reader = target.createReader();
        List<byte[]> values = part.values();
        for (int start = 0; start < values.size(); start += Prefetcher.GROUP_SIZE) {
            List<byte @Nullable []> keys = new ArrayList<>(Prefetcher.GROUP_SIZE);
            for (byte[] value : values.subList(start, Math.min(values.size(), start + Prefetcher.GROUP_SIZE))) {
                keys.add(part.hasImages() ? RowWriter.encodeKey(target.rows.table, reader.wrap(value)) : value);
            }
            System.arraycopy(target.index.findIds(keys), 0, rows, offset + start, keys.size());
        }
    }

    /** Returns to the last commit from a batch that has had only {@link #writeRows}. */
    public void undoWrites() {
        requireState(state == State.WRITING, "undoWrites");
        runWrite(() -> tables.forEach(this::undoChanges));
        state = State.COMMITTED;
    }

    private void undoChanges(TableGraph table) {
        for (int entry = 0; entry < table.changes.size(); entry++) {
            int row = table.changes.getRow(entry);
            resources.getSets().retainSet(table.changes.getOldSet(entry));
            resources.getSets().releaseSet(table.rows.getSet(row));
            table.rows.sliceSets.setInt(row, table.changes.getOldSet(entry));
            long oldAddress = table.changes.getOldAddress(entry);
            if (oldAddress == RowImages.ABSENT) {
                table.index.deleteRow(row);
            } else if (oldAddress != table.index.getAddress(row)) {
                table.index.restoreAddress(row, oldAddress);
            }
        }
        table.changes.clear();
    }

    /** Makes {@code next} the offices from the commit on. The commit removes every other slot from all sets. */
    public void assignOffices(AssignedOffices next) {
        startWrite("assignOffices");
        nextOffices = next;
    }

    @Override
    public void readQueuedRows() {}

    @Override
    public ChangeSet commitBatch(Position position) {
        requireState(state == State.COMMITTED || state == State.WRITING, "commitBatch");
        boolean hasWrites = state == State.WRITING;
        // Any exception leaves this state.
        state = State.FAILED;
        ChangeSet changes = hasWrites ? finishBatch(position) : ChangeSet.EMPTY;
        finishCommit(position, true);
        return changes;
    }

    private ChangeSet finishBatch(Position position) {
        BitSet toggledSlots = new BitSet();
        if (!nextOffices.equals(offices)) {
            resources.getSets().setSlotLimit(nextOffices.getSlotLimit());
            BitSet removedSlots = offices.listSlots();
            removedSlots.set(offices.getSlotLimit(), nextOffices.getSlotLimit());
            removedSlots.andNot(nextOffices.listSlots());
            removeSlots(removedSlots);
            unerasedHorizon = removedSlots.isEmpty() ? unerasedHorizon : position.horizon();
            toggledSlots.or(removedSlots);
            toggledSlots.set(offices.getSlotLimit(), nextOffices.getSlotLimit());
            offices = nextOffices;
        }
        for (TableGraph table : tables) {
            for (int entry = 0; entry < table.changes.size(); entry++) {
                int row = table.changes.getRow(entry);
                if (table.rows.getSet(row) == OfficeSets.EMPTY && table.index.getAddress(row) != RowImages.ABSENT) {
                    table.index.deleteRow(row);
                }
            }
        }
        createdTables.stream().forEach(table -> tables.get(table).changes.clear());
        createdTables.clear();
        return buildChangeSet(position, toggledSlots.stream().toArray());
    }

    private void removeSlots(BitSet slots) {
        SlotEdits removal = SlotEdits.forRemoval(slots);
        for (int table = 0; table < tables.size() && !slots.isEmpty(); table++) {
            TableGraph target = tables.get(table);
            RoaringBitmap rows = new RoaringBitmap();
            if (slots.cardinality() > MAX_SCANNED_SLOT_COUNT) {
                rows.add(0L, target.getRowLimit());
            } else {
                ParallelTasks.runTasks(Math.ceilDiv(target.getRowLimit(), SCANNED_ROWS_PER_TASK), task -> {
                    RoaringBitmap found = findRows(target, slots, task * SCANNED_ROWS_PER_TASK);
                    synchronized (rows) {
                        rows.or(found);
                    }
                });
            }
            int[] buffer = new int[Math.min(rows.getCardinality(), EDITED_ROWS_PER_GROUP)];
            for (BatchIterator batches = rows.getBatchIterator(); batches.hasNext(); ) {
                int[] group = Arrays.copyOf(buffer, batches.nextBatch(buffer));
                assigner.editSets(tables, table, group, RowEdits.repeatEdit(removal, group.length));
            }
        }
    }

    private RoaringBitmap findRows(TableGraph target, BitSet slots, int fromRow) {
        RoaringBitmap rows = new RoaringBitmap();
        int toRow = fromRow + Math.min(SCANNED_ROWS_PER_TASK, target.getRowLimit() - fromRow);
        slots.stream()
                .forEach(slot -> new SliceScan(target.rows, getSets(), slot, -1, (row, _) -> rows.add(row))
                        .scanRows(fromRow, toRow));
        return rows;
    }

    /** Returns the last horizon at which an office left whose rows may still be in the files, or 0. */
    public long getUnerasedHorizon() {
        return unerasedHorizon;
    }

    /** Starts to erase the rows that were deleted up to {@code horizon}, or returns false until their ids are free. */
    public boolean tryStartErasure(long horizon, Lock writeLock) {
        requireBetweenBatches("tryStartErasure");
        if (!resources.tryReclaimIds(horizon, writeLock)) {
            return false;
        }
        resources.getCompactor().startErasure();
        return true;
    }

    /** See {@link LogCompactor#isErasureCompacted}. */
    public boolean isErasureCompacted() {
        return resources.getCompactor().isErasureCompacted();
    }

    /** See {@link StoreResources#releaseCompactedSegments}. */
    public void releaseCompactedSegments() {
        runWrite(resources::releaseCompactedSegments);
    }

    /** Ends the erasure that was started for {@code horizon}, or returns false until its files are deleted. */
    public boolean tryFinishErasure(long horizon) {
        boolean isFinished = resources.getCompactor().tryFinishErasure();
        unerasedHorizon = isFinished && unerasedHorizon == horizon ? 0 : unerasedHorizon;
        return isFinished;
    }

    public AssignedOffices getOffices() {
        return offices;
    }

    @Override
    public boolean servesOffice(String officeId) {
        return offices.getAllSlots().containsKey(officeId);
    }

    @Override
    public @Nullable CaseFolding getOfficeIdFolding() {
        return offices.getFolding();
    }

    @Override
    public Definition getDefinition() {
        return definition;
    }

    @Override
    public int findOfficeSlot(String officeId) {
        return offices.getSlots().getOrDefault(officeId, NOT_FOUND);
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
    List<TableGraph> getTables() {
        return tables;
    }

    @Override
    void closeTables() {
        tables.forEach(table -> table.changes.close());
    }
}
