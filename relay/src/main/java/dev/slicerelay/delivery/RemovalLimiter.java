package dev.slicerelay.delivery;

import dev.slicerelay.capture.DeliveryPolicy.OfficePause;
import dev.slicerelay.closure.Slices;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.plan.PlanBuilder;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.Capability;
import dev.slicerelay.protocol.Message.RemovalLimits;
import dev.slicerelay.protocol.Message.RemovalRefused;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.ProtocolViolationException;
import dev.slicerelay.protocol.TableLimit;
import dev.slicerelay.protocol.TableLimit.RowChanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Sends an office the {@code max_removal_percent} of the tables that a delivery may shrink, and pauses the office if it refuses the
 * delivery. Only the office knows which rows it holds, so it does the counting.
 *
 * <p>A {@code resume} permits one delivery: from the position at which the office was paused to the first horizon after the command.
 * If the delivery from that position ends later, the limit applies to the changes after that horizon.
 *
 * <p>The link's thread owns it, except during {@link #prepareLimits}.
 */
final class RemovalLimiter {
    private final OfficeConnection office;
    private final DeliveryGate gate;
    private final SessionObserver observer;

    /** The target of the current transfer when its limits were prepared. */
    private @Nullable Position preparedTarget;

    private @Nullable RemovalLimits unsentLimits;

    RemovalLimiter(OfficeConnection office, DeliveryGate gate, SessionObserver observer) {
        this.office = office;
        this.gate = gate;
        this.observer = observer;
    }

    /** See {@link Version4RemovalCheck#findTablesToCompare}. */
    BitSet findTablesToCompare(SessionSchema schema, Position position) {
        return office.hasCapability(Capability.REMOVAL_CHECK)
                ? new BitSet()
                : Version4RemovalCheck.findTablesToCompare(listRemovedTableIds(schema, position));
    }

    /** Begin clears the limits at the office. */
    void onTransferBegun() {
        preparedTarget = null;
        unsentLimits = null;
    }

    /** Returns whether {@link #prepareLimits} must precede the next step of {@code transfer}. A stale one has no final target yet. */
    boolean needsLimits(Transfer transfer, SessionSchema schema) {
        return !transfer.isStale()
                && !transfer.getTarget().equals(preparedTarget)
                && !(listLimits(transfer, schema).isEmpty()
                        && listRemovedTableIds(schema, transfer.getFrom()).isEmpty());
    }

    /** It may read the ledger, so a worker calls it. */
    void prepareLimits(Transfer transfer, SessionSchema schema) {
        preparedTarget = transfer.getTarget();
        OfficePause pause = gate.getPause();
        boolean isPermitted = pause.isExempt(transfer.getFrom());
        // The ledger has no changes of an office without a row, and that office has no later rows to lose.
        if (isPermitted
                && (transfer.getTarget().horizon() <= pause.resumeHorizon()
                        || transfer.getSlot() == Slices.NOT_FOUND)) {
            return;
        }
        List<TableLimit> limits = listLimits(transfer, schema).stream()
                .map(limit -> isPermitted
                        ? limit.withChangesAfterResume(countChanges(transfer, limit.table(), pause.resumeHorizon()))
                        : limit)
                .toList();
        RemovalLimits message = new RemovalLimits(limits, listRemovedTableIds(schema, transfer.getFrom()));
        if (office.hasCapability(Capability.REMOVAL_CHECK)) {
            unsentLimits = message;
            return;
        }
        Version4RemovalCheck check =
                new Version4RemovalCheck(transfer, office.latestReport().get());
        check.findRefusal(message).ifPresent(refusal -> onRemovalRefused(transfer, refusal));
        unsentLimits = check.selectOfficeLimits(limits, schema.needsMigration());
    }

    /** Returns, once, what {@link #prepareLimits} has prepared. */
    Optional<RemovalLimits> pollLimits() {
        Optional<RemovalLimits> limits = Optional.ofNullable(unsentLimits);
        unsentLimits = null;
        return limits;
    }

    void onRemovalRefused(Transfer transfer, RemovalRefused refusal) {
        Schema schema = transfer.getLedger().getSchema();
        String tableName = refusal.removedTableName();
        if (preparedTarget == null || refusal.table() >= schema.tables().size()) {
            throw new ProtocolViolationException("unexpected " + refusal);
        }
        gate.pauseForRemoval();
        observer.onRemovalRefused(
                office.getKey(),
                transfer.getFrom(),
                transfer.getTarget(),
                "a delivery would remove " + refusal.removedCount() + " of " + refusal.rowCount() + " rows from table "
                        + (tableName == null ? schema.getTable(refusal.table()).getDisplayName() : tableName)
                        + ", which exceeds its max_removal_percent");
    }

    /** A migration can remove rows that no delete names: under a new key, or behind a new foreign key. */
    private List<TableLimit> listLimits(Transfer transfer, SessionSchema schema) {
        Map<Long, Double> percents = gate.getRemovalLimits();
        List<TableLimit> limits = new ArrayList<>();
        for (int table = 0;
                !percents.isEmpty() && table < schema.schema().tables().size();
                table++) {
            Double percent = percents.get(schema.schema().getTable(table).id());
            if (percent != null) {
                RowChanges changes = transfer.countChanges(table);
                if (changes.deleteCount() > 0 || schema.needsMigration()) {
                    limits.add(new TableLimit(table, percent, changes, null));
                }
            }
        }
        return limits;
    }

    /** Returns the tables with a limit that the pending migration removes, if the office has them, and that no resume covers. */
    private List<Long> listRemovedTableIds(SessionSchema schema, Position position) {
        if (!schema.needsMigration()) {
            return List.of();
        }
        OfficePause pause = gate.getPause();
        return gate.getRemovalLimits().entrySet().stream()
                .filter(limit -> limit.getValue() < 100)
                .map(Map.Entry::getKey)
                .filter(id -> schema.schema().tables().stream().noneMatch(table -> table.id() == id))
                .filter(id ->
                        !pause.isExempt(position) || pause.resumeTableIds().contains(id))
                .sorted()
                .toList();
    }

    /** Counts the changes of {@code table} after {@code horizon}. Returns null if the ledger cannot, so that the resume permits nothing. */
    private static @Nullable RowChanges countChanges(Transfer transfer, int table, long horizon) {
        Ledger ledger = transfer.getLedger();
        BitSet otherTables = new BitSet();
        otherTables.set(0, ledger.getSchema().tables().size());
        otherTables.clear(table);
        Position from = new Position(0, horizon, 0);
        try (SliceView view = transfer.openTargetView();
                PlanBuilder builder = ledger.createPlanBuilder()) {
            if (ledger.findTablesToCompare(from).get(table) || !ledger.writeChanges(view, from, otherTables, builder)) {
                return null;
            }
            try (Plan plan = builder.buildPlan(view)) {
                return new RowChanges(plan.countRows(table, Operation.DELETE), plan.countRows(table, Operation.INSERT));
            }
        }
    }
}
