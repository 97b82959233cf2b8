package dev.slicerelay.delivery;

import dev.slicerelay.closure.Slices;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.plan.PlanBuilder;
import dev.slicerelay.ledger.plan.RowGroup;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.DiscardedRows;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Message.Chunk;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.PartialChunk;
import dev.slicerelay.protocol.TableLimit.RowChanges;
import dev.slicerelay.store.memory.ParallelTasks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One delivery being sent: a cursor over a plan. One thread uses it at a time, and it outlives a broken connection.
 *
 * <p>After a reconnect the plan is stale. Its remaining rows go through a {@link ResumeFilter}, and a catch-up from its target
 * is appended, so the delivery always ends at a horizon that is no older than the connection.
 */
final class Transfer implements AutoCloseable {
    /** The id of a transfer that is small enough to resend instead of resuming. */
    static final long INLINE_ID = 0;

    /** An office receives a plan of this many groups several times as fast as one thread encodes it. */
    private static final int MIN_PARALLEL_GROUP_COUNT = 1024;

    private static final int PARALLEL_CHUNK_COUNT = 4;

    private final Ledger ledger;
    private final ChunkEncoder encoder;
    private final String officeId;
    private final Position from;
    private long id;
    private final SessionStatus.Phase phase;
    private final List<Plan> plans = new ArrayList<>();
    private final ResumeFilter filter;
    private final ResumeTimer resumeTimer = new ResumeTimer();
    /** The cursor before each chunk, and the current cursor last. */
    private final List<Cursor> cursors = new ArrayList<>(List.of(new Cursor(0, 0, 0, 0, 0)));

    /** The groups of the first plan. */
    private GroupSequence groups;

    private List<DiscardedRows> discardedRows = List.of();
    private @Nullable KeyOriginScanner keyOrigins;
    private long requiredHorizon;
    private boolean isRepair;
    private boolean omitsValues;
    private boolean hasBudgetRequest;
    private boolean awaitsBudget;

    private record Cursor(int plan, int group, int row, long sentRowCount, long sentByteCount) {}

    /** Takes ownership of {@code plan}. */
    Transfer(
            Ledger ledger,
            ChunkEncoder encoder,
            String officeId,
            Position from,
            long id,
            SessionStatus.Phase phase,
            Plan plan) {
        this.ledger = ledger;
        this.encoder = encoder;
        this.officeId = officeId;
        this.from = from;
        this.id = id;
        this.phase = phase;
        filter = new ResumeFilter(ledger, encoder, officeId);
        plans.add(plan);
        groups = new GroupSequence(ledger.getSchema(), encoder, plan);
    }

    /**
     * Omits what the office has spooled of an earlier transfer, if the ledger can give the changes since. It precedes {@link #beginAt},
     * and reads the ledger, so a worker calls it.
     */
    void continueProgress(Message.TransferProgress progress) {
        BitSet laterTables = new BitSet();
        List<Table> tables = ledger.getSchema().tables();
        for (int table = 0; table < tables.size(); table++) {
            laterTables.set(table, table > progress.range().table());
            // The origins of keys describe one plan, and not the spooled rows.
            if (!laterTables.get(table)
                    && !from.equals(Position.NONE)
                    && ledger.getKeyLog().hasChanges(tables.get(table).id(), from.horizon())) {
                return;
            }
        }
        try (SliceView view = ledger.findView(getTarget().horizon(), getSlot());
                PlanBuilder builder = ledger.createPlanBuilder()) {
            if (view != null
                    && ledger.findTablesToCompare(progress.target()).isEmpty()
                    && ledger.writeChanges(view, progress.target(), laterTables, builder)) {
                groups = new GroupSequence(
                        ledger.getSchema(), encoder, plans.getFirst(), builder.buildPlan(view), progress.range());
            }
        }
    }

    boolean isContinuation() {
        return groups.isContinuation();
    }

    /** Returns whether the plan follows from the office's position alone, so that another relay would send the same rows. */
    boolean isReproducible() {
        return phase != SessionStatus.Phase.RECONCILING && getSlot() != Slices.NOT_FOUND;
    }

    /** Returns what the chunks so far have completed. A stale transfer omits rows, so it completes nothing. */
    Optional<Message.TransferProgress> describeProgress(long schemaHash) {
        Cursor cursor = cursors.getLast();
        return !isReproducible() || isStale() || plans.size() > 1 || groups.isCorrection(cursor.group())
                ? Optional.empty()
                : Optional.of(new Message.TransferProgress(
                        from, getTarget(), schemaHash, groups.findCompleteRange(cursor.group(), cursor.row())));
    }

    Ledger getLedger() {
        return ledger;
    }

    Position getFrom() {
        return from;
    }

    long getId() {
        return id;
    }

    SessionStatus.Phase getPhase() {
        return phase;
    }

    Position getTarget() {
        return plans.getLast().getTarget();
    }

    /** Returns the target before any catch-up was appended. */
    Position getFirstTarget() {
        return plans.getFirst().getTarget();
    }

    int getSlot() {
        return plans.getLast().getSlot();
    }

    long countUpserts() {
        return plans.getFirst().countUpserts();
    }

    /** Counts the deletes and the inserts of {@code table}. The transfer must not be stale. */
    RowChanges countChanges(int table) {
        return new RowChanges(
                countRows(table, Operation.DELETE),
                countRows(table, Operation.INSERT) - filter.countOmittedInserts(table));
    }

    private long countRows(int table, Operation operation) {
        // A correction's insert may be one of the plan's too. Too few inserts only make the office count its rows.
        return plans.stream()
                        .mapToLong(plan -> plan.countRows(table, operation))
                        .sum()
                + (operation == Operation.DELETE ? groups.countCorrections(table, operation) : 0);
    }

    /** Opens the office's slice at the target, or at the head if the target is no longer recent. */
    SliceView openTargetView() {
        SliceView recent = ledger.findView(getTarget().horizon(), getSlot());
        return recent == null ? ledger.openView(officeId) : recent;
    }

    List<DiscardedRows> getDiscardedRows() {
        return discardedRows;
    }

    void setDiscardedRows(List<DiscardedRows> rows) {
        discardedRows = rows;
    }

    /** Records that the first plan leads to the slice which the office should already have. */
    void markAsRepair() {
        isRepair = true;
    }

    /** Returns {@link Message.Commit#repairChunkCount}. The transfer must be complete. */
    int countRepairChunks() {
        return isRepair
                ? (int) cursors.subList(0, cursors.size() - 1).stream()
                        .filter(cursor -> cursor.plan() == 0)
                        .count()
                : 0;
    }

    long getSentRowCount() {
        return cursors.getLast().sentRowCount();
    }

    long getSentByteCount() {
        return cursors.getLast().sentByteCount();
    }

    /** Gives {@code newId} to an inline transfer that has proved too large to resend, and returns {@code begin} with it. */
    Message.Begin makeResumable(Message.Begin begin, long newId) {
        id = newId;
        return new Message.Begin(from, id, begin.firstChunkIndex(), begin.expectedRowCount());
    }

    /** Returns whether the plan still fits an office that reports this transfer's start position in {@code hello}. */
    boolean isResumableBy(Message.Hello hello) {
        if (hello.transferId() != id && (hello.progress() != null || isContinuation())) {
            return false;
        }
        // The filter cannot omit a correction, because the catch-up would not know whether the office holds its key.
        int chunkCount = hello.spooledChunkCount();
        if (isContinuation()
                && (chunkCount == 0
                        || chunkCount >= cursors.size()
                        || (cursors.get(chunkCount).plan() == 0
                                && groups.isCorrection(cursors.get(chunkCount).group())))) {
            return false;
        }
        // A plan from a comparison fits only the database that was compared, and a position does not identify that.
        return id != INLINE_ID && (hello.transferId() == id || !isFromComparison());
    }

    /** See {@link DeliveryWork#isAbandoned}. An office that has every chunk and fails to apply them makes no progress. */
    boolean isAbandoned(Message.Hello hello, int chunkPrefixBytes, long nowNanos) {
        boolean failsToApply = isPlanSent()
                && hello.spooledChunkCount() == cursors.size() - 1
                && !hello.report().error().isEmpty();
        long progress = ((long) hello.spooledChunkCount() << Integer.SIZE) + chunkPrefixBytes;
        return resumeTimer.isExpired(hello.transferId() == id && !failsToApply ? progress : 0, nowNanos);
    }

    /** Returns whether a reconciliation planned this transfer. */
    boolean isFromComparison() {
        return phase == SessionStatus.Phase.RECONCILING || phase == SessionStatus.Phase.LOADING;
    }

    /**
     * Continues after the chunks that the office has spooled, on a connection made at {@code connectionHorizon}.
     *
     * @param mayOmitValues whether the office is expected to complete a {@link PartialChunk}
     */
    Message.Begin beginAt(int spooledChunkCount, long connectionHorizon, boolean mayOmitValues) {
        int chunkIndex = spooledChunkCount < cursors.size() ? spooledChunkCount : 0;
        cursors.subList(chunkIndex + 1, cursors.size()).clear();
        // The filter is about to drop rows that a catch-up planned earlier would not send again.
        while (plans.size() > cursors.getLast().plan() + 1) {
            plans.removeLast().close();
        }
        filter.rewindTo(chunkIndex);
        keyOrigins = null;
        requiredHorizon = connectionHorizon;
        omitsValues = mayOmitValues && !isFromComparison() && !isContinuation();
        return new Message.Begin(
                from,
                id,
                chunkIndex,
                plans.stream().mapToLong(Plan::getRowCount).sum());
    }

    /** Returns the origins that follow the chunks on this connection. The transfer must be complete. */
    KeyOriginScanner getKeyOrigins() {
        if (keyOrigins == null) {
            keyOrigins = new KeyOriginScanner(ledger, encoder, officeId, from, plans);
        }
        return keyOrigins;
    }

    /** Returns whether all chunks have been sent. */
    boolean isComplete() {
        return isPlanSent() && !isStale();
    }

    /** Returns whether {@link #appendCatchUp} must come next. */
    boolean needsCatchUp() {
        return isPlanSent() && isStale();
    }

    /** Appends the changes since the last plan, or returns false if the ledger cannot give them. */
    boolean appendCatchUp() {
        Plan plan = ledger.planContinuation(officeId, getTarget(), filter.listOmittedRows(plans.getLast()));
        if (plan == null) {
            return false;
        }
        plans.add(plan);
        Cursor cursor = cursors.removeLast();
        cursors.add(new Cursor(plans.size() - 1, 0, 0, cursor.sentRowCount(), cursor.sentByteCount()));
        return true;
    }

    /** Encodes chunks until they reach {@code maxBytes}, the plan ends or a large row is next. */
    List<Chunk> encodeSmallRows(int maxBytes) {
        List<Chunk> chunks = new ArrayList<>();
        long endByteCount = getSentByteCount() + maxBytes;
        while (!isPlanSent() && getSentByteCount() < endByteCount) {
            RowGroup group = readGroup();
            if (encoder.getLargeRowBytes(group, cursors.getLast().row()) > 0) {
                break;
            }
            if (isStale()
                    || isContinuation()
                    || cursors.getLast().row() > 0
                    || getGroupCount() < MIN_PARALLEL_GROUP_COUNT
                    || !wasLastChunkWholeGroup()) {
                chunks.add(encodeNextChunk(group));
            } else {
                encodeGroupsInParallel(chunks);
            }
        }
        return chunks;
    }

    private boolean wasLastChunkWholeGroup() {
        return cursors.size() > 1 && cursors.get(cursors.size() - 2).row() == 0;
    }

    /** Adds the first chunk of each of the next groups, up to a group that needs more chunks or starts with a large row. */
    private void encodeGroupsInParallel(List<Chunk> chunks) {
        int firstGroup = cursors.getLast().group();
        RowGroup[] nextGroups = new RowGroup[Math.min(PARALLEL_CHUNK_COUNT, getGroupCount() - firstGroup)];
        Arrays.setAll(nextGroups, index -> readGroup(firstGroup + index));
        @Nullable Chunk[] encoded = new Chunk[nextGroups.length];
        ParallelTasks.runTasks(nextGroups.length, index -> {
            if (encoder.getLargeRowBytes(nextGroups[index], 0) == 0) {
                encoded[index] = encoder.encodeGroup(nextGroups[index], 0, omitsValues);
            }
        });
        for (int index = 0; index < nextGroups.length; index++) {
            Chunk chunk = encoded[index];
            if (chunk == null || cursors.getLast().row() > 0) {
                return;
            }
            advanceCursor(nextGroups[index], chunk.rowCount(), chunk);
            chunks.add(chunk);
        }
    }

    /** Encodes small rows, or else one large row. Returns no chunk if the {@link LargeRowBudget} is exhausted. */
    List<Chunk> encodeChunks(int maxBytes) {
        if (!awaitsBudget) {
            releaseBudget();
        }
        RowGroup group = readGroup();
        int byteCount = encoder.getLargeRowBytes(group, cursors.getLast().row());
        hasBudgetRequest |= byteCount > 0;
        awaitsBudget = byteCount > 0 && !encoder.getBudget().tryReserveBytes(this, byteCount);
        if (awaitsBudget) {
            return List.of();
        }

        return byteCount == 0 ? encodeSmallRows(maxBytes) : List.of(encodeNextChunk(group));
    }

    /** Returns whether the last {@link #encodeChunks} found the budget exhausted. */
    boolean isAwaitingBudget() {
        return awaitsBudget;
    }

    /** Records that the chunks encoded so far have left the heap. */
    void releaseBudget() {
        if (hasBudgetRequest) {
            encoder.getBudget().releaseBytes(this);
            hasBudgetRequest = false;
        }
    }

    @Override
    public void close() {
        releaseBudget();
        groups.close();
        plans.forEach(Plan::close);
    }

    private RowGroup readGroup() {
        return readGroup(cursors.getLast().group());
    }

    private RowGroup readGroup(int index) {
        return plans.size() == 1 ? groups.readGroup(index) : plans.getLast().readGroup(index);
    }

    private int getGroupCount() {
        return plans.size() == 1 ? groups.getGroupCount() : plans.getLast().getGroupCount();
    }

    private Chunk encodeNextChunk(RowGroup group) {
        Cursor cursor = cursors.getLast();

        Chunk chunk;
        int rowCount;
        Optional<Predicate<RowGroup.Entry>> rowFilter =
                plans.size() == 1 ? groups.findRowFilter(cursor.group(), group) : Optional.empty();
        if (isStale() && group.operation() != Operation.DELETE) {
            ResumeFilter.FilteredChunk filtered =
                    filter.encodeChunk(plans.getLast(), group, cursor.row(), rowFilter, cursors.size() - 1);
            chunk = filtered.chunk();
            rowCount = filtered.rowCount();
        } else if (rowFilter.isPresent()) {
            List<RowGroup.Entry> entries = encoder.readEntries(group, cursor.row());
            chunk = encoder.encodeEntries(
                    group, entries.stream().filter(rowFilter.get()).toList(), false);
            rowCount = entries.size();
        } else {
            chunk = encoder.encodeGroup(group, cursor.row(), omitsValues);
            rowCount = chunk.rowCount();
        }
        advanceCursor(group, rowCount, chunk);
        return chunk;
    }

    private void advanceCursor(RowGroup group, int rowCount, Chunk chunk) {
        Cursor cursor = cursors.getLast();
        boolean groupSent = cursor.row() + rowCount == group.rowCount();
        cursors.add(new Cursor(
                cursor.plan(),
                cursor.group() + (groupSent ? 1 : 0),
                groupSent ? 0 : cursor.row() + rowCount,
                cursor.sentRowCount() + rowCount,
                cursor.sentByteCount() + chunk.payload().length));
    }

    private boolean isPlanSent() {
        return cursors.getLast().group() == getGroupCount();
    }

    /** Returns whether the plan is older than the connection, so that the transfer still reads the ledger's head. */
    boolean isStale() {
        return getTarget().horizon() < requiredHorizon;
    }
}
