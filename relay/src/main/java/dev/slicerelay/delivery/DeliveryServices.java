package dev.slicerelay.delivery;

import java.util.concurrent.Executor;

/** The collaborators that the delivery loops of all sessions share. Each is thread-safe. */
record DeliveryServices(
        DeliveryRuntime runtime,
        DeliveryOptions options,
        SessionObserver observer,
        HorizonWaiters horizonWaiters,
        TransferSchedulers schedulers,
        Readiness readiness) {
    /** A live delivery is large above this multiple of {@link DeliveryOptions#inlineEntryCount}. */
    private static final long LARGE_DELIVERY_FACTOR = 16;

    Executor chooseLiveExecutor(long rowCount) {
        return rowCount > LARGE_DELIVERY_FACTOR * options.inlineEntryCount()
                ? runtime.largeLiveExecutor()
                : runtime.liveExecutor();
    }
}
