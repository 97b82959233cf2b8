package dev.slicerelay.admin;

import static java.util.Objects.requireNonNullElse;

import dev.slicerelay.capture.DeliveryPolicy;
import dev.slicerelay.capture.status.SourceStatus;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.DeviceId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One office as operators see it.
 *
 * @param device null for the tokens without a device name
 * @param running whether it is connected, or between two attempts that fail or are refused
 * @param relay the address of the relay or edge of the current or last session
 * @param edge the {@link EdgeStatus#name} of that edge, or null
 * @param position the newest horizon at which the office is known to hold its slice
 * @param lagMillis the age of the oldest committed change that the office lacks; an upper bound if no relay saw that commit
 * @param silenceMillis the time since the office's last message, or 0 while its heartbeats arrive
 * @param sentRowCount the progress of the transfer in flight towards {@code expectedRowCount}
 * @param pendingWrites the number of its own writes that it last reported as undecided
 * @param rejectedWrites the number of its writes that await an operator at the source
 * @param exceptionListId changes whenever the office reports its parked, held and retained rows
 * @param error why the office could not apply its last delivery, or empty
 * @param pauseReason why {@code pause} or {@code max_removal_percent} has stopped its deliveries, or empty
 * @param version the release that last connected, or null if unknown
 */
public record OfficeStatus(
        String office,
        @Nullable String device,
        State state,
        boolean connected,
        boolean running,
        @Nullable String relay,
        @Nullable String edge,
        Position position,
        long lagMillis,
        long silenceMillis,
        long rowCount,
        long parkedCount,
        long heldCount,
        long retainedCount,
        long pendingWrites,
        long rejectedWrites,
        int exceptionListId,
        long sentRowCount,
        long expectedRowCount,
        long repairedRowCount,
        String error,
        String pauseReason,
        List<Warning> warnings,
        @Nullable String version,
        @Nullable String platform) {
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
        DUPLICATED,
        NEEDS_UPGRADE,
        FAILING,
        SUSPENDED,
        DISCONNECTED,
        SILENT,
        PAUSED,
        LOADING,
        RECONCILING,
        CATCHING_UP,
        LIVE,
        NEVER_CONNECTED,
        REVOKED
    }

    /** {@code refusals} describes, by {@link DeviceId#toString}, the edges that turn devices away. */
    static OfficeStatus of(
            PublishedState.OfficeRow row,
            SourceStatus source,
            DeliveryPolicy.OfficePause pause,
            Map<String, String> refusals,
            Map<DeviceId, Long> rejectedCounts) {
        DeviceId id = DeviceId.parseKey(row.id());
        String relay = row.relay();
        SessionReport report = row.report();
        Position position = report.resolvePosition();
        long unobservedMillis = row.isRunning() ? 0 : row.ageMillis();
        boolean behind = source.pendingChanges() || !position.equals(source.latestHorizon());
        long lagMillis = row.connected() ? report.lagMillis() : row.extrapolateLagMillis();
        return new OfficeStatus(
                id.officeId(),
                id.findName(),
                classifyOffice(row, source, behind, pause.paused()),
                row.connected(),
                row.isRunning(),
                relay == null ? null : relay.substring(relay.lastIndexOf('@') + 1),
                relay != null && relay.contains("@") ? relay : null,
                position,
                behind ? lagMillis : 0,
                report.silenceMillis() + unobservedMillis,
                report.rowCount(),
                report.parkedCount(),
                report.heldCount(),
                report.retainedCount(),
                report.pendingWriteCount(),
                rejectedCounts.getOrDefault(id, 0L),
                report.listId(),
                report.sentRowCount(),
                report.expectedRowCount(),
                report.repairedRowCount(),
                row.isRunning() ? report.error() : refusals.getOrDefault(id.toString(), report.error()),
                row.hasToken() ? pause.describePause() : "",
                NodeWarnings.listWarnings(row),
                report.version(),
                report.platform());
    }

    public DeviceId toDeviceId() {
        return new DeviceId(office, requireNonNullElse(device, ""));
    }

    /** See {@link DeviceId#formatKey}. */
    public String formatKey() {
        return toDeviceId().formatKey();
    }

    public long countExceptions() {
        return parkedCount + heldCount + retainedCount;
    }

    /** Returns whether the office is running, or may be between two attempts at relays that are not ready. */
    public boolean hasRecentContact() {
        return running || (relay != null && silenceMillis < PublishedState.OfficeRow.RETRY_TIMEOUT_MILLIS);
    }

    boolean mayBeInHandover() {
        return state == State.DISCONNECTED && silenceMillis < HANDOVER_TIMEOUT_MILLIS;
    }

    public OfficeStatus redactMessages(String replacement) {
        return new OfficeStatus(
                office,
                device,
                state,
                connected,
                running,
                relay,
                edge,
                position,
                lagMillis,
                silenceMillis,
                rowCount,
                parkedCount,
                heldCount,
                retainedCount,
                pendingWrites,
                rejectedWrites,
                exceptionListId,
                sentRowCount,
                expectedRowCount,
                repairedRowCount,
                error.isEmpty() ? "" : replacement,
                pauseReason,
                warnings.stream()
                        .map(warning -> new Warning(warning.kind(), replacement))
                        .toList(),
                version,
                platform);
    }

    private static State classifyOffice(
            PublishedState.OfficeRow row, SourceStatus source, boolean behind, boolean paused) {
        SessionReport report = row.report();
        if (!row.hasToken()) {
            return State.REVOKED;
        } else if (row.relay() == null && !row.suspended()) {
            return paused ? State.PAUSED : State.NEVER_CONNECTED;
        } else if (report.phase() == SessionStatus.Phase.FOREIGN_HISTORY
                && !source.history().supersedesPosition(report.applied())) {
            return State.FOREIGN_HISTORY;
        } else if (row.duplicated()) {
            return State.DUPLICATED;
        } else if (row.isRunning() && !report.error().isEmpty()) {
            return report.phase() == SessionStatus.Phase.NEEDS_UPGRADE ? State.NEEDS_UPGRADE : State.FAILING;
        } else if (row.suspended()) {
            return State.SUSPENDED;
        } else if (paused) {
            return State.PAUSED;
        } else if (!row.connected()) {
            return State.DISCONNECTED;
        } else if (report.silenceMillis() > 0) {
            return State.SILENT;
        } else if (source.blockedReason() != null) {
            return State.PAUSED;
        }
        return switch (report.phase()) {
            case CONNECTING, FOREIGN_HISTORY, NEEDS_UPGRADE, DATABASE_UNAVAILABLE -> State.DISCONNECTED;
            case LOADING -> State.LOADING;
            case RECONCILING -> State.RECONCILING;
            case CATCHING_UP -> State.CATCHING_UP;
            case LIVE -> behind && report.exceedsLiveLag() ? State.CATCHING_UP : State.LIVE;
        };
    }
}
