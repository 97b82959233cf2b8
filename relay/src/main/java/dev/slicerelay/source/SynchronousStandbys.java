package dev.slicerelay.source;

import dev.slicerelay.model.Warning;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;

/** Waits for the source's synchronous standbys, and reports that commits cannot complete without one. */
public final class SynchronousStandbys {
    /** Returns one row: whether commits wait for a standby. */
    public static final String QUERY_REQUIRED = "SELECT current_setting('synchronous_standby_names') <> ''";

    private SynchronousStandbys() {}

    /**
     * Returns once the standbys have every transaction that was visible before the call. Visibility does not prove that: a
     * commit also stops waiting if its backend is cancelled or terminated, or the server restarts. {@code connection} is in
     * autocommit mode.
     */
    public static void awaitStandbys(Connection connection) throws SQLException {
        try (PreparedStatement statement =
                connection.prepareStatement(Sql.getResource(SynchronousStandbys.class, "await-standbys.sql"))) {
            // A cancelled wait succeeds with a warning.
            do {
                statement.execute();
            } while (statement.getWarnings() != null);
        }
    }

    public static List<Warning> readWarnings(Connection connection) throws SQLException {
        return Sql.queryRows(
                connection,
                Sql.getResource(SynchronousStandbys.class, "read-standby-wait.sql"),
                row -> new Warning(
                        Warning.Kind.SYNCHRONOUS_STANDBY_WAIT,
                        "Commits at the source wait for a synchronous standby, so offices receive no changes. Start the standby, or change"
                                + " synchronous_standby_names, which is: " + row.getString(1)));
    }
}
