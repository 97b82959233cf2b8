package dev.slicerelay.capture.horizon;

import dev.slicerelay.capture.FeedSource;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * The source's record of which relays prepare the pending definition, and of the decision to activate it. That decision changes
 * the catalog checksum, so the next horizon comes from {@link CatalogRecorder}, on whichever relay is first.
 */
public final class Activation {
    private Activation() {}

    public static FeedSource.Peers reportPreparation(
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

    public static void activateDefinition(Connection connection, long definitionId) throws SQLException {
        Sql.executeUpdate(connection, getStatement("activate-definition.sql"), definitionId);
    }

    public static void activateUnattendedDefinition(Connection connection, String readerName) throws SQLException {
        activateQueryResult(connection, "find-unattended-definition.sql", readerName);
    }

    /** Activates the pending definition if no relay has a store that could prepare it. Returns whether it did. */
    public static boolean activateWithoutRelays(Connection connection) throws SQLException {
        return activateQueryResult(connection, "find-unleased-definition.sql");
    }

    /** Activates the rules of the last init, which no relay need have prepared. */
    public static void activateInstalledRules(Source source, Connection connection) throws SQLException {
        Horizons.appendHorizon(source);
        activateDefinition(connection, Installation.readDefinition(source).id());
        Horizons.appendHorizon(source);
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
