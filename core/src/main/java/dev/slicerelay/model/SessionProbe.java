package dev.slicerelay.model;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;

/**
 * Detects a transaction-mode pooler without changing the state of any session.
 *
 * <p>A pooler announces a process id of its own at login. Behind one, two connections alternately ask for their backend's
 * process id. In session mode each has its own, constant answer. In transaction mode, a pooler that reuses the most
 * recent backend gives both the same answer, and one that rotates backends changes the answers.
 */
public final class SessionProbe {
    /** Other clients' transactions can make one round look like session mode. */
    private static final int ROUND_COUNT = 8;

    /** Opens another connection with the same URL. */
    @FunctionalInterface
    public interface ConnectionFactory {
        Connection openConnection() throws SQLException;
    }

    private SessionProbe() {}

    /** Throws a {@link ConfigurationException} if {@code first} shares its backend. It is in autocommit mode. */
    public static void requireOwnSession(Connection first, ConnectionFactory factory) throws SQLException {
        int firstPid = readBackendPid(first);
        if (firstPid == first.unwrap(PGConnection.class).getBackendPID()) {
            return;
        }
        try (Connection second = factory.openConnection()) {
            int secondPid = readBackendPid(second);
            for (int round = 0; round < ROUND_COUNT; round++) {
                // The repeated query keeps two rotating backends from staying in step with the two connections.
                if (firstPid == secondPid
                        || !hasConstantBackend(first, firstPid)
                        || !hasConstantBackend(second, secondPid)) {
                    throw new ConfigurationException(
                            "the PostgreSQL URL leads to a pooler in transaction mode, but this command"
                                    + " needs a session; connect to PostgreSQL directly or through a pooler in session mode");
                }
            }
        }
    }

    private static boolean hasConstantBackend(Connection connection, int expectedPid) throws SQLException {
        int pid = readBackendPid(connection);
        return pid == expectedPid && readBackendPid(connection) == pid;
    }

    /** Uses no prepared statement, which the driver would store in the backend once it is repeated. */
    private static int readBackendPid(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.unwrap(PGStatement.class).setPrepareThreshold(0);
            ResultSet row = statement.executeQuery("SELECT pg_catalog.pg_backend_pid()");
            row.next();
            return row.getInt(1);
        }
    }
}
