package dev.slicerelay.admin;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.OfficeReport;
import java.util.List;

/**
 * What a relay publishes about one office. The components are those of {@link SessionStatus} and its report.
 *
 * @param silenceMillis 0 while heartbeats arrive normally, so that the report of an idle office is constant
 * @param listedCount the length of the last exception list that the relay stored, or -1
 */
record SessionReport(
        SessionStatus.Phase phase,
        Position applied,
        Position current,
        long lagMillis,
        long silenceMillis,
        long rowCount,
        long parkedCount,
        long heldCount,
        long retainedCount,
        long listedCount,
        long sentRowCount,
        long expectedRowCount,
        long repairedRowCount,
        String error,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Warning> warnings) {
    static final SessionReport NONE = new SessionReport(
            SessionStatus.Phase.CONNECTING, Position.NONE, Position.NONE, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, "", List.of());

    private static final long MIN_SILENCE_MILLIS = 5_000;
    private static final int MAX_TEXT_LENGTH = 2_000;
    private static final int MAX_WARNING_COUNT = 20;

    static SessionReport of(SessionStatus status, long listedCount) {
        OfficeReport report = status.report();
        return new SessionReport(
                status.phase(),
                report.position(),
                status.current(),
                status.lagMillis(),
                status.silenceMillis() < MIN_SILENCE_MILLIS ? 0 : status.silenceMillis(),
                report.rowCount(),
                report.parkedCount(),
                report.heldCount(),
                report.retainedCount(),
                listedCount,
                status.sentRowCount(),
                status.expectedRowCount(),
                status.repairedRowCount(),
                truncateText(report.error()),
                report.warnings().stream()
                        .limit(MAX_WARNING_COUNT)
                        .map(warning -> new Warning(warning.kind(), truncateText(warning.text())))
                        .toList());
    }

    private static String truncateText(String text) {
        return text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH));
    }

    /** Returns the newest position that describes the office's rows. */
    Position resolvePosition() {
        return current.equals(Position.NONE) ? applied : current;
    }

    long countExceptions() {
        return parkedCount + heldCount + retainedCount;
    }

    /** Returns whether the two reports differ in more than routine progress. */
    boolean differsInState(SessionReport other) {
        return phase != other.phase
                || (silenceMillis == 0) != (other.silenceMillis == 0)
                || countExceptions() != other.countExceptions()
                || listedCount != other.listedCount
                || !error.equals(other.error);
    }
}
