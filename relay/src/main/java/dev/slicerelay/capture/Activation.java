package dev.slicerelay.capture;

import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The source's record of which relays prepare the pending definition, and of the decision to activate it. That decision changes
 * the catalog checksum, so the next horizon comes from {@link CatalogRecorder}, on whichever relay is first.
 */
public final class Activation {
    private Activation() {}

    /**
     * A definition that is not active yet.
     *
     * @param relays those that are preparing it now
     */
    public record PendingDefinition(long ageSeconds, List<RelayProgress> relays) {
        /** Returns one line for an operator. */
        public String formatProgress() {
            return "A change of the rules or the schema has been pending for " + ageSeconds + " s. "
                    + (relays.isEmpty()
                            ? "No relay is preparing it; the first one that starts activates it."
                            : relays.stream()
                                    .map(relay -> "Relay " + relay.address() + ": " + relay.progress() + ".")
                                    .collect(Collectors.joining(" ")));
        }
    }

    public record RelayProgress(String address, boolean prepared, String progress) {}

    public static Optional<PendingDefinition> findPendingDefinition(Connection connection) throws SQLException {
        record ReportRow(long ageSeconds, @Nullable RelayProgress relay) {}
        List<ReportRow> rows = Sql.queryRows(
                connection,
                getStatement("read-preparations.sql"),
                row -> new ReportRow(
                        row.getLong(1),
                        row.getString(2) == null
                                ? null
                                : new RelayProgress(row.getString(2), row.getBoolean(3), row.getString(4))));
        return rows.stream()
                .findFirst()
                .map(first -> new PendingDefinition(
                        first.ageSeconds(),
                        rows.stream()
                                .flatMap(row -> Stream.ofNullable(row.relay()))
                                .toList()));
    }

    static FeedSource.Peers reportPreparation(
            Connection connection, String readerName, long definitionId, boolean isPrepared, String progress)
            throws SQLException {
        return Sql.queryOneRow(
                connection,
                getStatement("report-preparation.sql"),
                row -> row.getBoolean(1) ? FeedSource.Peers.PREPARED : FeedSource.Peers.PREPARING,
                readerName,
                definitionId,
                isPrepared,
                progress);
    }

    static void activateDefinition(Connection connection, long definitionId) throws SQLException {
        Sql.executeUpdate(connection, getStatement("activate-definition.sql"), definitionId);
    }

    static void activateUnattendedDefinition(Connection connection, String readerName) throws SQLException {
        activateQueryResult(connection, "find-unattended-definition.sql", readerName);
    }

    /** Activates the pending definition if no relay has a store that could prepare it. Returns whether it did. */
    static boolean activateWithoutRelays(Connection connection) throws SQLException {
        return activateQueryResult(connection, "find-unleased-definition.sql");
    }

    private static boolean activateQueryResult(Connection connection, String resource, Object... parameters)
            throws SQLException {
        Optional<Long> definitionId =
                Sql.queryFirstRow(connection, getStatement(resource), row -> row.getLong(1), parameters);
        if (definitionId.isPresent()) {
            activateDefinition(connection, definitionId.get());
        }
        return definitionId.isPresent();
    }

    private static String getStatement(String resource) {
        return Sql.getResource(Activation.class, resource);
    }
}
