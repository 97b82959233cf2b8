package dev.slicerelay.delivery;

import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.Peer;

/**
 * What a relay knows about one office.
 *
 * @param processId see {@link dev.slicerelay.protocol.Message.Hello}
 * @param current the newest horizon at which the office is known to hold its slice, or {@code Position.NONE}. It is ahead
 *     of the report's position when the horizons in between changed nothing for the office.
 * @param lagMillis the time since the relay received the oldest horizon that the office has yet to apply, if that is recent
 * @param silenceMillis the time since the last message from the office
 * @param sentRowCount the progress of the transfer in flight towards {@code expectedRowCount}
 * @param repairedRowCount the number of rows that audits found different and repaired in this session
 */
public record SessionStatus(
        String officeId,
        String device,
        long processId,
        Peer peer,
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
        FOREIGN_HISTORY,
        NEEDS_UPGRADE,
        DATABASE_UNAVAILABLE
    }

    /** See {@link DeviceId#formatKey}. */
    public String getKey() {
        return new DeviceId(officeId, device).formatKey();
    }

    /** Returns false if {@code report} has only an error, and no position or counts. */
    public boolean hasOfficeState() {
        return phase != Phase.NEEDS_UPGRADE && phase != Phase.DATABASE_UNAVAILABLE;
    }
}
