package dev.slicerelay.capture;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.SourceFormat;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Stores and reads each {@link Declaration}. A source of format 6 has none. */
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

    static void storeDeclaration(Connection connection, String kind, String subject, String valueJson)
            throws SQLException {
        Sql.executeUpdate(connection, "SELECT slicerelay.declare(?, ?, ?::jsonb)", kind, subject, valueJson);
    }

    static List<Declaration> readDeclarations(Connection connection) throws SQLException {
        return SourceFormat.readFormat(connection).isAtLeast(SourceFormat.V7)
                ? Sql.queryRows(
                        connection,
                        "SELECT kind, subject, value::text, id FROM slicerelay.declaration ORDER BY kind, subject",
                        row -> new Declaration(row.getString(1), row.getString(2), row.getString(3), row.getString(4)))
                : List.of();
    }
}
