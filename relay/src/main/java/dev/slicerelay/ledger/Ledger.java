package dev.slicerelay.ledger;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.keys.KeyLog;
import dev.slicerelay.ledger.compare.Comparison;
import dev.slicerelay.ledger.compare.DigestMaintainer;
import dev.slicerelay.ledger.compare.SharedScan;
import dev.slicerelay.ledger.compare.SliceHasher;
import dev.slicerelay.ledger.log.MembershipLog;
import dev.slicerelay.ledger.log.OfficeHistory;
import dev.slicerelay.ledger.log.RecordingQueue;
import dev.slicerelay.ledger.log.ScopeHistory;
import dev.slicerelay.ledger.plan.LivePlanner;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.plan.PlanBuilder;
import dev.slicerelay.ledger.plan.RecentChanges;
import dev.slicerelay.ledger.plan.SharedRowStore;
import dev.slicerelay.ledger.proof.ProofRecorder;
import dev.slicerelay.ledger.window.Batch;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.ledger.window.DifferenceSink;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.ledger.window.TableIndexes;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.ComparisonQuery;
import dev.slicerelay.protocol.ComparisonScanner;
import dev.slicerelay.protocol.RowSource;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.store.rows.RowImages;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What each office holds, and the difference to send it.
 *
 * <p>An office holds its slice at the position that it reports, so the ledger has no state for any office. It answers for a
 * recent position from the {@link BatchWindow}, for an older one from the {@link MembershipLog}, and for any other through a
 * {@link Comparison}.
 *
 * <p>A ledger has one schema. Its {@link #createSuccessor successor} continues with the same batches and log. An office
 * that missed the addition of a table, or certain changes of its columns, needs a comparison of that table; see {@link Slices.LayoutHorizons}.
 *
 * <p>The capture thread calls {@link #appendBatch}, {@link #releaseHorizons} and {@link #flushLog}. It holds the store's
 * write lock from a batch's first write until {@code appendBatch} returns. Any thread may call the other methods.
 */
public final class Ledger {
    /** The most row groups that a small catch-up reads from the log. */
    private static final long SMALL_CATCH_UP_GROUP_COUNT = 64;

    private static final long MIN_IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Slices slices;

    private final Lock readLock;
    private final Path directory;
    private final LedgerOptions options;
    private final BatchWindow window;
    private final MembershipLog log;
    private final KeyLog keyLog;
    private final ProofRecorder proofs;
    private final RecordingQueue recordingQueue;
    private final Schema schema;
    private final RowImages images;
    private final SharedRowStore sharedRows;

    private final List<Slices.LayoutHorizons> layoutHorizons;
    private final TableIndexes tableIndexes;
    private final LivePlanner livePlanner;
    private final DigestMaintainer digests;

    /** The batches up to this horizon may have other table indexes or layouts than {@link #schema}. */
    private final long lastConversionHorizon;

    private volatile boolean hasSuccessor;

    /** Empty until a comparison needs it, and again after {@link LedgerOptions#windowRetention}. */
    private final AtomicReference<Optional<SharedScan>> sharedScan = new AtomicReference<>(Optional.empty());

    /** Receives the oldest horizons at which the key graph and the row images are still needed. */
    @FunctionalInterface
    public interface Releaser {
        void releaseHorizons(long graphHorizon, long imageHorizon);
    }

    /** Opens the ledger of a store that is at {@code position}, with the log that {@code directory} holds for it. */
    public Ledger(Slices slices, long storeId, Position position, Lock readLock, Path directory, LedgerOptions options)
            throws IOException {
        this.slices = slices;
        this.readLock = readLock;
        this.directory = directory;
        this.options = options;
        schema = slices.getDefinition().getOfficeSchema();
        images = slices.getImages();
        sharedRows = new SharedRowStore(schema, images, options);
        window = new BatchWindow(position, options.nanoClock().getAsLong(), options.windowRetention());
        log = new MembershipLog(
                directory,
                storeId,
                position,
                new MembershipLog.Options(options.logRetention(), options.segmentBytes(), options.random()));
        keyLog = new KeyLog(directory.resolve("keys"), storeId, position);
        proofs = new ProofRecorder(slices, directory, storeId, position.horizon());
        recordingQueue = new RecordingQueue(log, proofs, slices, options.fileExecutor(), options.getWindowBytes());
        tableIndexes = TableIndexes.forSchema(slices, schema);
        livePlanner = new LivePlanner(schema, images, tableIndexes, options);
        digests = new DigestMaintainer(slices, schema, tableIndexes, window, readLock, options, () -> hasSuccessor);
        layoutHorizons = readLayoutHorizons();
        lastConversionHorizon = findLastConversionHorizon();
    }

    private Ledger(Ledger predecessor, Schema schema) {
        this.schema = schema;
        slices = predecessor.slices;
        readLock = predecessor.readLock;
        directory = predecessor.directory;
        options = predecessor.options;
        images = slices.getImages();
        sharedRows = new SharedRowStore(schema, images, options);
        window = predecessor.window;
        log = predecessor.log;
        keyLog = predecessor.keyLog;
        proofs = predecessor.proofs;
        recordingQueue = predecessor.recordingQueue;
        tableIndexes = TableIndexes.forSchema(slices, schema);
        livePlanner = new LivePlanner(schema, images, tableIndexes, options);
        digests = new DigestMaintainer(slices, schema, tableIndexes, window, readLock, options, () -> hasSuccessor);
        layoutHorizons = readLayoutHorizons();
        lastConversionHorizon = Math.max(
                findLastConversionHorizon(),
                tableIndexes.equals(predecessor.tableIndexes)
                        ? predecessor.lastConversionHorizon
                        : getHead().horizon() + 1);
    }

    private long findLastConversionHorizon() {
        return layoutHorizons.stream()
                .mapToLong(Slices.LayoutHorizons::conversion)
                .max()
                .orElse(0);
    }

    private List<Slices.LayoutHorizons> readLayoutHorizons() {
        return IntStream.range(0, schema.tables().size())
                .mapToObj(slices::getLayoutHorizons)
                .toList();
    }

    /**
     * Returns the ledger for {@code nextSchema}. The capture thread calls it before it commits a batch under that schema.
     * This ledger then has no recent changes and its views fail, so its sessions cannot send a row of a later batch.
     */
    public Ledger createSuccessor(Schema nextSchema) {
        hasSuccessor = true;
        digests.discardDigests();
        return new Ledger(this, nextSchema);
    }

    public boolean hasSuccessor() {
        return hasSuccessor;
    }

    /** Waits until the log has the entries of every published batch. */
    public void awaitLog() {
        recordingQueue.awaitBatches();
    }

    /** Adds a committed batch. {@code onPublished} runs as soon as live deliveries can read it. */
    public void appendBatch(Position position, ChangeSet changes, Runnable onPublished) {
        recordingQueue.addBatch(position, changes, window.pinHead()::close);
        window.appendBatch(position, changes, options.nanoClock().getAsLong());
        onPublished.run();
    }

    public void releaseHorizons(Releaser releaser) {
        long nowNanos = options.nanoClock().getAsLong();
        sharedRows.evictUnusedRows();
        digests.scheduleStep();
        BatchWindow.Bounds bounds = window.evictBatches(nowNanos, options.getWindowBytes());
        sharedScan.updateAndGet(current -> current.filter(scan -> scan.getStartHorizon() >= bounds.graphHorizon()
                && nowNanos - scan.getStartNanos() < options.windowRetention().toNanos()));

        releaser.releaseHorizons(bounds.graphHorizon(), bounds.imageHorizon());
    }

    /** See {@link BatchWindow#expireBatches}. Offices at those horizons catch up from the log. */
    public void expireBatches(long horizon) {
        window.expireBatches(horizon);
    }

    /** On an idle source, discards what can be computed again, and returns whether no reader then has an address. */
    public boolean tryReleaseHead() {
        if (!window.tryUnpinHead(options.nanoClock().getAsLong(), MIN_IDLE_NANOS)) {
            return false;
        }
        // A reader that has pinned the head since may have joined the scan.
        sharedScan.set(Optional.empty());
        return window.tryUnpinHead(options.nanoClock().getAsLong(), MIN_IDLE_NANOS);
    }

    /**
     * Makes the log durable up to the head, which a checkpoint of the store at the same position needs.
     *
     * @param checkpointHorizon the horizon of the last complete checkpoint, from which the log can still be opened too
     */
    public CompletableFuture<Void> flushLog(long checkpointHorizon) {
        return recordingQueue.flushLog(checkpointHorizon);
    }

    public Position getHead() {
        return window.getHead().getPosition();
    }

    /** The owner of the store closes it. */
    public KeyLog getKeyLog() {
        return keyLog;
    }

    /** It has every published batch after {@link #awaitLog}. */
    public ProofRecorder getProofs() {
        return proofs;
    }

    /** Returns the store's present definition, which is a later one than that of {@link #getSchema} only after {@link #hasSuccessor}. */
    public Definition getDefinition() {
        return slices.getDefinition();
    }

    public Schema getSchema() {
        return schema;
    }

    /** Returns the tables in which only a comparison finds the difference for an office at {@code position}. */
    public BitSet findTablesToCompare(Position position) {
        BitSet tables = new BitSet();
        for (int table = 0; table < layoutHorizons.size(); table++) {
            if (position.horizon() < layoutHorizons.get(table).comparison()) {
                tables.set(table);
            }
        }
        return tables;
    }

    /** Returns whether the store had {@code table}, with its present key, at {@code horizon}. */
    public boolean hadTable(int table, long horizon) {
        return horizon >= layoutHorizons.get(table).creation();
    }

    /** Returns null unless all batches after {@code horizon} are in memory, and have the layouts of this ledger's schema. */
    public BatchWindow.@Nullable Pin pinHorizon(long horizon) {
        return horizon < lastConversionHorizon ? null : window.pinHorizon(horizon);
    }

    public BatchWindow.Pin pinHead() {
        return window.pinHead();
    }

    public TableIndexes getTableIndexes() {
        return tableIndexes;
    }

    /** Returns the membership log between two horizons. It waits until the log has every published batch. */
    public ScopeHistory openScopeHistory(long fromHorizon, long toHorizon) {
        awaitLog();
        return new ScopeHistory(log, tableIndexes::findIndex, fromHorizon, toHorizon);
    }

    /** See {@link Slices#servesOffice}. */
    public boolean servesOffice(String officeId) {
        return slices.servesOffice(officeId);
    }

    /** Returns the ids in the offices table at the head, or at the batch that is being appended. Never blocks. */
    public Set<String> getOfficeIds() {
        return slices.getOfficeSlots().keySet();
    }

    /** Returns the slot of each of {@link #getOfficeIds}. */
    public Map<String, Integer> getOfficeSlots() {
        return slices.getOfficeSlots();
    }

    public RowImages getImages() {
        return images;
    }

    /** Returns the age of the first horizon after {@code position} that concerns the office, or 0 if there is none. */
    public long computeLagMillis(Position position, int slot) {
        Batch batch = window.findBatch(position.horizon());
        if (batch == null) {
            return position.equals(Position.NONE)
                    ? 0
                    : Math.max(0, getHead().createdMicros() - position.createdMicros()) / 1000;
        }
        Batch next = window.skipUnaffectedBatches(batch, slot).getNext();
        return next == null
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(options.nanoClock().getAsLong() - next.getPublishedNanos());
    }

    /** Returns the last of the recent horizons after {@code position} up to which nothing changes for the office. Never blocks. */
    public Position skipUnrelatedHorizons(String officeId, Position position) {
        Batch batch = window.findBatch(position.horizon());
        if (batch == null
                || batch.getNext() == null
                || !batch.getPosition().equals(position)
                || position.horizon() < lastConversionHorizon) {
            return position;
        }
        int slot = slices.getOfficeSlots().getOrDefault(officeId, Slices.NOT_FOUND);
        return window.skipUnaffectedBatches(batch, slot).getPosition();
    }

    /** See {@link BatchWindow#isAffectedAfter}. */
    public boolean isAffectedAfter(int slot, long horizon) {
        return window.isAffectedAfter(slot, horizon);
    }

    /** See {@link BatchWindow#retainAffectedSlots}. */
    public void retainAffectedSlots(BitSet slots, long horizon) {
        window.retainAffectedSlots(slots, horizon);
    }

    /** Returns false if this relay knows another horizon by the same number. */
    public boolean matchesPosition(Position position) {
        Batch batch = window.findBatch(position.horizon());
        return batch == null || batch.getPosition().equals(position);
    }

    /** Returns the office's slot at the head, or nothing while a batch is being written. Never blocks. */
    public OptionalInt tryFindSlot(String officeId) {
        if (!readLock.tryLock()) {
            return OptionalInt.empty();
        }
        try {
            return OptionalInt.of(slices.findOfficeSlot(officeId));
        } finally {
            readLock.unlock();
        }
    }

    /**
     * Returns the batches after {@code horizon}, or null if they are not all in memory. Never blocks. The range ends at the
     * head, or at a batch from {@code minEndHorizon} on that has more than {@code largeEntryCount} entries for the office.
     */
    public @Nullable RecentChanges findRecentChanges(long horizon, int slot, long minEndHorizon, int largeEntryCount) {
        BatchWindow.Pin pin = pinHorizon(horizon);
        RecentChanges changes = pin == null ? null : new RecentChanges(pin, slot, minEndHorizon, largeEntryCount);
        // The check follows the choice of the range, which could otherwise include a batch of the successor.
        if (changes != null && hasSuccessor) {
            changes.close();
            return null;
        }
        return changes;
    }

    /** Opens the slice of the office that has {@code slot} at a recent horizon, or returns null. Never blocks. */
    public @Nullable SliceView findView(long horizon, int slot) {
        BatchWindow.Pin pin = pinHorizon(horizon);
        return pin == null ? null : new SliceView(slices, schema, () -> hasSuccessor, readLock, pin, slot);
    }

    /** Opens the office's slice at the head. */
    public SliceView openView(String officeId) {
        readLock.lock();
        try {
            return requireNonNull(findView(getHead().horizon(), slices.findOfficeSlot(officeId)));
        } finally {
            readLock.unlock();
        }
    }

    public SharedRowStore getSharedRows() {
        return sharedRows;
    }

    /**
     * Copies {@code view} to a temporary file, in one scan, so that it needs no pin and is never revoked. It can then be compared
     * and planned, but is no longer the target of a catch-up.
     */
    public void detachView(SliceView view) {
        view.detach(createSpillBuffer());
    }

    public PlanBuilder createPlanBuilder() {
        return new PlanBuilder(directory, options, getSchema(), getImages());
    }

    /** Returns whether an audit of an exact office would read none of its rows. */
    public boolean hasDigests() {
        return digests.isComplete();
    }

    /** Starts a comparison of {@code view} that expects the answer to {@code firstQuery}. The caller closes it. */
    public Comparison startComparison(
            SliceView view, ComparisonQuery firstQuery, Comparison.Method method, DifferenceSink sink) {
        SliceHasher hasher = new SliceHasher(
                view,
                window,
                method.sharesScans() && !view.isDetached() ? this::joinSharedScan : Optional::empty,
                method.usesDigests() ? digests : null);
        return new Comparison(hasher, firstQuery, sink, createSpillBuffer());
    }

    private Optional<SharedScan> joinSharedScan() {
        return sharedScan.updateAndGet(current -> current.or(() -> Optional.of(
                new SharedScan(getHead().horizon(), options.nanoClock().getAsLong(), options.getCacheBytes()))));
    }

    /** Compares {@code view} with rows that this process can read. */
    public void compareRows(SliceView view, RowSource rows, DifferenceSink sink) {
        try (Comparison comparison = startComparison(
                        view, Comparison.createFirstQuery(view.getSchema(), false), Comparison.Method.SCAN, sink);
                ComparisonScanner scanner = new ComparisonScanner(view.getSchema(), rows, createSpillBuffer())) {
            while (!comparison.isComplete()) {
                comparison.processAnswer(scanner.computeAnswer(comparison.getQuery()));
            }
        }
    }

    public SpillBuffer createSpillBuffer() {
        return SpillBuffer.createWithDiskReserve(directory, options.planHeapBytes());
    }

    public Plan planRecentChanges(RecentChanges changes) {
        if (livePlanner.canPlan(changes)) {
            return livePlanner.planChanges(changes);
        }
        try (PlanBuilder builder = createPlanBuilder()) {
            changes.writeDifference(tableIndexes, new BitSet(), sharedRows, builder);
            return builder.buildPlan(changes.getEnd(), changes.getSlot(), changes.getPin());
        }
    }

    /** Estimates, at a small fraction of its cost, whether a catch-up from {@code from} takes only tens of milliseconds. */
    public boolean isSmallCatchUp(String officeId, Position from) {
        long maxRowCount = SMALL_CATCH_UP_GROUP_COUNT * options.groupRowCount();
        try (SliceView view = openView(officeId)) {
            // A scan also visits the unchanged neighbors of each changed row.
            return view.estimateRowCount(from.horizon(), 4 * maxRowCount) <= 4 * maxRowCount
                    && !createHistory(view, from.horizon()).exceedsRowCount(maxRowCount);
        }
    }

    /** Plans the net difference from {@code from} to the head, or returns null if the log cannot give it. */
    public @Nullable Plan planCatchUp(String officeId, Position from) {
        return planDifference(officeId, from, (view, builder) -> writeChanges(view, from, new BitSet(), builder));
    }

    /** As {@link #planCatchUp}, for an office that has received the plan for {@code from} without {@code omittedRows}. */
    public @Nullable Plan planContinuation(String officeId, Position from, List<OmittedRows> omittedRows) {
        return planDifference(officeId, from, (view, builder) -> {
            awaitLog();
            try (SliceView start = findView(from.horizon(), view.getSlot())) {
                return new CatchUp(view, start, createHistory(view, from.horizon()), builder)
                        .writeDifference(new BitSet(), omittedRows);
            }
        });
    }

    private @Nullable Plan planDifference(String officeId, Position from, BiPredicate<SliceView, PlanBuilder> writer) {
        if (!findTablesToCompare(from).isEmpty()) {
            return null;
        }
        try (SliceView view = openView(officeId);
                PlanBuilder builder = createPlanBuilder()) {
            return writer.test(view, builder) ? builder.buildPlan(view) : null;
        }
    }

    /**
     * Writes the difference of all but {@code skippedTables}, or returns false if the log cannot give it; the content of
     * {@code sink} is then meaningless. It lacks some updates of the {@link #findTablesToCompare tables to compare}.
     */
    public boolean writeCatchUp(
            SliceView view,
            long fromHorizon,
            BitSet skippedTables,
            List<OmittedRows> omittedRows,
            DifferenceSink sink) {
        awaitLog();
        return new CatchUp(view, null, createHistory(view, fromHorizon), sink)
                .writeDifference(skippedTables, omittedRows);
    }

    private OfficeHistory createHistory(SliceView view, long fromHorizon) {
        return new OfficeHistory(
                log,
                tableIndexes::findIndex,
                view.getSlot(),
                fromHorizon,
                view.getPosition().horizon());
    }

    /** As {@link #writeCatchUp}, but without a scan from a recent one. */
    public boolean writeChanges(SliceView view, Position from, BitSet skippedTables, PlanBuilder builder) {
        BatchWindow.Pin pin = window.pinHorizon(from.horizon());
        if (pin != null) {
            try (RecentChanges changes =
                    new RecentChanges(pin, view.getSlot(), view.getPosition().horizon())) {
                if (changes.isMergeable()) {
                    builder.retainImages(pin);
                    changes.writeDifference(tableIndexes, skippedTables, sharedRows, builder);
                    return true;
                }
            }
        }
        return writeCatchUp(view, from.horizon(), skippedTables, List.of(), builder);
    }

    /** Returns what the office had of the row with {@code key} at the horizon of {@code pin}. */
    public RecentRow findRecentRow(BatchWindow.Pin pin, String officeId, int table, byte[] key) {
        int slot;
        int tableId;
        long head;
        RecentRow current;
        readLock.lock();
        try {
            slot = slices.findOfficeSlot(officeId);
            int row = slices.findRow(table, key);
            if (slot == Slices.NOT_FOUND || row == Slices.NOT_FOUND) {
                return new RecentRow(row, RowImages.ABSENT);
            }
            boolean isInSlice = slices.getSets().containsOffice(slices.getSet(table, row), slot);
            current = new RecentRow(row, isInSlice ? slices.getAddress(table, row) : RowImages.ABSENT);
            tableId = slices.getTableId(table);
            head = getHead().horizon();
        } finally {
            readLock.unlock();
        }
        return current.undoBatches(pin.getBatch(), head, tableId, slot);
    }

    /** Returns whether, at the head, the row is in the office's slice, or with {@code needsSelection} is selected for it. */
    public boolean holdsRow(String officeId, int table, byte[] key, boolean needsSelection) {
        readLock.lock();
        try {
            int slot = slices.findOfficeSlot(officeId);
            int row = slices.findRow(table, key);
            return slot != Slices.NOT_FOUND
                    && row != Slices.NOT_FOUND
                    && slices.getSets().containsOffice(slices.getSet(table, row), slot)
                    && (!needsSelection || slices.getSets().containsOffice(slices.getSelectedSet(table, row), slot));
        } finally {
            readLock.unlock();
        }
    }

    /** Returns whether the row that has {@code key} at the head was inserted after {@code horizon}, or nothing if no row has it. */
    public Optional<Boolean> isRowNewer(int table, byte[] key, long horizon) {
        readLock.lock();
        try {
            int row = slices.findRow(table, key);
            long address = row == Slices.NOT_FOUND ? RowImages.ABSENT : slices.getAddress(table, row);
            return address == RowImages.ABSENT
                    ? Optional.empty()
                    : Optional.of(images.mayHaveChangedAfter(address, horizon)
                            && images.getCreatedHorizon(address) > horizon);
        } finally {
            readLock.unlock();
        }
    }

    /** Returns whether, at the head, the row is in the office's slice and has not changed after {@code horizon}. */
    public boolean isRowCurrent(String officeId, int table, byte[] key, long horizon) {
        readLock.lock();
        try {
            int slot = slices.findOfficeSlot(officeId);
            int row = slices.findRow(table, key);
            return slot != Slices.NOT_FOUND
                    && row != Slices.NOT_FOUND
                    && slices.getSets().containsOffice(slices.getSet(table, row), slot)
                    && slices.getImages().getChangedHorizon(slices.getAddress(table, row)) <= horizon;
        } finally {
            readLock.unlock();
        }
    }
}
