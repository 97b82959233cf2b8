package dev.slicerelay.capture;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.rules.Compilation;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/** Recognizes a restore with {@code --clean} whose dump lacks the {@link RestoreMarker}. */
final class RestoreSession {
    private RestoreSession() {}

    /** {@code target} was compiled from {@code bindings} in the transaction of {@code snapshot}. */
    static void requireNoRestore(Connection snapshot, Compilation target, String bindings) throws SQLException {
        if (target.lacksReferenceOf(bindings)) {
            requireAbsent(snapshot);
        }
        if (target.replacesAllTablesOf(bindings)) {
            requireAccepted(snapshot);
        }
    }

    /**
     * Refuses a catalog that has lost a followed foreign key, if pg_restore is connected or was at an earlier call for the latest catalog
     * state. The refusal commits the transaction of {@code snapshot}, so that it outlasts a restore that is killed.
     */
    private static void requireAbsent(Connection snapshot) throws SQLException {
        Sql.executeUpdate(snapshot, Sql.getResource(RestoreSession.class, "record-restore-session.sql"));
        if (Sql.queryOneRow(
                snapshot, Sql.getResource(RestoreSession.class, "has-restore-session.sql"), row -> row.getBoolean(1))) {
            snapshot.commit();
            throw new ConfigurationException(
                    "a restore has begun to drop the source's foreign keys; let it complete, or run \"slicerelay init\""
                            + " to confirm that they are gone");
        }
    }

    /** Refuses a catalog in which every captured table has been replaced, unless accept-history has run since the latest horizon. */
    private static void requireAccepted(Connection snapshot) throws SQLException {
        if (Sql.queryOneRow(
                snapshot, Sql.getResource(RestoreSession.class, "awaits-acceptance.sql"), row -> row.getBoolean(1))) {
            throw new ConfigurationException(
                    "every captured table was replaced, as by a restore, so offices may hold changes that the source has lost;"
                            + " copy what you need from them, and run \"slicerelay accept-history\"");
        }
    }
}
