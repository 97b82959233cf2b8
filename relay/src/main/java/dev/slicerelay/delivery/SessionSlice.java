package dev.slicerelay.delivery;

import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.protocol.OfficeReport;
import java.util.function.Function;
import java.util.function.Predicate;

/** What one session delivers: the ledger that it reads, with that ledger's schema and planner. Owned by the link's thread. */
final class SessionSlice {
    private final Readiness readiness;
    private final Function<Ledger, DeliveryPlanner> plannerFactory;
    private final Predicate<Ledger> withheldPredicate;

    private Ledger ledger;
    private SessionSchema schema;
    private DeliveryPlanner planner;

    SessionSlice(
            Ledger ledger,
            SessionSchema schema,
            Readiness readiness,
            Function<Ledger, DeliveryPlanner> plannerFactory,
            Predicate<Ledger> withheldPredicate) {
        this.ledger = ledger;
        this.schema = schema;
        this.readiness = readiness;
        this.plannerFactory = plannerFactory;
        this.withheldPredicate = withheldPredicate;
        planner = plannerFactory.apply(ledger);
    }

    Ledger getLedger() {
        return ledger;
    }

    SessionSchema getSchema() {
        return schema;
    }

    DeliveryPlanner getPlanner() {
        return planner;
    }

    /** Returns whether the office has a slice that its {@link Grant} excludes. No position describes its rows then. */
    boolean isWithheld() {
        return withheldPredicate.test(ledger);
    }

    /** Returns whether the relay has closed or replaced the store that this session reads. */
    boolean isDetached() {
        return !ledger.equals(readiness.getServedLedger()) && !ledger.hasSuccessor();
    }

    void onCommit(OfficeReport report) {
        schema = schema.withCommit(report);
    }

    /** Moves to the latest ledger, or returns false until that has published its first batch. */
    boolean trySwitchLedger() {
        Ledger successor = readiness.getServedLedger();
        if (successor == null || successor.hasSuccessor()) {
            return false;
        }
        ledger = successor;
        schema = schema.withLedger(successor);
        planner = plannerFactory.apply(successor);
        return true;
    }
}
