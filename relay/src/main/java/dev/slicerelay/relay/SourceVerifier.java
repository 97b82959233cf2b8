package dev.slicerelay.relay;

import dev.slicerelay.capture.horizon.PinnedHorizon;
import dev.slicerelay.capture.rows.SourceSlice;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.compare.DifferenceReport;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.protocol.RowSource;
import dev.slicerelay.replica.Replica;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Compares a relay's slice with the one that SQL computes at the source, at the same horizon. */
final class SourceVerifier {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private SourceVerifier() {}

    /** Returns the operations that would turn the source's slice into the relay's. */
    static DifferenceReport compareSlice(Source source, Replica.LoadedStore store, String officeId)
            throws SQLException {
        // The earlier view keeps the pinned horizon in the ledger's window.
        try (SliceView earlier = store.ledger().openView(officeId)) {
            earlier.suspend();
            return PinnedHorizon.runPinned(source, pinned -> compareAtHorizon(pinned, store, officeId, earlier));
        }
    }

    private static DifferenceReport compareAtHorizon(
            PinnedHorizon pinned, Replica.LoadedStore store, String officeId, SliceView earlier) throws SQLException {
        Ledger ledger = store.ledger();
        if (pinned.getDefinition().id() != store.sliceStore().getDefinition().id()) {
            throw new IllegalStateException("the rules or the schema changed during the verification; retry");
        }
        awaitHorizon(ledger, pinned.getPosition().horizon());
        int slot = earlier.getSlot();
        try (SliceView view = ledger.findView(pinned.getPosition().horizon(), slot)) {
            earlier.close();
            if (view == null || store.sliceStore().findOfficeSlot(officeId) != slot) {
                throw new IllegalStateException("a table was copied again, or office " + officeId
                        + " was created or deleted, during the verification; retry");
            }
            ledger.detachView(view);
            RowSource rows = SourceSlice.evaluateSlice(
                    pinned.getConnection(),
                    pinned.getDefinition(),
                    officeId,
                    pinned.getPosition().createdMicros());
            DifferenceReport report = new DifferenceReport(view);
            ledger.compareRows(view, rows, report);
            return report;
        }
    }

    private static void awaitHorizon(Ledger ledger, long horizon) {
        long deadlineNanos = System.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
        while (ledger.getHead().horizon() < horizon) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("the relay did not reach horizon " + horizon + " within "
                        + CATCH_UP_TIMEOUT.toSeconds() + " s");
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }
}
