package dev.slicerelay.delivery;

import dev.slicerelay.delivery.SessionStatus.Phase;

/**
 * Live deliveries have their own turns, so that a move and a mass load or return do not wait for each other's threads and links.
 * All share the uplink.
 */
record TransferSchedulers(TransferScheduler live, TransferScheduler bulk, UplinkPacer pacer) {
    TransferSchedulers(DeliveryRuntime runtime, DeliveryOptions options) {
        this(
                new TransferScheduler(options.turnCount()),
                new TransferScheduler(options.turnCount()),
                new UplinkPacer(runtime::getNanos, options.turnBytes()));
    }

    TransferScheduler getScheduler(Phase phase) {
        return phase == Phase.LIVE ? live : bulk;
    }
}
