package dev.slicerelay.admin;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.slicerelay.model.Warning;
import dev.slicerelay.source.SourceFormat;
import java.util.List;

/**
 * What a relay publishes about itself.
 *
 * @param lagMillis the age of the oldest horizon that the relay has not applied
 * @param recentlyReady whether it became ready less than {@link OfficeWaiter#CONNECTION_TIMEOUT} ago, so that offices may not have noticed
 */
record RelayReport(
        RelayOperations.RelayState state,
        long lagMillis,
        long changesPerSecond,
        long deliveredRowsPerSecond,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Warning> warnings,
        boolean recentlyReady) {
    /** The highest format of the source that this relay can use. {@code init} reads it from the stored report. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    int getMaxSourceFormat() {
        return SourceFormat.CURRENT.getVersion();
    }
}
