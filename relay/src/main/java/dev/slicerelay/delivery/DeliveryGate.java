package dev.slicerelay.delivery;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Table;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Applies the relay's {@link DeliveryPolicy} to one session. */
final class DeliveryGate {
    private final String officeId;
    private final Supplier<PolicyState> policyState;
    private final SessionObserver observer;

    /** False for a suspended token, whose session cannot pause the office that now has its id. */
    private final boolean limitsRemovals;

    /** Stops the session until its end, because the source has yet to store the pause. A worker sets it. */
    private volatile boolean removalRefused;

    /** The target of the last transfer whose removals were checked. A worker sets it. */
    private volatile Position checkedTarget = Position.NONE;

    /** The net number of rows that a transfer removes from a table with a limit. */
    private record Removal(int table, long rowCount, double maxPercent) {}

    DeliveryGate(String officeId, Supplier<PolicyState> policyState, SessionObserver observer, boolean limitsRemovals) {
        this.officeId = officeId;
        this.policyState = policyState;
        this.observer = observer;
        this.limitsRemovals = limitsRemovals;
    }

    /** A pause reaches the relay before any later commit, so a plan may be sent if this returns false after it was made. */
    boolean isPaused() {
        return removalRefused || policyState.get().policy().getPause(officeId).paused();
    }

    /** Returns the horizon before which no delivery may end. The call must follow one of {@link #isPaused}. */
    long getResumeHorizon() {
        return policyState.get().getResumeHorizon(officeId);
    }

    /** Returns whether a removal has paused the office at {@code position} before, so that no limit applies from there. */
    boolean isExempt(Position position) {
        return policyState.get().policy().getPause(officeId).exemptHorizon() == position.horizon();
    }

    /** Returns whether {@link #checkRemovals} must precede the next step of {@code transfer}. */
    boolean needsRemovalCheck(Transfer transfer) {
        return !transfer.getTarget().equals(checkedTarget)
                && !listRemovals(transfer).isEmpty();
    }

    /** Pauses the office if {@code transfer} exceeds a limit. It counts the remaining rows, so a worker calls it. */
    void checkRemovals(Transfer transfer) {

        Ledger ledger = transfer.getLedger();
        SliceView recent = ledger.findView(transfer.getTarget().horizon(), transfer.getSlot());
        try (SliceView view = recent == null ? ledger.openView(officeId) : recent) {
            for (Removal removal : listRemovals(transfer)) {
                long minRemainingCount =
                        (long) Math.ceil(removal.rowCount() * (100 - removal.maxPercent()) / removal.maxPercent());
                long remainingCount = view.countRows(removal.table(), minRemainingCount);
                if (remainingCount < minRemainingCount) {
                    removalRefused = true;
                    observer.onRemovalRefused(
                            officeId,
                            transfer.getFrom(),
                            "a delivery would remove " + removal.rowCount() + " of "
                                    + (removal.rowCount() + remainingCount)
                                    + " rows from table "
                                    + view.getSchema().getTable(removal.table()).getDisplayName()
                                    + ", which exceeds its max_removal_percent");
                    break;
                }
            }
        }
        checkedTarget = transfer.getTarget();
    }

    private List<Removal> listRemovals(Transfer transfer) {
        Map<Long, Double> limits = policyState.get().policy().maxRemovalPercents();
        if (limits.isEmpty() || !limitsRemovals || isExempt(transfer.getFrom())) {
            return List.of();
        }
        List<Table> tables = transfer.getLedger().getSchema().tables();
        return IntStream.range(0, tables.size())
                .filter(table -> limits.containsKey(tables.get(table).id()))
                .mapToObj(table -> new Removal(
                        table,
                        transfer.countNetRemovals(table),
                        limits.getOrDefault(tables.get(table).id(), 100.0)))
                .filter(removal -> removal.rowCount() > 0)
                .toList();
    }
}
