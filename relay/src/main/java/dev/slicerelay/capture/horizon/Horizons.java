package dev.slicerelay.capture.horizon;

import dev.slicerelay.capture.Poll;
import dev.slicerelay.model.Position;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.source.Retries;
import dev.slicerelay.source.RetryLimit;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import dev.slicerelay.source.StatementPipeline;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Reads and extends the source's sequence of horizons. */
public final class Horizons {
    public static final RetryLimit COMMAND_RETRY_LIMIT = new RetryLimit(Duration.ofSeconds(30));

    private static final String POLL = Sql.getResource(Horizons.class, "poll-horizon.sql");

    private Horizons() {}

    /** A snapshot that may become the horizon after {@code previousHorizon}. */
    record Candidate(long previousHorizon, long catalogStateId, String snapshot) {}

    /** Returns a new horizon that includes every transaction that committed before the call. Needs no relay. */
    public static Position appendHorizon(Source source) throws SQLException {
        Installation.requireInstalled(source);
        return Retries.retryConflicts(COMMAND_RETRY_LIMIT.timeout(), failureCount -> {
            if (failureCount > 0) {
                CatalogRecorder.recordCatalog(source, COMMAND_RETRY_LIMIT);
            }
            try (Connection connection = source.getConnection()) {
                return insertHorizon(connection, "append-horizon.sql").position();
            }
        });
    }

    /**
     * Adds a transaction that appends a horizon if there are new records and the latest is older than {@code minimumInterval}.
     * A new {@link Definition#computeClockPeriod clockPeriod} counts as a record.
     * It commits before the following statements, because other relays wait for it.
     */
    public static void addPoll(
            StatementPipeline pipeline, String coveredSnapshot, Duration minimumInterval, Duration clockPeriod) {
        pipeline.addStatements(POLL, coveredSnapshot, minimumInterval.toMillis(), clockPeriod.toSeconds());
    }

    public static Poll readPoll(StatementPipeline pipeline) throws SQLException {
        List<Poll> polls = pipeline.readRows(row -> new Poll(
                Poll.Outcome.valueOf(row.getString(1)),
                row.getLong(2),
                row.getLong(3),
                row.getLong(4),
                row.getLong(5),
                row.getString(6)));
        return polls.isEmpty() ? new Poll(Poll.Outcome.CATALOG_CHANGED, 0, 0, 0, 0, "") : polls.getFirst();
    }

    /** Returns the snapshot of {@code connection}, unless its catalog differs from that of the latest horizon. */
    public static Optional<Candidate> readCandidate(Connection connection) throws SQLException {
        return Sql.queryFirstRow(
                connection,
                Sql.getResource(Horizons.class, "read-candidate.sql"),
                row -> new Candidate(row.getLong(1), row.getLong(2), row.getString(3)));
    }

    /** Stores {@code candidate}, or throws a conflict if its number is taken. */
    static Horizon appendCandidate(Connection connection, Candidate candidate) throws SQLException {
        return insertHorizon(connection, "append-candidate.sql", candidate.snapshot(), candidate.previousHorizon());
    }

    private static Horizon insertHorizon(Connection connection, String resource, Object... parameters)
            throws SQLException {
        return Sql.queryFirstRow(connection, Sql.getResource(Horizons.class, resource), Horizon::mapRow, parameters)
                .orElseThrow(() ->
                        Retries.createConflict("a concurrent horizon or catalog change prevented appending a horizon"));
    }

    /** Returns the first horizon of the latest catalog state. */
    public static long readLastCatalogChange(Connection connection) throws SQLException {
        return Sql.queryLong(connection, Sql.getResource(Horizons.class, "read-last-catalog-change.sql"));
    }

    /** Returns the stored horizons from {@code first} to {@code last}, inclusive. */
    public static List<Horizon> readRange(Connection connection, long first, long last) throws SQLException {
        return Sql.queryRows(
                connection, Sql.getResource(Horizons.class, "read-horizons.sql"), Horizon::mapRow, first, last);
    }

    /** Returns the horizon at {@code position}. It exists exactly if the journal has every record after it. */
    public static Optional<Horizon> findHorizon(Connection connection, Position position) throws SQLException {
        return readRange(connection, position.horizon(), position.horizon()).stream()
                .filter(horizon -> horizon.position().equals(position))
                .findFirst();
    }

    /** Returns whether both positions are of the history of {@code connection}, and its journal has every record between them. */
    public static boolean coversRange(Connection connection, Position start, Position end) throws SQLException {
        return Sql.queryRows(
                        connection,
                        Sql.getResource(Horizons.class, "read-covered-horizons.sql"),
                        Horizon::mapRow,
                        start.horizon(),
                        end.horizon())
                .stream()
                .map(Horizon::position)
                .toList()
                .containsAll(List.of(start, end));
    }

    /** Replaces all horizons by a new one if someone else has emptied a segment of the journal. */
    public static void verifyJournal(Connection connection) throws SQLException {
        Sql.executeUpdate(connection, Sql.getResource(Horizons.class, "verify-journal.sql"));
    }
}
