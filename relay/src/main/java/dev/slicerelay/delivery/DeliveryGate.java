package dev.slicerelay.delivery;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.window.DifferenceSink;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.DiscardedRows;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.TableLimit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Applies the relay's {@link DeliveryPolicy} to one session. */
final class DeliveryGate {
    private final String officeId;
    private final Supplier<PolicyState> policyState;
    private final Supplier<OfficeReport> latestReport;
    private final SessionObserver observer;

    /** False for a suspended token, whose session cannot pause the office that now has its id. */
    private final boolean limitsRemovals;

    private final boolean isRowReplaced;

    /** Stops the session until its end, because the source has yet to store the pause. A worker sets it. */
    private volatile boolean removalRefused;

    /** The target of the last transfer whose removals were checked. A worker sets it. */
    private volatile Position checkedTarget = Position.NONE;

    private volatile List<TableLimit> officeLimits = List.of();

    /**
     * The net number of rows that a transfer removes from a table with a limit. {@code orphanCount} of these rows stay in the slice.
     *
     * @param limit its table is -1 for a removed table
     * @param insertCount the inserts that {@code rowCount} is net of
     */
    private record Removal(TableLimit limit, String tableName, long rowCount, long orphanCount, long insertCount) {
        int table() {
            return limit.table();
        }

        long countDeletes() {
            return rowCount + insertCount;
        }
    }

    DeliveryGate(
            String officeId,
            Supplier<PolicyState> policyState,
            Supplier<OfficeReport> latestReport,
            SessionObserver observer,
            Grant grant) {
        this.officeId = officeId;
        this.policyState = policyState;
        this.latestReport = latestReport;
        this.observer = observer;
        limitsRemovals = grant.scope() != Grant.Scope.SUSPENDED;
        isRowReplaced = grant.isRowReplaced();
    }

    /** A pause reaches the relay before any later commit, so a plan may be sent if this returns false after it was made. */
    boolean isPaused() {
        PolicyState state = policyState.get();
        return isPausedBy(state) || state.isHeadWithheld();
    }

    /** A session whose row was replaced could only empty its office, which exceeds any limit. */
    private boolean isPausedBy(PolicyState state) {
        return removalRefused
                || state.policy().getPause(officeId).paused()
                || (isRowReplaced && !state.policy().maxRemovalPercents().isEmpty());
    }

    /** Returns false during a pause, or if {@code transfer} may have a change that was undone during one. A catch-up would not cancel a delete. */
    boolean admitTransfer(Transfer transfer) {
        PolicyState state = policyState.get();
        long firstHorizon = transfer.getFirstTarget().horizon();
        return !isPausedBy(state)
                && firstHorizon >= state.getResumeHorizon(officeId)
                && !state.isHorizonWithheld(firstHorizon)
                && !state.isHorizonWithheld(transfer.getTarget().horizon());
    }

    /** Returns whether the {@code work} of an earlier session may continue. */
    boolean admitWork(DeliveryWork work) {
        return work instanceof DeliveryWork.Sending sending
                ? admitTransfer(sending.transfer())
                : !isPausedBy(policyState.get());
    }

    boolean isHeadWithheld() {
        return policyState.get().isHeadWithheld();
    }

    /** Returns the horizon before which no delivery may end. The call must follow one of {@link #isPaused}. */
    long getResumeHorizon() {
        PolicyState state = policyState.get();
        return Math.max(state.getResumeHorizon(officeId), state.getWithheldEnd());
    }

    /** Returns whether a removal has paused the office at {@code position} before, so that a resume may have permitted it. */
    boolean isExempt(Position position) {
        return policyState.get().policy().getPause(officeId).isExempt(position);
    }

    private boolean permitsTableRemoval(Position position, long tableId) {
        DeliveryPolicy.OfficePause pause = policyState.get().policy().getPause(officeId);
        return pause.isExempt(position) && !pause.resumeTableIds().contains(tableId);
    }

    /**
     * Returns a table to compare if the pending migration may remove a table that has a limit. Only the answer to a comparison,
     * of whichever table, has its row count.
     */
    BitSet findTablesToCompare(SessionSchema schema, Position position) {
        BitSet tables = new BitSet();
        if (schema.needsMigration()) {
            tables.set(
                    0,
                    getLimits().keySet().stream()
                            .anyMatch(id -> findTable(schema.schema(), id) < 0 && !permitsTableRemoval(position, id)));
        }
        return tables;
    }

    /** Returns whether {@link #checkRemovals} must precede the next step of {@code transfer}. A stale one has no final target yet. */
    boolean needsRemovalCheck(Transfer transfer, SessionSchema schema) {
        return !transfer.isStale()
                && !transfer.getTarget().equals(checkedTarget)
                && (listRemovals(transfer, _ -> 0).stream()
                                .anyMatch(removal -> removal.countDeletes() > 0 || schema.needsMigration())
                        || !listUnvalidatedKeys(transfer, schema).isEmpty());
    }

    /** Pauses the office if {@code transfer} exceeds a limit. It counts the remaining rows, so a worker calls it. */
    void checkRemovals(Transfer transfer, SessionSchema schema) {
        List<Removal> removals = listRemovals(transfer, countNewOrphans(transfer, schema));
        for (Removal removal : removals) {
            if (removal.rowCount() > 0 && refuseIfExceeded(transfer, removal)) {
                break;
            }
        }
        // The office counts the whole delivery, so it would also refuse what a resume has permitted.
        if (!removalRefused && !isExempt(transfer.getFrom())) {
            // A new foreign key removes and holds the children of a row that the office refuses.
            officeLimits = removals.stream()
                    .filter(removal ->
                            removal.table() >= 0 && (schema.needsMigration() || needsOfficeCheck(transfer, removal)))
                    .map(Removal::limit)
                    .toList();
        }
        checkedTarget = transfer.getTarget();
    }

    /** Returns, once, the limits that the last {@link #checkRemovals} left to the office. */
    List<TableLimit> pollOfficeLimits() {
        List<TableLimit> limits = officeLimits;
        officeLimits = List.of();
        return limits;
    }

    /** Pauses the office, because {@code transfer} removes {@code removedCount} of {@code rowCount} rows. */
    void refuseRemoval(Transfer transfer, String tableName, long removedCount, long rowCount) {
        removalRefused = true;
        observer.onRemovalRefused(
                officeId,
                transfer.getFrom(),
                transfer.getTarget(),
                "a delivery would remove " + removedCount + " of " + rowCount + " rows from table " + tableName
                        + ", which exceeds its max_removal_percent");
    }

    private boolean refuseIfExceeded(Transfer transfer, Removal removal) {
        long minRemainingCount = computeMinSliceCount(removal, removal.rowCount(), 0);
        long remainingCount =
                removal.table() < 0 ? 0 : countRemainingRows(transfer, removal.table(), minRemainingCount);
        if (remainingCount < minRemainingCount && !isPermitted(transfer, removal, remainingCount)) {
            refuseRemoval(
                    transfer,
                    removal.tableName(),
                    removal.rowCount(),
                    removal.rowCount() + remainingCount - removal.orphanCount());
        }
        return removalRefused;
    }

    /** Returns how many rows the slice needs after a removal of {@code removedCount}, if the office lacks {@code absentCount} besides the orphans. */
    private static long computeMinSliceCount(Removal removal, long removedCount, long absentCount) {
        long addend = removal.orphanCount() + absentCount;
        return Math.min(removal.limit().computeMinRemainingCount(removedCount), Long.MAX_VALUE - addend) + addend;
    }

    /** Returns whether {@code removal} would exceed its limit if the office refused every insert, and had all its exceptions in that table. */
    private boolean needsOfficeCheck(Transfer transfer, Removal removal) {
        long absentCount = removal.insertCount() + countRefusedRows();
        if (absentCount == 0 || removal.countDeletes() <= 0) {
            return false;
        }
        long minRemainingCount = computeMinSliceCount(removal, removal.countDeletes(), absentCount);
        return countRemainingRows(transfer, removal.table(), minRemainingCount) < minRemainingCount;
    }

    private long countRefusedRows() {
        OfficeReport report = latestReport.get();
        return report.parkedCount() + report.heldCount();
    }

    /** Returns whether a {@code resume} covers {@code removal}, because the part of it that followed the resume is within the limit. */
    private boolean isPermitted(Transfer transfer, Removal removal, long remainingCount) {
        if (!isExempt(transfer.getFrom())) {
            return false;
        }
        long resumeHorizon = policyState.get().policy().getPause(officeId).resumeHorizon();
        long targetHorizon = transfer.getTarget().horizon();
        if (targetHorizon <= resumeHorizon) {
            return true;
        }
        // A resume while capture is blocked follows resumeHorizon. It also follows the next horizon, if a relay had
        // taken that one's snapshot and had yet to commit it.
        return removal.table() >= 0
                && LongStream.rangeClosed(resumeHorizon, Math.min(resumeHorizon + 2, targetHorizon))
                        .allMatch(horizon -> countRows(transfer, removal.table(), horizon, Long.MAX_VALUE).stream()
                                .anyMatch(resumedCount -> resumedCount <= remainingCount
                                        || remainingCount
                                                >= removal.limit()
                                                        .computeMinRemainingCount(resumedCount - remainingCount)));
    }

    /** Counts the rows of {@code table} at the target of {@code transfer}, or else at the head. */
    private long countRemainingRows(Transfer transfer, int table, long maxRowCount) {
        return countRows(transfer, table, transfer.getTarget().horizon(), maxRowCount)
                .orElseGet(() -> {
                    try (SliceView head = transfer.getLedger().openView(officeId)) {
                        return head.countRows(table, maxRowCount);
                    }
                });
    }

    /** Counts the slice's rows of {@code table} at {@code horizon}, if the ledger can. It may stop at {@code maxRowCount}. */
    private OptionalLong countRows(Transfer transfer, int table, long horizon, long maxRowCount) {
        Ledger ledger = transfer.getLedger();
        SliceView recent = ledger.findView(horizon, transfer.getSlot());
        try (SliceView view = recent == null ? ledger.openView(officeId) : recent) {
            if (recent != null) {
                return OptionalLong.of(view.countRows(table, maxRowCount));
            }
            return countChanges(ledger, view, table, horizon).stream()
                    .mapToLong(changes ->
                            view.countRows(table, Long.MAX_VALUE) - changes.insertCount + changes.deleteCount)
                    .findAny();
        }
    }

    /** Counts the changes of {@code table} from {@code horizon} to {@code view}, if the ledger can. */
    private static Optional<ChangeCounter> countChanges(Ledger ledger, SliceView view, int table, long horizon) {
        BitSet otherTables = new BitSet();
        otherTables.set(0, view.getSchema().tables().size());
        otherTables.clear(table);
        ChangeCounter changes = new ChangeCounter();
        return !ledger.findTablesToCompare(new Position(0, horizon, 0)).get(table)
                        && ledger.writeCatchUp(view, horizon, otherTables, List.of(), changes)
                ? Optional.of(changes)
                : Optional.empty();
    }

    private Map<Long, Double> getLimits() {
        return limitsRemovals ? policyState.get().policy().maxRemovalPercents() : Map.of();
    }

    /** Returns the foreign keys that {@code transfer} may add to the office, and that rows of the slice may violate. */
    private List<ForeignKey> listUnvalidatedKeys(Transfer transfer, SessionSchema schema) {
        if (!limitsRemovals || !schema.needsMigration() || transfer.getFrom().equals(Position.NONE)) {
            return List.of();
        }
        Set<String> names = policyState.get().policy().unvalidatedTableNames();
        return schema.schema().foreignKeys().stream()
                .filter(key -> key.enforced()
                        && names.contains(
                                schema.schema().getTable(key.childTable()).name())
                        && schema.mayAddForeignKey(key))
                .toList();
    }

    /** Counts by table the rows of the slice that the office's migration removes and holds. */
    private IntToLongFunction countNewOrphans(Transfer transfer, SessionSchema schema) {
        List<ForeignKey> keys = listUnvalidatedKeys(transfer, schema);
        if (keys.isEmpty()) {
            return _ -> 0;
        }
        // An office whose schema is unknown may have these keys already.
        long heldCount = schema.committedSchema() == null ? latestReport.get().heldCount() : 0;
        SliceView recent = transfer.getLedger().findView(transfer.getTarget().horizon(), transfer.getSlot());
        try (SliceView view = recent == null ? transfer.getLedger().openView(officeId) : recent) {
            long[] orphanCounts = OrphanCounter.countOrphans(view, keys);
            // The report does not say which tables have the held rows, so any table may have the further ones.
            long newOrphanCount = Arrays.stream(orphanCounts).sum() - heldCount;
            return table -> Math.clamp(newOrphanCount, 0, orphanCounts[table]);
        }
    }

    private List<Removal> listRemovals(Transfer transfer, IntToLongFunction orphanCounts) {
        Map<Long, Double> limits = getLimits();
        if (limits.isEmpty()) {
            return List.of();
        }
        Schema schema = transfer.getLedger().getSchema();
        List<Removal> removals = new ArrayList<>();
        for (int index = 0; index < schema.tables().size(); index++) {
            Table table = schema.getTable(index);
            Double limit = limits.get(table.id());
            if (limit != null) {
                long orphanCount = orphanCounts.applyAsLong(index);
                removals.add(new Removal(
                        new TableLimit(index, limit),
                        table.getDisplayName(),
                        transfer.countNetRemovals(index) + orphanCount,
                        orphanCount,
                        transfer.countInserts(index)));
            }
        }
        for (DiscardedRows discarded : transfer.getDiscardedRows()) {
            Double limit = limits.get(discarded.tableId());
            if (limit != null
                    && findTable(schema, discarded.tableId()) < 0
                    && !permitsTableRemoval(transfer.getFrom(), discarded.tableId())) {
                removals.add(new Removal(new TableLimit(-1, limit), discarded.tableName(), discarded.rowCount(), 0, 0));
            }
        }
        return removals;
    }

    private static int findTable(Schema schema, long tableId) {
        return schema.tables().stream().map(Table::id).toList().indexOf(tableId);
    }

    /** Counts the inserts and the deletes of a difference. */
    private static final class ChangeCounter implements DifferenceSink {
        private long insertCount;
        private long deleteCount;

        @Override
        public void insertRow(int table, int row, long address) {
            insertCount++;
        }

        @Override
        public void updateRow(int table, int row, long oldAddress, long newAddress) {}

        @Override
        public void deleteKey(int table, byte[] key) {
            deleteCount++;
        }
    }
}
