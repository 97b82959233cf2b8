package dev.slicerelay.capture.horizon;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Distinguishes a restore with {@code --clean} from a migration, if its dump has the schema {@code slicerelay}. Such a restore drops one object in each transaction, and it drops
 * policies before any foreign key, trigger or table. The marker is a policy in the schema {@code slicerelay}, so it is missing in
 * every catalog that the restore has partly dropped.
 */
public final class RestoreMarker {
    /** Creates the marker unless it exists. */
    public static final String CREATION_SCRIPT = Sql.getResource(RestoreMarker.class, "create-restore-marker.sql");

    private RestoreMarker() {}

    private static boolean hasMarker(Connection connection) throws SQLException {
        return Sql.queryOneRow(
                connection, Sql.getResource(RestoreMarker.class, "has-restore-marker.sql"), row -> row.getBoolean(1));
    }

    public static void requireMarker(Connection connection) throws SQLException {
        if (!hasMarker(connection)) {
            throw new ConfigurationException(
                    "a restore has begun to drop the source's objects; once it is complete, run"
                            + " \"slicerelay accept-history\", or if it was abandoned, repair the schema and run \"slicerelay init\"");
        }
    }
}
