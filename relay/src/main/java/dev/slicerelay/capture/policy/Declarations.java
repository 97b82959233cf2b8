package dev.slicerelay.capture.policy;

import dev.slicerelay.capture.horizon.Horizons;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.SourceFormat;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/** Stores each {@code Declaration}. A source of format 6 has none. */
public final class Declarations {
    private Declarations() {}

    /** Stores a declaration and appends its first horizon. It is kept even if this throws because capture is blocked for another reason. */
    public static void declare(Source source, String kind, String subject, String valueJson) throws SQLException {
        Installation.requireInstalled(source);
        try (Connection connection = source.getConnection()) {
            if (!SourceFormat.readFormat(connection).isAtLeast(SourceFormat.V7)) {
                throw new ConfigurationException(
                        "a declaration needs source format 7; complete the upgrade with \"slicerelay init\"");
            }
            storeDeclaration(connection, kind, subject, valueJson);
        }
        Horizons.appendHorizon(source);
    }

    public static void storeDeclaration(Connection connection, String kind, String subject, String valueJson)
            throws SQLException {
        Sql.executeUpdate(connection, "SELECT slicerelay.declare(?, ?, ?::jsonb)", kind, subject, valueJson);
    }
}
