package dev.slicerelay.edge;

import dev.slicerelay.closure.AssignedStore;
import dev.slicerelay.ledger.Ledger;
import java.util.concurrent.locks.Lock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the rows of offices that have left an edge from its files, where they would otherwise stay until compaction happens to
 * reach them. Offices that leave during one erasure share the next. The writer thread owns it.
 */
final class RowEraser {
    private static final Logger LOG = LoggerFactory.getLogger(RowEraser.class);

    private Phase phase = Phase.IDLE;

    /** The horizon at which the last office of the current erasure left. */
    private long horizon;

    private enum Phase {
        IDLE,

        /** Until no reader has a horizon with the deleted rows, and their ids are free. */
        RECLAIMING,
        COMPACTING,

        /** Until no reader and no checkpoint needs the compacted segments. */
        DELETING
    }

    /** Advances the erasure between batches, and returns whether it now needs a checkpoint. */
    boolean runStep(AssignedStore store, Ledger ledger, Lock writeLock) {
        switch (phase) {
            case IDLE -> {
                horizon = store.getUnerasedHorizon();
                if (horizon > 0) {
                    ledger.expireBatches(horizon);
                    phase = Phase.RECLAIMING;
                }
            }
            case RECLAIMING -> {
                if (store.tryStartErasure(horizon, writeLock)) {
                    phase = Phase.COMPACTING;
                }
            }
            case COMPACTING -> {
                if (store.isErasureCompacted()) {
                    ledger.expireBatches(ledger.getHead().horizon() + 1);
                    phase = Phase.DELETING;
                    return true;
                }
            }
            case DELETING -> {
                // An idle source has no later horizon, whose readers would need only the copies.
                if (ledger.tryReleaseHead()) {
                    store.releaseCompactedSegments();
                }
                if (store.tryFinishErasure(horizon)) {
                    LOG.info("Erased the rows of the offices that have left this edge");
                    phase = Phase.IDLE;
                    return true;
                }
            }
        }
        return false;
    }
}
