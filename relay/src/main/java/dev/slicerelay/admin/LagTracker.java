package dev.slicerelay.admin;

import dev.slicerelay.model.Position;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * Tracks the last time at which one office lacked no committed change. Its lag is the time since then. Not thread-safe.
 *
 * <p>Change records have no commit time. But a relay confirms many times a second that its latest horizon includes every
 * committed change, so the first change after a horizon committed just after that horizon's last confirmation. The
 * office's horizon is the one that it has applied, extended over the later ones that change none of its rows.
 */
final class LagTracker {
    /** Confirmations are sampled, so a shorter time does not show that the office lacks a change. */
    static final long RESOLUTION_MILLIS = 1_000;

    private Position reported = Position.NONE;
    private Position cursor = Position.NONE;
    private long completeNanos;

    LagTracker(long completeNanos) {
        this.completeNanos = completeNanos;
    }

    /** Returns the {@link System#nanoTime} before which no change committed that the office lacks. */
    long getCompleteNanos() {
        return completeNanos;
    }

    boolean isUpToDate(SourceClock clock) {
        return computeAgeMillis(clock) < RESOLUTION_MILLIS;
    }

    /** {@code skipUnrelatedHorizons} is {@link RelayOperations#skipUnrelatedHorizons} for this office. */
    void updatePosition(
            Position position,
            ConfirmationLog confirmations,
            SourceClock clock,
            UnaryOperator<Position> skipUnrelatedHorizons) {
        if (!position.equals(reported)) {
            reported = position;
            if (position.epoch() != cursor.epoch() || position.horizon() > cursor.horizon()) {
                cursor = position;
            }
            // A creation time in the future predates a step of the source's clock.
            if (position.createdMicros() <= clock.nowMicros()) {
                advanceTime(clock.toNanos(position.createdMicros()));
            }
        }
        confirmations.findConfirmedNanos(cursor).ifPresent(this::advanceTime);
        // The session of an office that keeps up skips unrelated horizons itself.
        if (computeAgeMillis(clock) > RESOLUTION_MILLIS / 2) {
            cursor = skipUnrelatedHorizons.apply(cursor);
            confirmations.findConfirmedNanos(cursor).ifPresent(this::advanceTime);
        }
    }

    private long computeAgeMillis(SourceClock clock) {
        return TimeUnit.NANOSECONDS.toMillis(clock.nowNanos() - completeNanos);
    }

    private void advanceTime(long nanos) {
        completeNanos += Math.max(0, nanos - completeNanos);
    }
}
