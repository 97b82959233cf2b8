package dev.slicerelay.source;

import java.sql.Connection;
import java.sql.SQLException;

/**
 * A scope in which a connection's commits do not wait for a synchronous standby.
 *
 * <p>A backend that waits for one keeps its locks, and its connection slot even after the client has gone. So only writes
 * that must survive a failover wait: horizons, rules, credentials and {@link SynchronousStandbys#awaitStandbys}. The writers of each of those exclude one another,
 * which leaves at most one waiting backend of each kind.
 */
public final class LocalCommits implements AutoCloseable {
    private static final String SET_LEVEL = "SELECT set_config('synchronous_commit', ?, false)";

    private final Connection connection;
    private final String previousLevel;

    private LocalCommits(Connection connection, String previousLevel) {
        this.connection = connection;
        this.previousLevel = previousLevel;
    }

    /** {@code connection} is in autocommit mode. */
    public static LocalCommits openScope(Connection connection) throws SQLException {
        String previousLevel = Sql.queryOneRow(connection, "SHOW synchronous_commit", row -> row.getString(1));
        Sql.executeUpdate(connection, SET_LEVEL, "local");
        return new LocalCommits(connection, previousLevel);
    }

    @Override
    public void close() throws SQLException {
        Sql.executeUpdate(connection, SET_LEVEL, previousLevel);
    }
}
