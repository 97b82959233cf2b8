package dev.slicerelay.testkit.history;

import dev.slicerelay.testkit.Database;
import java.time.Instant;

/**
 * One server that has been the source's primary, with the record of its commits.
 *
 * @param supersededAt when {@code accept-history} was started at its successor, or {@link Instant#MAX}
 */
public record SourceBranch(Database database, Instant supersededAt) {}
