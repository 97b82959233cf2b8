package dev.slicerelay.delivery;

import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.compare.Comparison;
import dev.slicerelay.ledger.plan.Plan;
import dev.slicerelay.ledger.plan.PlanBuilder;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.ComparisonQuery;
import dev.slicerelay.protocol.DiscardedRows;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans a delivery from what an office really holds. One thread uses it at a time, and it outlives a broken connection.
 * It opens its view only with the first answer, so an office that waits for its turn pins nothing.
 *
 * <p>A partial reconciliation compares only the tables whose content the office's position does not determine, and catches
 * up the others from the log. It becomes a full one if the log cannot give their difference.
 *
 * <p>The view is suspended between answers. If the ledger revokes it, the comparison starts again with a detached view, so even
 * the slowest office repeats it only once.
 */
final class Reconciliation implements AutoCloseable {
    private final Ledger ledger;
    private final String officeId;
    private final Position from;
    private final long id;
    private final ResumeTimer resumeTimer = new ResumeTimer();

    private long answerCount;
    private Scope scope;
    private PlanBuilder builder;
    private @Nullable SliceView view;
    private @Nullable Comparison comparison;
    private boolean wasRevoked;

    /** The tables that are compared. */
    sealed interface Scope {
        record AllTables() implements Scope {}

        /** The other tables are caught up from the membership log. */
        record SomeTables(BitSet tables) implements Scope {}

        /**
         * The tables are compared with {@code view}, which is detached and is at the office's own position. Every difference is thus the
         * office's, which may keep a copy of what it overwrites.
         */
        record Repair(BitSet tables, SliceView view) implements Scope {}
    }

    Reconciliation(Ledger ledger, String officeId, Position from, long id, Scope scope) {
        this.scope = scope;
        this.id = id;
        this.ledger = ledger;
        this.officeId = officeId;
        this.from = from;
        builder = ledger.createPlanBuilder();
        view = scope instanceof Scope.Repair repair ? repair.view() : null;
    }

    boolean isRepair() {
        return scope instanceof Scope.Repair;
    }

    Ledger getLedger() {
        return ledger;
    }

    /** Returns the id of its comparisons and of the transfer that follows them. */
    long getId() {
        return id;
    }

    Position getFrom() {
        return from;
    }

    /** Returns the phase: a load is for an office without a position and, as far as is known, without rows. */
    SessionStatus.Phase getPhase() {
        boolean isEmpty = from.equals(Position.NONE) && (comparison == null || comparison.getRemoteRowCount() == 0);
        return isEmpty ? SessionStatus.Phase.LOADING : SessionStatus.Phase.RECONCILING;
    }

    ComparisonQuery getQuery() {
        if (comparison != null) {
            return comparison.getQuery();
        }
        return switch (scope) {
            case Scope.AllTables _ -> Comparison.createFirstQuery(ledger.getSchema(), true);
            case Scope.SomeTables some -> createFirstQuery(some.tables());
            case Scope.Repair repair -> createFirstQuery(repair.tables());
        };
    }

    private static ComparisonQuery createFirstQuery(BitSet tables) {
        return new ComparisonQuery(
                tables.stream().mapToObj(ComparisonQuery.Scope::forTable).toList(), true);
    }

    List<DiscardedRows> getDiscardedRows() {
        return comparison == null ? List.of() : comparison.getDiscardedRows();
    }

    boolean isPartial() {
        return !(scope instanceof Scope.AllTables);
    }

    /** See {@link DeliveryWork#isAbandoned}. */
    boolean isAbandoned(long nowNanos) {
        return resumeTimer.isExpired(answerCount, nowNanos);
    }

    /** Returns the plan, or null if {@link #getQuery} needs an answer first. */
    @Nullable
    Plan processAnswer(byte[] answer) {
        answerCount++;
        if (view != null && !view.tryResume()) {
            wasRevoked = true;
            restartComparison();
            return null;
        }
        if (view != null && comparison == null) {
            comparison = ledger.startComparison(view, getQuery(), Comparison.Method.SCAN, builder);
        }
        if (view == null || comparison == null) {
            view = ledger.openView(officeId);
            if (scope instanceof Scope.SomeTables(BitSet tables) && !ledger.writeChanges(view, from, tables, builder)) {
                restartComparison();
                scope = new Scope.AllTables();
                return null;
            }
            if (wasRevoked) {
                ledger.detachView(view);
            }
            comparison = ledger.startComparison(view, getQuery(), Comparison.Method.DIGEST_OR_SHARED_SCAN, builder);
        }
        comparison.processAnswer(answer);
        if (comparison.isComplete()) {
            return builder.buildPlan(view);
        }
        view.suspend();
        return null;
    }

    private void restartComparison() {
        close();
        view = null;
        comparison = null;
        builder = ledger.createPlanBuilder();
    }

    @Override
    public void close() {
        builder.close();
        if (comparison != null) {
            comparison.close();
        }
        if (view != null) {
            view.close();
        }
    }
}
