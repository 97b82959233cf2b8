package dev.slicerelay.admin;

import org.jspecify.annotations.Nullable;

/**
 * One relay as operators see it.
 *
 * @param detail why the relay is not ready, or empty
 * @param lagMillis the age of the oldest horizon that the relay has not applied
 * @param version its release, or null for 0.3.0 and earlier
 */
public record RelayStatus(
        String address,
        State state,
        String detail,
        long horizon,
        long lagMillis,
        long officeCount,
        long rowCount,
        long memoryBytes,
        long changesPerSecond,
        long deliveredRowsPerSecond,
        @Nullable String version,
        @Nullable String platform) {
    /** {@code DOWN} is a relay that was killed, is paused or cannot reach the source. */
    public enum State {
        READY,
        NOT_READY,
        DOWN,
        STOPPED
    }

    RelayStatus withDetail(String newDetail) {
        return new RelayStatus(
                address,
                state,
                newDetail,
                horizon,
                lagMillis,
                officeCount,
                rowCount,
                memoryBytes,
                changesPerSecond,
                deliveredRowsPerSecond,
                version,
                platform);
    }

    static RelayStatus of(PublishedState.RelayRow row, long officeCount) {
        RelayReport report = row.report();
        RelayOperations.RelayState state = report.state();
        if (!row.up()) {
            return new RelayStatus(
                    row.address(),
                    row.stopped() ? State.STOPPED : State.DOWN,
                    "",
                    state.position().horizon(),
                    0,
                    0,
                    state.rowCount(),
                    0,
                    0,
                    0,
                    report.version(),
                    report.platform());
        }
        return new RelayStatus(
                row.address(),
                state.ready() ? State.READY : State.NOT_READY,
                state.detail(),
                state.position().horizon(),
                report.lagMillis(),
                officeCount,
                state.rowCount(),
                state.memoryBytes(),
                report.changesPerSecond(),
                report.deliveredRowsPerSecond(),
                report.version(),
                report.platform());
    }
}
