package dev.slicerelay.control;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The value of an {@link ControlEntry#OFFICE} entry: which branch has an office id. A token receives rows only while it has the same identity.
 *
 * @param sinceHorizon the horizon from which the id has had this identity without interruption
 * @param absentSinceMicros when the id lost its row, or 0 if it has one
 * @param closedIdentities the earlier identities whose row was absent for {@link #CLOSING_DELAY}
 * @param regionId a hash of the value of its {@code region_column}, or empty. It outlasts the row, so that an edge can empty the office.
 * @param regionHorizon the horizon from which it has been in that region, or 0 if it is in none. The region's edges get nothing earlier.
 */
public record OfficeIdentity(
        String identity,
        long sinceHorizon,
        long absentSinceMicros,
        List<String> closedIdentities,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) String regionId,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long regionHorizon) {
    /** After an absence of this length, a branch counts as closed even if its row returns. */
    public static final Duration CLOSING_DELAY = Duration.ofDays(1);

    public OfficeIdentity {
        regionId = requireNonNullElse(regionId, "");
    }

    /** Creates the identity of an office in no region. */
    public OfficeIdentity(String identity, long sinceHorizon, long absentSinceMicros, List<String> closedIdentities) {
        this(identity, sinceHorizon, absentSinceMicros, closedIdentities, "", 0);
    }

    /** Returns this identity in {@code newRegionId}, which it joins at {@code horizon} unless {@code earlier} was there. */
    OfficeIdentity withRegion(String newRegionId, @Nullable OfficeIdentity earlier, long horizon) {
        long joinHorizon = earlier != null && earlier.regionId.equals(newRegionId) ? earlier.regionHorizon : horizon;
        return new OfficeIdentity(
                identity,
                sinceHorizon,
                absentSinceMicros,
                closedIdentities,
                newRegionId,
                newRegionId.isEmpty() ? 0 : joinHorizon);
    }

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
