package dev.slicerelay.delivery;

import dev.slicerelay.delivery.SessionStatus.Phase;

/** Live deliveries have their own turns, so that a move and a mass load or return do not wait for each other. */
record TransferSchedulers(TransferScheduler live, TransferScheduler bulk) {
    TransferSchedulers(int turnCount) {
        this(new TransferScheduler(turnCount), new TransferScheduler(turnCount));
    }

    TransferScheduler getScheduler(Phase phase) {
        return phase == Phase.LIVE ? live : bulk;
    }
}
