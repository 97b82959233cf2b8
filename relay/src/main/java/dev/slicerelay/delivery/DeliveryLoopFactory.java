package dev.slicerelay.delivery;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.ledger.Ledger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Wires the delivery loop of an admitted office to the collaborators that all sessions share. Thread-safe. */
final class DeliveryLoopFactory {
    /** An id whose slice is always empty, because PostgreSQL text cannot contain NUL. */
    private static final String NO_OFFICE_ID = "\0";

    private final DeliveryServices services;
    private final DeliveryRate deliveryRate;
    private final AuditBudget auditBudget;
    private final LargeRowBudget largeRowBudget;
    private volatile PolicyState policyState = PolicyState.fromPolicy(DeliveryPolicy.UNRESTRICTED);

    DeliveryLoopFactory(
            DeliveryRuntime runtime,
            DeliveryOptions options,
            SessionObserver observer,
            HorizonWaiters horizonWaiters,
            DeliveryRate deliveryRate,
            AuditBudget auditBudget,
            Readiness readiness) {
        services = new DeliveryServices(
                runtime, options, observer, horizonWaiters, new TransferSchedulers(runtime, options), readiness);
        this.deliveryRate = deliveryRate;
        this.auditBudget = auditBudget;
        largeRowBudget = new LargeRowBudget(options.largeRowBytes());
    }

    void setPolicy(DeliveryPolicy next, long horizon) {
        PolicyState previous = policyState;
        policyState = previous.withPolicy(next, horizon);
    }

    void setHeadWithheld(@Nullable Predicate<String> offices, long horizon) {
        PolicyState previous = policyState;
        policyState = previous.withHeadWithheld(offices, horizon);
    }

    /** The horizons of the next ledger may be those of a restored source. */
    void clearResumeHorizons() {
        DeliveryPolicy policy = policyState.policy();
        policyState = PolicyState.fromPolicy(policy);
    }

    FeedThrottle createFeedThrottle(Link link, Runnable resumeHandler) {
        return new FeedThrottle(
                services.schedulers(),
                services.runtime()::getNanos,
                services.options().turnBytes(),
                link,
                link::schedule,
                resumeHandler);
    }

    DeliveryLoop createLoop(OfficeConnection office, Ledger ledger, SessionSchema schema) {
        DeliveryRuntime runtime = services.runtime();
        DeliveryOptions options = services.options();
        String officeId = office.getOfficeId();
        boolean restricted = office.grant().scope() != Grant.Scope.SLICE;
        SessionSlice slice = new SessionSlice(
                ledger,
                schema,
                services.readiness(),
                served -> new DeliveryPlanner(
                        served,
                        new ChunkEncoder(served, options, largeRowBudget),
                        restricted ? NO_OFFICE_ID : officeId,
                        runtime::createId),
                served -> restricted && served.getOfficeIds().contains(officeId));
        return new DeliveryLoop(
                services,
                office,
                slice,
                new DeliveryGate(officeId, () -> policyState, office.grant()),
                new DeliveryPacer(options, deliveryRate, ledger.getOfficeIds().size(), runtime.getNanos()),
                new Auditor(
                        runtime,
                        options.auditInterval(),
                        auditBudget,
                        office.link(),
                        office.executor(),
                        ledger,
                        officeId,
                        office.latestReport()));
    }
}
