package dev.slicerelay.source;

import java.sql.Connection;
import java.sql.SQLException;

/** Opens connections outside the pool, for work that holds locks or a snapshot. */
public final class CaptureConnections {
    /** Ends the session of a paused client, which would otherwise keep its locks and its snapshot without limit. */
    private static final String TIMEOUTS =
            "SET tcp_user_timeout = '2min'; SET idle_in_transaction_session_timeout = '10min';";

    private CaptureConnections() {}

    public static Connection openConnection(Source source, String settings) throws SQLException {
        Connection connection = source.openConnection();
        try {
            Sql.executeScript(connection, TIMEOUTS + settings);
            return connection;
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
    }

    /** Opens a connection whose next statement begins a repeatable-read transaction. */
    public static Connection openSnapshotConnection(Source source) throws SQLException {
        Connection connection = openConnection(source, "SET default_transaction_isolation = 'repeatable read'");
        connection.setAutoCommit(false);
        return connection;
    }
}
