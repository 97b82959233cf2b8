package dev.slicerelay.admin;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import dev.slicerelay.model.Release;
import dev.slicerelay.model.Warning;
import dev.slicerelay.source.SourceFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a relay publishes about itself.
 *
 * @param lagMillis the age of the oldest horizon that the relay has not applied
 * @param recentlyReady whether it became ready less than {@link OfficeWaiter#CONNECTION_TIMEOUT} ago, so that offices may not have noticed
 * @param version its release, or null for 0.3.0 and earlier
 */
record RelayReport(
        RelayOperations.RelayState state,
        long lagMillis,
        long changesPerSecond,
        long deliveredRowsPerSecond,

        @JsonSerialize(contentConverter = StoredWarning.Writer.class)
        @JsonDeserialize(contentConverter = StoredWarning.Reader.class)
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Warning> warnings,

        boolean recentlyReady,
        @Nullable String version,
        @Nullable String platform,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable EdgeReport edge) {
    /** Creates the report of this program. */
    RelayReport(
            RelayOperations.RelayState state,
            long lagMillis,
            long changesPerSecond,
            long deliveredRowsPerSecond,
            List<Warning> warnings,
            boolean recentlyReady) {
        this(
                state,
                lagMillis,
                changesPerSecond,
                deliveredRowsPerSecond,
                warnings,
                recentlyReady,
                Release.VERSION,
                Release.PLATFORM,
                null);
    }

    /** Returns this report of an edge, as a central relay stores it. It throws if the edge has left out a value. */
    RelayReport completeForEdge(long newLagMillis, EdgeReport newEdge) {
        requireNonNull(state.position());
        return new RelayReport(
                state.withDetail(SessionReport.truncateText(state.detail())),
                newLagMillis,
                changesPerSecond,
                deliveredRowsPerSecond,
                SessionReport.truncateWarnings(warnings),
                recentlyReady,
                SessionReport.normalizeName(version),
                SessionReport.normalizeName(platform),
                newEdge);
    }

    /** The highest format of the source that this relay can use. {@code init} reads it from the stored report. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    int getMaxSourceFormat() {
        return SourceFormat.CURRENT.getVersion();
    }
}
