package dev.slicerelay.source;

import com.zaxxer.hikari.HikariDataSource;
import dev.slicerelay.io.KeepAliveSocketFactory;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.PostgresConnector;
import dev.slicerelay.model.PostgresUrl;
import dev.slicerelay.model.SessionProbe;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * Connections to the source database. Each has the same session settings, whatever the role's and database's defaults
 * are, so that values have one text form. Its search path is {@code pg_catalog} only. All open connections reach one
 * primary server: see {@link ServerAffinity}. Thread-safe.
 */
public final class Source implements AutoCloseable {
    /** Bounds the wait for any reply. A caller with a longer query uses {@link Connection#setNetworkTimeout}. */
    private static final int SOCKET_TIMEOUT_SECONDS = 30;

    private static final int CONNECT_TIMEOUT_SECONDS = 10;
    private static final int POOL_SIZE = 4;
    private static final String SESSION_SETTINGS = Sql.getResource(Source.class, "session-settings.sql");

    private final PostgresUrl url;
    private final Properties properties;
    private final boolean readOnly;
    private final PostgresConnector connector;
    private final HostRanking hosts;
    private final HikariDataSource pool = new HikariDataSource();
    private final ServerAffinity affinity = new ServerAffinity();
    private volatile Map<String, String> routedCalls = Map.of();
    private volatile boolean connectedOnce;
    private volatile SourceFormat format = SourceFormat.V6;

    private Source(PostgresUrl url, boolean readOnly) {
        this.url = url;
        this.readOnly = readOnly;
        properties = url.properties();
        if (readOnly) {
            // A named statement would outlive the transaction.
            properties.setProperty("prepareThreshold", "0");
        }
        properties.putIfAbsent("ApplicationName", "slicerelay");
        KeepAliveSocketFactory.configureDriver(properties);
        properties.putIfAbsent("connectTimeout", Integer.toString(CONNECT_TIMEOUT_SECONDS));
        properties.putIfAbsent("socketTimeout", Integer.toString(SOCKET_TIMEOUT_SECONDS));
        properties.putIfAbsent("targetServerType", "preferPrimary");
        connector = new PostgresConnector(url);
        hosts = new HostRanking(url, connector, properties);
        pool.setPoolName("source");
        pool.setDataSource(new PGSimpleDataSource() {
            @Override
            public Connection getConnection() throws SQLException {
                return createSession();
            }
        });
        pool.setTransactionIsolation("TRANSACTION_READ_COMMITTED");
        pool.setMaximumPoolSize(POOL_SIZE);
        pool.setMinimumIdle(0);
        pool.setInitializationFailTimeout(-1);
        pool.setConnectionTimeout(TimeUnit.SECONDS.toMillis(CONNECT_TIMEOUT_SECONDS));
    }

    /** Parses {@code url}, a libpq URI or a JDBC URL, without connecting. */
    public static Source open(String url) {
        return new Source(PostgresUrl.parse(url), false);
    }

    /**
     * As {@link #open}, but each connection is one read-only transaction, which the caller must not commit. Its settings
     * end with it, so this source also works through a transaction-mode pooler.
     */
    public static Source openReadOnly(String url) {
        return new Source(PostgresUrl.parse(url), true);
    }

    /** Makes each later connection a {@link RoutedConnection} with {@code calls}. */
    public void routeStatements(Map<String, String> calls) {
        routedCalls = calls;
    }

    /** Returns whether the role can run only the statements of {@link #routeStatements}. It can then neither compile rules nor append a horizon. */
    public boolean isRestricted() {
        return !routedCalls.isEmpty();
    }

    private Connection routeConnection(Connection connection) {
        return isRestricted() ? RoutedConnection.wrapConnection(connection, routedCalls) : connection;
    }

    /** Borrows a pooled connection for short work. The caller must not change session settings. */
    public Connection getConnection() throws SQLException {
        if (readOnly || !connectedOnce) {
            // The pool retries until its timeout, whereas a wrong address or password must fail immediately.
            return openConnection();
        }
        try {
            return routeConnection(pool.getConnection());
        } catch (SQLException e) {
            throw createConnectionError(e.getCause() instanceof SQLException cause ? cause : e);
        }
    }

    /** As {@link #getConnection}, but fails unless the result reaches the server of {@code peer}, an open connection of this source. */
    public Connection getPeerConnection(Connection peer) throws SQLException {
        Connection connection = getConnection();
        if (peer.isClosed()) {
            connection.close();
            throw new SQLException(
                    "This connection has been closed, because the source has restarted or moved", "08003");
        }
        return connection;
    }

    /** Opens a dedicated connection. */
    public Connection openConnection() throws SQLException {
        try {
            return routeConnection(createSession());
        } catch (SQLException e) {
            throw createConnectionError(e);
        }
    }

    /**
     * Returns the format of the last {@link #refreshFormat}, which a relay calls at its start and then twice a second. A decision that must
     * agree with a snapshot uses {@link SourceFormat#readFormat}.
     */
    public SourceFormat getFormat() {
        return format;
    }

    public void refreshFormat(Connection connection) throws SQLException {
        int version = SourceFormat.readStoredVersion(connection);
        format = version >= SourceFormat.CURRENT.getVersion() ? SourceFormat.CURRENT : SourceFormat.V6;
    }

    /** Throws {@link ConfigurationException} if the URL lists two writable servers, and nothing shows which is the source. */
    public void requireOnePrimary() {
        hosts.requireOnePrimary();
    }

    /** Ends all connections if the URL now denotes another server. */
    void checkServer() throws SQLException {
        hosts.updateRanking();
        openConnection().close();
    }

    private Connection createSession() throws SQLException {
        List<String> rankedHosts = hosts.listHosts();
        Connection connection = connector.openConnection(rankedHosts, properties);
        try {
            if (readOnly) {
                connection.setAutoCommit(false);
                Sql.executeScript(connection, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY");
            } else if (!connectedOnce) {
                SessionProbe.requireOwnSession(connection, () -> connector.openConnection(rankedHosts, properties));
            }
            Sql.executeScript(connection, SESSION_SETTINGS);
            if (!readOnly) {
                affinity.addConnection(connection);
            }
        } catch (SQLException | ConfigurationException e) {
            connection.close();
            throw e;
        }
        connectedOnce = true;
        return connection;
    }

    /** Returns whether {@code error} is a connection exception, or reports a server shutdown or start-up. */
    public static boolean isConnectionFailure(SQLException error) {
        return String.valueOf(error.getSQLState()).matches("08...|57P..");
    }

    /** Returns whether the server lacks a free connection, memory or disk space. */
    public static boolean isResourceShortage(SQLException error) {
        return String.valueOf(error.getSQLState()).startsWith("53");
    }

    /** Returns whether the server cannot send a row: it has text with no UTF-8 form, or exceeds a size limit. */
    public static boolean isDataError(SQLException error) {
        return String.valueOf(error.getSQLState()).matches("22...|54000");
    }

    private SQLException createConnectionError(SQLException cause) {
        return new SQLException(
                "cannot connect to the source " + url + ": " + cause.getMessage(), cause.getSQLState(), cause);
    }

    /** Returns the URL without the password. */
    @Override
    public String toString() {
        return url.toString();
    }

    @Override
    public void close() {
        pool.close();
    }
}
