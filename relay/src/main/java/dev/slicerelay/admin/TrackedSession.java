package dev.slicerelay.admin;

import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.DeviceId;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An office's latest session with this relay. After it has closed, its lag is still kept current. Not thread-safe. */
final class TrackedSession {
    /** How often the position is written while the source is idle, but time windows add horizons. */
    private static final long IDLE_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final String key;
    private final String officeId;
    private final long connectedMicros;
    private final ProcessHistory processes;
    private final LagTracker lag;

    private SessionReport report;
    private long processId;
    private long seenNanos;
    private boolean connected = true;
    private boolean interrupted;
    private @Nullable SessionReport storedReport;
    private long storedNanos;

    /** The latest horizon with the slice of {@link #storedReport}, or {@code Position.NONE} if the source has changed since. */
    private Position idlePosition = Position.NONE;

    private TrackedSession(
            String key, long connectedMicros, ProcessHistory processes, SessionReport report, long completeNanos) {
        this.key = key;
        officeId = DeviceId.parseKey(key).officeId();
        this.connectedMicros = connectedMicros;
        this.processes = processes;
        this.report = report;
        lag = new LagTracker(completeNanos);
    }

    /** Starts to track a session that was first seen at {@code nanos}, and that follows {@code previous} on any relay. */
    static TrackedSession open(
            SessionStatus status, long nanos, PublishedState.@Nullable OfficeRow previous, SourceClock clock) {
        SessionReport previousReport = previous == null ? SessionReport.NONE : previous.report();
        Position position = status.hasOfficeState() ? status.report().position() : previousReport.applied();
        long completeNanos;
        if (previous != null && previousReport.applied().horizon() <= position.horizon()) {
            completeNanos = clock.subtractMillis(previous.extrapolateLagMillis());
        } else {
            completeNanos = position.equals(Position.NONE)
                    ? nanos
                    : clock.toNanos(Math.min(position.createdMicros(), clock.nowMicros()));
        }
        // The order of an office's sessions must survive a backward step of the source's clock.
        long connectedMicros = previous != null && previous.connectedMicros() > clock.nowMicros()
                ? previous.connectedMicros() + 1
                : clock.toMicros(nanos);
        return new TrackedSession(
                status.getKey(),
                connectedMicros,
                previousReport.processes().addConnection(status.processId(), clock.nowMicros()),
                previousReport,
                completeNanos);
    }

    /** Continues to track a closed session that an earlier process of this relay published. */
    static TrackedSession restore(PublishedState.OfficeRow row, SourceClock clock) {
        TrackedSession session = new TrackedSession(
                row.id(),
                row.connectedMicros(),
                row.report().processes(),
                row.report(),
                clock.subtractMillis(row.extrapolateLagMillis()));
        session.seenNanos = clock.subtractMillis(row.ageMillis());
        session.markClosed(row.interrupted());
        return session;
    }

    String getKey() {
        return key;
    }

    SessionReport getReport() {
        return report;
    }

    long getConnectedMicros() {
        return connectedMicros;
    }

    long getSeenNanos() {
        return seenNanos;
    }

    boolean isConnected() {
        return connected;
    }

    boolean isBehind() {
        return !report.upToDate() || report.phase() != SessionStatus.Phase.LIVE;
    }

    boolean isInterrupted() {
        return interrupted;
    }

    boolean isContinuedBy(SessionStatus status) {
        return connected && processId == status.processId();
    }

    void updateStatus(SessionStatus status, ExceptionQueue.StoredList list, long nanos) {
        report = SessionReport.of(status.hasOfficeState() ? status : report.completeStatus(status), list, processes);
        processId = status.processId();
        seenNanos = nanos;
    }

    /** {@code byRelay} states that the relay ended the session to stop or to rebuild. */
    void markClosed(boolean byRelay) {
        connected = false;
        interrupted = byRelay;
        markUnstored();
    }

    void updateLag(ConfirmationLog confirmations, SourceClock clock, NodeOperations operations) {
        lag.updatePosition(
                report.resolvePosition(),
                confirmations,
                clock,
                position -> operations.skipUnrelatedHorizons(officeId, position));
        if (!lag.isUpToDate(clock)) {
            report = report.withLag(TimeUnit.NANOSECONDS.toMillis(seenNanos - lag.getCompleteNanos()), false);
        } else if (!connected || report.lagMillis() >= LagTracker.RESOLUTION_MILLIS) {
            // An open session measures a shorter lag itself, but also counts the horizons that change nothing for it.
            report = report.withLag(0, true);
        }
    }

    /** {@code sourceChanged} states that the relay has received a row change since the last call. */
    void updateIdlePosition(NodeOperations operations, boolean sourceChanged) {
        if (sourceChanged || report.current().equals(Position.NONE)) {
            idlePosition = Position.NONE;
        } else if (!idlePosition.equals(Position.NONE)
                && idlePosition.horizon() < report.current().horizon()) {
            idlePosition = operations.skipUnrelatedHorizons(officeId, idlePosition);
        }
    }

    /** Returns whether the report must be written, if routine progress is written every {@code intervalNanos}. */
    boolean isDue(long awaitedHorizon, long intervalNanos) {
        SessionReport stored = storedReport;
        if (stored == null || report.differsInState(stored)) {
            return true;
        }
        boolean reachedHorizon = stored.current().horizon() < awaitedHorizon
                && awaitedHorizon <= report.current().horizon();
        boolean isIdle = awaitedHorizon <= stored.current().horizon()
                && !idlePosition.equals(Position.NONE)
                && report.current().epoch() == stored.current().epoch()
                && report.current().horizon() <= idlePosition.horizon()
                && report.differsOnlyInPositions(stored);
        long dueIntervalNanos = isIdle ? IDLE_INTERVAL_NANOS : intervalNanos;
        return reachedHorizon
                || ((!connected || seenNanos - storedNanos >= dueIntervalNanos) && !report.equals(stored));
    }

    void markStored() {
        storedReport = report;
        storedNanos = seenNanos;
        idlePosition = report.current();
    }

    void markUnstored() {
        storedReport = null;
    }
}
