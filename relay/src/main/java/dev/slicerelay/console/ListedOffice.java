package dev.slicerelay.console;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.slicerelay.admin.OfficeStatus;
import java.util.Comparator;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * One device as the console lists it.
 *
 * @param name its {@link dev.slicerelay.protocol.DeviceId#toString}
 */
record ListedOffice(
        String name, Severity severity, @JsonUnwrapped OfficeStatus status) {
    private static final long HIGH_LAG_MILLIS = 10_000;

    /** Current offices are in the order of their ids, which small changes of lag do not disturb. Others keep the order of the status. */
    static final Comparator<ListedOffice> WORST_FIRST = Comparator.comparing(ListedOffice::severity)
            .thenComparingInt(office ->
                    office.severity == Severity.GOOD ? office.status.office().length() : 0)
            .thenComparing(office -> office.severity == Severity.GOOD ? office.name : "");

    /** In descending order. */
    enum Severity {
        BAD("not receiving"),
        WARNING("degraded"),
        BUSY("transferring"),
        GOOD("current"),
        INACTIVE("inactive");

        final String label;

        Severity(String label) {
            this.label = label;
        }
    }

    static ListedOffice fromStatus(OfficeStatus status) {
        Severity severity = switch (status.state()) {
            case FOREIGN_HISTORY, DUPLICATED, NEEDS_UPGRADE, FAILING, SUSPENDED, DISCONNECTED, PAUSED -> Severity.BAD;
            case SILENT -> Severity.WARNING;
            case LOADING, RECONCILING, CATCHING_UP -> Severity.BUSY;
            case LIVE ->
                status.countExceptions() + status.rejectedWrites() > 0 || status.lagMillis() >= HIGH_LAG_MILLIS
                        ? Severity.WARNING
                        : Severity.GOOD;
            case NEVER_CONNECTED, REVOKED -> Severity.INACTIVE;
        };
        return new ListedOffice(status.toDeviceId().toString(), severity, status);
    }

    /** Returns whether one of the terms that the page uses for the device's condition starts with {@code query}, which is in lower case. */
    boolean hasTerm(String query) {
        return severity.label.startsWith(query)
                || formatState(status.state()).startsWith(query)
                || (status.connected() ? "connected" : "not connected").startsWith(query)
                || (status.parkedCount() > 0 && "parked rows".startsWith(query))
                || (status.heldCount() > 0 && "held rows".startsWith(query))
                || (status.retainedCount() > 0 && "retained rows".startsWith(query))
                || (status.pendingWrites() > 0 && "pending writes".startsWith(query))
                || (status.rejectedWrites() > 0 && "rejected writes".startsWith(query));
    }

    /** Only one who {@code isSignedIn} may search the error, which can quote a row. */
    boolean hasDetail(String query, boolean isSignedIn) {
        return Stream.of(
                        status.connected() ? status.relay() : null,
                        status.version(),
                        status.platform(),
                        status.pauseReason(),
                        isSignedIn ? status.error() : null)
                .filter(Objects::nonNull)
                .anyMatch(text -> text.toLowerCase(Locale.ROOT).contains(query));
    }

    static String formatState(OfficeStatus.State state) {
        return state.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
