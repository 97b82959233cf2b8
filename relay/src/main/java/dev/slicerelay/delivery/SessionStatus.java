package dev.slicerelay.delivery;

import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.OfficeReport;

/**
 * What a relay knows about one office.
 *
 * @param current the newest horizon at which the office is known to hold its slice, or {@code Position.NONE}. It is ahead
 *     of the report's position when the horizons in between changed nothing for the office.
 * @param lagMillis the age of the oldest horizon that the office has yet to apply, or 0
 * @param silenceMillis the time since the last message from the office
 * @param sentRowCount the progress of the transfer in flight towards {@code expectedRowCount}
 * @param repairedRowCount the number of rows that audits found different and repaired in this session
 */
public record SessionStatus(
        String officeId,
        Phase phase,
        OfficeReport report,
        Position current,
        long lagMillis,
        long silenceMillis,
        long sentRowCount,
        long expectedRowCount,
        long repairedRowCount) {
    /** What the session is doing. */
    public enum Phase {
        CONNECTING,
        LIVE,
        CATCHING_UP,
        RECONCILING,
        LOADING,
        FOREIGN_HISTORY
    }
}
