package dev.slicerelay.admin;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a relay publishes about one office. The components are those of {@link SessionStatus} and its report.
 *
 * @param lagMillis the lag when the office was last seen; negative if it fell behind after that
 * @param upToDate whether the office lacks no change older than a second. A running relay keeps this true to the present.
 * @param silenceMillis 0 while heartbeats arrive normally, so that the report of an idle office is constant
 * @param listedCount the length of the last exception list that the relay stored; negative if there is none or it is outdated
 * @param listId identifies that list
 * @param protocolVersion 0 for an office that is too old to be served
 * @param version the office's release, or null if the office or the relay is too old to report it
 */
record SessionReport(
        SessionStatus.Phase phase,
        Position applied,
        Position current,
        long lagMillis,
        boolean upToDate,
        long silenceMillis,
        long rowCount,
        long parkedCount,
        long heldCount,
        long retainedCount,
        long pendingWriteCount,
        long listedCount,
        int listId,
        long sentRowCount,
        long expectedRowCount,
        long repairedRowCount,
        String error,

        @JsonSerialize(contentConverter = StoredWarning.Writer.class)
        @JsonDeserialize(contentConverter = StoredWarning.Reader.class)
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Warning> warnings,

        int protocolVersion,
        @Nullable String version,
        @Nullable String platform,
        ProcessHistory processes) {
    static final SessionReport NONE = new SessionReport(
            SessionStatus.Phase.CONNECTING,
            Position.NONE,
            Position.NONE,
            0,
            false,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            "",
            List.of(),
            Message.VERSION,
            null,
            null,
            ProcessHistory.NONE);

    private static final long MIN_SILENCE_MILLIS = 5_000;

    /** An office is no longer live from this lag on, or from the shorter one if a delivery with rows is in flight. */
    private static final long MAX_LIVE_LAG_MILLIS = 5_000;

    private static final long MAX_LIVE_TRANSFER_LAG_MILLIS = 2_000;

    private static final int MAX_TEXT_LENGTH = 2_000;
    private static final int MAX_WARNING_COUNT = 20;
    private static final Pattern NAME_PATTERN = Pattern.compile("[\\w.+/-]{1,64}");

    SessionReport {
        // The reports in a migrated source schema of version 3 lack it.
        processes = Objects.requireNonNullElse(processes, ProcessHistory.NONE);
    }

    static SessionReport of(SessionStatus status, ExceptionQueue.StoredList list, ProcessHistory processes) {
        OfficeReport report = status.report();
        return new SessionReport(
                status.phase(),
                report.position(),
                status.current(),
                status.lagMillis(),
                true,
                status.silenceMillis() < MIN_SILENCE_MILLIS ? 0 : status.silenceMillis(),
                report.rowCount(),
                report.parkedCount(),
                report.heldCount(),
                report.retainedCount(),
                report.pendingWriteCount(),
                list.entryCount(),
                list.id(),
                status.sentRowCount(),
                status.expectedRowCount(),
                status.repairedRowCount(),
                truncateText(report.error()),
                truncateWarnings(report.warnings()),
                status.phase() == SessionStatus.Phase.NEEDS_UPGRADE
                        ? 0
                        : status.peer().protocolVersion(),
                normalizeName(status.peer().release()),
                normalizeName(status.peer().platform()),
                processes);
    }

    /** An office chooses {@code name} freely. */
    static @Nullable String normalizeName(@Nullable String name) {
        return name != null && NAME_PATTERN.matcher(name).matches() ? name : null;
    }

    /** Only the source shows that a table awaits {@code init}, which makes {@code verify} fail for every office. */
    static List<Warning> truncateWarnings(List<Warning> warnings) {
        return warnings.stream()
                .limit(MAX_WARNING_COUNT)
                .map(warning -> new Warning(
                        warning.kind() == Warning.Kind.TABLE_AWAITS_INIT ? Warning.Kind.OTHER : warning.kind(),
                        truncateText(warning.text())))
                .toList();
    }

    /** Returns this report of an edge with the limits of {@link #of}. It throws if the edge has left out a value. */
    SessionReport applyLimits() {
        return new SessionReport(
                requireNonNull(phase),
                requireNonNull(applied),
                requireNonNull(current),
                lagMillis,
                upToDate,
                silenceMillis,
                rowCount,
                parkedCount,
                heldCount,
                retainedCount,
                pendingWriteCount,
                listedCount,
                listId,
                sentRowCount,
                expectedRowCount,
                repairedRowCount,
                truncateText(error),
                truncateWarnings(warnings),
                protocolVersion,
                normalizeName(version),
                normalizeName(platform),
                processes.applyLimits());
    }

    static String truncateText(String text) {
        return text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH));
    }

    SessionReport withLag(long newLagMillis, boolean isUpToDate) {
        return withProgress(applied, current, newLagMillis, isUpToDate);
    }

    /** Returns whether only the positions, and a lag that is too short to measure, distinguish this report from {@code earlier}. */
    boolean differsOnlyInPositions(SessionReport earlier) {
        return lagMillis < LagTracker.RESOLUTION_MILLIS
                && withProgress(earlier.applied, earlier.current, 0, upToDate).equals(earlier);
    }

    private SessionReport withProgress(
            Position newApplied, Position newCurrent, long newLagMillis, boolean isUpToDate) {
        return new SessionReport(
                phase,
                newApplied,
                newCurrent,
                newLagMillis,
                isUpToDate,
                silenceMillis,
                rowCount,
                parkedCount,
                heldCount,
                retainedCount,
                pendingWriteCount,
                listedCount,
                listId,
                sentRowCount,
                expectedRowCount,
                repairedRowCount,
                error,
                warnings,
                protocolVersion,
                version,
                platform,
                processes);
    }

    /** Returns {@code status}, of an office that could not describe its database, with the position and counts of this report. */
    SessionStatus completeStatus(SessionStatus status) {
        OfficeReport report = new OfficeReport(
                applied,
                rowCount,
                parkedCount,
                heldCount,
                retainedCount,
                List.of(),
                false,
                status.report().error(),
                warnings,
                pendingWriteCount);
        return new SessionStatus(
                status.officeId(),
                status.device(),
                status.processId(),
                status.peer(),
                status.phase(),
                report,
                current,
                0,
                0,
                0,
                0,
                0);
    }

    /** Returns the newest position that describes the office's rows. */
    Position resolvePosition() {
        return current.equals(Position.NONE) ? applied : current;
    }

    long countExceptions() {
        return parkedCount + heldCount + retainedCount;
    }

    boolean exceedsLiveLag() {
        return lagMillis >= (expectedRowCount > 0 ? MAX_LIVE_TRANSFER_LAG_MILLIS : MAX_LIVE_LAG_MILLIS);
    }

    /** Returns whether the two reports differ in more than routine progress. */
    boolean differsInState(SessionReport other) {
        return phase != other.phase
                || (lagMillis >= MAX_LIVE_LAG_MILLIS) != (other.lagMillis >= MAX_LIVE_LAG_MILLIS)
                || (silenceMillis == 0) != (other.silenceMillis == 0)
                || countExceptions() != other.countExceptions()
                || listedCount != other.listedCount
                || (listedCount == ExceptionQueue.StoredList.OUTDATED_COUNT && listId != other.listId)
                || warnings.size() != other.warnings.size()
                || !error.equals(other.error);
    }
}
