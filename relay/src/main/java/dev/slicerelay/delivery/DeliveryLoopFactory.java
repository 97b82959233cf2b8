package dev.slicerelay.delivery;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.protocol.OfficeReport;
import java.util.function.Supplier;

/** Wires the delivery loop of an admitted office to the collaborators that all sessions share. Thread-safe. */
final class DeliveryLoopFactory {
    /** An id whose slice is always empty, because PostgreSQL text cannot contain NUL. */
    private static final String NO_OFFICE_ID = "\0";

    private final DeliveryRuntime runtime;
    private final DeliveryOptions options;
    private final SessionObserver observer;
    private final HorizonWaiters horizonWaiters;
    private final AuditBudget auditBudget;
    private final Readiness readiness;
    private final TransferSchedulers schedulers;
    private final LargeRowBudget largeRowBudget;
    private volatile PolicyState policyState = PolicyState.fromPolicy(DeliveryPolicy.UNRESTRICTED);

    DeliveryLoopFactory(
            DeliveryRuntime runtime,
            DeliveryOptions options,
            SessionObserver observer,
            HorizonWaiters horizonWaiters,
            AuditBudget auditBudget,
            Readiness readiness) {
        this.runtime = runtime;
        this.options = options;
        this.observer = observer;
        this.horizonWaiters = horizonWaiters;
        this.auditBudget = auditBudget;
        this.readiness = readiness;
        largeRowBudget = new LargeRowBudget(options.largeRowBytes());
        schedulers = new TransferSchedulers(options.turnCount());
    }

    void setPolicy(DeliveryPolicy next, long horizon) {
        PolicyState previous = policyState;
        policyState = previous.withPolicy(next, horizon);
    }

    void setHeadWithheld(boolean isWithheld, long horizon) {
        PolicyState previous = policyState;
        policyState = previous.withHeadWithheld(isWithheld, horizon);
    }

    /** The horizons of the next ledger may be those of a restored source. */
    void clearResumeHorizons() {
        DeliveryPolicy policy = policyState.policy();
        policyState = PolicyState.fromPolicy(policy);
    }

    DeliveryLoop createLoop(
            Link link,
            SessionExecutor executor,
            Ledger ledger,
            SessionSchema schema,
            String officeId,
            Grant grant,
            Supplier<OfficeReport> latestReport) {

        boolean restricted = grant.scope() != Grant.Scope.SLICE;
        return new DeliveryLoop(
                runtime,
                options,
                observer,
                horizonWaiters,
                schedulers,
                link,
                executor,
                ledger,
                schema,
                readiness,
                served -> new DeliveryPlanner(
                        served,
                        new ChunkEncoder(served, options, largeRowBudget),
                        restricted ? NO_OFFICE_ID : officeId,
                        runtime::createId),
                served -> restricted && served.getOfficeIds().contains(officeId),
                new DeliveryGate(officeId, () -> policyState, latestReport, observer, grant),
                new DeliveryPacer(options, ledger.getOfficeIds().size(), runtime.getNanos()),
                new Auditor(
                        runtime, options.auditInterval(), auditBudget, link, executor, ledger, officeId, latestReport));
    }
}
