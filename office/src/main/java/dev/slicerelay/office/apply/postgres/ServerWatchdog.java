package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.PostgresConnector;
import dev.slicerelay.model.PostgresUrl;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aborts an office's connections once their server no longer answers a new one. The kernel of a frozen server still answers
 * TCP keepalives, and a socket timeout would also end a long statement on a healthy server. Thread-safe.
 */
final class ServerWatchdog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ServerWatchdog.class);
    private static final long INTERVAL_SECONDS = 10;
    private static final String DEFAULT_CONNECT_TIMEOUT_SECONDS = "15";

    private final PostgresUrl url;
    private final PostgresConnector connector;
    private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("slicerelay-office-watchdog").daemon().factory());

    /** Whether the server has answered since the last check, which then needs no connection. */
    private volatile boolean hasAnswered;

    ServerWatchdog(PostgresUrl url) {
        this.url = url;
        connector = new PostgresConnector(url);
        var _ = executor.scheduleWithFixedDelay(
                this::checkServer, INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    /** Opens a watched connection. The URL's {@code connect_timeout} limits each wait until it is established. */
    Connection openConnection(Properties properties) throws SQLException {
        properties.putIfAbsent("connectTimeout", DEFAULT_CONNECT_TIMEOUT_SECONDS);
        properties.putIfAbsent("sslResponseTimeout", Integer.toString(Integer.MAX_VALUE));
        boolean hasOwnTimeout =
                properties.putIfAbsent("socketTimeout", properties.getProperty("connectTimeout")) != null;
        Connection connection = connector.openConnection(properties);
        if (!hasOwnTimeout) {
            connection.setNetworkTimeout(Runnable::run, 0);
        }
        for (Connection earlier : List.copyOf(connections)) {
            if (earlier.isClosed()) {
                connections.remove(earlier);
            }
        }
        connections.add(connection);
        return connection;
    }

    void recordAnswer() {
        hasAnswered = true;
    }

    private void checkServer() {
        if (hasAnswered || connections.isEmpty()) {
            hasAnswered = false;
            return;
        }
        List<Connection> watched = List.copyOf(connections);
        try {
            openConnection(url.properties()).close();
        } catch (SQLException e) {
            // Any other failure, such as a connection limit, is an answer.
            if (!hasAnswered
                    && Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                            .anyMatch(SocketTimeoutException.class::isInstance)) {
                watched.forEach(this::abortConnection);
            }
        }
    }

    private void abortConnection(Connection connection) {
        connections.remove(connection);
        try {
            if (!connection.isClosed()) {
                LOG.warn("The office database {} does not answer; closing a connection to it", url);
                connection.abort(Runnable::run);
            }
        } catch (SQLException e) {
            LOG.warn("Cannot close a connection to the office database: {}", e.getMessage());
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
