package dev.slicerelay.delivery;

import dev.slicerelay.capture.History;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.model.Position;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Which ledger a relay serves, and how recently it was current with the source. The capture thread writes; any reads. */
final class Readiness {
    /** How long after its last confirmation from the source a relay reports that it is not ready. */
    private static final long READY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** How long after its last confirmation an edge still starts a first load. */
    private static final long LOAD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** The same while it applies a batch. Every relay must apply that batch, so leaving this one would gain an office little. */
    private static final long APPLYING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(6);

    private final LongSupplier nanoClock;
    private volatile boolean admitsUnconfirmed;
    /** The ledger whose first batch may still be unpublished. */
    private volatile @Nullable Ledger attachedLedger;

    private volatile @Nullable Ledger servedLedger;
    private volatile @Nullable Confirmation confirmation;
    private volatile long readySinceNanos;
    private volatile boolean isApplyingBatch;

    /** Until then an edge counts as applying a batch, because its parent may be applying or sending one. */
    private volatile long parentReadyUntilNanos;

    /** States that the ledger includes everything that the source committed before {@code asOfNanos}. */
    record Confirmation(Ledger ledger, long asOfNanos, History history) {}

    Readiness(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        parentReadyUntilNanos = nanoClock.getAsLong();
    }

    void attachLedger(Ledger ledger) {
        attachedLedger = ledger;
    }

    /** Lets sessions use the attached ledger, whose first batch must be published, and returns it. */
    @Nullable
    Ledger serveAttachedLedger() {
        Ledger ledger = attachedLedger;
        servedLedger = ledger;
        return ledger;
    }

    void detachLedger() {
        attachedLedger = null;
        servedLedger = null;
        confirmation = null;
    }

    void confirmCurrent(long asOfNanos, History history) {
        Ledger current = servedLedger;
        if (current != null) {
            if (!isReady()) {
                readySinceNanos = nanoClock.getAsLong();
            }
            confirmation = new Confirmation(current, asOfNanos, history);
        }
    }

    void allowUnconfirmedAdmission() {
        admitsUnconfirmed = true;
    }

    /** Returns whether this is an edge that has lost its relays, and so cannot wait for another confirmation. */
    boolean isDisconnectedEdge() {
        return admitsUnconfirmed && !isReady();
    }

    /**
     * Returns whether an office at {@code position} can be served without a further confirmation. An unknown or a later position
     * may be the source's present one, so the office would move back.
     */
    boolean canServeUnconfirmed(Confirmation latest, Position position) {
        return position.equals(Position.NONE)
                ? nanoClock.getAsLong() - latest.asOfNanos() < LOAD_TIMEOUT_NANOS
                : latest.history().containsPosition(position)
                        && latest.ledger().matchesPosition(position)
                        && position.horizon() <= latest.ledger().getHead().horizon();
    }

    boolean isReady() {
        return hasBeenReady(Duration.ZERO);
    }

    void setApplyingBatch(boolean isApplying) {
        isApplyingBatch = isApplying;
    }

    void recordReadyParent() {
        parentReadyUntilNanos = nanoClock.getAsLong() + READY_TIMEOUT_NANOS;
    }

    /** Returns what heartbeats tell the connected offices. */
    boolean keepsOffices() {
        Confirmation latest = confirmation;
        long nowNanos = nanoClock.getAsLong();
        boolean isApplying = isApplyingBatch || parentReadyUntilNanos - nowNanos > 0;
        return latest != null
                && nowNanos - latest.asOfNanos() < (isApplying ? APPLYING_TIMEOUT_NANOS : READY_TIMEOUT_NANOS);
    }

    /** See {@link SessionAcceptor#hasBeenReady}. */
    boolean hasBeenReady(Duration duration) {
        Confirmation latest = confirmation;
        long sinceNanos = readySinceNanos;
        long nowNanos = nanoClock.getAsLong();
        return latest != null
                && nowNanos - latest.asOfNanos() < READY_TIMEOUT_NANOS
                && nowNanos - sinceNanos >= duration.toNanos();
    }

    @Nullable
    Ledger getServedLedger() {
        return servedLedger;
    }

    @Nullable
    Confirmation getConfirmation() {
        return confirmation;
    }
}
