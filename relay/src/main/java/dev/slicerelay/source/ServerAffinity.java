package dev.slicerelay.source;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps all open connections of a {@link Source} on one run of one primary server. Thread-safe.
 *
 * <p>An address may move to a promoted standby while open connections still reach the former primary. The two servers assign
 * the same transaction ids and horizon numbers to different commits, so a snapshot from one selects the wrong records on the
 * other. The newest connection therefore decides the server, and connections to any other are aborted before it is used.
 */
final class ServerAffinity {
    private static final Logger LOG = LoggerFactory.getLogger(ServerAffinity.class);
    private static final String CONNECTION_REJECTED_STATE = "08004";

    // Guarded by this.
    private final List<Connection> connections = new ArrayList<>();
    private String currentServerId = "";

    /** Makes the server of {@code connection} the current one, or throws a connection failure if it is a standby. */
    void addConnection(Connection connection) throws SQLException {
        record Server(String id, boolean isStandby) {}
        Server server = Sql.queryOneRow(
                connection,
                Sql.getResource(ServerAffinity.class, "read-server-identity.sql"),
                row -> new Server(row.getString(1), row.getBoolean(2)));
        if (server.isStandby()) {
            throw new SQLException(
                    "the database system is a standby; connect to the primary", CONNECTION_REJECTED_STATE);
        }
        selectServer(server.id(), connection);
    }

    private synchronized void selectServer(String serverId, Connection connection) throws SQLException {
        boolean hasMoved = !currentServerId.isEmpty() && !serverId.equals(currentServerId);
        if (hasMoved) {
            LOG.info("The source has restarted or moved to another server; closing all earlier connections");
        }
        for (Iterator<Connection> iterator = connections.iterator(); iterator.hasNext(); ) {
            Connection earlier = iterator.next();
            if (hasMoved) {
                earlier.abort(Runnable::run);
            }
            if (earlier.isClosed()) {
                iterator.remove();
            }
        }
        currentServerId = serverId;
        connections.add(connection);
    }
}
