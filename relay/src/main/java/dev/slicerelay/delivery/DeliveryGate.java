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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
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

    /** The net number of rows that a transfer removes from a table with a limit. {@code table} is -1 for a removed table. {@code orphanCount} of these rows stay in the slice. */
    private record Removal(int table, String tableName, long rowCount, long orphanCount, double maxPercent) {
        /** Returns how many rows must remain after a removal of {@code removedCount}. */
        long computeMinRemainingCount(long removedCount) {
            // A maxPercent of 0 gives infinity, to which callers add orphanCount.
            return Math.min(
                    (long) Math.ceil(removedCount * (100 - maxPercent) / maxPercent), Long.MAX_VALUE - orphanCount);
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
                && (!listRemovals(transfer, _ -> 0).isEmpty()
                        || !listUnvalidatedKeys(transfer, schema).isEmpty());
    }

    /** Pauses the office if {@code transfer} exceeds a limit. It counts the remaining rows, so a worker calls it. */
    void checkRemovals(Transfer transfer, SessionSchema schema) {
        for (Removal removal : listRemovals(transfer, countNewOrphans(transfer, schema))) {
            long minRemainingCount = removal.computeMinRemainingCount(removal.rowCount()) + removal.orphanCount();
            long remainingCount =
                    removal.table() < 0 ? 0 : countRemainingRows(transfer, removal.table(), minRemainingCount);
            if (remainingCount < minRemainingCount && !isPermitted(transfer, removal, remainingCount)) {
                removalRefused = true;
                observer.onRemovalRefused(
                        officeId,
                        transfer.getFrom(),
                        transfer.getTarget(),
                        "a delivery would remove " + removal.rowCount() + " of "
                                + (removal.rowCount() + remainingCount - removal.orphanCount())
                                + " rows from table " + removal.tableName()
                                + ", which exceeds its max_removal_percent");
                break;
            }
        }
        checkedTarget = transfer.getTarget();
    }

    /** Returns whether a {@code resume} covers {@code removal}, because the part of it that followed the resume is within the limit. */
    private boolean isPermitted(Transfer transfer, Removal removal, long remainingCount) {
        if (!isExempt(transfer.getFrom())) {
            return false;
        }
        long resumeHorizon = policyState.get().policy().getPause(officeId).resumeHorizon();
        if (transfer.getTarget().horizon() <= resumeHorizon) {
            return true;
        }
        // A resume while capture is blocked lies between resumeHorizon and the next horizon.
        return removal.table() >= 0
                && LongStream.of(resumeHorizon, resumeHorizon + 1)
                        .allMatch(horizon -> countRows(transfer, removal.table(), horizon, Long.MAX_VALUE).stream()
                                .anyMatch(resumedCount -> resumedCount <= remainingCount
                                        || remainingCount
                                                >= removal.computeMinRemainingCount(resumedCount - remainingCount)));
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
            BitSet otherTables = new BitSet();
            otherTables.set(0, view.getSchema().tables().size());
            otherTables.clear(table);
            GainCounter gains = new GainCounter();
            return !ledger.findTablesToCompare(new Position(0, horizon, 0)).get(table)
                            && ledger.writeCatchUp(view, horizon, otherTables, List.of(), gains)
                    ? OptionalLong.of(view.countRows(table, Long.MAX_VALUE) - gains.netRowCount)
                    : OptionalLong.empty();
        }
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
                        index,
                        table.getDisplayName(),
                        transfer.countNetRemovals(index) + orphanCount,
                        orphanCount,
                        limit));
            }
        }
        for (DiscardedRows discarded : transfer.getDiscardedRows()) {
            Double limit = limits.get(discarded.tableId());
            if (limit != null
                    && findTable(schema, discarded.tableId()) < 0
                    && !permitsTableRemoval(transfer.getFrom(), discarded.tableId())) {
                removals.add(new Removal(-1, discarded.tableName(), discarded.rowCount(), 0, limit));
            }
        }
        removals.removeIf(removal -> removal.rowCount() <= 0);
        return removals;
    }

    private static int findTable(Schema schema, long tableId) {
        return schema.tables().stream().map(Table::id).toList().indexOf(tableId);
    }

    /** Counts the inserts minus the deletes of a difference. */
    private static final class GainCounter implements DifferenceSink {
        private long netRowCount;

        @Override
        public void insertRow(int table, int row, long address) {
            netRowCount++;
        }

        @Override
        public void updateRow(int table, int row, long oldAddress, long newAddress) {}

        @Override
        public void deleteKey(int table, byte[] key) {
            netRowCount--;
        }
    }
}
