package dev.slicerelay.admin;

import dev.slicerelay.capture.History;
import dev.slicerelay.capture.SourceStatus;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.model.Position;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * One office as operators see it.
 *
 * @param relay the relay of the current or last session
 * @param position the newest horizon at which the office is known to hold its slice
 * @param lagMillis the age of the oldest horizon that the office has not applied; an upper bound if it is disconnected
 * @param silenceMillis the time since the office's last message, or 0 while its heartbeats arrive
 * @param sentRowCount the progress of the transfer in flight towards {@code expectedRowCount}
 * @param error why the office could not apply its last delivery, or empty
 */
public record OfficeStatus(
        String office,
        State state,
        boolean connected,
        @Nullable String relay,
        Position position,
        long lagMillis,
        long silenceMillis,
        long rowCount,
        long parkedCount,
        long heldCount,
        long retainedCount,
        long sentRowCount,
        long expectedRowCount,
        long repairedRowCount,
        String error) {
    /** An office that moves to another relay closes one session before it opens the next. This bounds the gap. */
    static final long HANDOVER_TIMEOUT_MILLIS = 3_000;

    /** Orders offices by descending severity. Lag counts in whole seconds, so the order of current offices is stable. */
    static final Comparator<OfficeStatus> WORST_FIRST = Comparator.comparing(OfficeStatus::state)
            .thenComparingLong(office -> -office.parkedCount())
            .thenComparingLong(office -> -office.lagMillis() / 1000)
            .thenComparingLong(office -> -office.heldCount() - office.retainedCount());

    /** In descending order of severity. */
    public enum State {
        FOREIGN_HISTORY,
        FAILING,
        DISCONNECTED,
        SILENT,
        LOADING,
        RECONCILING,
        CATCHING_UP,
        LIVE,
        NEVER_CONNECTED,
        REVOKED
    }

    static OfficeStatus of(PublishedState.OfficeRow row, SourceStatus source, long relayLagMillis) {
        SessionReport report = row.report();
        Position position = report.resolvePosition();
        long unobservedMillis = row.connected() ? 0 : row.ageMillis();
        boolean behind = source.pendingChanges() || !position.equals(source.latestHorizon());
        long lagMillis =
                row.connected() ? Math.max(report.lagMillis(), relayLagMillis) : report.lagMillis() + unobservedMillis;
        return new OfficeStatus(
                row.id(),
                classifyOffice(row, source.history()),
                row.connected(),
                row.relay(),
                position,
                behind ? lagMillis : 0,
                report.silenceMillis() + unobservedMillis,
                report.rowCount(),
                report.parkedCount(),
                report.heldCount(),
                report.retainedCount(),
                report.sentRowCount(),
                report.expectedRowCount(),
                report.repairedRowCount(),
                report.error());
    }

    public long countExceptions() {
        return parkedCount + heldCount + retainedCount;
    }

    boolean mayBeInHandover() {
        return state == State.DISCONNECTED && silenceMillis < HANDOVER_TIMEOUT_MILLIS;
    }

    OfficeStatus withError(String newError) {
        return new OfficeStatus(
                office,
                state,
                connected,
                relay,
                position,
                lagMillis,
                silenceMillis,
                rowCount,
                parkedCount,
                heldCount,
                retainedCount,
                sentRowCount,
                expectedRowCount,
                repairedRowCount,
                newError);
    }

    private static State classifyOffice(PublishedState.OfficeRow row, History history) {
        SessionReport report = row.report();
        if (!row.hasToken()) {
            return State.REVOKED;
        } else if (row.relay() == null) {
            return State.NEVER_CONNECTED;
        } else if (report.phase() == SessionStatus.Phase.FOREIGN_HISTORY
                && !history.supersedesPosition(report.applied())) {
            return State.FOREIGN_HISTORY;
        } else if (!report.error().isEmpty()) {
            return State.FAILING;
        } else if (!row.connected()) {
            return State.DISCONNECTED;
        } else if (report.silenceMillis() > 0) {
            return State.SILENT;
        }
        return switch (report.phase()) {
            case CONNECTING, FOREIGN_HISTORY -> State.DISCONNECTED;
            case LOADING -> State.LOADING;
            case RECONCILING -> State.RECONCILING;
            case CATCHING_UP -> State.CATCHING_UP;
            case LIVE -> State.LIVE;
        };
    }
}
