package dev.slicerelay.control;

import java.time.Duration;
import java.util.List;

/**
 * The value of an {@link ControlEntry#OFFICE} entry: which branch has an office id. A token receives rows only while it has the same identity.
 *
 * @param sinceHorizon the horizon from which the id has had this identity without interruption
 * @param absentSinceMicros when the id lost its row, or 0 if it has one
 * @param closedIdentities the earlier identities whose row was absent for {@link #CLOSING_DELAY}
 */
public record OfficeIdentity(
        String identity, long sinceHorizon, long absentSinceMicros, List<String> closedIdentities) {
    /** After an absence of this length, a branch counts as closed even if its row returns. */
    public static final Duration CLOSING_DELAY = Duration.ofDays(1);

    public static String formatKey(String officeId) {
        return "office/" + officeId;
    }

    public boolean hasRow() {
        return absentSinceMicros == 0;
    }

    /** Returns an entry that is not durable, because the offices table of a restored source has its own identities. */
    public ControlEntry toEntry(String officeId) {
        return new ControlEntry(
                formatKey(officeId), ControlEntry.OFFICE, 0, officeId, false, ControlJson.formatValue(this), 0);
    }
}
