package dev.slicerelay.capture;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/** Recognizes a restore with {@code --clean} by the session of pg_restore, because its dump may lack the {@link RestoreMarker}. */
final class RestoreSession {
    private RestoreSession() {}

    /**
     * Refuses a catalog that has lost a followed foreign key, if pg_restore is connected or was at an earlier call for the latest catalog
     * state. The refusal commits the transaction of {@code snapshot}, so that it outlasts a restore that is killed.
     */
    static void requireAbsent(Connection snapshot) throws SQLException {
        Sql.executeUpdate(snapshot, Sql.getResource(RestoreSession.class, "record-restore-session.sql"));
        if (Sql.queryOneRow(
                snapshot, Sql.getResource(RestoreSession.class, "has-restore-session.sql"), row -> row.getBoolean(1))) {
            snapshot.commit();
            throw new ConfigurationException(
                    "a restore has begun to drop the source's foreign keys; let it complete, or run \"slicerelay init\""
                            + " to confirm that they are gone");
        }
    }
}
